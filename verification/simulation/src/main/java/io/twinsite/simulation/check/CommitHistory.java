package io.twinsite.simulation.check;

import io.twinsite.model.Content;
import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.partition.api.Change;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.RecoveryState;
import io.twinsite.simulation.cluster.Branch;
import io.twinsite.simulation.cluster.Disaster;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.Scheduler;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.storage.DamagedDocumentException;
import io.twinsite.storage.DamagedPartitionException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records each change and each streamed write when the first replica applies it. That also covers the writes whose
 * clients never got an answer, so the checkers need not search for a possible order.
 */
final class CommitHistory implements Invariant {
    /** The feed's limit is scaled down so far that one step can exceed it. It always retains this many changes. */
    private static final int MAX_UNRECORDED_CHANGE_COUNT = 64;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final Map<GroupId, Positions> positionsByGroup = new HashMap<>();
    private final Map<DocumentId, DocumentHistory> documents = new LinkedHashMap<>();
    private final Set<GroupId> groupsWithDisaster = new HashSet<>();
    private @Nullable Disaster latestDisaster;
    private long disasterNanos;

    /** The history since the first boot, which is this one unless it starts after a disaster. */
    private final CommitHistory firstHistory;

    private final Map<GroupId, NavigableSet<Long>> disasterTimesByGroup = new HashMap<>();
    private boolean isAbandoned;

    private static final class Positions {
        long changeSequence;
        long lastDeleteSequence;
        long streamSequence;
        boolean hasUnreadMutations;
        long maxPurgedTimestamp;
        long appliedIndex;
        boolean isRebuilding;
        long lastRebuildNanos;
    }

    CommitHistory(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.firstHistory = this;
    }

    private CommitHistory(CommitHistory firstHistory, Replica leader) {
        this.cluster = firstHistory.cluster;
        this.scheduler = cluster.getScheduler();
        this.firstHistory = firstHistory;
        groupsWithDisaster.addAll(cluster.getGroups());
        groupsWithDisaster.remove(leader.group());
        var status = leader.getQueries().getStatus();
        var positions = positionsByGroup.computeIfAbsent(leader.group(), _ -> new Positions());
        positions.changeSequence = status.changeSequence();
        positions.streamSequence = status.trimmedSequence();
        for (var document : leader.listDocuments()) {
            var metadata = document.metadata();
            getDocument(leader.group().site(), document.key())
                    .setInitialState(new DocumentHistory.State(
                            0,
                            metadata.changeSequence(),
                            metadata.deleted() ? Change.Kind.DELETE : Change.Kind.PUT,
                            metadata.version(),
                            metadata.cas()));
        }
        // A forced recovery also commits entries that no replica had applied.
        for (long sequence = status.changeSequence(); sequence > 0; sequence--) {
            var changes = leader.getQueries()
                    .readChanges(ChangeCursor.ofSequence(sequence - 1), 1)
                    .changes();
            if (changes.isEmpty() || changes.getFirst().coalesced()) {
                break;
            }
            getDocument(leader.group().site(), changes.getFirst().key())
                    .getEarlierVersions()
                    .add(changes.getFirst().version());
        }
    }

    /**
     * Starts the history of one branch from the documents and the backlog of {@code leader}, unless those are damaged.
     * Only the leader's group counts as intact in it.
     */
    static Optional<CommitHistory> tryStartBranch(CommitHistory firstHistory, Replica leader) {
        try {
            return Optional.of(new CommitHistory(firstHistory, leader));
        } catch (DamagedDocumentException | DamagedPartitionException _) {
            return Optional.empty();
        }
    }

    /** Returns whether this is the history of one branch, which starts after a disaster. */
    boolean isAfterDisaster() {
        return !firstHistory.equals(this);
    }

    /** Records that the branch will apply nothing more. */
    void abandonBranch() {
        isAbandoned = true;
    }

    /** Returns whether {@code group} will apply everything that it has committed. */
    boolean isContinued(GroupId group) {
        return isIntact(group) && !isAbandoned;
    }

    /** Returns the time of the first disaster in {@code group} at or after {@code startNanos}, or else of its last. */
    long findDisasterNanos(GroupId group, long startNanos) {
        var times = firstHistory.disasterTimesByGroup.getOrDefault(group, new TreeSet<>(Set.of(0L)));
        return Objects.requireNonNullElse(times.ceiling(startNanos), times.getLast());
    }

    /** Returns whether a change of {@code id} at {@code commitNanos} may belong to a rebuild, which can lower versions. */
    boolean mayBeRebuilt(DocumentId id, long commitNanos) {
        var positions = positionsByGroup.get(cluster.getGroup(id.site(), id.key()));
        return positions != null && commitNanos <= positions.lastRebuildNanos;
    }

    /** Returns whether {@code document} has the content of its version, as far as that is recorded. */
    boolean hasStreamedContent(Document document) {
        Version version = document.metadata().version();
        CommitHistory origin = firstHistory.isIntact(version.site(), document.key()) ? firstHistory : this;
        Mutation write = origin.findStreamedWrite(document.key(), version);
        if (firstHistory.isIntact(version.site(), document.key())) {
            return write != null && hasContent(document, write);
        }
        // A site that went backward can issue a version twice, and a backlog can lack a body.
        return write == null
                || write.kind().isBodyOmitted()
                || hasContent(document, write)
                || !isAfterDisaster()
                || firstHistory.findStreamedWrite(document.key(), version) != null;
    }

    private static boolean hasContent(Document document, Mutation write) {
        boolean isExpired = document.metadata().deleted() && write.content().hasExpiry();
        // A repaired tombstone has no expiry time.
        return isExpired
                ? Set.of(Content.EMPTY, Content.EMPTY.withExpiry(write.content().expiryMillis()))
                        .contains(document.content())
                : write.content().equals(document.content());
    }

    void recordDisaster(Disaster disaster) {
        latestDisaster = disaster;
        groupsWithDisaster.addAll(disaster.groups());
        disasterNanos = scheduler.getNowNanos();
        disaster.groups()
                .forEach(group -> disasterTimesByGroup
                        .computeIfAbsent(group, _ -> new TreeSet<>())
                        .add(disasterNanos));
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

    /** Returns whether a site may have purged a tombstone of {@code key}'s partition at or above {@code timestamp}. */
    boolean mayHavePurged(Key key, long timestamp) {
        return !isIntactAtBothSites(key)
                || Stream.of(Site.values())
                        .map(site -> positionsByGroup.getOrDefault(cluster.getGroup(site, key), new Positions()))
                        .anyMatch(
                                positions -> positions.hasUnreadMutations || positions.maxPurgedTimestamp >= timestamp);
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
        recordRebuild(replica, positions);
        recordChanges(replica, positions);
        watchChanges(replica, replica.getBranch(), positions);
        long lastSequence = replica.getQueries().getStatus().lastSequence();
        if (lastSequence > positions.streamSequence) {
            for (var mutation : readIntactMutations(replica, positions.streamSequence + 1)) {
                Violation.checkThat(
                        mutation.sequence() == ++positions.streamSequence,
                        "the mutation log has a gap",
                        replica,
                        mutation);
                recordMutation(site, mutation, positions);
            }
            positions.hasUnreadMutations = lastSequence > positions.streamSequence;
        }
    }

    /** Records the changes of a long step while it applies them. */
    private void watchChanges(Replica replica, Branch branch, Positions positions) {
        long lastSequence = replica.getQueries().watchChanges(() -> {
            if (isIntact(replica.group()) && replica.getBranch().equals(branch)) {
                watchChanges(replica, branch, positions);
            }
        });
        if (lastSequence - positions.changeSequence >= MAX_UNRECORDED_CHANGE_COUNT) {
            recordChanges(replica, positions);
        }
    }

    private void recordChanges(Replica replica, Positions positions) {
        var page =
                replica.getQueries().readChanges(ChangeCursor.ofSequence(positions.changeSequence), Integer.MAX_VALUE);
        for (var change : page.changes()) {
            Violation.checkThat(
                    change.cursor().sequence() == ++positions.changeSequence,
                    "the change feed has a gap",
                    replica,
                    change);
            if (change.kind().isRemoval()) {
                positions.lastDeleteSequence = positions.changeSequence;
            }
            getDocument(replica.group().site(), change.key())
                    .getStates()
                    .add(new DocumentHistory.State(
                            scheduler.getNowNanos(),
                            positions.changeSequence,
                            change.kind(),
                            change.version(),
                            change.cas()));
        }
    }

    private void recordRebuild(Replica replica, Positions positions) {
        if (isAfterDisaster() && replica.partition().getAppliedIndex() > positions.appliedIndex) {
            positions.appliedIndex = replica.partition().getAppliedIndex();
            boolean wasRebuilding = positions.isRebuilding;
            positions.isRebuilding = replica.getQueries().getStatus().recoveryState() == RecoveryState.REBUILDING;
            if (wasRebuilding || positions.isRebuilding) {
                positions.lastRebuildNanos = scheduler.getNowNanos();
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

    private void recordMutation(Site site, Mutation mutation, Positions positions) {
        if (mutation.kind().isWrite()) {
            var earlierWrite =
                    getDocument(site, mutation.key()).getStreamedWrites().put(mutation.version(), mutation);
            Violation.checkThat(
                    earlierWrite == null && mutation.version().site() == site,
                    "P5: a version was streamed twice or echoed",
                    mutation);
        } else if (mutation.kind() == Mutation.Kind.PURGE) {
            positions.maxPurgedTimestamp =
                    Math.max(positions.maxPurgedTimestamp, mutation.version().timestamp());
        } else if (mutation.kind() == Mutation.Kind.DICTIONARY) {
            scheduler.addCoverage("stream.dictionaries", 1);
        }
    }
}
