package io.twinsite.partition.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.partition.api.Change;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.feed.ChangePusher.PushedPage;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.partition.testing.TestSite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChangePusherTest implements ChangePusher.Subscription {
    private static final Key KEY = Key.of("pallet-7");
    private static final Duration TICK = Duration.ofMillis(5);
    private static final Duration ROUND = Duration.ofMillis(30);

    private final TestSite east = new TestSite(Site.EAST, StoreSettings.DEFAULTS);
    private final ChangeCursor startCursor = east.getQueries().getEndCursor();
    private final List<List<Change>> deliveries = new ArrayList<>();
    private final Map<Integer, ChangeCursor> returnedCursors = new HashMap<>();
    private CompletableFuture<?> nextDelivery = CompletableFuture.completedFuture(null);
    private boolean isLeader = true;
    private boolean hasMemory = true;
    private boolean isClosed;
    private int visitCount;

    ChangePusherTest() {
        var pusher = new ChangePusher(east.getContext(), _ -> {
            visitCount++;
            return isLeader ? east.getQueries() : null;
        });
        pusher.addPartitions(this, Map.of(0, startCursor));
        runTicks(ROUND);
    }

    @Test
    void pushesChangesOfOneRoundTogetherWithoutPollingIdlePartition() {
        runTicks(Duration.ofMillis(1030));
        assertThat(visitCount).isBetween(5, 7);

        putDocuments(3);
        runTicks(ROUND);
        putDocuments(2);
        runTicks(ROUND);

        List<Change> changes = east.getQueries().readChanges(startCursor, 10).changes();
        assertThat(deliveries).containsExactly(changes.subList(0, 3), changes.subList(3, 5));
        assertThat(returnedCursors).isEmpty();
    }

    @Test
    void pushesNothingDuringDeliveryAndThenOneBoundedPage() {
        nextDelivery = new CompletableFuture<>();
        putDocuments(1);
        runTicks(ROUND);
        putDocuments(9000);
        runTicks(Duration.ofSeconds(1));
        assertThat(deliveries).hasSize(1);

        nextDelivery.complete(null);
        runTicks(Duration.ofSeconds(1));

        assertThat(deliveries).map(List::size).containsExactly(1, 8192);
        assertThat(returnedCursors)
                .containsEntry(0, deliveries.getLast().getLast().cursor());
    }

    @Test
    void returnsPartitionWithItsOldCursorIfThereIsNoMemory() {
        hasMemory = false;

        putDocuments(1);
        runTicks(ROUND);

        assertThat(deliveries).isEmpty();
        assertThat(returnedCursors).containsEntry(0, startCursor);
    }

    @Test
    void returnsIdlePartitionAfterLossOfLeadership() {
        isLeader = false;

        runTicks(Duration.ofMillis(250));

        assertThat(returnedCursors).containsEntry(0, startCursor);
    }

    @Test
    void forgetsClosedSubscription() {
        isClosed = true;
        visitCount = 0;

        putDocuments(1);
        runTicks(Duration.ofSeconds(1));

        assertThat(visitCount).isZero();
    }

    @Override
    public boolean isClosed() {
        return isClosed;
    }

    @Override
    public CompletableFuture<?> deliverPages(List<PushedPage> pages, Map<Integer, ChangeCursor> cursors) {
        if (!hasMemory && !pages.isEmpty()) {
            return null;
        }
        pages.forEach(pushed -> deliveries.add(pushed.page().changes()));
        returnedCursors.putAll(cursors);
        return nextDelivery;
    }

    private void runTicks(Duration duration) {
        for (long tickCount = duration.dividedBy(TICK); tickCount > 0; tickCount--) {
            east.advanceClocks(TICK);
            east.getContext().tick();
        }
    }

    private void putDocuments(int count) {
        IntStream.range(0, count).forEach(_ -> east.putDocument(KEY, "a"));
    }
}
