package io.twinsite.model;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Reads what {@link ByteWriter} wrote. Checks every length before allocating. */
public final class ByteReader {
    private static final byte[] NO_BYTES = {};

    private byte[] buffer;
    private int limit;
    private int position;

    public ByteReader(byte[] buffer) {
        this(buffer, 0, buffer.length);
    }

    public ByteReader(byte[] buffer, int offset, int length) {
        this.buffer = buffer;
        this.position = offset;
        this.limit = offset + length;
    }

    /** Reuses this reader for another range. */
    public ByteReader wrap(byte[] newBuffer, int offset, int length) {
        // Storing a reference in a long-lived object costs a write barrier.
        if (buffer != newBuffer) {
            buffer = newBuffer;
        }
        position = offset;
        limit = offset + length;
        return this;
    }

    /** Returns the next byte as an unsigned value. */
    public int readByte() {
        return buffer[skipBytes(1)] & 0xFF;
    }

    public boolean readBoolean() {
        return readByte() != 0;
    }

    public int readInt() {
        return (int) ByteWriter.INT_VIEW.get(buffer, skipBytes(Integer.BYTES));
    }

    public long readLong() {
        return (long) ByteWriter.LONG_VIEW.get(buffer, skipBytes(Long.BYTES));
    }

    public long readVarLong() {
        return position < limit && buffer[position] >= 0 ? buffer[position++] : readLongVarint();
    }

    // A loop over the bytes would mispredict its last branch.
    private long readLongVarint() {
        if (position <= buffer.length - Long.BYTES) {
            long word = (long) ByteWriter.LITTLE_ENDIAN_LONG_VIEW.get(buffer, position);
            int byteCount = Long.numberOfTrailingZeros(~word & ByteWriter.CONTINUATION_BITS) / Byte.SIZE + 1;
            if (byteCount <= Long.BYTES && byteCount <= limit - position) {
                position += byteCount;
                long value = word & (-1L >>> (Long.SIZE - byteCount * Byte.SIZE));
                // Joins the groups of 7 bits in pairs, three times.
                value = (value & 0x007F_007F_007F_007FL) | (value & 0x7F00_7F00_7F00_7F00L) >>> 1;
                value = (value & 0x0000_3FFF_0000_3FFFL) | (value & 0x3FFF_0000_3FFF_0000L) >>> 2;
                return (value & 0x0000_0000_0FFF_FFFFL) | (value & 0x0FFF_FFFF_0000_0000L) >>> 4;
            }
        }
        return readVarintBytes();
    }

    private long readVarintBytes() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int nextByte = readByte();
            value |= (long) (nextByte & 0x7F) << shift;
            if (nextByte < 0x80) {
                return value;
            }
        }
        throw new MalformedDataException("varint exceeds 64 bits: position=" + position);
    }

    /** Reads a varint that must be a non-negative {@code int}. */
    public int readVarInt() {
        long value = readVarLong();
        if (value < 0 || value > Integer.MAX_VALUE) {
            throw new MalformedDataException("varint must be in [0, 2^31): value=" + value);
        }
        return (int) value;
    }

    /** Reads the size of a collection whose elements each take at least one byte. */
    public int readCount() {
        int count = readVarInt();
        requireBytes(count);
        return count;
    }

    public List<Long> readLongs() {
        int count = readCount();
        return Stream.generate(this::readLong).limit(count).toList();
    }

    public byte[] readBytes() {
        return readRaw(readVarInt());
    }

    /** Returns whether the result of {@link #readBytes} equals {@code expected}, without copying it. */
    public boolean readAndCompareBytes(byte[] expected) {
        int offset = skipBytes(readVarInt());
        return Arrays.equals(buffer, offset, position, expected, 0, expected.length);
    }

    public String readString() {
        return new String(readBytes(), StandardCharsets.UTF_8);
    }

    public byte[] readRaw(int length) {
        int offset = skipBytes(length);
        return length == 0 ? NO_BYTES : Arrays.copyOfRange(buffer, offset, offset + length);
    }

    /** Advances by {@code length} bytes and returns the previous position. */
    public int skipBytes(int length) {
        requireBytes(length);
        position += length;
        return position - length;
    }

    /** Returns the array that {@link #getPosition} refers to. */
    public byte[] getBuffer() {
        return buffer;
    }

    public int getPosition() {
        return position;
    }

    public int getRemainingBytes() {
        return limit - position;
    }

    public boolean hasRemaining() {
        return position < limit;
    }

    private void requireBytes(int length) {
        if (length < 0 || length > limit - position) {
            throw new MalformedDataException(
                    "input is truncated: length=%d, remainingBytes=%d".formatted(length, limit - position));
        }
    }

    /** Reads a term, an index or a sequence number, whose limit leaves room for arithmetic. */
    public long readCounter() {
        long counter = readVarLong();
        if (counter < 0 || counter >= 1L << 62) {
            throw new MalformedDataException("counter must be in [0, 2^62): counter=" + counter);
        }
        return counter;
    }
}
