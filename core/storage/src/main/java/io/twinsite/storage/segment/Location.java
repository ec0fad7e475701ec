package io.twinsite.storage.segment;

/** Packs a record's segment ID, offset and rounded-up size into one {@code long}. */
public final class Location {
    /** No record has this location, because segment IDs start at 1. */
    public static final long NONE = 0;

    private static final int OFFSET_BITS = 25;
    private static final int SIZE_BITS = 21;
    private static final int SIZE_UNIT_BYTES = 1 << (OFFSET_BITS - SIZE_BITS);

    /** Exceeds the largest record. */
    public static final int MAX_SEGMENT_BYTES = 1 << OFFSET_BITS;

    static final int MAX_SEGMENT_COUNT = 1 << (Long.SIZE - OFFSET_BITS - SIZE_BITS);

    private Location() {}

    public static long encodeLocation(int segmentId, int offset, int recordBytes) {
        return ((long) segmentId << OFFSET_BITS | offset) << SIZE_BITS | Math.ceilDiv(recordBytes, SIZE_UNIT_BYTES);
    }

    public static int getSegmentId(long location) {
        return (int) (location >>> (OFFSET_BITS + SIZE_BITS));
    }

    public static int getOffset(long location) {
        return (int) (location >>> SIZE_BITS) & (MAX_SEGMENT_BYTES - 1);
    }

    public static int getRoundedBytes(long location) {
        return ((int) location & ((1 << SIZE_BITS) - 1)) * SIZE_UNIT_BYTES;
    }
}
