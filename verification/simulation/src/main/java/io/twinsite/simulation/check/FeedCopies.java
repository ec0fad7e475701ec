package io.twinsite.simulation.check;

import io.twinsite.model.Key;
import io.twinsite.model.Version;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.storage.DamagedDocumentException;
import io.twinsite.storage.DamagedPartitionException;
import java.util.HashMap;
import java.util.Map;

/** A slow reader of the change feed ends with the partition's documents, and restarts only after a missed delete. */
final class FeedCopies implements Invariant {
    private static final int PAGE_LIMIT = 2;

    private final SimulatedCluster cluster;
    private final CommitHistory history;
    private final Map<GroupId, Reader> readers = new HashMap<>();

    private static final class Reader {
        final Map<Key, Version> versions = new HashMap<>();
        ChangeCursor cursor = ChangeCursor.START;
    }

    FeedCopies(SimulatedCluster cluster, CommitHistory history) {
        this.cluster = cluster;
        this.history = history;
    }

    @Override
    public void onTimeElapsed(long elapsedNanos) {
        for (var group : cluster.getGroups()) {
            if (history.isIntact(group)) {
                try {
                    cluster.findLeader(group).ifPresent(this::readPage);
                } catch (DamagedDocumentException | DamagedPartitionException _) {
                    cluster.getScheduler().addCoverage("feed.damaged_pages", 1);
                }
            }
        }
    }

    @Override
    public void onQuiescence() {
        for (var group : cluster.getGroups()) {
            if (history.isIntact(group)) {
                checkFinalCopy(cluster.findLeader(group).orElseThrow());
            }
        }
    }

    private void checkFinalCopy(Replica leader) {
        boolean hasMore;
        do {
            hasMore = readPage(leader);
        } while (hasMore);
        var expectedVersions = new HashMap<Key, Version>();
        leader.listDocuments().stream()
                .filter(document -> !document.metadata().deleted())
                .forEach(document ->
                        expectedVersions.put(document.key(), document.metadata().version()));
        var versions = getReader(leader).versions;
        Violation.checkThat(
                versions.equals(expectedVersions),
                "the change feed omitted a change",
                leader,
                versions,
                expectedVersions);
    }

    /** Applies the next page to the reader's copy, and returns whether more follow. */
    private boolean readPage(Replica leader) {
        var reader = getReader(leader);
        var page = leader.getQueries().readChanges(reader.cursor, PAGE_LIMIT);
        Violation.checkThat(!page.historyReplaced(), "the intact site replaced its stream", leader, reader.cursor);
        if (page.omitsDeletes()) {
            Violation.checkThat(
                    history.getLastDeleteSequence(leader.group()) > reader.cursor.sequence(),
                    "a cursor expired although no delete follows it",
                    leader,
                    reader.cursor);
            cluster.getScheduler().addCoverage("feed.expired_cursors", 1);
            readers.remove(leader.group());
            return true;
        }
        for (var change : page.changes()) {
            reader.versions.compute(change.key(), (_, _) -> change.kind().isRemoval() ? null : change.version());
        }
        reader.cursor = page.nextCursor();
        return page.hasMore();
    }

    private Reader getReader(Replica leader) {
        return readers.computeIfAbsent(leader.group(), _ -> new Reader());
    }
}
