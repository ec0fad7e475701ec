package io.twinsite.storage.segment;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.Content;
import io.twinsite.model.RecordView;
import io.twinsite.storage.disk.DiskWork;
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
        return appendRecord(head.getBuffer(), 0, head.getSize(), body);
    }

    /** Copies a record whose body follows its head. */
    public long appendRecord(RecordView record) {
        return appendRecord(record.getBuffer(), record.getStartOffset(), record.getRecordBytes(), Content.EMPTY.body());
    }

    private long appendRecord(byte[] prefixBuffer, int prefixOffset, int prefixBytes, byte[] suffix) {
        Segment segment = openSegment;
        if (segment == null || segment.getAppendOffset() + prefixBytes + suffix.length > segmentBytes) {
            MemorySegment buffer = spareBuffers.isEmpty()
                    ? NativeMemory.allocateMemory(Location.MAX_SEGMENT_BYTES)
                    : spareBuffers.pop();
            segment = segments.recycleSegment(buffer);
            openSegment = segment;
            bufferedSegments.add(new BufferedSegment(segment, buffer));
        }
        MemorySegment data = segment.getData();
        int offset = segment.getAppendOffset();
        MemorySegment.copy(prefixBuffer, prefixOffset, data, ValueLayout.JAVA_BYTE, offset, prefixBytes);
        MemorySegment.copy(suffix, 0, data, ValueLayout.JAVA_BYTE, (long) offset + prefixBytes, suffix.length);
        return RecordCodec.bindRecord(segment, segment.commitRecord(prefixBytes + suffix.length));
    }

    /** Adds the file writes to {@code flush}. They are synced before the index entries that refer to them commit. */
    public void freezeChanges(List<FrozenChanges> flush, BooleanSupplier isUrgent) {
        if (openSegment != null && openSegment.isSealRequested()) {
            openSegment = null;
        }
        for (BufferedSegment buffered : bufferedSegments) {
            Segment segment = buffered.segment();
            int endOffset = segment.getAppendOffset();
            flush.add(new FrozenChanges(_ -> segment.writeThrough(endOffset, DiskWork.ofFlush(isUrgent)), () -> {}));
            if (!segment.equals(openSegment)) {
                flush.add(new FrozenChanges(
                        _ -> segment.seal(DiskWork.ofFlush(isUrgent)), () -> releaseBuffer(buffered)));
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
