package io.twinsite.shard.health;

/** The state that a node's {@link HealthMonitor} shares with its shards and its disk threads. Thread-safe. */
public final class NodeHealth {
    private final SyncMeter syncMeter = new SyncMeter();

    volatile boolean isDiskFull;
    volatile boolean isClockSkewed;
    volatile HealthStatus status = HealthStatus.INITIAL;

    public SyncMeter getSyncMeter() {
        return syncMeter;
    }

    public void recordLocalState(boolean isDiskFull, boolean isClockSkewed) {
        this.isDiskFull = isDiskFull;
        this.isClockSkewed = isClockSkewed;
    }

    public HealthStatus getStatus() {
        return status;
    }

    public boolean isHealthy() {
        return status.findings().isEmpty();
    }
}
