package io.twinsite.protocol.http;

/** A condition that needs an operator's attention at {@code site}. */
public record Alert(Cause cause, String site, String message) {
    /** Each cause has a section in the runbook. */
    public enum Cause {
        SITE_UNREACHABLE,
        NODE_UNREACHABLE,
        NODE_UNHEALTHY,
        PEER_UNREACHABLE,
        DISK_STALLED,
        PARTITION_LEADERLESS,
        PARTITION_BLOCKED,
        PARTITION_WAITING,
        REPLICA_RECOVERING,
        LINK_STALLED,
        REPLICATION_PAUSED,
        REPLICATION_THROTTLED,
        REPLICATION_LAGGING,
        SITES_MERGING,
        CLOCK_SKEW,
        CLOCK_STEP,
        CLOCKS_DISAGREE,
        BACKLOG_BUDGET,
        DISK_LOW,
        DISK_FULL,
        DATA_DAMAGED,
        DATA_LOST,
        WRITES_SALVAGED,
        SCRUB_OVERDUE
    }
}
