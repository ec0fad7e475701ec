package io.twinsite.replicator.sender;

import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.model.MutationRanges;
import io.twinsite.model.MutationView;
import io.twinsite.model.MutationViews;
import io.twinsite.replicator.api.ChangeSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;

/** Reads batches that are closed: each write without a body is followed by its successor in the same batch. */
final class BatchReader {
    /** What one partition may send before the next one's turn. */
    static final int QUANTUM_BYTES = 32 << 10;

    private BatchReader() {}

    /** Returns views that are valid until the log or {@code page} changes. */
    static List<MutationView> readBatch(ChangeSource source, long fromSequence, MutationViews page) {
        source.viewMutations(fromSequence, QUANTUM_BYTES, page);
        return MutationViews.countOmittedBodies(page) == 0
                ? page
                : MutationViews.of(closeBatch(source, MutationViews.toMutations(page)));
    }

    /** Extends {@code mutations} to the successors of the bodies that the log has discarded. */
    static List<Mutation> closeBatch(ChangeSource source, List<Mutation> mutations) {
        var batch = new ArrayList<>(mutations);
        var keysWithoutSuccessor = new HashSet<Key>();
        int length = 0;
        while (length < mutations.size() || !keysWithoutSuccessor.isEmpty()) {
            if (length == batch.size()) {
                batch.addAll(source.readMutations(batch.getLast().sequence() + 1, MutationRanges.PAGE_BYTES));
            }
            Mutation mutation = batch.get(length++);
            if (mutation.kind().isBodyOmitted()) {
                keysWithoutSuccessor.add(mutation.key());
            } else if (mutation.kind().isWrite()) {
                keysWithoutSuccessor.remove(mutation.key());
            }
        }
        return batch.subList(0, length);
    }
}
