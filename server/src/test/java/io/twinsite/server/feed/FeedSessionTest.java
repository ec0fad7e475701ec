package io.twinsite.server.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Site;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.ChangePage;
import io.twinsite.server.gateway.LeaderRouter.SiteResults;
import io.twinsite.server.gateway.ReadBudget;
import io.twinsite.server.http.LineStream;
import io.twinsite.server.http.LineStreams;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Drives a session with a feed that has one page in each partition. */
class FeedSessionTest implements Feed<ChangePage> {
    private static final int PAGE_BYTES = 1000;

    private final List<Integer> deliveredPartitions = new ArrayList<>();
    private final List<PollMode> pollModes = new ArrayList<>();
    private List<Integer> leaderlessPartitions = List.of();

    @Test
    void deliversEveryPartitionWhileStalledClientsHoldMostOfTheBudget() {
        Set<Integer> partitions = IntStream.range(0, 64).boxed().collect(Collectors.toSet());
        var request = new FeedRequest(partitions, Set.of(), Set.of(), Map.of(), Map.of(), false, false, Duration.ZERO);
        var budget = ReadBudget.createHeapShare("tests", 1 << 20);

        try (var stalled = budget.openReservation(Duration.ZERO);
                var session = new FeedSession<>(this, request, partitions, budget)) {
            stalled.growTo(budget.getAvailableBytes() - 10L * PAGE_BYTES);
            session.startPolling();
            session.streamPages(LineStreams.createEmbeddedStream(), () -> false);
        }

        assertThat(deliveredPartitions).containsExactlyInAnyOrderElementsOf(partitions);
    }

    @Test
    void readsFollowedPartitionFromConfirmedLeaderUntilItsCursorIsValidated() {
        Set<Integer> partitions = Set.of(0, 1);
        var cursors = Map.of(1, ChangeCursor.ofSequence(7));
        var request = new FeedRequest(partitions, Set.of(), Set.of(), cursors, Map.of(), false, true, Duration.ZERO);
        leaderlessPartitions = List.of(1);

        try (var session = new FeedSession<>(this, request, partitions, ReadBudget.createHeapShare("tests", 1 << 20))) {
            session.startPolling();
            leaderlessPartitions = List.of();
            session.streamPages(LineStreams.createEmbeddedStream(), () -> pollModes.size() == 3);
        }

        assertThat(pollModes).map(PollMode::allowsStaleRead).containsExactly(false, false, true);
    }

    @Override
    public SiteResults<FeedReader.Result> readPages(
            Collection<Integer> partitions, Map<Integer, ChangeCursor> cursors, int limit, PollMode mode) {
        pollModes.add(mode);
        var page = new ChangePage(List.of(), ChangeCursor.ofSequence(1), false);
        Map<Integer, ChangePage> pages = partitions.stream()
                .filter(partition -> !leaderlessPartitions.contains(partition))
                .collect(Collectors.toMap(partition -> partition, _ -> page));
        return new SiteResults<>(
                Site.EAST, List.of(new FeedReader.Result(List.copyOf(pages.keySet()), pages)), leaderlessPartitions);
    }

    @Override
    public int computeMaxLimit(int partitionCount) {
        return 1;
    }

    @Override
    public long estimateMaxPageBytes(int limit) {
        return PAGE_BYTES;
    }

    @Override
    public long estimatePageBytes(ChangePage page) {
        return PAGE_BYTES / 4;
    }

    @Override
    public void writeStart(LineStream stream, int partition, ChangeCursor cursor) {}

    @Override
    public void writePage(LineStream stream, int partition, ChangeCursor previousCursor, ChangePage page) {
        deliveredPartitions.add(partition);
    }
}
