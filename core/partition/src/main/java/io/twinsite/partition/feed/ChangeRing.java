package io.twinsite.partition.feed;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.partition.api.Change;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.storage.RingContent;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * A circular buffer of one shard's recent changes, in which each record links to its partition's previous one.
 *
 * <p>Records are bytes, not objects, so retaining them costs the garbage collector nothing. An offset counts all bytes
 * ever written.
 */
public final class ChangeRing implements RingContent {
    static final long NO_RECORD = -1;

    private static final int HEAD_BYTES = 3 * Long.BYTES + 3;
    private static final int MAX_RECORD_BYTES = HEAD_BYTES + Limits.MAX_KEY_BYTES;
    private static final Change.Kind[] KINDS = Change.Kind.values();

    private final int capacityBytes;
    // A record that starts before capacityBytes runs on into the padding, of which the buffer's start gets a copy.
    private ByteBuffer buffer = ByteBuffer.allocate(0);
    private long restoredStartOffset;
    private long endOffset;

    public ChangeRing(int capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Appends a record, overwriting the oldest ones, and returns its offset. */
    @SuppressWarnings("EnumOrdinal") // The ring's file and snapshots hold the ordinal, so new kinds must come last.
    long appendRecord(long previousOffset, Key key, Change.Kind kind, long timestamp, Site site, long cas) {
        allocateBufferIfEmpty();
        long offset = endOffset;
        int startPosition = seekRecord(offset).position();
        buffer.putLong(previousOffset)
                .putLong(timestamp)
                .put((byte) site.getId())
                .putLong(cas)
                .put((byte) kind.ordinal())
                .put((byte) key.getBytes().length)
                .put(key.getBytes());
        endOffset += buffer.position() - startPosition;
        if (buffer.position() > capacityBytes) {
            buffer.put(0, buffer, capacityBytes, buffer.position() - capacityBytes);
        }
        return offset;
    }

    /** Appends the record that another ring's {@link #writeRecord} wrote, and returns its offset. */
    long appendRecord(long previousOffset, ByteReader reader) {
        long timestamp = reader.readLong();
        var site = Site.fromId(reader.readByte());
        long cas = reader.readLong();
        var kind = KINDS[reader.readByte()];
        return appendRecord(previousOffset, new Key(reader.readRaw(reader.readByte())), kind, timestamp, site, cas);
    }

    /** Writes the retained record at {@code offset}, without its link. */
    void writeRecord(long offset, ByteWriter writer) {
        int position = seekRecord(offset).position();
        writer.writeRaw(buffer.array(), position + Long.BYTES, getRecordBytes(position) - Long.BYTES);
    }

    @Override
    public int getCapacityBytes() {
        return capacityBytes;
    }

    @Override
    public long getStartOffset() {
        return Math.max(restoredStartOffset, endOffset - capacityBytes);
    }

    @Override
    public long getEndOffset() {
        return endOffset;
    }

    @Override
    public byte[] copyBytes(long fromOffset) {
        byte[] bytes = new byte[(int) (endOffset - fromOffset)];
        int firstLength =
                Math.min(bytes.length, capacityBytes - seekRecord(fromOffset).position());
        buffer.get(bytes, 0, firstLength).get(0, bytes, firstLength, bytes.length - firstLength);
        return bytes;
    }

    @Override
    public void restoreBytes(long offset, byte[] bytes) {
        allocateBufferIfEmpty();
        if (offset != endOffset) {
            restoredStartOffset = offset;
        }
        int firstLength =
                Math.min(bytes.length, capacityBytes - seekRecord(offset).position());
        buffer.put(bytes, 0, firstLength).put(0, bytes, firstLength, bytes.length - firstLength);
        buffer.put(capacityBytes, buffer, 0, MAX_RECORD_BYTES);
        endOffset = offset + bytes.length;
    }

    /** Returns a checksum of {@code sequence} and the record at {@code offset}, or NO_RECORD unless it is retained. */
    long computeChecksum(long offset, long sequence) {
        if (!isRetained(offset) || offset >= endOffset) {
            return NO_RECORD;
        }
        int position = seekRecord(offset).position();
        int sizeBytes = getRecordBytes(position);
        if (sizeBytes > MAX_RECORD_BYTES || offset + sizeBytes > endOffset) {
            return NO_RECORD;
        }
        var checksum = new CRC32C();
        checksum.update(buffer.slice(position, sizeBytes));
        return checksum.getValue() + (sequence << Integer.SIZE);
    }

    boolean isRetained(long offset) {
        return offset >= getStartOffset();
    }

    long getPreviousOffset(long offset) {
        return seekRecord(offset).getLong();
    }

    long getTimestamp(long offset) {
        return buffer.getLong(seekRecord(offset).position() + Long.BYTES);
    }

    Change readChange(long offset, long sequence) {
        seekRecord(offset).getLong();
        var version = new Version(buffer.getLong(), Site.fromId(buffer.get()));
        long cas = buffer.getLong();
        var kind = KINDS[buffer.get()];
        byte[] keyBytes = new byte[Byte.toUnsignedInt(buffer.get())];
        buffer.get(keyBytes);
        return new Change(ChangeCursor.ofSequence(sequence), new Key(keyBytes), kind, version, cas, false);
    }

    int getSizeBytes(long offset) {
        return getRecordBytes(seekRecord(offset).position());
    }

    private void allocateBufferIfEmpty() {
        if (buffer.capacity() == 0) {
            buffer = ByteBuffer.allocate(capacityBytes + MAX_RECORD_BYTES);
        }
    }

    private int getRecordBytes(int position) {
        return HEAD_BYTES + Byte.toUnsignedInt(buffer.get(position + HEAD_BYTES - 1));
    }

    private ByteBuffer seekRecord(long offset) {
        return buffer.position((int) (offset % capacityBytes));
    }
}
