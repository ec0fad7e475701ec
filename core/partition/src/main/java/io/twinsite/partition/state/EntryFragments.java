package io.twinsite.partition.state;

import io.twinsite.model.ByteReader;
import io.twinsite.model.FragmentAssembler;
import io.twinsite.model.MalformedDataException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the fragments of a large entry, and joins the committed ones. A fragment is one Raft entry: a format byte,
 * the size of the whole entry, the fragment's offset in it, and the bytes.
 *
 * <p>Fragments are held only in memory. The stored applied index must therefore stay before the first one until the
 * entry is complete, so that a restart or a snapshot is followed by all of them.
 */
public final class EntryFragments {
    /** Version 1, with the high bit set to distinguish it from the first byte of an {@link EntryCodec} entry. */
    private static final byte FORMAT = (byte) 0x81;

    private static final int HEADER_BYTES = 1 + 2 * Integer.BYTES;

    private final FragmentAssembler assembler = new FragmentAssembler();

    public static byte[] encodeFragment(byte[] entry, int offset, int length) {
        return ByteBuffer.allocate(HEADER_BYTES + length)
                .put(FORMAT)
                .putInt(entry.length)
                .putInt(offset)
                .put(entry, offset, length)
                .array();
    }

    public boolean hasIncompleteEntry() {
        return assembler.hasFragments();
    }

    public static boolean isFragment(byte[] payload) {
        return payload[0] == FORMAT;
    }

    /** Returns false for a fragment whose predecessor was not passed to {@link #assembleEntry}. */
    public boolean canAssemble(byte[] payload) {
        int offset = isFragment(payload) ? ByteBuffer.wrap(payload).getInt(1 + Integer.BYTES) : 0;
        return offset == 0 || offset == assembler.getSizeBytes();
    }

    /**
     * Returns the entry that {@code payload} is or completes, or null. The start of an entry discards an incomplete
     * predecessor, whose leader was replaced.
     */
    public byte @Nullable [] assembleEntry(byte[] payload) {
        if (!isFragment(payload)) {
            clear();
            return payload;
        }
        var reader = new ByteReader(payload, 1, payload.length - 1);
        int entryBytes = reader.readInt();
        int offset = reader.readInt();
        if (offset == 0) {
            clear();
        } else if (offset != assembler.getSizeBytes()) {
            throw new MalformedDataException("entry fragments must be consecutive: offset=%d, expectedOffset=%d"
                    .formatted(offset, assembler.getSizeBytes()));
        }
        assembler.addFragment(payload, HEADER_BYTES, reader.getRemainingBytes());
        return assembler.getSizeBytes() < entryBytes ? null : assembler.takePayload();
    }

    void clear() {
        assembler.clear();
    }
}
