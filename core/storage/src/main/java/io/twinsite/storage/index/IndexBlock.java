package io.twinsite.storage.index;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import java.lang.foreign.MemorySegment;
import java.util.zip.CRC32C;

/**
 * Describes what one flush wrote of one partition's index: its changes since the previous block, and then a checkpoint
 * of some slices. The flush commits this description as a row of the store.
 *
 * @param number consecutive within the partition
 * @param firstRequiredNumber the oldest block that recovery needs while this one is the newest
 * @param firstSlice the first of the {@code sliceCount} slices in the checkpoint, which wrap around
 */
record IndexBlock(
        long number,
        long firstRequiredNumber,
        int firstSlice,
        int sliceCount,
        long fileNumber,
        long offset,
        int sizeBytes,
        int checksum) {
    static IndexBlock decodeRow(long number, byte[] row) {
        var reader = new ByteReader(row);
        return new IndexBlock(
                number,
                reader.readVarLong(),
                reader.readVarInt(),
                reader.readVarInt(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarInt(),
                reader.readInt());
    }

    static int computeChecksum(MemorySegment content) {
        var checksum = new CRC32C();
        checksum.update(content.asByteBuffer());
        return (int) checksum.getValue();
    }

    byte[] encodeRow() {
        var writer = new ByteWriter();
        writer.writeVarLong(firstRequiredNumber);
        writer.writeVarLong(firstSlice);
        writer.writeVarLong(sliceCount);
        writer.writeVarLong(fileNumber);
        writer.writeVarLong(offset);
        writer.writeVarLong(sizeBytes);
        writer.writeInt(checksum);
        return writer.toByteArray();
    }

    /** Returns the slice at {@code checkpointIndex} in the checkpoint, or after it. */
    int getSliceIndex(int checkpointIndex) {
        return (firstSlice + checkpointIndex) % IndexSlice.COUNT;
    }

    long getEndOffset() {
        return offset + sizeBytes;
    }
}
