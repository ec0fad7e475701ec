package io.twinsite.partition.feed;

import io.twinsite.model.Attributes;
import io.twinsite.model.CollectionName;
import io.twinsite.model.Content;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.api.Change;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.ChangePage;
import io.twinsite.partition.api.FailoverLog;
import io.twinsite.partition.api.PartitionQueries;
import io.twinsite.storage.DocumentPage;
import io.twinsite.storage.NotResidentException;
import io.twinsite.storage.ScanOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One reader's position in a partition's changes, which it gets with their documents and in the order of their sequences
 * (journal/dcp.md). A change whose document has changed again is omitted. Changes that the feed no longer retains come from
 * a backfill: a scan whose keys are sorted.
 *
 * <p>{@link #readStep} runs on the shard's thread and changes nothing, so it can be repeated. {@link #applyStep} runs on
 * the reader's.
 */
public final class DocumentStream {
    /** Covers an item's key, its metadata and its frame. */
    private static final int ITEM_OVERHEAD_BYTES = 400;

    private static final int MAX_STEP_COUNT = 128;

    private final long branchId;
    private final Predicate<CollectionName> filter;
    private final LongPredicate memoryResizer;

    /** The reader holds no document whose delete has this sequence or a lower one, or does not need such deletes. */
    private final long purgeExemptSequence;

    private long sequence;
    private long snapshotStart;

    /** Every omitted change up to {@code sequence} was replaced by one up to here. */
    private long snapshotEnd;

    private @Nullable BackfillIndex backfill;
    private long backfillEnd;
    private long scanPosition;

    /** Where a reader continues: after {@code sequence} of {@code branchId}, in a snapshot that is complete at {@code snapshotEnd}. */
    public record Position(long branchId, long sequence, long snapshotStart, long snapshotEnd) {
        public static final Position START = new Position(0, 0, 0, 0);

        /** Returns whether the reader gets every change by continuing. If not, it must start again from 0. */
        public boolean canResume(FailoverLog log, boolean needsPurgedDeletes) {
            return sequence == 0
                    || (snapshotEnd <= log.findSharedSequence(branchId)
                            && !(needsPurgedDeletes && log.omitsDeletesAfter(sequence)));
        }
    }

    /** A tombstone's content has an expiry time if the document expired. */
    public record Item(long sequence, Document document) {}

    /** The result of one read. */
    public sealed interface Step {}

    /** The selected changes up to {@code sequence}, which hold about {@code sizeBytes}. */
    public record Page(List<Item> items, long sequence, long snapshotEnd, long sizeBytes, boolean hasMore)
            implements Step {}

    /** The next item needs {@code sizeBytes}, which exceeds the limit of the read. */
    public record LargeItem(long sizeBytes) implements Step {}

    /** The next change is no longer retained. */
    public record BackfillStart(long lastSequence) implements Step {}

    /** A part of a backfill's scan. */
    public record ScannedKeys(DocumentPage page) implements Step {}

    /** The reader must ask again whether it {@link Position#canResume}. */
    public enum Interruption implements Step {
        NEW_BRANCH,
        PURGED_DELETE
    }

    /** {@code removal} is the tombstone as the feed recorded it. */
    private record KeyChange(
            long sequence, Key key, @Nullable Change removal) {}

    /**
     * Requires that {@code start} {@link Position#canResume} in {@code log}.
     *
     * @param memoryResizer returns whether the backfill may hold the given number of bytes; is told of 0 at its end
     */
    public DocumentStream(
            Position start,
            FailoverLog log,
            boolean needsPurgedDeletes,
            Predicate<CollectionName> filter,
            LongPredicate memoryResizer) {
        this.branchId = log.getCurrentId();
        this.filter = filter;
        this.memoryResizer = memoryResizer;
        sequence = start.sequence();
        snapshotEnd = sequence == 0 ? 0 : start.snapshotEnd();
        snapshotStart = sequence == snapshotEnd ? sequence : start.snapshotStart();
        purgeExemptSequence = !needsPurgedDeletes ? Long.MAX_VALUE : sequence == 0 ? log.lastSequence() : 0;
    }

    public Position getPosition() {
        return new Position(branchId, sequence, snapshotStart, snapshotEnd);
    }

    /** Returns whether the reader has a state of the partition from {@code endSequence} or later. */
    public boolean hasReached(long endSequence) {
        return sequence >= Math.max(endSequence, snapshotEnd);
    }

    public boolean isBackfilling() {
        return backfill != null;
    }

    /** Frees the backfill's memory. The next step starts a new one if necessary. */
    public void dropBackfill() {
        backfill = null;
        var _ = memoryResizer.test(0);
    }

    /** Reads at most {@code maxBytes}, and stops at the first sequence that {@link #hasReached} {@code endSequence}. */
    public Step readStep(PartitionQueries queries, long endSequence, long maxBytes) {
        FailoverLog log = queries.getFailoverLog();
        if (log.getCurrentId() != branchId) {
            return Interruption.NEW_BRANCH;
        }
        if (backfill != null) {
            return readBackfillStep(queries, backfill, log, maxBytes);
        }
        int limit = Math.clamp(Math.max(endSequence, snapshotEnd) - sequence, 1, MAX_STEP_COUNT);
        ChangePage page = queries.readRetainedChanges(queries.stampCursor(ChangeCursor.ofSequence(sequence)), limit);
        if (page == null) {
            return new BackfillStart(log.lastSequence());
        }
        List<KeyChange> changes = page.changes().stream()
                .filter(change -> filter.test(change.key().getCollection()))
                .map(change -> new KeyChange(
                        change.cursor().sequence(), change.key(), change.kind().isRemoval() ? change : null))
                .toList();
        return readDocuments(queries, changes, page.nextCursor().sequence(), log, maxBytes);
    }

    public void applyStep(Step step) {
        switch (step) {
            case Page page -> advanceTo(page);
            case BackfillStart(long lastSequence) -> {
                backfillEnd = lastSequence;
                startScan();
            }
            case ScannedKeys(DocumentPage page) when backfill != null -> addKeys(backfill, page);
            default -> {}
        }
    }

    private Step readBackfillStep(PartitionQueries queries, BackfillIndex index, FailoverLog log, long maxBytes) {
        long neededSequence = Math.max(sequence, purgeExemptSequence);
        if (backfillEnd > neededSequence && log.removedSequence() > neededSequence) {
            // The purged tombstone is not in the index, or is gone when its turn comes.
            return Interruption.PURGED_DELETE;
        }
        queries.extendChangeRetention(backfillEnd + 1);
        if (scanPosition != ScanOrder.END) {
            return new ScannedKeys(queries.scanMetadata(scanPosition, MAX_STEP_COUNT));
        }
        int startIndex = index.findEntryAfter(sequence);
        int endIndex = Math.min(index.getEntryCount(), startIndex + MAX_STEP_COUNT);
        var changes = new ArrayList<KeyChange>();
        for (int entry = startIndex; entry < endIndex; entry++) {
            changes.add(new KeyChange(index.getSequence(entry), index.getKey(entry), null));
        }
        long pageEnd = endIndex == index.getEntryCount() ? index.getEndSequence() : index.getSequence(endIndex) - 1;
        return readDocuments(queries, changes, pageEnd, log, maxBytes);
    }

    private Step readDocuments(
            PartitionQueries queries, List<KeyChange> changes, long pageEnd, FailoverLog log, long maxBytes) {
        var items = new ArrayList<Item>();
        long replacingSequence = 0;
        long sizeBytes = 0;
        int index = 0;
        for (; index < changes.size(); index++) {
            KeyChange change = changes.get(index);
            Document document;
            try {
                document = queries.readChangedDocument(change.key(), change.sequence());
            } catch (NotResidentException miss) {
                if (index > 0) {
                    break;
                }
                throw queries.prefetchDocuments(
                        changes.stream().map(KeyChange::key).toList(), miss);
            }
            if (document == null && change.removal() != null) {
                document = createTombstone(change.removal());
            }
            long currentSequence = document == null
                    ? log.removedSequence()
                    : document.metadata().changeSequence();
            if (document == null || currentSequence > change.sequence()) {
                replacingSequence = Math.max(replacingSequence, currentSequence);
                continue;
            }
            long itemBytes = (long) ITEM_OVERHEAD_BYTES
                    + document.content().getSizeBytes()
                    + document.metadata().getLocalAttributeBytes();
            if (sizeBytes + itemBytes > maxBytes) {
                if (index > 0) {
                    break;
                }
                return new LargeItem(itemBytes);
            }
            sizeBytes += itemBytes;
            items.add(new Item(change.sequence(), document));
        }
        long newSequence =
                index == changes.size() ? pageEnd : changes.get(index).sequence() - 1;
        long newSnapshotEnd = Math.max(Math.max(snapshotEnd, newSequence), replacingSequence);
        return new Page(items, newSequence, newSnapshotEnd, sizeBytes, newSequence < log.lastSequence());
    }

    private static Document createTombstone(Change removal) {
        var metadata = new DocumentMetadata(
                removal.version(),
                VersionVector.EMPTY,
                /* deleted= */ true,
                removal.cas(),
                removal.cursor().sequence(),
                Attributes.EMPTY);
        // The feed does not record the expiry time.
        long expiryMillis = removal.kind() == Change.Kind.EXPIRE ? 1 : Content.NO_EXPIRY;
        return new Document(removal.key(), metadata, Content.EMPTY.withExpiry(expiryMillis));
    }

    private void advanceTo(Page page) {
        sequence = page.sequence();
        snapshotEnd = page.snapshotEnd();
        if (sequence == snapshotEnd) {
            snapshotStart = sequence;
        }
        if (backfill != null && sequence == backfill.getEndSequence()) {
            dropBackfill();
            if (sequence < backfillEnd) {
                startScan();
            }
        }
    }

    private void startScan() {
        backfill = new BackfillIndex(sequence, backfillEnd, memoryResizer);
        scanPosition = ScanOrder.START;
        snapshotEnd = Math.max(snapshotEnd, backfillEnd);
    }

    private void addKeys(BackfillIndex index, DocumentPage page) {
        for (Document document : page.documents()) {
            if (filter.test(document.key().getCollection())) {
                index.addKey(document.metadata().changeSequence(), document.key());
                snapshotEnd = Math.max(snapshotEnd, document.metadata().changeSequence());
            }
        }
        scanPosition = page.nextPosition();
        if (scanPosition == ScanOrder.END) {
            index.sortEntries();
        }
    }
}
