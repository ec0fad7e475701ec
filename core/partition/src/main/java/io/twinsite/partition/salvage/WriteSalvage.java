package io.twinsite.partition.salvage;

import io.twinsite.model.Mutation;
import io.twinsite.partition.compression.BodyDictionary;
import io.twinsite.partition.state.AppliedState;
import io.twinsite.partition.state.Effect;
import io.twinsite.partition.state.EntryCodec;
import io.twinsite.partition.state.EntryFragments;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.Table;
import io.twinsite.raft.Salvage;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.MutationLog;
import io.twinsite.storage.PendingLoads;
import io.twinsite.storage.StorageException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Saves the writes in a replica's backlog and in its unapplied entries. Its other writes have reached the other site,
 * from which the merge after a recovery takes them.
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
    private long nextSequence;
    private long shippedSequence;
    private long firstUnreadableSequence = Long.MAX_VALUE;
    private long unreadableCount;
    private boolean hasSlot;
    private SalvageStore.@Nullable SalvageFile file;
    private @Nullable Future<?> completion;

    public WriteSalvage(AppliedState state, SalvageStore store) {
        this.state = state;
        this.store = store;
        this.backlog = state.getStorage().getMutationLog();
        this.shippedSequence = state.getHeader().getValue(HeaderField.TRIMMED_SEQUENCE);
        this.lastBacklogSequence = backlog.getLastSequence();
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
        for (int readCount = 0;
                readCount < MAX_READS_PER_CALL && store.hasQueueSpace() && !loads.isLoading();
                readCount++) {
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
            return;
        }
        byte[] entry = fragments.assembleEntry(payload);
        setHasSlot(entry == null);
        if (entry == null) {
            return;
        }
        List<Effect> effects = EntryCodec.readEffects(entry);
        effects.forEach(this::registerDictionary);
        saveWrites(effects.stream()
                .filter(Effect.LocalWrite.class::isInstance)
                .map(effect -> ((Effect.LocalWrite) effect).toMutation())
                .filter(write -> write.sequence() > shippedSequence)
                .filter(write -> write.sequence() > lastBacklogSequence || write.sequence() >= firstUnreadableSequence)
                .toList());
    }

    @Override
    public boolean tryFinish() {
        fragments.clear();
        setHasSlot(false);
        if (file == null && unreadableCount == 0) {
            return true;
        }
        if (completion == null) {
            completion = openFile().completeFile(unreadableCount);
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
        if (!writes.isEmpty()) {
            openFile().appendWrites(writes.stream().map(this::decodeBody).toList());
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
