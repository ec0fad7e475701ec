package io.twinsite.bench.scenario;

import io.twinsite.protocol.config.NodeName;
import java.util.Locale;

/** The values of {@code --fault}. */
enum NodeFault {
    DRAIN,
    RESTART,
    KILL,
    PAUSE,
    INTERMITTENT_PAUSE;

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
        }
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
