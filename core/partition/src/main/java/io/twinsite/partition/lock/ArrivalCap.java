package io.twinsite.partition.lock;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;

/**
 * Limits the arrival times of the queue entries before {@code endPosition} to {@code timestamp}, to which the
 * partition's hybrid clock returned from the future (rule 8).
 */
record ArrivalCap(long endPosition, long timestamp) {
    static ArrivalCap readFrom(ByteReader reader) {
        return new ArrivalCap(reader.readVarLong(), reader.readLong());
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(endPosition);
        writer.writeLong(timestamp);
    }

    long limitTimestamp(long position, long arrivalTimestamp) {
        return position < endPosition ? Math.min(arrivalTimestamp, timestamp) : arrivalTimestamp;
    }
}
