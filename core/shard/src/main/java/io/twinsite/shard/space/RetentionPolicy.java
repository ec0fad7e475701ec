package io.twinsite.shard.space;

import io.twinsite.raft.LogRetention;
import io.twinsite.storage.wal.RetentionSpace;
import io.twinsite.storage.wal.ShardLog;
import io.twinsite.storage.wal.WriteAheadLog;
import org.jspecify.annotations.Nullable;

/**
 * Decides for which replicas a shard keeps entries beyond the log's configured size (journal/log-retention.md). No timer
 * ends an absence: the log is kept while it is cheaper than the snapshots, and while the disk and the heap have room.
 *
 * @param unconditionalBytes the size of the log up to which a catch-up in progress is protected even on a full disk
 * @param maxEntryCount the shard's entries above which a log larger than {@code unconditionalBytes} is compacted
 */
public record RetentionPolicy(long unconditionalBytes, long maxEntryCount) {
    /** The cleaner's debt that raises the pressure by each level: 1 GiB of full-size segments. */
    public static final int DEBT_SEGMENTS_PER_LEVEL = 32;

    /** Once retention ends, the cleaner frees the retained files. At this debt, all writes wait for it. */
    private static final int MAX_MARGIN_SEGMENT_COUNT = 2 * DEBT_SEGMENTS_PER_LEVEL;

    /** Small commits are mostly padding. This bounds what a restart reads, as a multiple of the engine's size. */
    private static final int MAX_PADDING_FACTOR = 4;

    /** A reason to retain nothing for an absent replica. */
    public enum Limit {
        DISK_SPACE,
        DAMAGED_SEGMENT,
        HEAP,
        SNAPSHOTS_CHEAPER
    }

    /** Returns the limit that the log has reached, or null. */
    public @Nullable Limit findLimit(WriteAheadLog wal, ShardLog log) {
        RetentionSpace space = wal.getRetentionSpace();
        long marginBytes = Math.min(wal.getRetainedBytes(), (long) MAX_MARGIN_SEGMENT_COUNT * wal.getSegmentBytes());
        if (space.spareBytes() <= marginBytes) {
            return Limit.DISK_SPACE;
        }
        if (wal.hasDamagedSegment()) {
            return Limit.DAMAGED_SEGMENT;
        }
        if (wal.getDiskBytes() <= unconditionalBytes) {
            return null;
        }
        if (log.countEntries() > maxEntryCount) {
            return Limit.HEAP;
        }
        long costBytes = Math.max(wal.getPayloadBytes(), wal.getDiskBytes() / MAX_PADDING_FACTOR);
        return costBytes > space.engineBytes() ? Limit.SNAPSHOTS_CHEAPER : null;
    }

    /** {@code limit} is the result of {@link #findLimit}. */
    public LogRetention selectRetention(WriteAheadLog wal, @Nullable Limit limit) {
        if (limit == null) {
            return LogRetention.ALL_MEMBERS;
        }
        // A snapshot in progress needs the entries after it, however many they are.
        return limit == Limit.SNAPSHOTS_CHEAPER || wal.getDiskBytes() <= unconditionalBytes
                ? LogRetention.PROGRESSING_MEMBERS
                : LogRetention.NONE;
    }
}
