package io.twinsite.storage.changes;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;

/**
 * Describes consecutive changes of one partition. The checksum covers the previous block's, so it identifies the whole
 * history, and a block of an abandoned branch can never join another.
 *
 * @param offset the position of the records in {@code page}
 * @param minTime the lowest {@link #toTime} of the block's puts and deletes
 */
record Block(
        BlockPage page,
        int offset,
        int sizeBytes,
        long lastSequence,
        int count,
        int minTime,
        int maxTime,
        long previousChecksum,
        long checksum) {
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    /** Returns {@code timestamp} in units of about 4 s. */
    static int toTime(long timestamp) {
        return (int) (timestamp >> Integer.SIZE);
    }

    static long computeChecksum(byte[] buffer, int offset, int sizeBytes, long lastSequence, long previousChecksum) {
        return HASHER.hashLongLongLongToLong(
                HASHER.hashBytesToLong(buffer, offset, sizeBytes), lastSequence, previousChecksum);
    }

    /** Reads the result of {@link #writeTo}. */
    static Block readFrom(ByteReader reader, BlockPage page, int offset) {
        return new Block(
                page,
                offset,
                reader.readVarInt(),
                reader.readVarLong(),
                reader.readVarInt(),
                reader.readInt(),
                reader.readInt(),
                reader.readLong(),
                reader.readLong());
    }

    /** Writes all but the location. */
    void writeTo(ByteWriter writer) {
        writer.writeVarLong(sizeBytes);
        writer.writeVarLong(lastSequence);
        writer.writeVarLong(count);
        writer.writeInt(minTime);
        writer.writeInt(maxTime);
        writer.writeLong(previousChecksum);
        writer.writeLong(checksum);
    }

    Block withLocation(BlockPage newPage, int newOffset) {
        return new Block(
                newPage, newOffset, sizeBytes, lastSequence, count, minTime, maxTime, previousChecksum, checksum);
    }

    long getFirstSequence() {
        return lastSequence - count + 1;
    }

    boolean mayContainTimestamp(long timestamp) {
        return minTime <= toTime(timestamp) && toTime(timestamp) <= maxTime;
    }

    boolean matchesRecords(byte[] records) {
        return records.length == sizeBytes
                && checksum == computeChecksum(records, 0, sizeBytes, lastSequence, previousChecksum);
    }
}
