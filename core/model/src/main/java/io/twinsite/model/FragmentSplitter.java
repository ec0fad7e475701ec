package io.twinsite.model;

/**
 * Iterates over the byte ranges in which a payload is sent, for a {@link FragmentAssembler} to join. The caller writes
 * each fragment's header and bytes. An instance serves one payload after another, and allocates nothing.
 */
public final class FragmentSplitter {
    private final int maxFragmentBytes;
    private int payloadBytes;
    private int offset;

    public FragmentSplitter(int maxFragmentBytes) {
        if (maxFragmentBytes <= 0) {
            throw new IllegalArgumentException(
                    "maxFragmentBytes must be positive: maxFragmentBytes=" + maxFragmentBytes);
        }
        this.maxFragmentBytes = maxFragmentBytes;
    }

    /** Selects the first fragment of a payload. An empty payload has one empty fragment. */
    public void startPayload(int payloadBytes) {
        this.payloadBytes = payloadBytes;
        offset = 0;
    }

    /** Selects the next fragment. After the last one, returns false and resets the offset to 0. */
    public boolean selectNextFragment() {
        offset = isLastFragment() ? 0 : offset + maxFragmentBytes;
        return offset > 0;
    }

    public int getOffset() {
        return offset;
    }

    public int getLength() {
        return Math.min(maxFragmentBytes, payloadBytes - offset);
    }

    public boolean isFirstFragment() {
        return offset == 0;
    }

    public boolean isLastFragment() {
        return payloadBytes - offset <= maxFragmentBytes;
    }
}
