package io.twinsite.storage.segment;

/** Packs a record's segment ID, offset and rounded-up size into one {@code long}. */
public final class Location {
    /** No record has this location, because segment IDs start at 1. */
    public static final long NONE = 0;

    private static final int OFFSET_BITS = 25;
    private static final int SIZE_BITS = 21;
    private static final int PAGE_BITS = 12;
    private static final int SIZE_UNIT_BYTES = 1 << (OFFSET_BITS - SIZE_BITS);

    /** Holds the head of a record, unless it has large attributes. */
    private static final int HEAD_BYTES = 1 << 10;

    /** Exceeds the largest record. */
    public static final int MAX_SEGMENT_BYTES = 1 << OFFSET_BITS;

    static final int MAX_SEGMENT_COUNT = 1 << (Long.SIZE - OFFSET_BITS - SIZE_BITS);

    /** Two size bits that no record sets together, because none has 24 MiB. */
    private static final long TAG_MASK = 3L << (SIZE_BITS - 2);

    private Location() {}

    /** Adds one bit of information to the location of a record below 8 MiB. Only the next two methods accept the result. */
    public static long addTag(long location) {
        if ((location & TAG_MASK) != 0) {
            throw new IllegalArgumentException(
                    "the record is too large for a tag: recordBytes=" + getRoundedBytes(location));
        }
        return location | TAG_MASK;
    }

    public static boolean hasTag(long location) {
        return (location & TAG_MASK) == TAG_MASK;
    }

    public static long removeTag(long location) {
        return hasTag(location) ? location & ~TAG_MASK : location;
    }

    public static long encodeLocation(int segmentId, int offset, int recordBytes) {
        return ((long) segmentId << OFFSET_BITS | offset) << SIZE_BITS | Math.ceilDiv(recordBytes, SIZE_UNIT_BYTES);
    }

    public static int getSegmentId(long location) {
        return (int) (location >>> (OFFSET_BITS + SIZE_BITS));
    }

    public static int getOffset(long location) {
        return (int) (location >>> SIZE_BITS) & (MAX_SEGMENT_BYTES - 1);
    }

    /** Returns the location of the part of a record that a read of its metadata needs. */
    public static long limitToHead(long location) {
        return encodeLocation(
                getSegmentId(location), getOffset(location), Math.min(getRoundedBytes(location), HEAD_BYTES));
    }

    /** Returns a 31-bit number that orders 4 KiB pages by file and offset, from {@code firstSegmentId} on. */
    public static long getPageRank(long location, int firstSegmentId) {
        long segmentRank = ((long) getSegmentId(location) - firstSegmentId) & (MAX_SEGMENT_COUNT - 1);
        return (segmentRank << OFFSET_BITS | getOffset(location)) >>> PAGE_BITS;
    }

    /** Returns the distance between the starts of two records, or {@link Long#MAX_VALUE} if their segments differ. */
    public static long getDistanceBytes(long first, long second) {
        return getSegmentId(first) == getSegmentId(second)
                ? Math.abs((long) getOffset(second) - getOffset(first))
                : Long.MAX_VALUE;
    }

    static int getEndOffset(long location) {
        return getOffset(location) + getRoundedBytes(location);
    }

    public static int getRoundedBytes(long location) {
        return ((int) location & ((1 << SIZE_BITS) - 1)) * SIZE_UNIT_BYTES;
    }
}
