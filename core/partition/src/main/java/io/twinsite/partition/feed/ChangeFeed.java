package io.twinsite.partition.feed;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.RecordView;
import io.twinsite.model.Version;
import io.twinsite.partition.api.Change;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.ChangePage;
import io.twinsite.partition.loss.LostDocuments;
import io.twinsite.storage.DocumentTable;
import io.twinsite.storage.ScanOrder;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One replica's change feed. Sequences are replicated state, so a cursor is valid on every replica. */
public final class ChangeFeed {
    private static final int EXPORTED_BLOCK_BYTES = 32 << 10;

    private final ChangeRing ring;
    private final ChangeRing importRing;
    private final DocumentTable documents;
    private final LostDocuments lostDocuments;
    private final AtomicLong publishedSequence = new AtomicLong();
    private final LongSupplier sequenceView = publishedSequence::getAcquire;
    private long lastOffset = ChangeRing.NO_RECORD;
    private long lastSequence;
    private long removedSequence;

    // The last change of the installed snapshot. It and the earlier ones are in importRing, the later ones in ring.
    private long snapshotOffset = ChangeRing.NO_RECORD;
    private long snapshotSequence;

    // The last change of the snapshot that is being imported.
    private long importedOffset = ChangeRing.NO_RECORD;
    private long importedSequence;

    public ChangeFeed(ChangeRings rings, DocumentTable documents, LostDocuments lostDocuments) {
        this.ring = rings.applied();
        this.importRing = rings.imported();
        this.documents = documents;
        this.lostDocuments = lostDocuments;
    }

    /** Forgets the retained changes, because the state was replaced by one at {@code sequence}. Adopts imported ones. */
    public void resetSequences(long sequence, long newRemovedSequence) {
        lastOffset = ChangeRing.NO_RECORD;
        snapshotOffset = sequence == importedSequence ? importedOffset : ChangeRing.NO_RECORD;
        snapshotSequence = sequence == importedSequence ? sequence : 0;
        importedOffset = ChangeRing.NO_RECORD;
        importedSequence = 0;
        lastSequence = sequence;
        publishedSequence.setRelease(lastSequence);
        removedSequence = newRemovedSequence;
    }

    /** Returns the retained changes for a snapshot, oldest first. A block holds the sequence before it, then records. */
    public List<byte[]> exportChanges() {
        long[] offsets = listExportedOffsets();
        var blocks = new ArrayList<byte[]>();
        var writer = new ByteWriter();
        for (int remainingCount = offsets.length; remainingCount > 0; writer.clear()) {
            writer.writeVarLong(lastSequence - remainingCount);
            while (remainingCount > 0 && writer.getSize() < EXPORTED_BLOCK_BYTES) {
                remainingCount--;
                getRing(lastSequence - remainingCount).writeRecord(offsets[remainingCount], writer);
            }
            blocks.add(writer.toByteArray());
        }
        return blocks;
    }

    /** Adds the next block of {@link #exportChanges} to its ring. The feed serves it after {@link #resetSequences}. */
    public void importChanges(byte[] block) {
        var reader = new ByteReader(block);
        long precedingSequence = reader.readVarLong();
        if (precedingSequence != importedSequence) {
            importedOffset = ChangeRing.NO_RECORD;
            importedSequence = precedingSequence;
        }
        while (reader.hasRemaining()) {
            importedOffset = importRing.appendRecord(importedOffset, reader);
            importedSequence++;
        }
    }

    /** Writes a reference to the last change in each of this shard's rings, if it is retained. */
    public void writeRingReference(ByteWriter writer) {
        boolean hasSnapshotChanges = importRing.isRetained(snapshotOffset);
        if (ring.isRetained(lastOffset) || hasSnapshotChanges) {
            writer.writeVarLong(Math.max(0, lastOffset));
            writer.writeLong(ring.computeChecksum(lastOffset, lastSequence));
        }
        if (hasSnapshotChanges) {
            writer.writeVarLong(snapshotSequence);
            writer.writeVarLong(snapshotOffset);
            writer.writeLong(importRing.computeChecksum(snapshotOffset, snapshotSequence));
        }
    }

    /** Follows {@link #resetSequences}. Ignores a reference into another shard's ring, or into a part that was lost. */
    public void readRingReference(ByteReader reader) {
        // A header that came with imported changes refers to the exporter's rings.
        if (!reader.hasRemaining() || snapshotOffset != ChangeRing.NO_RECORD) {
            return;
        }
        lastOffset = readOffset(reader, ring, lastSequence);
        if (reader.hasRemaining()) {
            long sequence = reader.readVarLong();
            snapshotOffset = readOffset(reader, importRing, sequence);
            snapshotSequence = snapshotOffset == ChangeRing.NO_RECORD ? 0 : sequence;
        }
    }

    private static long readOffset(ByteReader reader, ChangeRing referencedRing, long sequence) {
        long offset = reader.readVarLong();
        long checksum = reader.readLong();
        return checksum != ChangeRing.NO_RECORD && checksum == referencedRing.computeChecksum(offset, sequence)
                ? offset
                : ChangeRing.NO_RECORD;
    }

    /** See {@link io.twinsite.partition.api.PartitionQueries#getChangeSequenceView}. */
    public LongSupplier getSequenceView() {
        return sequenceView;
    }

    /** Returns an upper bound on the sequences of the deletes that a scan can no longer report. */
    public long getRemovedSequence() {
        return removedSequence;
    }

    /** Records that the tombstone with {@code changeSequence}, or with some lower sequence, no longer exists. */
    public void recordRemoval(long changeSequence) {
        removedSequence = Math.max(removedSequence, Math.min(changeSequence, lastSequence));
    }

    public void recordChange(Key key, Change.Kind kind, DocumentMetadata metadata) {
        advanceSequence(metadata.changeSequence());
        var version = metadata.version();
        lastOffset = ring.appendRecord(lastOffset, key, kind, version.timestamp(), version.site(), metadata.cas());
    }

    public void recordChange(RecordView document, Change.Kind kind) {
        advanceSequence(document.getChangeSequence());
        lastOffset = ring.appendRecord(
                lastOffset, document.getKey(), kind, document.getTimestamp(), document.getSite(), document.getCas());
    }

    private void advanceSequence(long changeSequence) {
        if (changeSequence != lastSequence + 1) {
            throw new IllegalStateException("change sequences must be consecutive: changeSequence=%d, lastSequence=%d"
                    .formatted(changeSequence, lastSequence));
        }
        lastSequence++;
        publishedSequence.setRelease(lastSequence);
    }

    /** Returns the page after {@code cursor}, in the history that {@code feedId} identifies. */
    public ChangePage readChanges(ChangeCursor cursor, int limit, FeedId feedId) {
        if (feedId.isBefore(cursor.streamId())) {
            // This replica is a deposed leader, or has yet to detect that its site went backward.
            return new ChangePage(List.of(), cursor, false);
        }
        var page = readPage(cursor, limit);
        return new ChangePage(
                page.changes().stream()
                        .map(change -> change.withCursor(feedId.stampCursor(change.cursor())))
                        .toList(),
                feedId.stampCursor(page.nextCursor()),
                page.hasMore(),
                page.omitsDeletes(),
                !cursor.equals(feedId.stampCursor(cursor)) && (cursor.sequence() > 0 || cursor.isScanning()),
                page.lostRecords());
    }

    /** Returns whether a retained change shows that {@code key} had {@code version}. */
    public boolean containsVersion(Key key, Version version) {
        long offset = getNewestOffset();
        for (long sequence = lastSequence; getRing(sequence).isRetained(offset); sequence--) {
            if (getRing(sequence).getTimestamp(offset) == version.timestamp()) {
                var change = getRing(sequence).readChange(offset, sequence);
                if (change.key().equals(key) && change.version().equals(version)) {
                    return true;
                }
            }
            offset = getPreviousOffset(offset, sequence);
        }
        return false;
    }

    private ChangeRing getRing(long sequence) {
        return sequence > snapshotSequence ? ring : importRing;
    }

    private long getNewestOffset() {
        return lastSequence == snapshotSequence ? snapshotOffset : lastOffset;
    }

    /** Returns the offset of the change before {@code sequence}, which is retained at {@code offset}. */
    private long getPreviousOffset(long offset, long sequence) {
        return sequence - 1 == snapshotSequence
                ? snapshotOffset
                : getRing(sequence).getPreviousOffset(offset);
    }

    /** Returns the offsets of as many changes as one ring holds, newest first. */
    private long[] listExportedOffsets() {
        var offsets = LongStream.builder();
        long remainingBytes = importRing.getCapacityBytes();
        long offset = getNewestOffset();
        for (long sequence = lastSequence; getRing(sequence).isRetained(offset); sequence--) {
            remainingBytes -= getRing(sequence).getSizeBytes(offset);
            if (remainingBytes < 0) {
                break;
            }
            offsets.add(offset);
            offset = getPreviousOffset(offset, sequence);
        }
        return offsets.build().toArray();
    }

    private ChangePage readPage(ChangeCursor cursor, int limit) {
        if (cursor.sequence() >= lastSequence || cursor.scanEndSequence() > lastSequence) {
            return new ChangePage(List.of(), cursor, false);
        }
        if (cursor.isScanning()) {
            return scanDocuments(cursor, limit);
        }
        var page = readRetainedChanges(cursor, limit);
        return page != null
                ? page
                : scanDocuments(createScanCursor(cursor.sequence(), lastSequence, ScanOrder.START), limit);
    }

    private @Nullable ChangePage readRetainedChanges(ChangeCursor cursor, int limit) {
        long afterSequence = cursor.sequence();
        long pageEndSequence = Math.min(lastSequence, afterSequence + limit);
        var changes = new ArrayList<Change>();
        long offset = getNewestOffset();
        for (long sequence = lastSequence; sequence > afterSequence; sequence--) {
            if (!getRing(sequence).isRetained(offset)) {
                return null;
            }
            if (sequence <= pageEndSequence) {
                var change = getRing(sequence).readChange(offset, sequence);
                changes.add(sequence <= cursor.scanEndSequence() ? coalesceWithSkippedState(change, cursor) : change);
            }
            offset = getPreviousOffset(offset, sequence);
        }
        return new ChangePage(
                changes.reversed(),
                ChangeCursor.ofSequenceAfterScan(pageEndSequence, cursor.scanEndSequence()),
                pageEndSequence < lastSequence);
    }

    // An import made during a scan makes the scan skip its document, so the import also stands for any write before it.
    private static Change coalesceWithSkippedState(Change change, ChangeCursor cursor) {
        boolean isImport = change.kind() == Change.Kind.IMPORT;
        return new Change(
                ChangeCursor.ofSequenceAfterScan(change.cursor().sequence(), cursor.scanEndSequence()),
                change.key(),
                isImport ? Change.Kind.PUT : change.kind(),
                change.version(),
                change.cas(),
                isImport);
    }

    // A document that changed after scanEndSequence is skipped here and delivered when the feed resumes there.
    private ChangePage scanDocuments(ChangeCursor cursor, int limit) {
        var page = lostDocuments.readPage(
                limit,
                /* awaitsPossibleCopy= */ true,
                count -> documents.scanMetadata(parseScanPosition(cursor), count));
        var changes = new ArrayList<Change>();
        for (var document : page.documents()) {
            var metadata = document.metadata();
            if (metadata.changeSequence() > cursor.sequence()
                    && metadata.changeSequence() <= cursor.scanEndSequence()) {
                changes.add(new Change(
                        cursor, document.key(), getWriteKind(metadata), metadata.version(), metadata.cas(), true));
            }
        }
        boolean isLastPage = page.nextPosition() == ScanOrder.END;
        var nextCursor = isLastPage
                ? ChangeCursor.ofSequenceAfterScan(cursor.scanEndSequence(), lastSequence)
                : createScanCursor(cursor.sequence(), cursor.scanEndSequence(), page.nextPosition());
        boolean hasMore = !isLastPage || cursor.scanEndSequence() < lastSequence;
        return new ChangePage(changes, nextCursor, hasMore, omitsDeletes(cursor), false, page.lostRecords());
    }

    // A scan from sequence 0 needs only the deletes after its end. Their loss is reported before the scan ends, because
    // its remaining pages may be empty, and then a client never gets a later cursor.
    private boolean omitsDeletes(ChangeCursor scanCursor) {
        if (scanCursor.sequence() > 0) {
            return removedSequence > scanCursor.sequence();
        }
        return removedSequence > scanCursor.scanEndSequence()
                && readRetainedChanges(ChangeCursor.ofSequence(scanCursor.scanEndSequence()), 1) == null;
    }

    private static ChangeCursor createScanCursor(long sequence, long scanEndSequence, long position) {
        return new ChangeCursor(sequence, scanEndSequence, HexFormat.of().toHexDigits((int) position));
    }

    private static long parseScanPosition(ChangeCursor cursor) {
        return HexFormat.fromHexDigitsToLong(cursor.scanPosition());
    }

    private static Change.Kind getWriteKind(DocumentMetadata metadata) {
        return metadata.deleted() ? Change.Kind.DELETE : Change.Kind.PUT;
    }
}
