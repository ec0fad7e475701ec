package io.twinsite.storage.segment;

import io.twinsite.model.ByteWriter;
import io.twinsite.storage.keyvalue.FrozenChanges;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Appends one shard's records to segment buffers, which its flushes write to the files. */
public final class SegmentAppender implements AutoCloseable {
    /** Page faults make the first copy into a new buffer several times slower. */
    private static final int MAX_SPARE_BUFFER_COUNT = 3;

    private final SegmentTable segments;
    private final int segmentBytes;

    /** The next flush seals all except {@link #openSegment}. */
    private final List<BufferedSegment> bufferedSegments = new ArrayList<>();

    private final ArrayDeque<MemorySegment> spareBuffers = new ArrayDeque<>();

    private @Nullable Segment openSegment;

    private record BufferedSegment(Segment segment, MemorySegment buffer) {}

    public SegmentAppender(SegmentTable segments, int segmentBytes) {
        this.segments = segments;
        this.segmentBytes = segmentBytes;
    }

    /** Returns the record's location. Performs no I/O. */
    public long appendRecord(ByteWriter head, byte[] body) {
        return appendRecord(head, body, 0, body.length);
    }

    /** Appends a record whose body is a range of {@code bodyBuffer}. */
    public long appendRecord(ByteWriter head, byte[] bodyBuffer, int bodyOffset, int bodyBytes) {
        Segment segment = openSegment;
        if (segment == null || segment.getAppendOffset() + head.getSize() + bodyBytes > segmentBytes) {
            MemorySegment buffer = spareBuffers.isEmpty()
                    ? NativeMemory.allocateMemory(Location.MAX_SEGMENT_BYTES)
                    : spareBuffers.pop();
            segment = segments.recycleSegment(buffer);
            openSegment = segment;
            bufferedSegments.add(new BufferedSegment(segment, buffer));
        }
        MemorySegment data = segment.getData();
        int offset = segment.getAppendOffset();
        MemorySegment.copy(head.getBuffer(), 0, data, ValueLayout.JAVA_BYTE, offset, head.getSize());
        MemorySegment.copy(
                bodyBuffer, bodyOffset, data, ValueLayout.JAVA_BYTE, (long) offset + head.getSize(), bodyBytes);
        return RecordCodec.bindRecord(segment, segment.commitRecord(head.getSize() + bodyBytes));
    }

    /** Adds the file writes to {@code flush}. They are synced before the index entries that refer to them commit. */
    public void freezeChanges(List<FrozenChanges> flush, BooleanSupplier isUrgent) {
        if (openSegment != null && openSegment.isSealRequested()) {
            openSegment = null;
        }
        for (BufferedSegment buffered : bufferedSegments) {
            Segment segment = buffered.segment();
            int endOffset = segment.getAppendOffset();
            flush.add(new FrozenChanges(_ -> segment.writeThrough(endOffset, isUrgent), () -> {}));
            if (!segment.equals(openSegment)) {
                flush.add(new FrozenChanges(_ -> segment.seal(), () -> releaseBuffer(buffered)));
            }
        }
    }

    @Override
    public void close() {
        List.copyOf(bufferedSegments).forEach(this::releaseBuffer);
        spareBuffers.forEach(NativeMemory::freeMemory);
        spareBuffers.clear();
    }

    private void releaseBuffer(BufferedSegment buffered) {
        bufferedSegments.remove(buffered);
        if (spareBuffers.size() < MAX_SPARE_BUFFER_COUNT) {
            spareBuffers.push(buffered.buffer());
        } else {
            NativeMemory.freeMemory(buffered.buffer());
        }
    }
}
