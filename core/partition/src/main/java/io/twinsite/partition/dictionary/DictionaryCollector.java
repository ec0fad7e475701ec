package io.twinsite.partition.dictionary;

import io.twinsite.model.Content;
import io.twinsite.model.ContentView;
import io.twinsite.partition.proposal.BatchTask;
import io.twinsite.partition.proposal.EffectListener;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.shard.ShardContext;
import io.twinsite.partition.state.Effect;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.Table;
import io.twinsite.partition.state.TableWalk;
import io.twinsite.scheduler.WorkQueue;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.PendingLoads;
import io.twinsite.storage.ScanOrder;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Removes the dictionaries that nothing in a leader's partition uses, by mark and sweep. A scan marks what the documents
 * and tables use, and every effect meanwhile marks what it stores. The sweep waits until the older backlog is trimmed.
 *
 * <p>Invariant: an effect that needs a removed dictionary stores it again, in the same entry. That covers the bodies in
 * this leader's memory and in the other site's session. Both end with the leadership, and the next handshake lists only
 * the stored dictionaries.
 */
public final class DictionaryCollector {
    private static final int DOCUMENTS_PER_BATCH = 256;
    private static final int BYTES_PER_BATCH = 256 << 10;

    /** The pause between scans grows by one review interval for this many documents, tombstones and conflict records. */
    private static final int ITEMS_PER_INTERVAL = 1000;

    private static final long NO_INDEX = -1;

    private final LeaderState state;
    private final ShardContext context;
    private final PartitionDictionaries dictionaries;
    private final Set<Long> unmarkedIds = new TreeSet<>();
    private final Set<Long> removedIds = new TreeSet<>();
    private boolean isScanning;
    private long pauseStartNanos;

    // The applied index and the end of the backlog at the start of the last scan.
    private long scannedIndex = NO_INDEX;
    private long backlogEndSequence;

    public DictionaryCollector(LeaderState state, PartitionDictionaries dictionaries) {
        this.state = state;
        this.context = state.getContext();
        this.dictionaries = dictionaries;
        this.pauseStartNanos = context.getMonotonicNanos();
        state.setEffectListener(new ReferenceMarker());
    }

    /** Sweeps after a scan, or starts a scan that is due. */
    public void collectDictionaries() {
        if (isScanning || state.getLog().isTransferringLeadership()) {
            return;
        }
        if (unmarkedIds.isEmpty()) {
            if (isScanDue()) {
                startScan();
            }
        } else if (state.getValue(HeaderField.TRIMMED_SEQUENCE) >= backlogEndSequence) {
            removeUnmarkedDictionaries();
        }
    }

    private boolean isScanDue() {
        long itemCount = state.getValue(HeaderField.DOCUMENT_COUNT)
                + state.getValue(HeaderField.TOMBSTONE_COUNT)
                + state.getValue(HeaderField.CONFLICT_COUNT);
        long intervalCount = (context.getMonotonicNanos() - pauseStartNanos)
                / context.getDictionaries().getReviewInterval().toNanos();
        return intervalCount > itemCount / ITEMS_PER_INTERVAL
                && state.getCommitted().getStorage().getAppliedIndex() != scannedIndex
                && !dictionaries.listIds().isEmpty();
    }

    private void startScan() {
        isScanning = true;
        unmarkedIds.addAll(dictionaries.listIds());
        scannedIndex = state.getCommitted().getStorage().getAppliedIndex();
        backlogEndSequence = state.getValue(HeaderField.LAST_SEQUENCE);
        // The scan reads committed state, so the effects that nothing has marked must commit first.
        state.addCommitListener(() -> new Scan().task.start());
    }

    private void removeUnmarkedDictionaries() {
        try {
            // A removed dictionary returns from the node's registry.
            unmarkedIds.forEach(state.getBodyDecoder()::loadDictionary);
        } catch (CorruptionException damage) {
            unmarkedIds.clear();
            state.reportDamage(damage);
            return;
        }
        List<Long> ids = List.copyOf(unmarkedIds);
        unmarkedIds.clear();
        removedIds.addAll(ids);
        ids.forEach(dictionaries::removeDictionary);
    }

    private boolean isCollecting() {
        return !unmarkedIds.isEmpty() || !removedIds.isEmpty();
    }

    private void markNewReferences(Predicate<Long> isReferenced) {
        unmarkedIds.removeIf(isReferenced);
        for (long id : removedIds.stream().filter(isReferenced).toList()) {
            removedIds.remove(id);
            dictionaries.storeDictionary(state.getBodyDecoder().loadDictionary(id));
        }
    }

    private final class ReferenceMarker implements EffectListener {
        @Override
        public void onEffect(Effect effect) {
            if (isCollecting()) {
                markNewReferences(DictionaryReferences.ofEffect(effect));
            }
        }

        @Override
        public void onContent(ContentView content) {
            if (isCollecting() && content.getEncoding() != Content.RAW) {
                markNewReferences(DictionaryReferences.ofContent(content.decodeContent()));
            }
        }
    }

    private final class Scan implements BatchTask.Job {
        final BatchTask task = new BatchTask(state, this);
        private final PendingLoads loads = new PendingLoads();

        /** Each step marks one page per call, and returns true after its last. */
        private final Queue<BooleanSupplier> steps = new ArrayDeque<>();

        private long position = ScanOrder.START;
        private int batchItemCount;

        Scan() {
            steps.add(this::markDocuments);
            Arrays.stream(Table.values())
                    .filter(table -> table != Table.DICTIONARIES)
                    .forEach(table -> steps.add(new TableWalk(
                            state.getCommitted().getTable(table),
                            row -> markItem(DictionaryReferences.ofRecord(row.value())))));
        }

        @Override
        public boolean runBatch(WorkQueue queue) {
            batchItemCount = 0;
            try {
                Boolean isStepComplete = loads.tryRead(context.getStorage(), steps.element()::getAsBoolean);
                if (isStepComplete == null) {
                    return true;
                }
                if (isStepComplete) {
                    steps.remove();
                }
            } catch (CorruptionException _) {
                // Unreadable data may need any dictionary. The storage reports the damage.
                unmarkedIds.clear();
                scannedIndex = NO_INDEX;
            }
            queue.consumeScanBudget();
            if (steps.isEmpty() || unmarkedIds.isEmpty()) {
                isScanning = false;
                pauseStartNanos = context.getMonotonicNanos();
            } else {
                state.startTimer(context.reserveScanNanos(batchItemCount), task::start);
            }
            return false;
        }

        private boolean markDocuments() {
            var storage = state.getCommitted().getStorage();
            var page = storage.getDocuments().scanDocuments(position, DOCUMENTS_PER_BATCH, BYTES_PER_BATCH);
            if (new RawCopies(storage).containsAny(page.documents())) {
                unmarkedIds.clear();
            }
            page.documents().forEach(document -> markItem(DictionaryReferences.ofContent(document.content())));
            position = page.nextPosition();
            return page.isLast();
        }

        private void markItem(Predicate<Long> isReferenced) {
            unmarkedIds.removeIf(isReferenced);
            batchItemCount++;
        }
    }
}
