package io.twinsite.model;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Joins the fragments that a {@link FragmentSplitter} produced. The caller decodes their headers, and checks the order
 * and the size limit of its format. Memory use follows the bytes received, not a size that a header declares.
 */
public final class FragmentAssembler {
    private final List<ByteBuffer> fragments = new ArrayList<>();
    private int sizeBytes;

    /** Appends a range of {@code buffer} without copying it, so the caller must not modify that range afterwards. */
    public void addFragment(byte[] buffer, int offset, int length) {
        sizeBytes = Math.addExact(sizeBytes, length);
        fragments.add(ByteBuffer.wrap(buffer, offset, length));
    }

    public boolean hasFragments() {
        return !fragments.isEmpty();
    }

    /** Returns the number of bytes added, which is also the next fragment's offset in the payload. */
    public int getSizeBytes() {
        return sizeBytes;
    }

    /** Returns the concatenation of the fragments, and removes them. */
    public byte[] takePayload() {
        var payload = ByteBuffer.allocate(sizeBytes);
        fragments.forEach(payload::put);
        clear();
        return payload.array();
    }

    public void clear() {
        fragments.clear();
        sizeBytes = 0;
    }
}
