package io.twinsite.simulation.check;

import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.partition.api.Change;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.simulation.cluster.Disaster;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.Scheduler;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.storage.DamagedPartitionException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Records each change and each streamed write when the first replica applies it. That also covers the writes whose
 * clients never got an answer, so the checkers need not search for a possible order.
 */
final class CommitHistory implements Invariant {
    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final Map<GroupId, Positions> positionsByGroup = new HashMap<>();
    private final Map<DocumentId, DocumentHistory> documents = new LinkedHashMap<>();
    private final Set<GroupId> groupsWithDisaster = new HashSet<>();
    private @Nullable Disaster latestDisaster;
    private long disasterNanos;

    private static final class Positions {
        long changeSequence;
        long lastDeleteSequence;
        long streamSequence;
    }

    CommitHistory(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
    }

    void recordDisaster(Disaster disaster) {
        latestDisaster = disaster;
        groupsWithDisaster.addAll(disaster.groups());
        disasterNanos = scheduler.getNowNanos();
    }

    /** Returns the time of the latest disaster. */
    long getDisasterNanos() {
        return disasterNanos;
    }

    boolean isLatestDisaster(Disaster.Kind kind) {
        return latestDisaster != null && latestDisaster.kind() == kind;
    }

    /** Returns whether {@code group} has never gone backward; only then is its history recorded. */
    boolean isIntact(GroupId group) {
        return !groupsWithDisaster.contains(group);
    }

    boolean isIntact(Site site, Key key) {
        return isIntact(cluster.getGroup(site, key));
    }

    boolean isIntactAtBothSites(Key key) {
        return isIntact(Site.EAST, key) && isIntact(Site.WEST, key);
    }

    boolean areBothSitesIntact() {
        return latestDisaster == null;
    }

    DocumentHistory getDocument(Site site, Key key) {
        return documents.computeIfAbsent(new DocumentId(site, key), _ -> new DocumentHistory());
    }

    long getLastDeleteSequence(GroupId group) {
        return positionsByGroup.getOrDefault(group, new Positions()).lastDeleteSequence;
    }

    List<DocumentId> listDocumentIds() {
        return List.copyOf(documents.keySet());
    }

    @Nullable
    Mutation findStreamedWrite(Key key, Version version) {
        return getDocument(version.site(), key).getStreamedWrites().get(version);
    }

    @Override
    public void onEntriesApplied(Replica replica) {
        var site = replica.group().site();
        if (!isIntact(replica.group())) {
            return;
        }
        var positions = positionsByGroup.computeIfAbsent(replica.group(), _ -> new Positions());
        var page =
                replica.getQueries().readChanges(ChangeCursor.ofSequence(positions.changeSequence), Integer.MAX_VALUE);
        for (var change : page.changes()) {
            Violation.checkThat(
                    change.cursor().sequence() == ++positions.changeSequence,
                    "the change feed has a gap",
                    replica,
                    change);
            if (change.kind() == Change.Kind.DELETE) {
                positions.lastDeleteSequence = positions.changeSequence;
            }
            getDocument(site, change.key())
                    .getStates()
                    .add(new DocumentHistory.State(
                            scheduler.getNowNanos(),
                            positions.changeSequence,
                            change.kind(),
                            change.version(),
                            change.cas()));
        }
        if (replica.getQueries().getStatus().lastSequence() > positions.streamSequence) {
            for (var mutation : readIntactMutations(replica, positions.streamSequence + 1)) {
                Violation.checkThat(
                        mutation.sequence() == ++positions.streamSequence,
                        "the mutation log has a gap",
                        replica,
                        mutation);
                recordMutation(site, mutation);
            }
        }
    }

    // The next replica that applies the entries supplies what a damaged one cannot.
    private List<Mutation> readIntactMutations(Replica replica, long fromSequence) {
        try {
            return replica.readMutations(fromSequence);
        } catch (DamagedPartitionException _) {
            scheduler.addCoverage("stream.damaged_reads", 1);
            return List.of();
        }
    }

    private void recordMutation(Site site, Mutation mutation) {
        if (mutation.kind().isWrite()) {
            var earlierWrite =
                    getDocument(site, mutation.key()).getStreamedWrites().put(mutation.version(), mutation);
            Violation.checkThat(
                    earlierWrite == null && mutation.version().site() == site,
                    "P5: a version was streamed twice or echoed",
                    mutation);
        } else if (mutation.kind() == Mutation.Kind.DICTIONARY) {
            scheduler.addCoverage("stream.dictionaries", 1);
        }
    }
}
