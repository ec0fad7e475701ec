package io.twinsite.partition.replication;

import io.twinsite.model.Mutation;
import io.twinsite.model.MutationViews;
import java.util.List;

/** Reads the outbound mutations, with the documents of a merge's scan that the mutation log omits. */
@FunctionalInterface
public interface BacklogReader {
    /** Makes {@code page} the consecutive mutations from {@code fromSequence}, up to the one that reaches {@code maxBytes}. */
    void viewMutations(long fromSequence, int maxBytes, MutationViews page);

    /** As {@link #viewMutations}, but returns copies. */
    default List<Mutation> readMutations(long fromSequence, int maxBytes) {
        return MutationViews.readPage(this::viewMutations, fromSequence, maxBytes);
    }
}
