package io.twinsite.shard.space;

import io.twinsite.raft.LogRetention;
import io.twinsite.storage.wal.RetentionSpace;
import io.twinsite.storage.wal.ShardLog;
import io.twinsite.storage.wal.WriteAheadLog;

/**
 * Decides for which replicas a shard keeps entries beyond the log's configured size (journal/log-retention.md). No timer
 * ends an absence: the log is kept while it is cheaper than the snapshots, and while the disk and the heap have room.
 *
 * @param unconditionalBytes the size of the log up to which a catch-up in progress is protected even on a full disk
 * @param maxEntryCount the shard's entries above which a log larger than {@code unconditionalBytes} is compacted
 */
public record RetentionPolicy(long unconditionalBytes, long maxEntryCount) {
    /** Small commits are mostly padding. This bounds what a restart reads, as a multiple of the engine's size. */
    private static final int MAX_PADDING_FACTOR = 4;

    public LogRetention selectRetention(WriteAheadLog wal, ShardLog log) {
        RetentionSpace space = wal.getRetentionSpace();
        // This leaves half of the spare space to flushes, garbage collection and snapshots.
        boolean canGrow = wal.getRetainedBytes() < space.spareBytes() && !wal.hasDamagedSegment();
        if (wal.getDiskBytes() <= unconditionalBytes) {
            return canGrow ? LogRetention.ALL_MEMBERS : LogRetention.PROGRESSING_MEMBERS;
        }
        if (!canGrow || log.countEntries() > maxEntryCount) {
            return LogRetention.NONE;
        }
        // A snapshot in progress needs the entries after it, however many they are.
        long costBytes = Math.max(wal.getPayloadBytes(), wal.getDiskBytes() / MAX_PADDING_FACTOR);
        return costBytes <= space.engineBytes() ? LogRetention.ALL_MEMBERS : LogRetention.PROGRESSING_MEMBERS;
    }
}
