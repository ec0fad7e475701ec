package io.twinsite.partition.lock;

import io.twinsite.model.Mutation;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.shard.ReplyAddress;
import org.jspecify.annotations.Nullable;

/** One entry of a document's durable queue. */
sealed interface DeferredWrite {
    /** Returns whether the document may be absent once this entry is applied. */
    default boolean isDelete() {
        return switch (this) {
            case Local local -> local.write().update() instanceof Update.Delete;
            case Replicated replicated -> replicated.mutation().kind().isTombstone();
        };
    }

    /** Returns what the entry counts for in its queue's size, beyond its own encoding. See {@link RewriteCosts}. */
    default int chargedBytes() {
        return 0;
    }

    /**
     * A client's write, which keeps the hybrid timestamp of its arrival.
     *
     * @param replyAddress null if no client waits for the result, or if cluster version 2 was not active
     */
    record Local(
            Request.Write write,
            long arrivalTimestamp,
            @Nullable ReplyAddress replyAddress,
            int chargedBytes) implements DeferredWrite {}

    /** A write or purge marker from the other site. */
    record Replicated(Mutation mutation) implements DeferredWrite {}
}
