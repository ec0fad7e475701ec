package io.twinsite.storage.wal;

import io.twinsite.storage.disk.Disk;

/**
 * The settings of a {@link WriteAheadLog}. All may change across a restart.
 *
 * @param shardCount group {@code g} belongs to shard {@code g % shardCount}
 * @param segmentBytes the preallocated size of a segment file; a larger commit extends its segment
 * @param retainedSegmentCount the number of segments beyond which {@link ShardLog#reclaimSpace} asks for compaction
 */
public record WalOptions(int shardCount, int segmentBytes, int retainedSegmentCount) {
    private static final int DEFAULT_SEGMENT_BYTES = 16 << 20;
    static final int MIN_SEGMENT_COUNT = 2;

    public WalOptions {
        if (segmentBytes <= 0 || segmentBytes % Disk.BLOCK_BYTES != 0 || retainedSegmentCount < MIN_SEGMENT_COUNT) {
            throw new IllegalArgumentException(
                    "the log needs at least %d segments of whole %d-byte blocks: segmentBytes=%d, retainedSegmentCount=%d"
                            .formatted(MIN_SEGMENT_COUNT, Disk.BLOCK_BYTES, segmentBytes, retainedSegmentCount));
        }
    }

    public static WalOptions createDefault(int shardCount, long retainedBytes) {
        int segmentCount = Math.clamp(retainedBytes / DEFAULT_SEGMENT_BYTES, MIN_SEGMENT_COUNT, Integer.MAX_VALUE);
        return new WalOptions(shardCount, DEFAULT_SEGMENT_BYTES, segmentCount);
    }
}
