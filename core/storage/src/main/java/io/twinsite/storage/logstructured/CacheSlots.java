package io.twinsite.storage.logstructured;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.RecordView;
import io.twinsite.model.RecordWriter;
import io.twinsite.storage.segment.NativeMemory;
import java.lang.foreign.MemorySegment;

/**
 * One shard's memory for {@link CachedDocuments}: equal slots, each with one record. It is outside the heap,
 * and a page becomes resident only when one of its slots is used.
 */
final class CacheSlots implements AutoCloseable {
    static final int SLOT_BYTES = 1024;

    // A slot starts with the length of its record.
    private static final int RECORD_OFFSET = Short.BYTES;

    private final MemorySegment memory;
    private final ByteWriter writer = new ByteWriter(SLOT_BYTES);
    private final byte[] readBuffer = new byte[SLOT_BYTES];
    private final RecordView view = new RecordView();
    private int reservedSlotCount;

    CacheSlots(int slotCount) {
        memory = NativeMemory.allocateMemory((long) slotCount * SLOT_BYTES);
    }

    /** Returns the first of {@code slotCount} consecutive, unused slots. */
    int reserveSlots(int slotCount) {
        reservedSlotCount += slotCount;
        return reservedSlotCount - slotCount;
    }

    /** Returns false, and leaves the slot unchanged, if {@code record} does not fit. Without content, it keeps the slot's. */
    boolean tryWriteRecord(int slot, RecordView record) {
        if (record.hasContent()) {
            return tryWriteBytes(slot, record.getBuffer(), record.getStartOffset(), record.getRecordBytes());
        }
        writer.clear();
        RecordWriter.writeMerged(writer, record, record, viewDocument(slot).getContent());
        return tryWriteBytes(slot, writer.getBuffer(), 0, writer.getSize());
    }

    /** Returns a view that is valid until the next call of any method. */
    RecordView viewDocument(int slot) {
        int length = getDocumentBytes(slot);
        MemorySegment.copy(memory, JAVA_BYTE, (long) slot * SLOT_BYTES + RECORD_OFFSET, readBuffer, 0, length);
        var _ = view.wrap(readBuffer, 0, length);
        return view;
    }

    int getDocumentBytes(int slot) {
        return memory.get(JAVA_SHORT, (long) slot * SLOT_BYTES);
    }

    @Override
    public void close() {
        NativeMemory.freeMemory(memory);
    }

    private boolean tryWriteBytes(int slot, byte[] source, int sourceOffset, int recordBytes) {
        if (RECORD_OFFSET + recordBytes > SLOT_BYTES) {
            return false;
        }
        long offset = (long) slot * SLOT_BYTES;
        memory.set(JAVA_SHORT, offset, (short) recordBytes);
        MemorySegment.copy(source, sourceOffset, memory, JAVA_BYTE, offset + RECORD_OFFSET, recordBytes);
        return true;
    }
}
