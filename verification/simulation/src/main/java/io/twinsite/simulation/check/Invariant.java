package io.twinsite.simulation.check;

import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.workload.OperationListener;

/** A checker, which throws {@link Violation} from whichever callback first shows one. */
interface Invariant extends OperationListener {
    /** Runs after each step in which {@code replica} applied entries. */
    default void onEntriesApplied(Replica replica) {}

    /** Runs periodically; {@code elapsedNanos} is the time since the previous call. */
    default void onTimeElapsed(long elapsedNanos) {}

    /** Runs when no request, queue or stream has work left. */
    default void onQuiescence() {}
}
