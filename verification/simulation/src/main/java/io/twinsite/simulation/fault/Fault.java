package io.twinsite.simulation.fault;

import io.twinsite.simulation.cluster.SimulatedNode;
import java.util.function.Function;

/**
 * One kind of fault.
 *
 * @param injector starts the fault at a node, or at its site, and returns the action that ends it
 */
record Fault(String name, Function<SimulatedNode, Runnable> injector) {
    /** What an injector returns if the fault is not possible or not permitted now. */
    static final Runnable SKIPPED = () -> {};

    /** What an injector returns if the fault is instantaneous. */
    static final Runnable NO_UNDO = () -> {};
}
