package io.twinsite.protocol.config;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A node's optional settings.
 *
 * @param electionTimeout minimum time without a message from a leader before its followers start an election
 * @param tombstoneRetention minimum age at which a tombstone is purged
 * @param conflictRetention age at which a conflict record is purged, or null to keep records until an operator purges
 * @param backlogDiskBudget per-node size of the unshipped backlog above which replaced bodies are discarded, or
 *     null for a share of the disk
 * @param clockSkewBound clock difference above which a node raises an alert and hands over leadership
 * @param cacheSize memory of the document engine's caches
 * @param walSize size of the write-ahead log above which the engine flushes so that segments can be recycled
 * @param walSegmentSize size of one preallocated write-ahead log file
 * @param deadNodeReplacementDelay time after which an unreachable node's replicas move to spare nodes
 * @param pinShards whether each shard thread is restricted to its own CPUs. It lowers tail latency on CPUs that run
 *     nothing but the node; turn it on there. It is off because a pinned shard cannot leave a CPU that another process
 *     uses, which costs throughput; see journal/scaling.md
 */
public record Tuning(
        Duration electionTimeout,
        Duration tombstoneRetention,
        @Nullable Duration conflictRetention,
        @Nullable ByteSize backlogDiskBudget,
        Duration clockSkewBound,
        ByteSize cacheSize,
        ByteSize walSize,
        ByteSize walSegmentSize,
        Duration deadNodeReplacementDelay,
        boolean pinShards) {

    private static final Duration MIN_ELECTION_TIMEOUT = Duration.ofMillis(100);
    private static final Duration MIN_DURATION = Duration.ofSeconds(1);
    private static final ByteSize MIN_SIZE = ByteSize.ofMebibytes(1);
    private static final int BACKLOG_DISK_DIVISOR = 4;

    public static final Tuning DEFAULTS = new Tuning(
            /* electionTimeout= */ Duration.ofMillis(500),
            /* tombstoneRetention= */ Duration.ofDays(3),
            /* conflictRetention= */ null,
            /* backlogDiskBudget= */ null,
            /* clockSkewBound= */ Duration.ofSeconds(5),
            /* cacheSize= */ ByteSize.parse("1GiB"),
            /* walSize= */ ByteSize.parse("1GiB"),
            /* walSegmentSize= */ ByteSize.parse("32MiB"),
            /* deadNodeReplacementDelay= */ Duration.ofMinutes(5),
            /* pinShards= */ false);

    public Tuning {
        Validation.requireAtLeast("election_timeout", electionTimeout, MIN_ELECTION_TIMEOUT);
        Validation.requireAtLeast("tombstone_retention", tombstoneRetention, MIN_DURATION);
        if (conflictRetention != null) {
            Validation.requireAtLeast("conflict_retention", conflictRetention, MIN_DURATION);
        }
        if (backlogDiskBudget != null) {
            Validation.requireAtLeast("backlog_disk_budget", backlogDiskBudget, MIN_SIZE);
        }
        Validation.requireAtLeast("clock_skew_bound", clockSkewBound, MIN_DURATION);
        Validation.requireAtLeast("cache_size", cacheSize, MIN_SIZE);
        Validation.requireAtLeast("wal_segment_size", walSegmentSize, MIN_SIZE);
        Validation.requireAtLeast("wal_size", walSize, new ByteSize(2 * walSegmentSize.bytes()));
        Validation.requireAtLeast("dead_node_replacement_delay", deadNodeReplacementDelay, MIN_DURATION);
    }

    /** Returns the backlog's budget on a disk of {@code diskBytes}. */
    public long computeBacklogBudgetBytes(long diskBytes) {
        return backlogDiskBudget == null ? diskBytes / BACKLOG_DISK_DIVISOR : backlogDiskBudget.bytes();
    }
}
