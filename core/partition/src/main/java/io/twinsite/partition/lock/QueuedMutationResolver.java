package io.twinsite.partition.lock;

import io.twinsite.model.Mutation;
import io.twinsite.storage.PendingLoads;

/** Resolves the other site's stream entries that have waited in a document's queue. */
public interface QueuedMutationResolver {
    /** Returns false while data that {@link #resolveMutation} reads, apart from the document, is being loaded. */
    boolean tryPrepareMutation(Mutation mutation, PendingLoads loads);

    /** Decides on {@code mutation} against the newest state, and applies the decision. */
    void resolveMutation(Mutation mutation);
}
