package io.twinsite.storage.wal;

/** Packs a segment number and an offset in that segment's payload bytes into one {@code long}. */
public final class WalAddress {
    /** Stands for bytes that are not in a durable commit. */
    public static final long NONE = 0;

    /** Numbers from this one up identify a batch that is not durable yet, and sort after every segment. */
    private static final int FIRST_PENDING_NUMBER = 1 << 30;

    /** The offset of an entry whose commit was lost. */
    static final int LOST_OFFSET = Integer.MAX_VALUE;

    private WalAddress() {}

    static long encodeAddress(int segmentNumber, int offset) {
        return (long) segmentNumber << Integer.SIZE | offset;
    }

    static long encodePendingAddress(long batchNumber, int offset) {
        return encodeAddress(FIRST_PENDING_NUMBER + (int) (batchNumber % FIRST_PENDING_NUMBER), offset);
    }

    static boolean isPending(long address) {
        return getSegmentNumber(address) >= FIRST_PENDING_NUMBER;
    }

    public static int getSegmentNumber(long address) {
        return (int) (address >>> Integer.SIZE);
    }

    public static int getOffset(long address) {
        return (int) address;
    }
}
