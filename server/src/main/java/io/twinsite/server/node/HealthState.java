package io.twinsite.server.node;

import io.twinsite.shard.health.NodeHealth;
import java.time.Duration;

/** The node's measured health and its injected disk fault. Thread-safe. */
public final class HealthState {
    private final NodeHealth health = new NodeHealth();
    private volatile Duration injectedSyncDelay = Duration.ZERO;

    public NodeHealth getHealth() {
        return health;
    }

    /** Lengthens every sync of the log, for fault injection. */
    public void injectSyncDelay(Duration delay) {
        injectedSyncDelay = delay;
    }

    public Duration getInjectedSyncDelay() {
        return injectedSyncDelay;
    }
}
