package io.twinsite.model;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Appends big-endian integers, LEB128 varints and byte strings to a growable, reusable array. */
public final class ByteWriter {
    static final VarHandle INT_VIEW = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    static final VarHandle LITTLE_ENDIAN_LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** The high bit of each byte of a varint says whether another byte follows. */
    static final long CONTINUATION_BITS = 0x8080_8080_8080_8080L;

    private static final int VARINT_BITS = 7;
    private static final int MAX_VARINT_BYTES = 10;

    /** Spare capacity after a large write, so that the small fields that follow it do not double the array. */
    private static final int HEADROOM_DIVISOR = 16;

    private byte[] buffer;
    private int size;

    public ByteWriter() {
        this(128);
    }

    public ByteWriter(int initialCapacity) {
        buffer = new byte[initialCapacity];
    }

    public void writeByte(int value) {
        reserveBytes(1);
        buffer[size++] = (byte) value;
    }

    public void writeBoolean(boolean value) {
        writeByte(value ? 1 : 0);
    }

    public void writeInt(int value) {
        reserveBytes(Integer.BYTES);
        INT_VIEW.set(buffer, size, value);
        size += Integer.BYTES;
    }

    /** Overwrites four bytes that were already written. */
    public void setInt(int offset, int value) {
        INT_VIEW.set(buffer, offset, value);
    }

    public void writeLong(long value) {
        reserveBytes(Long.BYTES);
        LONG_VIEW.set(buffer, size, value);
        size += Long.BYTES;
    }

    public void writeVarLong(long value) {
        // An exact reservation lets a caller size the array exactly.
        if (value >>> VARINT_BITS == 0) {
            writeByte((int) value);
        } else {
            writeLongVarint(value);
        }
    }

    // A loop over the bytes would mispredict its last branch.
    private void writeLongVarint(long value) {
        reserveBytes(MAX_VARINT_BYTES);
        int byteCount = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(value), VARINT_BITS);
        // Splits the low 56 bits in halves, three times.
        long word = (value & 0x0000_0000_0FFF_FFFFL) | (value << 4 & 0x0FFF_FFFF_0000_0000L);
        word = (word & 0x0000_3FFF_0000_3FFFL) | (word << 2 & 0x3FFF_0000_3FFF_0000L);
        word = (word & 0x007F_007F_007F_007FL) | (word << 1 & 0x7F00_7F00_7F00_7F00L);
        if (byteCount <= Long.BYTES) {
            word |= CONTINUATION_BITS >>> (Long.SIZE - (byteCount - 1) * Byte.SIZE);
        } else {
            long remainder = value >>> (Long.BYTES * VARINT_BITS);
            word |= CONTINUATION_BITS;
            buffer[size + Long.BYTES] = (byte) remainder;
            buffer[size + Long.BYTES + 1] = (byte) (remainder >>> VARINT_BITS);
        }
        LITTLE_ENDIAN_LONG_VIEW.set(buffer, size, word);
        size += byteCount;
    }

    /** Writes {@code bytes} with a varint length prefix. */
    public void writeBytes(byte[] bytes) {
        writeBytes(bytes, 0, bytes.length);
    }

    public void writeBytes(byte[] bytes, int offset, int length) {
        writeVarLong(length);
        writeRaw(bytes, offset, length);
    }

    public void writeLongs(List<Long> values) {
        writeVarLong(values.size());
        values.forEach(this::writeLong);
    }

    public void writeString(String text) {
        int startSize = size;
        writeVarLong(text.length());
        int offset = skipBytes(text.length());
        int characterBits = 0;
        for (int index = 0; index < text.length(); index++) {
            characterBits |= text.charAt(index);
            buffer[offset + index] = (byte) text.charAt(index);
        }
        // Only text beyond ASCII needs the encoder, which allocates.
        if (characterBits >= 0x80) {
            size = startSize;
            writeBytes(text.getBytes(StandardCharsets.UTF_8));
        }
    }

    public void writeRaw(byte[] bytes, int offset, int length) {
        reserveBytes(length);
        System.arraycopy(bytes, offset, buffer, size, length);
        size += length;
    }

    /** Adds {@code byteCount} bytes for the caller to fill in {@link #getBuffer}, and returns their offset. */
    public int skipBytes(int byteCount) {
        reserveBytes(byteCount);
        size += byteCount;
        return size - byteCount;
    }

    public int getSize() {
        return size;
    }

    /** Returns the backing array, whose first {@link #getSize} bytes are valid until the next write. */
    public byte[] getBuffer() {
        return buffer;
    }

    /** Continues in {@code newBuffer}, which must have room for the written bytes, and returns the previous array. */
    public byte[] replaceBuffer(byte[] newBuffer) {
        byte[] oldBuffer = buffer;
        System.arraycopy(oldBuffer, 0, newBuffer, 0, size);
        buffer = newBuffer;
        return oldBuffer;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(buffer, size);
    }

    /** Removes the first {@code byteCount} bytes, and moves the others to the start. */
    public void removePrefix(int byteCount) {
        System.arraycopy(buffer, byteCount, buffer, 0, size - byteCount);
        size -= byteCount;
    }

    /** Keeps only the first {@code byteCount} bytes. */
    public void truncateTo(int byteCount) {
        size = Objects.checkIndex(byteCount, size + 1);
    }

    public void clear() {
        size = 0;
    }

    /** Like {@link #clear}, for a buffer that returns to a pool. No view may read its bytes afterwards. */
    public void release() {
        ReleasedBytes.overwriteRange(buffer, 0, size);
        size = 0;
    }

    private void reserveBytes(int byteCount) {
        if (byteCount > buffer.length - size) {
            int requiredBytes = Math.toIntExact((long) size + byteCount + byteCount / HEADROOM_DIVISOR);
            buffer = Arrays.copyOf(buffer, Math.max(requiredBytes, buffer.length * 2));
        }
    }
}
