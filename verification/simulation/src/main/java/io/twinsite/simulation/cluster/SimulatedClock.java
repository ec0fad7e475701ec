package io.twinsite.simulation.cluster;

import io.twinsite.model.NodeClock;

/** One process's clocks. The monotonic origin differs on every boot. */
record SimulatedClock(Scheduler scheduler, SimulatedNode node, long resolutionNanos, long originNanos, long startNanos)
        implements NodeClock {
    SimulatedClock {}

    @Override
    public long getWallNanos() {
        long wallNanos = node.getWallClock().getNanos();
        return wallNanos - wallNanos % resolutionNanos;
    }

    @Override
    public long getMonotonicNanos() {
        return originNanos + scheduler.getNowNanos();
    }

    @Override
    public long getBootId() {
        return originNanos;
    }

    @Override
    public long getProcessStartNanos() {
        return originNanos + startNanos;
    }
}
