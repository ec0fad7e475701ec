package io.twinsite.storage.logstructured;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.Content;
import io.twinsite.model.ContentView;
import io.twinsite.model.RecordView;
import io.twinsite.model.RecordWriter;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.ScanOrder;
import io.twinsite.storage.index.LocationList;
import io.twinsite.storage.segment.Location;
import io.twinsite.storage.segment.RecordCodec;
import io.twinsite.storage.segment.Segment;
import io.twinsite.storage.segment.SegmentTable;

/** Combines the records of an index entry into one, with buffers that belong to one background thread. */
final class RecordAssembler {
    private static final int REUSED_BUFFER_BYTES = 32 << 10;

    private final SegmentTable segments;
    private final int partition;
    private final RecordCodec codec = new RecordCodec();
    private final ByteWriter writer = new ByteWriter();
    private final byte[] metadataBuffer = new byte[REUSED_BUFFER_BYTES];
    private final byte[] contentBuffer = new byte[REUSED_BUFFER_BYTES];
    private final RecordView metadata = new RecordView();
    private final RecordView separateContent = new RecordView();
    private final RecordView result = new RecordView();
    private final ContentView emptyContent = new ContentView().wrap(Content.EMPTY);

    RecordAssembler(SegmentTable segments, int partition) {
        this.segments = segments;
        this.partition = partition;
    }

    /**
     * Returns the document of an entry, as a record that is bound to no location. It is valid until the next call.
     *
     * @throws CorruptionException unless its records are intact and belong to the entry
     */
    RecordView assembleRecord(LocationList entries, int index) {
        readRecord(entries.getMetadataLocation(index), entries.getPosition(index), metadataBuffer, metadata);
        RecordView content = metadata;
        if (entries.hasSeparateContent(index)) {
            content = separateContent;
            readRecord(entries.getContentLocation(index), entries.getPosition(index), contentBuffer, content);
        }
        writer.clear();
        RecordWriter.writeMerged(
                writer,
                entries.inheritsAttributes(index) ? content : metadata,
                // Such a record was put while its key was absent.
                metadata.inheritsAttributes() ? null : metadata,
                entries.getContentLocation(index) == Location.NONE ? emptyContent : content.getContent());
        var _ = result.wrap(writer.getBuffer(), 0, writer.getSize());
        return result;
    }

    /** Drops the references to the buffers of a large document. */
    void releaseBuffers() {
        metadata.clear();
        separateContent.clear();
        result.clear();
        writer.clear();
        if (writer.getBuffer().length > 2 * REUSED_BUFFER_BYTES) {
            var _ = writer.replaceBuffer(new byte[REUSED_BUFFER_BYTES]);
        }
    }

    private void readRecord(long location, long position, byte[] reusedBuffer, RecordView view) {
        Segment segment = segments.getSegment(location);
        int maxBytes = Location.getRoundedBytes(location);
        byte[] buffer = maxBytes <= reusedBuffer.length ? reusedBuffer : new byte[maxBytes];
        if (segment.isBuffered()) {
            // The shard reuses the buffer after Segment.mapFile, which takes this monitor.
            synchronized (segment) {
                codec.readRecord(segment, location, buffer, view);
            }
        } else {
            codec.readRecord(segment, location, buffer, view);
        }
        if (view.getPartition() != partition || ScanOrder.getPosition(view) != position) {
            throw segment.reportDamage(Location.getOffset(location));
        }
    }
}
