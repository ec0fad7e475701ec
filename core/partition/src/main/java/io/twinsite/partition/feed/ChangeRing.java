package io.twinsite.partition.feed;

import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.partition.api.Change;
import io.twinsite.partition.api.ChangeCursor;
import java.nio.ByteBuffer;

/**
 * A circular buffer of one shard's recent changes, in which each record links to its partition's previous one.
 *
 * <p>Records are bytes, not objects, so retaining them costs the garbage collector nothing. An offset counts all bytes
 * ever written.
 */
public final class ChangeRing {
    static final long NO_RECORD = -1;

    private static final int MAX_RECORD_BYTES = 3 * Long.BYTES + 3 + Limits.MAX_KEY_BYTES;
    private static final Change.Kind[] KINDS = Change.Kind.values();

    private final int capacityBytes;
    // A record that starts before capacityBytes runs on into the padding instead of wrapping.
    private final ByteBuffer buffer;
    private long endOffset;

    public ChangeRing(int capacityBytes) {
        this.capacityBytes = capacityBytes;
        this.buffer = ByteBuffer.allocate(capacityBytes + MAX_RECORD_BYTES);
    }

    /** Appends a record, overwriting the oldest ones, and returns its offset. */
    @SuppressWarnings("EnumOrdinal") // The ordinal never leaves this process.
    long appendRecord(long previousOffset, Key key, Change.Kind kind, long timestamp, Site site, long cas) {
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
        return offset;
    }

    boolean isRetained(long offset) {
        return offset != NO_RECORD && endOffset - offset <= capacityBytes;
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

    private ByteBuffer seekRecord(long offset) {
        return buffer.position((int) (offset % capacityBytes));
    }
}
