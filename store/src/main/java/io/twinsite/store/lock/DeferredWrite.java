package io.twinsite.store.lock;

import io.twinsite.model.Mutation;
import io.twinsite.store.api.Request;

/** One entry of a document's durable queue. */
sealed interface DeferredWrite {
    /** A client's write, which keeps the hybrid timestamp of its arrival. */
    record Local(Request.Write write, long arrivalTimestamp) implements DeferredWrite {}

    /** A write or purge marker from the other site. */
    record Replicated(Mutation mutation) implements DeferredWrite {}
}
