package io.twinsite.partition.dictionary;

import io.twinsite.model.ContentView;
import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.partition.compression.BodyCompressor;
import io.twinsite.partition.conflict.ConflictBodies;
import io.twinsite.partition.proposal.BatchTask;
import io.twinsite.partition.proposal.EffectListener;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.shard.MergeSpace;
import io.twinsite.partition.shard.ShardContext;
import io.twinsite.partition.state.Effect;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.Table;
import io.twinsite.partition.state.TableWalk;
import io.twinsite.scheduler.WorkQueue;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.PendingLoads;
import io.twinsite.storage.ScanOrder;
import io.twinsite.storage.TableRecord;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Removes the dictionaries that nothing in a leader's partition uses, by mark and sweep. A scan marks what the documents
 * and tables use, and every effect meanwhile marks what it stores. The sweep waits until the older backlog is trimmed.
 *
 * <p>A dictionary holds values of documents that may since have been deleted. So the scan does not mark an expired one,
 * but has its bodies encoded again.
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

    private static final int DATED_DICTIONARY_VERSION = 4;

    private static final long NO_INDEX = -1;

    private final LeaderState state;
    private final ShardContext context;
    private final PartitionDictionaries dictionaries;
    private final Set<Long> unmarkedIds = new TreeSet<>();
    private final Set<Long> removedIds = new TreeSet<>();
    private final BodyRewriter rewriter;
    private final PendingLoads loads = new PendingLoads();

    /** The stored dictionaries that had expired at the start of the last scan. */
    private final Set<Long> expiredIds = new TreeSet<>();

    private boolean isScanning;
    private long pauseStartNanos;

    // The applied index and the end of the backlog at the start of the last scan.
    private long scannedIndex = NO_INDEX;
    private long backlogEndSequence;

    public DictionaryCollector(LeaderState state, PartitionDictionaries dictionaries) {
        this.state = state;
        this.context = state.getContext();
        this.dictionaries = dictionaries;
        this.rewriter = new BodyRewriter(state, dictionaries);
        this.pauseStartNanos = context.getMonotonicNanos();
        context.getDictionaries().setWallNanos(context.getWallNanos());
        state.setEffectListener(new ReferenceMarker());
    }

    /** Sweeps after a scan, or starts a scan that is due. */
    public void collectDictionaries() {
        context.getDictionaries().setWallNanos(context.getWallNanos());
        if (isScanning || state.getLog().isTransferringLeadership()) {
            return;
        }
        if (unmarkedIds.isEmpty()) {
            startScanIfDue();
        } else if (state.getValue(HeaderField.TRIMMED_SEQUENCE) >= backlogEndSequence) {
            removeUnmarkedDictionaries();
        }
    }

    private void startScanIfDue() {
        long intervalCount = (context.getMonotonicNanos() - pauseStartNanos)
                / context.getDictionaries().getReviewInterval().toNanos();
        List<Long> ids = intervalCount == 0 ? null : loads.tryRead(context.getStorage(), this::findExpiredIds);
        if (ids != null
                && (!expiredIds.containsAll(ids)
                        || (hasPauseEnded(intervalCount) && (!ids.isEmpty() || mayHaveUnusedDictionary())))) {
            expiredIds.clear();
            expiredIds.addAll(ids);
            startScan();
        }
    }

    // The other site of an earlier release keeps sending bodies with its expired dictionaries.
    private List<Long> findExpiredIds() {
        if (!context.getClusterVersion().isActive(DATED_DICTIONARY_VERSION) || !hasSpaceForRewrites()) {
            return List.of();
        }
        try {
            return dictionaries.listIds().stream()
                    .filter(id -> context.getDictionaries()
                            .isExpired(state.getBodyDecoder().loadDictionary(id)))
                    .toList();
        } catch (CorruptionException damage) {
            state.reportDamage(damage);
            return List.of();
        }
    }

    private boolean hasSpaceForRewrites() {
        return context.getMergeSpace(state.getCommitted().getPartition()) == MergeSpace.AMPLE;
    }

    private boolean hasPauseEnded(long intervalCount) {
        long itemCount = state.getValue(HeaderField.DOCUMENT_COUNT)
                + state.getValue(HeaderField.TOMBSTONE_COUNT)
                + state.getValue(HeaderField.CONFLICT_COUNT);
        return intervalCount > itemCount / ITEMS_PER_INTERVAL;
    }

    private boolean mayHaveUnusedDictionary() {
        return state.getCommitted().getStorage().getAppliedIndex() != scannedIndex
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
        ids.forEach(expiredIds::remove);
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
            if (isCollecting() && content.getEncoding() == BodyCompressor.ENCODING) {
                markNewReferences(DictionaryReferences.ofContent(content.decodeContent()));
            }
        }
    }

    private final class Scan implements BatchTask.Job {
        final BatchTask task = new BatchTask(state, this);

        /** Each step marks one page per call, and returns true after its last. */
        private final Queue<BooleanSupplier> steps = new ArrayDeque<>();

        /** Each encodes an item of the last page again, or returns false while it waits for the disk. */
        private final Queue<BooleanSupplier> rewrites = new ArrayDeque<>();

        private long position = ScanOrder.START;
        private int batchItemCount;

        Scan() {
            steps.add(this::markDocuments);
            Arrays.stream(Table.values())
                    .filter(table -> table != Table.DICTIONARIES)
                    .forEach(table ->
                            steps.add(new TableWalk(state.getCommitted().getTable(table), row -> markRow(table, row))));
        }

        @Override
        public boolean runBatch(WorkQueue queue) {
            try {
                if ((rewrites.isEmpty() && !tryMarkPage(queue)) || !tryRunRewrites(queue)) {
                    return true;
                }
            } catch (CorruptionException _) {
                // Unreadable data may need any dictionary. The storage reports the damage.
                abandonScan();
            }
            if (steps.isEmpty() || (unmarkedIds.isEmpty() && expiredIds.isEmpty())) {
                isScanning = false;
                pauseStartNanos = context.getMonotonicNanos();
            } else {
                state.startTimer(context.reserveScanNanos(batchItemCount), task::start);
            }
            return false;
        }

        private boolean tryMarkPage(WorkQueue queue) {
            batchItemCount = 0;
            Boolean isStepComplete = loads.tryRead(context.getStorage(), steps.element()::getAsBoolean);
            if (isStepComplete == null) {
                return false;
            }
            if (isStepComplete) {
                steps.remove();
            }
            queue.consumeScanBudget();
            return true;
        }

        private boolean tryRunRewrites(WorkQueue queue) {
            if (!rewrites.isEmpty() && !hasSpaceForRewrites()) {
                abandonScan();
            }
            while (!rewrites.isEmpty()
                    && queue.hasBudget()
                    && rewrites.element().getAsBoolean()) {
                rewrites.remove();
                queue.consumeItems(1);
                state.limitEntrySize();
            }
            return rewrites.isEmpty();
        }

        private void abandonScan() {
            steps.clear();
            rewrites.clear();
            unmarkedIds.clear();
            scannedIndex = NO_INDEX;
        }

        private boolean markDocuments() {
            var storage = state.getCommitted().getStorage();
            var page = storage.getDocuments().scanDocuments(position, DOCUMENTS_PER_BATCH, BYTES_PER_BATCH);
            List<Key> rawCopies = new RawCopies(storage).findCopies(page.documents());
            rawCopies.forEach(key -> rewrites.add(() -> rewriter.tryRewriteDocument(key)));
            rawCopies.forEach(key -> rewrites.add(() -> deleteMarker(key)));
            for (Document document : page.documents()) {
                markOrRewriteItem(
                        DictionaryReferences.ofContent(document.content()),
                        () -> rewriter.tryRewriteDocument(document.key()));
            }
            position = page.nextPosition();
            return page.isLast();
        }

        private boolean deleteMarker(Key key) {
            state.deleteRecord(Table.DICTIONARIES, RawCopies.encodeMarkerKey(key));
            return true;
        }

        // The rows of other tables are short-lived.
        private void markRow(Table table, TableRecord row) {
            markOrRewriteItem(
                    DictionaryReferences.ofRecord(row.value()),
                    ConflictBodies.hasContent(table, row.key())
                            ? () -> rewriter.tryRewriteRow(table, row.key())
                            : null);
        }

        private void markOrRewriteItem(Predicate<Long> isReferenced, @Nullable BooleanSupplier rewrite) {
            if (rewrite != null && expiredIds.stream().anyMatch(isReferenced)) {
                rewrites.add(rewrite);
            } else {
                unmarkedIds.removeIf(isReferenced);
            }
            batchItemCount++;
        }
    }
}
