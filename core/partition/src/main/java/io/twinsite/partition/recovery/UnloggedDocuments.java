package io.twinsite.partition.recovery;

import io.twinsite.model.Content;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.state.HeaderField;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps one page of a merge scan in the leader's memory, so that the scan stores no document on a full disk. The mutation
 * log holds an ignored entry for each document. The next leader sends those entries, and must repeat the page.
 */
final class UnloggedDocuments {
    private final LeaderState state;
    private final Map<Long, Mutation> mutationsBySequence = new HashMap<>();

    UnloggedDocuments(LeaderState state) {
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

    /** Reads the mutation log with the documents in place of their ignored entries. */
    List<Mutation> readMutations(long fromSequence, int maxBytes) {
        List<Mutation> logged =
                state.getCommitted().getStorage().getMutationLog().readMutations(fromSequence, maxBytes);
        if (mutationsBySequence.isEmpty()) {
            return logged;
        }
        var mutations = new ArrayList<Mutation>();
        long sizeBytes = 0;
        for (Mutation entry : logged) {
            mutations.add(mutationsBySequence.getOrDefault(entry.sequence(), entry));
            sizeBytes += mutations.getLast().getSizeBytes();
            if (sizeBytes >= maxBytes) {
                break;
            }
        }
        return mutations;
    }
}
