package io.twinsite.raft;

import io.twinsite.model.MalformedDataException;
import io.twinsite.raft.link.LinkSettings;

/**
 * The limits and timeouts of one shard.
 *
 * @param groupIdLimit group IDs are in [0, groupIdLimit)
 * @param electionTimeoutMillis the silence after which a peer is unreachable; every other interval derives from it
 * @param peerWindowBytes unacknowledged entry bytes per peer
 * @param entryCacheBytes the cache size above which applied entries are no longer retained for slow followers
 * @param maxConcurrentSnapshots the limit on exports, and separately on imports
 */
public record RaftSettings(
        int groupIdLimit,
        int electionTimeoutMillis,
        int peerWindowBytes,
        long entryCacheBytes,
        int snapshotChunkBytes,
        int maxConcurrentSnapshots) {
    public static final int DEFAULT_ELECTION_TIMEOUT_MILLIS = 500;
    private static final int MIN_ELECTION_TIMEOUT_MILLIS = 100;
    private static final int HEARTBEATS_PER_TIMEOUT = 5;
    private static final int TIMEOUTS_PER_STALL = 20;
    private static final int TIMEOUTS_PER_SETTLE_TIME = 4;
    private static final int FRAGMENTS_PER_WINDOW = 4;
    private static final int WINDOWS_PER_CATCH_UP_LEAD = 8;
    private static final int MIB = 1 << 20;

    public RaftSettings {
        requireAtLeast("groupIdLimit", groupIdLimit, 1);
        requireAtLeast("electionTimeoutMillis", electionTimeoutMillis, MIN_ELECTION_TIMEOUT_MILLIS);
        requireAtLeast("peerWindowBytes", peerWindowBytes, FRAGMENTS_PER_WINDOW);
        requireAtLeast("entryCacheBytes", entryCacheBytes, 0);
        requireAtLeast("snapshotChunkBytes", snapshotChunkBytes, 1);
        requireAtLeast("maxConcurrentSnapshots", maxConcurrentSnapshots, 1);
    }

    public static RaftSettings createDefault(int groupIdLimit) {
        return new RaftSettings(groupIdLimit, DEFAULT_ELECTION_TIMEOUT_MILLIS, 4 * MIB, 32L * MIB, MIB / 4, 16);
    }

    public RaftSettings withElectionTimeoutMillis(int timeoutMillis) {
        return new RaftSettings(
                groupIdLimit,
                timeoutMillis,
                peerWindowBytes,
                entryCacheBytes,
                snapshotChunkBytes,
                maxConcurrentSnapshots);
    }

    LinkSettings toLinkSettings() {
        return new LinkSettings(
                getHeartbeatIntervalMillis(),
                electionTimeoutMillis,
                getSettleTimeMillis(),
                getStallTimeoutMillis(),
                peerWindowBytes / FRAGMENTS_PER_WINDOW);
    }

    /** Returns how far in the log store a group's catch-up may be ahead of the slowest one to the same peer. */
    long getMaxCatchUpLeadBytes() {
        return (long) peerWindowBytes * WINDOWS_PER_CATCH_UP_LEAD;
    }

    int getHeartbeatIntervalMillis() {
        return electionTimeoutMillis / HEARTBEATS_PER_TIMEOUT;
    }

    /** Returns the time after which an unanswered request is repeated. */
    int getRetryIntervalMillis() {
        return electionTimeoutMillis / 2;
    }

    /** Returns the time without progress after which a catch-up releases its resources. */
    long getStallTimeoutMillis() {
        return (long) electionTimeoutMillis * TIMEOUTS_PER_STALL;
    }

    /** Returns how long a condition must last before leadership moves because of it. */
    long getSettleTimeMillis() {
        return (long) electionTimeoutMillis * TIMEOUTS_PER_SETTLE_TIME;
    }

    void validateGroupId(int groupId) {
        if (groupId < 0 || groupId >= groupIdLimit) {
            throw new MalformedDataException("groupId must be in [0, groupIdLimit): groupId=%d, groupIdLimit=%d"
                    .formatted(groupId, groupIdLimit));
        }
    }

    private static void requireAtLeast(String name, long value, long minimum) {
        if (value < minimum) {
            throw new IllegalArgumentException("%s must be at least %d: %s=%d".formatted(name, minimum, name, value));
        }
    }
}
