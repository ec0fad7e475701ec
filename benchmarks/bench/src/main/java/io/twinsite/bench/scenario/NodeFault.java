package io.twinsite.bench.scenario;

import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.http.NodeFaults;
import java.util.List;
import java.util.Locale;

/** The values of {@code --fault}. */
enum NodeFault {
    DRAIN,
    RESTART,
    KILL,
    PAUSE,
    INTERMITTENT_PAUSE,
    SLOW_CPU,
    SLOW_SYNC,
    LOW_IOPS,
    NETWORK_DELAY,
    FULL_DISK,
    SITE_CUT;

    private static final long SLOW_SYNC_MILLIS = 600;

    /** At 100 operations per second, a sync waits behind about 20 of the engine's. */
    private static final long LOW_IOPS_SYNC_MILLIS = 200;

    private static final long NETWORK_DELAY_MILLIS = 50;

    /** Returns whether the node hands over its leaderships first, so that no request may fail. */
    boolean isPlanned() {
        return this == DRAIN || this == RESTART;
    }

    void injectFault(FaultInjector faults, NodeName node) {
        switch (this) {
            case DRAIN -> faults.drainNode(node);
            case RESTART -> faults.stopNode(node);
            case KILL -> faults.killNode(node);
            case PAUSE -> faults.pauseNode(node);
            case INTERMITTENT_PAUSE -> faults.pauseNodeIntermittently(node);
            case SLOW_CPU -> faults.stealCpuTime(node);
            case SLOW_SYNC -> faults.setNodeFaults(node, new NodeFaults(SLOW_SYNC_MILLIS, 0, List.of(), false));
            case LOW_IOPS -> faults.setNodeFaults(node, new NodeFaults(LOW_IOPS_SYNC_MILLIS, 0, List.of(), false));
            case NETWORK_DELAY -> faults.setNodeFaults(node, new NodeFaults(0, NETWORK_DELAY_MILLIS, List.of(), false));
            case FULL_DISK -> faults.setNodeFaults(node, new NodeFaults(0, 0, List.of(), true));
            case SITE_CUT -> faults.cutFromOtherSite(node);
        }
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
