package io.twinsite.simulation.check;

import io.twinsite.model.Content;
import io.twinsite.model.Document;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.SimulatedCluster;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** P5: all replicas of both sites are identical, and hold nothing older than an acknowledged write. */
final class Convergence implements Invariant {
    private final SimulatedCluster cluster;
    private final CommitHistory history;

    /** The part of a document that is the same at both sites. */
    private record ReplicatedDocument(Version version, VersionVector vector, boolean deleted, Content content) {}

    Convergence(SimulatedCluster cluster, CommitHistory history) {
        this.cluster = cluster;
        this.history = history;
    }

    @Override
    public void onQuiescence() {
        var documents = new LinkedHashMap<DocumentId, ReplicatedDocument>();
        for (var group : cluster.getGroups()) {
            for (var document : readIdenticalReplicas(group)) {
                var metadata = document.metadata();
                documents.put(
                        new DocumentId(group.site(), document.key()),
                        new ReplicatedDocument(
                                metadata.version(), metadata.vector(), metadata.deleted(), document.content()));
            }
        }
        documents.forEach((id, document) -> {
            var peerDocument = documents.get(new DocumentId(id.site().getPeer(), id.key()));
            Violation.checkThat(
                    document.equals(peerDocument), "P5: the sites differ", id, document, String.valueOf(peerDocument));
        });
        history.listDocumentIds().stream()
                .filter(id -> history.isIntact(id.site(), id.key()))
                .forEach(id -> checkFinalState(id, documents.get(id)));
    }

    private void checkFinalState(DocumentId id, @Nullable ReplicatedDocument document) {
        var lastState = history.getDocument(id.site(), id.key()).getStates().getLast();
        boolean isCurrent =
                document == null ? lastState.isDeleted() : document.version().equals(lastState.version());
        Violation.checkThat(isCurrent, "P1: the last committed write is gone", id, lastState, String.valueOf(document));
    }

    // A repaired tombstone has no expiry time.
    private static List<Document> listDocuments(Replica replica) {
        return replica.listDocuments().stream()
                .map(document -> document.metadata().deleted()
                        ? new Document(
                                document.key(),
                                document.metadata(),
                                document.content().withExpiry(Content.NO_EXPIRY))
                        : document)
                .toList();
    }

    private List<Document> readIdenticalReplicas(GroupId group) {
        var leader = cluster.findLeader(group).orElseThrow();
        var documents = listDocuments(leader);
        var conflicts = leader.listConflicts();
        var status = leader.getQueries().getStatus();
        Violation.checkThat(
                documents.size() == status.documentCount() + status.tombstoneCount(),
                "the document counts are wrong",
                leader,
                status);
        for (var replica : Quiescence.listMembers(cluster, leader)) {
            Violation.checkThat(
                    listDocuments(replica).equals(documents)
                            && replica.listConflicts().equals(conflicts),
                    "P5: replicas of one site differ",
                    leader,
                    replica);
        }
        return documents;
    }
}
