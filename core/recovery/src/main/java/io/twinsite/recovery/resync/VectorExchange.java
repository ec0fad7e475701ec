package io.twinsite.recovery.resync;

import io.twinsite.model.Content;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Mutation;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.partition.document.DocumentWriter;
import io.twinsite.partition.proposal.LeaderState;

/**
 * Restores the other site's entry in a vector that was lost with its document's metadata. The answer travels in that
 * site's stream, and so in order with the writes and purges that change the entry.
 */
record VectorExchange(LeaderState state, DocumentWriter documents) {
    /** Answers the other site's request, or applies the answer to a request of this site. */
    void handleEntry(Mutation entry, DocumentMetadata current) {
        if (current.version().equals(Version.NONE)) {
            return;
        }
        Site site = state.getContext().getSite();
        if (entry.version().site() == site) {
            long timestamp = entry.vector().getEntry(site.getPeer());
            if (timestamp > current.vector().getEntry(site.getPeer())) {
                documents.writeVector(entry.key(), current, current.vector().withEntry(site.getPeer(), timestamp));
            }
        } else if (current.version().site() != site || entry.version().isNewerThan(current.version())) {
            // A newer local write sets the entry itself, and an answer could arrive after the purge of its tombstone.
            state.appendMutation(entry.kind(), entry.key(), entry.version(), current.vector(), Content.EMPTY);
        }
    }
}
