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
    private final RecordView completedView = new RecordView();
    private int reservedSlotCount;

    CacheSlots(int slotCount) {
        memory = NativeMemory.allocateMemory((long) slotCount * SLOT_BYTES);
    }

    /** Returns the first of {@code slotCount} consecutive, unused slots. */
    int reserveSlots(int slotCount) {
        reservedSlotCount += slotCount;
        return reservedSlotCount - slotCount;
    }

    /** Returns false, and leaves the slot unchanged, if {@code record}, which has content, does not fit. */
    boolean tryWriteRecord(int slot, RecordView record) {
        int recordBytes = record.getRecordBytes();
        if (RECORD_OFFSET + recordBytes > SLOT_BYTES) {
            return false;
        }
        long offset = (long) slot * SLOT_BYTES;
        memory.set(JAVA_SHORT, offset, (short) recordBytes);
        MemorySegment.copy(
                record.getBuffer(), record.getStartOffset(), memory, JAVA_BYTE, offset + RECORD_OFFSET, recordBytes);
        return true;
    }

    /**
     * Returns {@code record} with the content that it lacks or the attributes that it inherits, from the document in
     * {@code slot}. The result is valid until the next such call.
     */
    RecordView completeRecord(int slot, RecordView record) {
        RecordView stored = viewDocument(slot);
        writer.clear();
        if (record.hasContent()) {
            RecordWriter.writeMerged(writer, record, stored, record.getContent());
        } else {
            RecordWriter.writeMerged(writer, record, record, stored.getContent());
        }
        var _ = completedView.wrap(writer.getBuffer(), 0, writer.getSize());
        return completedView;
    }

    /** Returns a view that is valid until the next call of this method or of {@link #completeRecord}. */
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
}
