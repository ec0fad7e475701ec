package io.twinsite.shard.space;

/**
 * The thresholds of the {@link SpaceLevel}s.
 *
 * @param reserveBytes the free space below which a disk is {@link SpaceLevel#FULL}; below half of it, it is critical
 * @param preallocatedBytes the part of the reserve that the node allocates, so that no other program can take it
 */
public record DiskReserve(long reserveBytes, long preallocatedBytes) {
    private static final int DISK_SIZE_DIVISOR = 100;
    private static final long MIN_RESERVE_BYTES = 512L << 20;
    private static final long MAX_RESERVE_BYTES = 4L << 30;

    /** Covers two flushes of documents and backlog, which a shard may have admitted when the disk becomes full. */
    private static final long RESERVE_BYTES_PER_SHARD = 384L << 20;

    private static final long PREALLOCATED_FLUSH_BYTES = 64L << 20;

    /** Half is for a start. A running node adds three log segments before it has one without documents to recycle. */
    private static final int PREALLOCATED_WAL_SEGMENT_COUNT = 8;

    /** A level ends this fraction above the threshold at which it began, so that leaderships do not oscillate. */
    private static final int HYSTERESIS_DIVISOR = 16;

    public static DiskReserve forDisk(long totalBytes, int shardCount, long walSegmentBytes) {
        long preallocatedBytes = PREALLOCATED_FLUSH_BYTES + PREALLOCATED_WAL_SEGMENT_COUNT * walSegmentBytes;
        long requiredBytes = Math.max(shardCount * RESERVE_BYTES_PER_SHARD, 2 * preallocatedBytes);
        long shareBytes = Math.clamp(totalBytes / DISK_SIZE_DIVISOR, MIN_RESERVE_BYTES, MAX_RESERVE_BYTES);
        long reserveBytes = Math.min(totalBytes / 2, Math.max(shareBytes, requiredBytes));
        return new DiskReserve(reserveBytes, Math.min(preallocatedBytes, reserveBytes / 2));
    }

    /**
     * Returns the level that follows {@code previous}.
     *
     * @param freeBytes includes the preallocated space
     * @param unflushedBytes counts as used, because the reserve of a small disk does not cover it. It is an upper
     *     estimate, so it does not count toward {@link SpaceLevel#EXHAUSTED}, which refuses deletes
     */
    public SpaceLevel selectLevel(long freeBytes, long unflushedBytes, SpaceLevel previous) {
        SpaceLevel selected = SpaceLevel.AVAILABLE;
        for (SpaceLevel level : SpaceLevel.values()) {
            long thresholdBytes = getThresholdBytes(level);
            long remainingBytes = level == SpaceLevel.EXHAUSTED ? freeBytes : freeBytes - unflushedBytes;
            if (remainingBytes
                    < thresholdBytes + (previous.isAtLeast(level) ? thresholdBytes / HYSTERESIS_DIVISOR : 0)) {
                selected = level;
            }
        }
        return selected;
    }

    /** Returns how much of {@code freeBytes} a running node keeps allocated: at least what its next start needs. */
    public long computeAllocationBytes(long freeBytes, long allocatedBytes) {
        long targetBytes = Math.clamp(freeBytes - preallocatedBytes, getStartBytes(), preallocatedBytes);
        // After a start has used some of the space, an increase must leave enough for the first flushes.
        return Math.min(targetBytes, Math.max(allocatedBytes, freeBytes - getMinWorkingBytes()));
    }

    /** Returns the part of the preallocated space that only a start uses. */
    private long getStartBytes() {
        return preallocatedBytes / 2;
    }

    private long getMinWorkingBytes() {
        return preallocatedBytes / 8;
    }

    /** Returns the free space below which the log retains nothing for absent replicas. */
    long getRetentionThresholdBytes() {
        return reserveBytes + reserveBytes / 2;
    }

    long getThresholdBytes(SpaceLevel level) {
        return switch (level) {
            case AVAILABLE -> 0;
            case FULL -> reserveBytes;
            case CRITICAL -> reserveBytes / 2;
            case EXHAUSTED -> getStartBytes() + getMinWorkingBytes();
        };
    }
}
