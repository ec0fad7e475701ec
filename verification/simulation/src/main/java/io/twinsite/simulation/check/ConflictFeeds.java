package io.twinsite.simulation.check;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Key;
import io.twinsite.model.Version;
import io.twinsite.model.WinnerContent;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.ConflictFeedPage;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.storage.DamagedPartitionException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** A reader that follows a partition's conflict feed across its leaders gets each record once. */
final class ConflictFeeds implements Invariant {
    private static final int PAGE_LIMIT = 3;

    private final SimulatedCluster cluster;
    private final CommitHistory history;
    private final Map<GroupId, ChangeCursor> cursors = new HashMap<>();
    private final Map<GroupId, List<ConflictFeedPage.Item>> itemsByGroup = new HashMap<>();

    private record Loser(Key key, Version version) {
        Loser(ConflictRecord conflict) {
            this(conflict.key(), conflict.loserVersion());
        }
    }

    ConflictFeeds(SimulatedCluster cluster, CommitHistory history) {
        this.cluster = cluster;
        this.history = history;
    }

    @Override
    public void onTimeElapsed(long elapsedNanos) {
        try {
            listIntactGroups().forEach(group -> cluster.findLeader(group).ifPresent(this::readPage));
        } catch (DamagedPartitionException _) {
            cluster.getScheduler().addCoverage("conflicts.damaged_reads", 1);
        }
    }

    @Override
    public void onQuiescence() {
        listIntactGroups().forEach(group -> checkFeed(cluster.findLeader(group).orElseThrow()));
    }

    private List<GroupId> listIntactGroups() {
        return cluster.getGroups().stream()
                .filter(group -> history.isIntact(group))
                .toList();
    }

    private void checkFeed(Replica leader) {
        boolean hasMore = true;
        while (hasMore) {
            hasMore = readPage(leader);
        }
        var conflicts = leader.listConflicts();
        Set<Loser> unreadLosers = conflicts.stream()
                .filter(conflict -> !conflict.winnerContent().equals(WinnerContent.NOT_RECORDED))
                .map(Loser::new)
                .collect(Collectors.toCollection(HashSet::new));
        long unrecordedCount = conflicts.size() - (long) unreadLosers.size();
        long upgradeSequence = 0;
        for (var item : itemsByGroup.getOrDefault(leader.group(), List.of())) {
            if (item.gap() == ConflictFeedPage.Gap.UPGRADE) {
                upgradeSequence = item.cursor().sequence();
            } else {
                Violation.checkThat(
                        item.conflict() != null && unreadLosers.remove(new Loser(item.conflict())),
                        "the conflict feed has a false gap, or a repeated or unknown record",
                        leader,
                        item);
            }
        }
        Violation.checkThat(
                unreadLosers.isEmpty() && upgradeSequence == unrecordedCount,
                "the conflict feed omitted a record",
                leader,
                unreadLosers);
    }

    private boolean readPage(Replica leader) {
        var page = leader.getQueries()
                .readConflictFeed(cursors.getOrDefault(leader.group(), ChangeCursor.START), PAGE_LIMIT);
        itemsByGroup.computeIfAbsent(leader.group(), _ -> new ArrayList<>()).addAll(page.items());
        cursors.put(leader.group(), page.nextCursor());
        return page.hasMore();
    }
}
