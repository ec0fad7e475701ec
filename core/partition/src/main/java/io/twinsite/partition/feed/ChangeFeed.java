package io.twinsite.partition.feed;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Content;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.RecordView;
import io.twinsite.model.Version;
import io.twinsite.partition.api.Change;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.ChangePage;
import io.twinsite.partition.api.ChangeRun;
import io.twinsite.partition.api.FailoverLog;
import io.twinsite.partition.loss.LostDocuments;
import io.twinsite.storage.ChangeLog;
import io.twinsite.storage.DocumentTable;
import io.twinsite.storage.NotResidentException;
import io.twinsite.storage.ScanOrder;
import io.twinsite.storage.changes.ChangeView;
import io.twinsite.storage.changes.ChangeWriter;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One replica's change feed. Sequences are replicated state, so a cursor is valid on every replica. */
public final class ChangeFeed {
    private final ChangeLog log;
    private final DocumentTable documents;
    private final LostDocuments lostDocuments;
    private @Nullable Runnable changeListener;
    private long removedSequence;

    public ChangeFeed(ChangeLog log, DocumentTable documents, LostDocuments lostDocuments) {
        this.log = log;
        this.documents = documents;
        this.lostDocuments = lostDocuments;
    }

    /** Follows a replacement of the state by one at {@code sequence}. See {@link ChangeLog#restoreChanges}. */
    public boolean restoreChanges(long sequence, long newRemovedSequence, ByteReader reference) {
        removedSequence = newRemovedSequence;
        return log.restoreChanges(sequence, reference);
    }

    /** See {@link ChangeLog#writeReference}. */
    public void writeReference(ByteWriter writer) {
        log.writeReference(writer);
    }

    /** See {@link ChangeLog#exportBlocks}. */
    public Supplier<byte @Nullable []> exportChanges() {
        return log.exportBlocks();
    }

    /** Stores an item of {@link #exportChanges}. The feed serves it after {@link #restoreChanges}. */
    public void importChanges(byte[] item) {
        log.importBlock(item);
    }

    /** See {@link io.twinsite.partition.api.PartitionQueries#watchChanges}. */
    public long watchChanges(Runnable listener) {
        changeListener = listener;
        return log.getLastSequence();
    }

    /** Returns an upper bound on the sequences of the deletes that a scan can no longer report. */
    public long getRemovedSequence() {
        return removedSequence;
    }

    /** Records that the tombstone with {@code changeSequence}, or with some lower sequence, no longer exists. */
    public void recordRemoval(long changeSequence) {
        removedSequence = Math.max(removedSequence, Math.min(changeSequence, log.getLastSequence()));
    }

    /** {@code document} has content. */
    public void recordWrite(RecordView document) {
        var tombstoneKind = document.getExpiryMillis() == Content.NO_EXPIRY ? Change.Kind.DELETE : Change.Kind.EXPIRE;
        recordChange(document, document.isDeleted() ? tombstoneKind : Change.Kind.PUT);
    }

    public void recordChange(RecordView document, Change.Kind kind) {
        advanceSequence(document.getChangeSequence());
        log.appendChange(
                getKindCode(kind),
                document.getCollection(),
                document.getBuffer(),
                document.getKeyOffset(),
                document.getKeyLength(),
                document.getTimestamp(),
                document.getSite(),
                document.getCas());
    }

    private void advanceSequence(long changeSequence) {
        if (changeSequence != log.getLastSequence() + 1) {
            throw new IllegalStateException("change sequences must be consecutive: changeSequence=%d, lastSequence=%d"
                    .formatted(changeSequence, log.getLastSequence()));
        }
        Runnable listener = changeListener;
        if (listener != null) {
            changeListener = null;
            listener.run();
        }
    }

    /** Returns the page after {@code cursor}, in the history that {@code feedId} identifies. */
    public ChangePage readChanges(ChangeCursor cursor, int limit, FeedId feedId) {
        if (feedId.isBefore(cursor.streamId())) {
            // This replica is a deposed leader, or has yet to detect that its site went backward.
            return new ChangePage(List.of(), cursor, false);
        }
        var page = readPage(cursor, limit, feedId);
        return new ChangePage(
                page.runs(),
                feedId.stampCursor(page.nextCursor()),
                page.hasMore(),
                page.omitsDeletes(),
                !cursor.equals(feedId.stampCursor(cursor)) && (cursor.sequence() > 0 || cursor.isScanning()),
                page.lostRecords());
    }

    /** See {@link io.twinsite.partition.api.PartitionQueries#readRetainedChanges}. */
    public @Nullable ChangePage readRetainedChanges(ChangeCursor cursor, int limit, FeedId feedId) {
        if (cursor.scanEndSequence() != 0 || cursor.streamId() != feedId.getCursorId(cursor.sequence())) {
            return null;
        }
        if (cursor.sequence() == log.getLastSequence()) {
            return new ChangePage(List.of(), cursor, false);
        }
        ChangePage page = readRetainedPage(cursor, limit, feedId);
        return page == null ? null : new ChangePage(page.runs(), feedId.stampCursor(page.nextCursor()), page.hasMore());
    }

    public FailoverLog getFailoverLog(FeedId feedId) {
        return new FailoverLog(feedId.listBranches(), log.getFirstSequence(), log.getLastSequence(), removedSequence);
    }

    /** See {@link ChangeLog#extendRetention}. */
    public void extendRetention(long sequence) {
        log.extendRetention(sequence);
    }

    /** See {@link ChangeLog#containsVersion}. */
    public boolean containsVersion(Key key, Version version) {
        return log.containsVersion(key, version);
    }

    private ChangePage readPage(ChangeCursor cursor, int limit, FeedId feedId) {
        long lastSequence = log.getLastSequence();
        if (cursor.sequence() >= lastSequence || cursor.scanEndSequence() > lastSequence) {
            return new ChangePage(List.of(), cursor, false);
        }
        // However long a scan takes, the changes made during it stay until its reader has them, so one scan suffices.
        if (cursor.scanEndSequence() > 0) {
            log.extendRetention((cursor.isScanning() ? cursor.scanEndSequence() : cursor.sequence()) + 1);
        }
        if (cursor.isScanning()) {
            return scanDocuments(cursor, limit, feedId);
        }
        var page = readRetainedPage(cursor, limit, feedId);
        return page != null
                ? page
                : scanDocuments(createScanCursor(cursor.sequence(), lastSequence, ScanOrder.START), limit, feedId);
    }

    private @Nullable ChangePage readRetainedPage(ChangeCursor cursor, int limit, FeedId feedId) {
        var runs = new ArrayList<ChangeRun>();
        long sequence = cursor.sequence();
        long endSequence = Math.min(log.getLastSequence(), sequence + limit);
        try {
            while (sequence < endSequence) {
                ChangeRun run = readRun(sequence, endSequence, cursor.scanEndSequence(), feedId);
                if (run == null) {
                    break;
                }
                runs.add(run);
                sequence += run.count();
            }
        } catch (NotResidentException miss) {
            if (runs.isEmpty()) {
                throw miss;
            }
        }
        return runs.isEmpty()
                ? null
                : new ChangePage(
                        runs,
                        ChangeCursor.ofSequenceAfterScan(sequence, cursor.scanEndSequence()),
                        sequence < log.getLastSequence());
    }

    private @Nullable ChangeRun readRun(long afterSequence, long endSequence, long scanEndSequence, FeedId feedId) {
        long stampedSequence = Math.max(afterSequence + 1, scanEndSequence);
        long runEndSequence = Math.min(endSequence, feedId.epochs().getEpochEnd(stampedSequence));
        ChangeLog.Slice slice = log.readChanges(afterSequence + 1, (int) (runEndSequence - afterSequence));
        if (slice == null) {
            return null;
        }
        var start = ChangeCursor.ofSequenceAfterScan(afterSequence, scanEndSequence)
                .withStreamId(feedId.getCursorId(stampedSequence));
        return new ChangeRun(start, slice.count(), slice.records());
    }

    // A document that changed after scanEndSequence is skipped here and delivered when the feed resumes there.
    private ChangePage scanDocuments(ChangeCursor cursor, int limit, FeedId feedId) {
        var page = lostDocuments.readPage(
                limit,
                /* awaitsPossibleCopy= */ true,
                count -> documents.scanMetadata(parseScanPosition(cursor), count));
        var changes = new ChangeWriter();
        for (var document : page.documents()) {
            var metadata = document.metadata();
            if (metadata.changeSequence() > cursor.sequence()
                    && metadata.changeSequence() <= cursor.scanEndSequence()) {
                byte[] key = document.key().getBytes();
                Version version = metadata.version();
                int kind = getKindCode(getWriteKind(metadata));
                changes.writeChange(
                        kind,
                        document.key().getCollection(),
                        key,
                        0,
                        key.length,
                        version.timestamp(),
                        version.site(),
                        metadata.cas());
            }
        }
        List<ChangeRun> runs = changes.getCount() == 0
                ? List.of()
                : List.of(new ChangeRun(feedId.stampCursor(cursor), changes.getCount(), changes.toByteArray()));
        long lastSequence = log.getLastSequence();
        boolean isLastPage = page.nextPosition() == ScanOrder.END;
        var nextCursor = isLastPage
                ? ChangeCursor.ofSequenceAfterScan(cursor.scanEndSequence(), lastSequence)
                : createScanCursor(cursor.sequence(), cursor.scanEndSequence(), page.nextPosition());
        boolean hasMore = !isLastPage || cursor.scanEndSequence() < lastSequence;
        return new ChangePage(runs, nextCursor, hasMore, omitsDeletes(cursor), false, page.lostRecords());
    }

    // A scan from sequence 0 needs only the deletes after its end. Their loss is reported before the scan ends, because
    // its remaining pages may be empty, and then a client never gets a later cursor.
    private boolean omitsDeletes(ChangeCursor scanCursor) {
        if (scanCursor.sequence() > 0) {
            return removedSequence > scanCursor.sequence();
        }
        return removedSequence > scanCursor.scanEndSequence()
                && log.getFirstSequence() > scanCursor.scanEndSequence() + 1;
    }

    private static ChangeCursor createScanCursor(long sequence, long scanEndSequence, long position) {
        return new ChangeCursor(sequence, scanEndSequence, HexFormat.of().toHexDigits((int) position));
    }

    private static long parseScanPosition(ChangeCursor cursor) {
        return HexFormat.fromHexDigitsToLong(cursor.scanPosition());
    }

    private static int getKindCode(Change.Kind kind) {
        return switch (kind) {
            case PUT -> ChangeView.PUT;
            case DELETE -> ChangeView.DELETE;
            case IMPORT -> ChangeView.IMPORT;
            case EXPIRE -> ChangeView.EXPIRE;
        };
    }

    private static Change.Kind getWriteKind(DocumentMetadata metadata) {
        return metadata.deleted() ? Change.Kind.DELETE : Change.Kind.PUT;
    }
}
