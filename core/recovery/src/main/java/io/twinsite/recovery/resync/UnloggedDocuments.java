package io.twinsite.recovery.resync;

import io.twinsite.model.Content;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.model.MutationView;
import io.twinsite.model.MutationViews;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.replication.BacklogReader;
import io.twinsite.partition.state.HeaderField;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps one page of a merge scan in the leader's memory, so that the scan stores no document on a full disk. The mutation
 * log holds an ignored entry for each document. The next leader sends those entries, and must repeat the page.
 */
public final class UnloggedDocuments implements BacklogReader {
    private final LeaderState state;
    private final Map<Long, Mutation> mutationsBySequence = new HashMap<>();

    public UnloggedDocuments(LeaderState state) {
        this.state = state;
    }

    void appendDocument(Mutation.Kind kind, Key key, DocumentMetadata metadata, Content content) {
        MergeControl.appendIgnoredEntry(state);
        long sequence = state.getValue(HeaderField.LAST_SEQUENCE);
        mutationsBySequence.put(
                sequence,
                new Mutation(
                        sequence,
                        kind,
                        key,
                        metadata.version(),
                        metadata.vector(),
                        content,
                        state.getClock().stampMutation()));
    }

    /** Call it once the page is trimmed. */
    void clearPage() {
        mutationsBySequence.clear();
    }

    /** Views the mutation log with the documents in place of their ignored entries. */
    @Override
    public void viewMutations(long fromSequence, int maxBytes, MutationViews page) {
        state.getCommitted().getStorage().getMutationLog().viewMutations(fromSequence, maxBytes, page);
        if (!mutationsBySequence.isEmpty()) {
            page.editViews(this::restoreDocument, maxBytes);
        }
    }

    private void restoreDocument(MutationView entry) {
        Mutation document = mutationsBySequence.get(entry.getSequence());
        if (document != null) {
            entry.wrap(document);
        }
    }
}
