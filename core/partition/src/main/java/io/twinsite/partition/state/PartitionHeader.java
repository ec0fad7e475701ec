package io.twinsite.partition.state;

import static io.twinsite.partition.state.HeaderField.FIELD_COUNT;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.MalformedDataException;

/** The values of all {@link HeaderField}s. A Raft entry carries only the differences that it causes. */
public final class PartitionHeader {
    private final long[] values = new long[FIELD_COUNT];

    public long getValue(HeaderField.Numeric field) {
        return values[field.index()];
    }

    public boolean getValue(HeaderField.Flag field) {
        return values[field.index()] != 0;
    }

    public <E extends Enum<E>> E getValue(HeaderField.Enumerated<E> field) {
        return field.decodeValue(values[field.index()]);
    }

    public void setValue(HeaderField.Assignable field, long value) {
        values[field.index()] = value;
    }

    public void setValue(HeaderField.Flag field, boolean value) {
        values[field.index()] = value ? 1 : 0;
    }

    public <E extends Enum<E>> void setValue(HeaderField.Enumerated<E> field, E value) {
        values[field.index()] = field.encodeValue(value);
    }

    public void addValue(HeaderField.Counter field, long delta) {
        values[field.index()] += delta;
    }

    public void resetCounter(HeaderField.Counter field) {
        values[field.index()] = 0;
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
