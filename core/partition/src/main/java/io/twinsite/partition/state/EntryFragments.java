package io.twinsite.partition.state;

import io.twinsite.model.ByteReader;
import io.twinsite.model.FragmentAssembler;
import io.twinsite.model.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the fragments of a large entry, and joins the committed ones. A fragment is one Raft entry: a format byte,
 * the size of the whole entry, the fragment's offset in it, and the bytes.
 *
 * <p>The engine stores no fragment. The stored applied index must therefore stay before the first one until the
 * entry is complete, so that a restart or a snapshot is followed by all of them.
 */
public final class EntryFragments {
    /** Version 1, with the high bit set to distinguish it from the first byte of an {@link EntryCodec} entry. */
    private static final byte FORMAT = (byte) 0x81;

    private static final int HEADER_BYTES = 1 + 2 * Integer.BYTES;

    private final FragmentAssembler assembler = new FragmentAssembler();
    private int nextOffset;

    public static byte[] encodeFragment(byte[] entry, int offset, int length) {
        return ByteBuffer.allocate(HEADER_BYTES + length)
                .put(FORMAT)
                .putInt(entry.length)
                .putInt(offset)
                .put(entry, offset, length)
                .array();
    }

    public boolean hasIncompleteEntry() {
        return nextOffset > 0;
    }

    public static boolean isFragment(byte[] payload) {
        return payload[0] == FORMAT;
    }

    /** Returns false for a fragment whose predecessor was not passed to {@link #assembleEntry}. */
    public boolean canAssemble(byte[] payload) {
        int offset = getOffset(payload);
        return offset == 0 || offset == nextOffset;
    }

    /**
     * Returns the entry that {@code payload} is or completes, or null. The start of an entry discards an incomplete
     * predecessor, whose leader was replaced.
     */
    public byte @Nullable [] assembleEntry(byte[] payload) {
        if (needsSkippedFragments(payload)) {
            throw new IllegalStateException("skipped fragments must be restored: offset=%d, retainedBytes=%d"
                    .formatted(nextOffset, getRetainedBytes()));
        }
        skipPayload(payload);
        if (!isFragment(payload)) {
            return payload;
        }
        assembler.addFragment(payload, HEADER_BYTES, payload.length - HEADER_BYTES);
        return hasIncompleteEntry() ? null : assembler.takePayload();
    }

    /** Advances past {@code payload} without keeping its bytes. */
    void skipPayload(byte[] payload) {
        int offset = getOffset(payload);
        if (offset == 0) {
            clear();
        } else if (offset != nextOffset) {
            throw new MalformedDataException(
                    "entry fragments must be consecutive: offset=%d, expectedOffset=%d".formatted(offset, nextOffset));
        }
        nextOffset = endsEntry(payload) ? 0 : offset + payload.length - HEADER_BYTES;
    }

    /** Returns whether {@code payload} completes an entry whose earlier fragments were skipped. */
    boolean needsSkippedFragments(byte[] payload) {
        return getRetainedBytes() < nextOffset && getOffset(payload) == nextOffset && endsEntry(payload);
    }

    int getRetainedBytes() {
        return assembler.getSizeBytes();
    }

    public void clear() {
        assembler.clear();
        nextOffset = 0;
    }

    /** Returns the size of the entry that {@code payload} is or belongs to. */
    public static int getEntryBytes(byte[] payload) {
        return isFragment(payload) ? new ByteReader(payload, 1, payload.length - 1).readInt() : payload.length;
    }

    /** Returns the bytes of the entry that {@code payload} is or begins. */
    static byte[] getEntryPrefix(byte[] payload) {
        return isFragment(payload) ? Arrays.copyOfRange(payload, HEADER_BYTES, payload.length) : payload;
    }

    static int getOffset(byte[] payload) {
        if (!isFragment(payload)) {
            return 0;
        }
        var reader = new ByteReader(payload);
        reader.skipBytes(1 + Integer.BYTES);
        return reader.readInt();
    }

    static boolean endsEntry(byte[] payload) {
        return !isFragment(payload) || getOffset(payload) + payload.length - HEADER_BYTES >= getEntryBytes(payload);
    }
}
