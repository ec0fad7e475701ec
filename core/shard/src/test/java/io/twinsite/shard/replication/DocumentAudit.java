package io.twinsite.shard.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ConflictRecord;
import io.twinsite.shard.replication.PartitionHost.ReplicatedState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Checks that each document which either site holds survives or is recorded. It identifies writes by their unique bodies. */
final class DocumentAudit {
    private final PartitionPair pair;
    private final Map<String, String> replacedBodies = new HashMap<>();
    private final Set<String> earlierLosers = new HashSet<>();

    DocumentAudit(PartitionPair pair) {
        this.pair = pair;
    }

    void writeDocument(PartitionHost host, String key, String body) {
        ReplicatedState replaced = host.readDocuments().get(key);
        if (replaced != null) {
            replacedBodies.put(body, replaced.body());
        }
        host.writeDocument(key, body);
    }

    /**
     * Requires each present body, or a causal successor, to be stored or recorded after {@code action}. A version that
     * has lost before needs no second record if it loses to a newer one, even if a restore has erased the first.
     */
    void verifyNoDocumentIsLost(Runnable action) {
        var heldDocuments = listStoredDocuments().toList();
        action.run();
        List<String> recordedBodies = Stream.concat(
                        pair.east.listConflicts().stream(), pair.west.listConflicts().stream())
                .map(ConflictRecord::loserContent)
                .map(PartitionHost::decodeBody)
                .toList();
        Set<String> coveredBodies = new HashSet<>();
        Stream.concat(listStoredDocuments().map(entry -> entry.getValue().body()), recordedBodies.stream())
                .flatMap(this::listAncestors)
                .forEach(coveredBodies::add);
        var survivors = pair.east.readDocuments();
        assertThat(heldDocuments.stream()
                        .filter(entry -> !survivors.containsKey(entry.getKey())
                                || !earlierLosers.contains(entry.getValue().body()))
                        .map(entry -> entry.getValue().body()))
                .as("bodies that must survive or be recorded")
                .isSubsetOf(coveredBodies);
        recordedBodies.stream().flatMap(this::listAncestors).forEach(earlierLosers::add);
    }

    /** Returns whether the loser of {@code conflict} replaced {@code write}, even if its site has forgotten that since. */
    boolean isSuccessor(ConflictRecord conflict, PartitionHost.AcknowledgedWrite write) {
        return listAncestors(PartitionHost.decodeBody(conflict.loserContent()))
                .skip(1)
                .anyMatch(body -> body.equals(write.body()));
    }

    private Stream<String> listAncestors(String body) {
        return Stream.iterate(body, Objects::nonNull, replacedBodies::get);
    }

    private Stream<Map.Entry<String, ReplicatedState>> listStoredDocuments() {
        return Stream.of(pair.east, pair.west)
                .flatMap(host -> host.readDocuments().entrySet().stream())
                .filter(entry -> !entry.getValue().deleted());
    }
}
