package io.twinsite.simulation.workload;

import io.twinsite.model.Site;
import io.twinsite.partition.api.Request;

/** Observes the clients. */
public interface OperationListener {
    default void onRequestSent(Site site, Request request) {}

    /** A request whose server died before answering completes as {@link ErrorCode#AMBIGUOUS}. */
    default void onOperationCompleted(Operation operation) {}
}
