package io.twinsite.raft;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.scheduler.WorkClass;

/**
 * The committed entries after a snapshot in progress. A leader that cannot retain them sends them among the snapshot's
 * chunks, and the follower's log keeps them instead. Otherwise the follower would need one snapshot after another.
 */
final class SnapshotEntries {
    private static final long NEVER = Long.MAX_VALUE;

    private final Replica replica;
    private long lastSentIndex;
    private boolean isRequested;

    /** When the unsent entries stop delaying a compaction. */
    private long releaseMillis = NEVER;

    SnapshotEntries(Replica replica, long snapshotIndex) {
        this.replica = replica;
        this.lastSentIndex = snapshotIndex;
    }

    /** Appends a chunk of entries that follow {@code lastIndex} to a follower's log, and returns the last index. */
    static long storeChunk(Replica follower, long lastIndex, byte[] chunk) {
        var reader = new ByteReader(chunk);
        long index = lastIndex;
        while (reader.hasRemaining()) {
            var entry = new LogEntry(reader.readVarLong(), reader.readByte(), reader.readBytes());
            if (!follower.log.hasEntry(entry.term(), ++index)) {
                follower.appendEntry(index, entry);
            }
        }
        follower.advanceCommitIndex(index);
        return index;
    }

    /** Returns the index after which the follower needs the leader's log. */
    long getLastSentIndex() {
        return lastSentIndex;
    }

    /** Starts to send the entries, which the log must release. Returns whether it should keep the unsent ones for now. */
    boolean requestRelease() {
        isRequested = true;
        long nowMillis = replica.shard.getNowMillis();
        releaseMillis = Math.min(releaseMillis, nowMillis + replica.shard.settings.getStallTimeoutMillis());
        return nowMillis < releaseMillis;
    }

    boolean isOvertaken() {
        return lastSentIndex < Math.max(replica.log.getBaseIndex(), replica.log.getUnreadableIndex());
    }

    boolean isStreaming() {
        return isRequested && !isOvertaken();
    }

    boolean hasUnsentEntries() {
        return isStreaming() && lastSentIndex < replica.getCommitIndex();
    }

    /** Returns the next entries that can be read now, possibly none, and counts them as sent. */
    byte[] readChunk(int targetBytes) {
        if (!hasUnsentEntries()) {
            return Replica.NO_PAYLOAD;
        }
        var chunk = new ByteWriter();
        while (chunk.getSize() < targetBytes && hasUnsentEntries()) {
            LogEntry entry = replica.log.tryReadEntry(lastSentIndex + 1, WorkClass.CATCH_UP);
            if (entry == null) {
                break;
            }
            chunk.writeVarLong(entry.term());
            chunk.writeByte(entry.type());
            chunk.writeBytes(entry.buffer(), 0, entry.length());
            lastSentIndex++;
        }
        if (!hasUnsentEntries()) {
            releaseMillis = NEVER;
        }
        return chunk.toByteArray();
    }
}
