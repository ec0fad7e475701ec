package io.twinsite.simulation.check;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.partition.Partition;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.ChangePage;
import io.twinsite.simulation.check.DocumentHistory.State;
import io.twinsite.simulation.cluster.Disaster;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import io.twinsite.storage.DamagedDocumentException;
import io.twinsite.storage.DamagedPartitionException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.stream.Stream;

/**
 * Rule 10: if a write of an emptied or restored site replaces a document that this site has not held since its latest
 * loss, that document has a conflict record. What the site has held is read from its replicas' change feeds.
 * No record has the reason {@code recovery} before the first disaster.
 */
final class RecoveryRecords implements Invariant {
    private final SimulatedCluster cluster;
    private final CommitHistory history;
    // The map is never iterated, so runs stay deterministic.
    private final WeakHashMap<Partition, ChangeCursor> cursors = new WeakHashMap<>();
    private final Map<Key, Set<Version>> heldVersions = new HashMap<>();
    private final Map<Key, Set<Version>> earlierVersions = new HashMap<>();

    RecoveryRecords(SimulatedCluster cluster, CommitHistory history) {
        this.cluster = cluster;
        this.history = history;
    }

    /** Must run before the history records the disaster. */
    void recordDisaster() {
        checkNoRecordBeforeDisaster();
        heldVersions.forEach(
                (key, versions) -> getVersions(earlierVersions, key).addAll(versions));
        heldVersions.clear();
    }

    @Override
    public void onEntriesApplied(Replica replica) {
        // A write from after a partial disaster can still be in transit at the next wipe or restore.
        if (history.isIntact(replica.group())) {
            return;
        }
        if (replica.hasDiscardedState()) {
            cursors.remove(replica.partition());
            return;
        }
        try {
            readChanges(replica);
        } catch (DamagedDocumentException | DamagedPartitionException _) {
            cluster.getScheduler().addCoverage("feed.damaged_pages", 1);
        }
    }

    @Override
    public void onQuiescence() {
        checkNoRecordBeforeDisaster();
        if (history.areBothSitesIntact() || history.isLatestDisaster(Disaster.Kind.PARTIAL)) {
            return;
        }
        history.listDocumentIds().stream()
                .filter(id -> history.isIntact(id.site(), id.key()))
                .forEach(this::checkReplacements);
    }

    private void checkNoRecordBeforeDisaster() {
        if (history.areBothSitesIntact()) {
            cluster.getGroups().forEach(group -> cluster.findLeader(group).ifPresent(this::checkNoRecoveryReason));
        }
    }

    private void checkNoRecoveryReason(Replica leader) {
        try {
            for (ConflictRecord conflict : leader.listConflicts()) {
                if (conflict.reason() == ConflictRecord.Reason.RECOVERY) {
                    Violation.checkThat(
                            isUncommittedWriteOfAbandonedCopy(conflict),
                            "rule 10: a record has the reason recovery although no site went backward",
                            leader,
                            conflict);
                    cluster.getScheduler().addCoverage("known_issue.abandoned_copy_salvaged", 1);
                }
            }
        } catch (DamagedDocumentException | DamagedPartitionException _) {
            cluster.getScheduler().addCoverage("conflicts.damaged_reads", 1);
        }
    }

    /** Matches a known issue. The disks are those of a restored site, whose newer disk holds acknowledged writes. */
    private boolean isUncommittedWriteOfAbandonedCopy(ConflictRecord conflict) {
        Site site = conflict.lostAt();
        return conflict.loserVersion().site() == site
                && history.findStreamedWrite(conflict.key(), conflict.loserVersion()) == null
                && cluster.getNodes(site).stream().anyMatch(SimulatedNode::hadAbandonedCopy);
    }

    private void readChanges(Replica replica) {
        ChangePage page;
        do {
            ChangeCursor cursor = cursors.getOrDefault(replica.partition(), ChangeCursor.START);
            page = replica.getQueries().readChanges(cursor, Integer.MAX_VALUE);
            page.changes()
                    .forEach(change -> getVersions(heldVersions, change.key()).add(change.version()));
            cursors.put(replica.partition(), page.nextCursor());
        } while (page.hasMore());
    }

    private void checkReplacements(DocumentId id) {
        List<State> states = history.getDocument(id.site(), id.key()).listStatesSince(history.getDisasterNanos());
        for (int index = 1; index < states.size(); index++) {
            State replaced = states.get(index - 1);
            Version survivor = states.get(index).version();
            // A tombstone may have been purged before the next write arrived.
            if (!replaced.isDeleted()
                    && survivor.site() != id.site()
                    && survivor.isNewerThan(replaced.version())
                    && !isFromBeforeDisaster(id.key(), survivor)
                    && !wasSeen(id.key(), replaced.version(), survivor)) {
                Violation.checkThat(
                        hasRecord(id.key(), replaced.version()),
                        "rule 10: a write replaced a forgotten document without a conflict record",
                        id,
                        replaced,
                        survivor);
                cluster.getScheduler().addCoverage("recovery.replaced_documents", 1);
            }
        }
    }

    // A backup may hold only a successor of the version, which then crosses the link without its body.
    private boolean wasSeen(Key key, Version version, Version survivor) {
        return getVersions(heldVersions, key).stream()
                .anyMatch(held -> held.equals(version)
                        || (held.isNewerThan(version)
                                && survivor.isNewerThan(held)
                                && isFromBeforeDisaster(key, held)));
    }

    private boolean isFromBeforeDisaster(Key key, Version version) {
        return getVersions(earlierVersions, key).contains(version)
                || (!history.isIntact(version.site(), key) && history.findStreamedWrite(key, version) != null);
    }

    private boolean hasRecord(Key key, Version version) {
        return Stream.of(Site.values())
                .map(site -> cluster.findLeader(cluster.getGroup(site, key)).orElseThrow())
                .anyMatch(leader -> leader.getQueries().findConflict(key, version) != null);
    }

    private static Set<Version> getVersions(Map<Key, Set<Version>> versionsByKey, Key key) {
        return versionsByKey.computeIfAbsent(key, _ -> new HashSet<>());
    }
}
