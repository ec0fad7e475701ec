package io.twinsite.partition.state;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.MalformedDataException;

/** The values of all {@link HeaderField}s. A Raft entry carries only the differences that it causes. */
@SuppressWarnings("EnumOrdinal") // HeaderField documents its order as part of the format.
public final class PartitionHeader {
    private static final int FIELD_COUNT = HeaderField.values().length;

    private final long[] values = new long[FIELD_COUNT];

    public long getValue(HeaderField field) {
        return values[field.ordinal()];
    }

    public void setValue(HeaderField field, long value) {
        values[field.ordinal()] = value;
    }

    public void addValue(HeaderField field, long delta) {
        values[field.ordinal()] += delta;
    }

    public void copyFrom(PartitionHeader source) {
        System.arraycopy(source.values, 0, values, 0, FIELD_COUNT);
    }

    /** Writes a bit mask of the fields that differ from {@code base}, then each difference as a zigzag varint. */
    void writeDelta(PartitionHeader base, ByteWriter writer) {
        long fieldMask = 0;
        for (int index = 0; index < FIELD_COUNT; index++) {
            fieldMask |= values[index] == base.values[index] ? 0 : 1L << index;
        }
        writer.writeVarLong(fieldMask);
        for (; fieldMask != 0; fieldMask &= fieldMask - 1) {
            int index = Long.numberOfTrailingZeros(fieldMask);
            long difference = values[index] - base.values[index];
            writer.writeVarLong((difference << 1) ^ (difference >> (Long.SIZE - 1)));
        }
    }

    void applyDelta(ByteReader reader) {
        addDelta(reader, 1);
    }

    void revertDelta(ByteReader reader) {
        addDelta(reader, -1);
    }

    private void addDelta(ByteReader reader, int sign) {
        long fieldMask = reader.readVarLong();
        if (fieldMask >>> FIELD_COUNT != 0) {
            throw new MalformedDataException(
                    "unknown partition header field: fieldMask=" + Long.toHexString(fieldMask));
        }
        for (; fieldMask != 0; fieldMask &= fieldMask - 1) {
            long zigzag = reader.readVarLong();
            values[Long.numberOfTrailingZeros(fieldMask)] += sign * ((zigzag >>> 1) ^ -(zigzag & 1));
        }
    }
}
