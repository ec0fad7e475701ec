package io.twinsite.model;

/** Estimates the heap that large arrays occupy, for memory budgets. */
public final class HeapSizes {
    /** G1 gives an array of half a region or more whole regions of its own. The smallest region has 1 MiB. */
    private static final long MIN_HUMONGOUS_BYTES = 512 << 10;

    /** A heap with larger regions has room to spare. */
    private static final long MAX_REGION_BYTES = 2 << 20;

    /** From this size, the unused part of the last region is negligible. */
    private static final long MIN_EXACT_BYTES = 8 << 20;

    private HeapSizes() {}

    /** Returns {@code lengthBytes} plus the part of its last region that an array of that length may leave unusable. */
    public static long estimateArrayBytes(long lengthBytes) {
        return lengthBytes < MIN_HUMONGOUS_BYTES || lengthBytes >= MIN_EXACT_BYTES
                ? lengthBytes
                : lengthBytes + Math.min(lengthBytes, MAX_REGION_BYTES);
    }
}
