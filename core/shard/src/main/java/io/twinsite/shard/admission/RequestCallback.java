package io.twinsite.shard.admission;

import io.twinsite.partition.api.Response;
import java.util.function.Consumer;

/** A response callback that also follows its request. All methods run on the shard's thread. */
public interface RequestCallback extends Consumer<Response> {
    /** Returns whether the client can no longer receive the response. */
    boolean isAbandoned();

    /** Signals that the request has ended its waits, and enters its partition. */
    default void onExecutionStarted() {}

    /** Replaces {@link #onExecutionStarted} for a request that has executed without any wait. */
    default void onExecutedOnArrival() {}
}
