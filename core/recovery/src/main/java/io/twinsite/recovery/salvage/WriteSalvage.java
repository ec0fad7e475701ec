package io.twinsite.recovery.salvage;

import io.twinsite.model.Mutation;
import io.twinsite.partition.api.SalvagedItem;
import io.twinsite.partition.compression.BodyDictionary;
import io.twinsite.partition.conflict.ConflictSalvage;
import io.twinsite.partition.lock.QueueSalvage;
import io.twinsite.partition.migration.ReleasedEntries;
import io.twinsite.partition.state.AppliedState;
import io.twinsite.partition.state.Effect;
import io.twinsite.partition.state.EntryCodec;
import io.twinsite.partition.state.EntryFragments;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.Table;
import io.twinsite.partition.state.TableSalvage;
import io.twinsite.raft.Salvage;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.MutationLog;
import io.twinsite.storage.PendingLoads;
import io.twinsite.storage.StorageException;
import io.twinsite.storage.TableRecord;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Saves a replica's backlog, lock queues and conflict records, with those of its unapplied entries. Its other writes have
 * reached the other site, from which the merge after a recovery takes them.
 */
public final class WriteSalvage implements Salvage {
    private static final int BATCH_BYTES = 64 << 10;
    private static final int MAX_READS_PER_CALL = 16;

    private final AppliedState state;
    private final SalvageStore store;
    private final MutationLog backlog;
    private final long lastBacklogSequence;
    private final EntryFragments fragments = new EntryFragments();
    private final PendingLoads loads = new PendingLoads();
    private final TableSalvage queues;
    private final TableSalvage conflicts;
    private final TableSalvage copies;
    private final TableSalvage earlierConflicts;
    private final TableSalvage earlierWinners;
    private final boolean mayHaveEarlierConflicts;
    private final ReplicaLineage lineage;
    private long nextSequence;
    private long shippedSequence;
    private long firstUnreadableSequence = Long.MAX_VALUE;
    private long unreadableCount;
    private boolean hasSlot;
    private boolean areConflictsOmitted;
    private SalvageStore.@Nullable SalvageFile file;
    private @Nullable Future<?> completion;

    public WriteSalvage(AppliedState state, SalvageStore store) {
        this.state = state;
        this.store = store;
        this.lineage = new ReplicaLineage(state);
        this.queues = new TableSalvage(state, Table.QUEUES);
        this.conflicts = new TableSalvage(state, Table.CONFLICT_RECORDS);
        this.copies = new TableSalvage(state, Table.CONFLICT_COPIES);
        this.earlierConflicts = new TableSalvage(state, Table.CONFLICTS);
        this.earlierWinners = new TableSalvage(state, Table.CONFLICT_WINNERS);
        this.mayHaveEarlierConflicts = ConflictSalvage.mayIdIndexHoldRecords(state.getHeader());
        this.backlog = state.getStorage().getMutationLog();
        this.shippedSequence = state.getHeader().getValue(HeaderField.TRIMMED_SEQUENCE);
        this.lastBacklogSequence = backlog.getLastSequence();
    }

    // The conflict log has no bound, so a needless copy could fill the disk of a replica that the quorum needs.
    @Override
    public void markRetainedBySurvivor() {
        areConflictsOmitted = true;
    }

    // An omitted entry leaves the sequence too low, which only saves more.
    @Override
    public void previewEntry(byte[] payload) {
        if (!EntryFragments.isFragment(payload)) {
            shippedSequence += EntryCodec.readDifference(payload, HeaderField.TRIMMED_SEQUENCE);
        }
    }

    @Override
    public boolean prepareForEntry() {
        if (!lineage.tryReadStoredPages(loads)) {
            return false;
        }
        for (int readCount = 0; canRead(readCount); readCount++) {
            nextSequence = Math.max(nextSequence, Math.max(shippedSequence + 1, backlog.getFirstSequence()));
            if (nextSequence > Math.min(lastBacklogSequence, backlog.getLastSequence())) {
                return hasSlot || state.getContext().getSalvageSlots().isAvailable();
            }
            saveBacklogBatch();
        }
        return false;
    }

    @Override
    public void saveEntry(byte @Nullable [] payload) {
        if (payload == null || !fragments.canAssemble(payload)) {
            unreadableCount++;
            lineage.clearBranches();
            return;
        }
        byte[] entry = fragments.assembleEntry(payload);
        setHasSlot(entry == null);
        if (entry == null) {
            return;
        }
        entry = ReleasedEntries.convertEntry(state.getPartition(), entry);
        List<Effect> effects = EntryCodec.readEffects(entry);
        effects.forEach(this::registerDictionary);
        effects.forEach(lineage::applyEffect);
        List.of(queues, conflicts, copies, earlierConflicts, earlierWinners)
                .forEach(table -> effects.forEach(table::applyEffect));
        saveWrites(EntryCodec.readLocalWrites(entry).stream()
                .filter(write -> write.sequence() > shippedSequence)
                .filter(write -> write.sequence() > lastBacklogSequence || write.sequence() >= firstUnreadableSequence)
                .toList());
    }

    @Override
    public boolean tryFinish() {
        fragments.clear();
        setHasSlot(false);
        if (!saveTables()) {
            return false;
        }
        long totalUnreadableCount = unreadableCount
                + queues.getUnreadableCount()
                + conflicts.getUnreadableCount()
                + earlierConflicts.getUnreadableCount();
        if (file == null && totalUnreadableCount == 0) {
            return true;
        }
        if (completion == null) {
            completion = openFile().completeFile(totalUnreadableCount);
        }
        if (completion.state() == Future.State.FAILED) {
            throw StorageException.wrapFailure(
                    "cannot save the writes of a replica: partition=" + state.getPartition(),
                    completion.exceptionNow());
        }
        return completion.state() == Future.State.SUCCESS;
    }

    private void setHasSlot(boolean needsSlot) {
        if (needsSlot && !hasSlot) {
            state.getContext().getSalvageSlots().acquire(1);
        } else if (hasSlot && !needsSlot) {
            state.getContext().getSalvageSlots().release(1);
        }
        hasSlot = needsSlot;
    }

    /** Returns whether no row remains. */
    private boolean saveTables() {
        for (int readCount = 0; canRead(readCount) && !areTablesSaved(); readCount++) {
            if (!queues.isComplete()) {
                saveItems(readQueuedWrites());
            } else if (mayHaveEarlierConflicts && !earlierConflicts.isComplete()) {
                saveItems(readConflicts(earlierConflicts, earlierWinners));
            } else {
                saveItems(readConflicts(conflicts, copies));
            }
        }
        return areTablesSaved();
    }

    private List<SalvagedItem> readConflicts(TableSalvage records, TableSalvage winners) {
        return records
                .readItems(
                        loads,
                        rows -> ConflictSalvage.decodeRows(
                                state, rows, winners::findUnappliedValue, lineage::summarizeForConflict))
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private boolean areTablesSaved() {
        return areConflictsOmitted ? queues.isComplete() : conflicts.isComplete();
    }

    private boolean canRead(int readCount) {
        return readCount < MAX_READS_PER_CALL && store.hasQueueSpace() && !loads.isLoading();
    }

    private List<SalvagedItem> readQueuedWrites() {
        return queues
                .readItems(
                        loads, rows -> rows.stream().map(this::decodeQueueRow).toList())
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private Optional<SalvagedItem> decodeQueueRow(TableRecord row) {
        return QueueSalvage.decodeRow(row, state.getContext().getSite())
                .map(write -> new SalvagedItem.Write(
                        decodeBody(write.mutation()),
                        write.mutation().version().timestamp(),
                        false,
                        write.isConditional(),
                        lineage.summarizeForQueuedWrite()));
    }

    private void saveBacklogBatch() {
        try {
            List<Mutation> mutations = loads.tryRead(
                    state.getContext().getStorage(), () -> backlog.readMutations(nextSequence, BATCH_BYTES));
            if (mutations == null) {
                return;
            }
            nextSequence += mutations.size();
            saveWrites(mutations.stream()
                    .filter(mutation -> mutation.kind().isWrite() && mutation.sequence() <= lastBacklogSequence)
                    .toList());
        } catch (CorruptionException _) {
            saveSingleMutation();
        }
    }

    // A batch also fails if only one of its later mutations is damaged.
    private void saveSingleMutation() {
        try {
            Mutation mutation = backlog.readMutations(nextSequence, 1).getFirst();
            saveWrites(mutation.kind().isWrite() ? List.of(mutation) : List.of());
        } catch (CorruptionException _) {
            firstUnreadableSequence = Math.min(firstUnreadableSequence, nextSequence);
            unreadableCount++;
        }
        nextSequence++;
    }

    private void registerDictionary(Effect effect) {
        if (effect instanceof Effect.SetRecord record
                && record.tableId() == Table.DICTIONARIES.getId()
                && record.value() != null
                && Arrays.equals(
                        record.key(), BodyDictionary.encodeRecordKey(BodyDictionary.computeId(record.value())))) {
            state.getContext().getDictionaries().registerDictionary(record.value());
        }
    }

    private void saveWrites(List<Mutation> writes) {
        saveItems(writes.stream()
                .<SalvagedItem>map(write -> new SalvagedItem.Write(
                        decodeBody(write), 0, false, false, lineage.summarizeForWrite(write.sequence())))
                .toList());
    }

    // A queue also holds purge markers and the entries of a merge, which the next merge replaces.
    private void saveItems(List<SalvagedItem> items) {
        var savedItems = items.stream()
                .filter(item -> !(item instanceof SalvagedItem.Write write)
                        || write.mutation().kind().isWrite())
                .toList();
        if (!savedItems.isEmpty()) {
            openFile().appendItems(savedItems);
        }
    }

    private Mutation decodeBody(Mutation write) {
        try {
            return write.withContent(state.getBodyDecoder().decodeContent(write.content()));
        } catch (CorruptionException _) {
            return write.withoutBody(Mutation.Kind.DISCARDED);
        }
    }

    private SalvageStore.SalvageFile openFile() {
        if (file == null) {
            file = store.createFile(state.getPartition());
        }
        return file;
    }
}
