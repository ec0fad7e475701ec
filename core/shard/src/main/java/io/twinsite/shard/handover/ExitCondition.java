package io.twinsite.shard.handover;

import java.time.Duration;
import java.util.List;

/** Decides when a stopping node, whose shards are drained, may exit. */
public final class ExitCondition {
    public static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    /** Covers the handovers, a lock of 30 s and the 10 s in which its queue drains. */
    public static final Duration MAX_EXIT_DELAY = Duration.ofSeconds(50);

    /** Limits the delay by clients that keep sending requests, as they do if no other node can lead. */
    private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(10);

    /** Lets clients learn the new leaders and receive the last responses. */
    private static final Duration QUIET_PERIOD = Duration.ofMillis(500);

    private final long startNanos;
    private long lastActivityNanos;
    private List<ShardActivity> lastActivities = List.of();

    public ExitCondition(long startNanos) {
        this.startNanos = startNanos;
        this.lastActivityNanos = startNanos;
    }

    /**
     * Records a sample, and returns whether the node may exit.
     *
     * @param hasOpenRequests whether a request is in progress outside the shards
     */
    public boolean pollCondition(long nowNanos, List<ShardActivity> activities, boolean hasOpenRequests) {
        boolean isHandingOver =
                !activities.equals(lastActivities) && nowNanos - startNanos < HANDOVER_TIMEOUT.toNanos();
        lastActivities = activities;
        if (isHandingOver || hasOpenRequests || activities.stream().anyMatch(ShardActivity::hasPendingReplies)) {
            lastActivityNanos = nowNanos;
        }
        return nowNanos - lastActivityNanos >= QUIET_PERIOD.toNanos()
                || nowNanos - startNanos >= MAX_EXIT_DELAY.toNanos();
    }
}
