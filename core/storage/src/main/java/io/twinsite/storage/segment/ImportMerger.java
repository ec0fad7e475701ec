package io.twinsite.storage.segment;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.RecordView;
import io.twinsite.model.RecordWriter;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.ScanOrder;

/** Writes a document's content record and its newer metadata record as one, with buffers that belong to one thread. */
public final class ImportMerger {
    /** A larger record gains too little to be worth a buffer. */
    private static final int MAX_RECORD_BYTES = 16 << 10;

    private final SegmentTable segments;
    private final RecordCodec codec;
    private final ByteWriter writer = new ByteWriter();
    private final byte[] metadataBuffer = new byte[MAX_RECORD_BYTES];
    private final byte[] contentBuffer = new byte[MAX_RECORD_BYTES];
    private final RecordView metadata = new RecordView();
    private final RecordView content = new RecordView();

    public ImportMerger(SegmentTable segments, RecordCodec codec) {
        this.segments = segments;
        this.codec = codec;
    }

    /**
     * Appends the merged record to {@code output} and returns its location, or returns {@link Location#NONE} if a record is
     * too large.
     *
     * @throws CorruptionException unless both records are intact and belong to the index entry at {@code position}
     */
    public long mergeRecords(
            long metadataLocation, long contentLocation, int partition, long position, Segment output) {
        if (Math.max(Location.getRoundedBytes(metadataLocation), Location.getRoundedBytes(contentLocation))
                > MAX_RECORD_BYTES) {
            return Location.NONE;
        }
        codec.readRecord(segments.getSegment(metadataLocation), metadataLocation, metadataBuffer, metadata);
        codec.readRecord(segments.getSegment(contentLocation), contentLocation, contentBuffer, content);
        if (!metadata.hasSameKey(content)
                || metadata.getPartition() != partition
                || content.getPartition() != partition
                || ScanOrder.getPosition(metadata) != position) {
            throw new CorruptionException("the records do not belong to their index entry: partition=%d, position=%d"
                    .formatted(partition, position));
        }
        writer.clear();
        RecordWriter.writeMerged(writer, metadata, metadata, content.getContent());
        return RecordCodec.bindRecord(output, output.appendRecord(writer.getBuffer(), writer.getSize()));
    }
}
