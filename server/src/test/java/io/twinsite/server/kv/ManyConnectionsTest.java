package io.twinsite.server.kv;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ManyConnectionsTest {
    /** Each of 20,000 SDK instances opens two. */
    private static final int CONNECTION_COUNT = 40_000;

    @Test
    void admitsEveryInstanceWithRecommendedHeap() {
        assertThat(KvLimits.computeMaxConnectionCount(4L << 30)).isGreaterThan(CONNECTION_COUNT);
    }

    @Test
    void notifiesFewConnectionsPerTurnAndAllAgainAfterChangeDuringRound() {
        var channel = new EmbeddedChannel();
        channel.freezeTime();
        var broadcaster = new ClusterMapBroadcaster(channel.eventLoop());
        List<Integer> notifiedIndexes = new ArrayList<>();
        IntStream.range(0, CONNECTION_COUNT)
                .forEach(index -> broadcaster.addNotifier(() -> notifiedIndexes.add(index)));

        broadcaster.onMapChanged();
        for (int millis = 0; millis < 20_000; millis++) {
            int previousCount = notifiedIndexes.size();
            channel.advanceTimeBy(1, MILLISECONDS);
            channel.runPendingTasks();
            assertThat(notifiedIndexes.size() - previousCount)
                    .isLessThanOrEqualTo(ClusterMapBroadcaster.CONNECTIONS_PER_MILLI);
            if (millis < 1_000) {
                broadcaster.onMapChanged();
            }
        }

        assertThat(notifiedIndexes)
                .isEqualTo(IntStream.range(0, 2 * CONNECTION_COUNT)
                        .mapToObj(count -> count % CONNECTION_COUNT)
                        .toList());
    }
}
