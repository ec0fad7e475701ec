package io.twinsite.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Models a site whose shards get requests at random, and answer them 1.5 ms after their round. */
class PacingProbeTest {
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long COMMIT_NANOS = TimeUnit.MICROSECONDS.toNanos(1_500);
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private record Event(long timeNanos, Runnable action) {}

    private final PriorityQueue<Event> events = new PriorityQueue<>(Comparator.comparingLong(Event::timeNanos));
    private final SplittableRandom random = new SplittableRandom(1);
    private List<ModelShard> shards = List.of();
    private long nowNanos;
    private long openLoadEndNanos = Long.MAX_VALUE;
    private long responseCount;
    private long pacedRequestCount;
    private long latencyBoundRequestCount;

    @ParameterizedTest
    @CsvSource({"6, 1, 0", "6, 2, 0", "6, 8, 0", "6, 32, 0", "6, 128, 0", "96, 64, 0", "96, 512, 0", "6, 256, 5"})
    void keepsThroughputOfClosedLoop(int shardCount, int clientCount, int thinkMillis) {
        startShards(shardCount);
        long thinkNanos = TimeUnit.MILLISECONDS.toNanos(thinkMillis);

        startClients(clientCount, thinkNanos);
        runFor(10);

        double unpacedCount = 10.0 * SECOND_NANOS * clientCount / (COMMIT_NANOS + thinkNanos);
        assertThat((double) responseCount / unpacedCount).isGreaterThan(0.96);
        assertThat((double) latencyBoundRequestCount / responseCount).isGreaterThan(0.9);
    }

    @ParameterizedTest
    @CsvSource({"24, 300", "6, 1000", "6, 4000", "2, 30000"})
    void pacesOpenLoad(int shardCount, int requestsPerShardSecond) {
        startShards(shardCount);
        sendOpenLoad(shardCount * requestsPerShardSecond);
        runFor(6);

        runFor(10);

        assertThat((double) pacedRequestCount / responseCount).isBetween(0.9, 0.98);
        assertThat((double) latencyBoundRequestCount / responseCount).isLessThan(0.07);
    }

    @Test
    void stopsPacingWhenClosedLoopFollowsOpenLoad() {
        startShards(6);
        openLoadEndNanos = 10 * SECOND_NANOS;
        sendOpenLoad(12_000);
        runFor(10);

        startClients(32, 0);
        runFor(5);
        runFor(5);

        assertThat((double) pacedRequestCount / responseCount).isLessThan(0.02);
    }

    private void startShards(int shardCount) {
        shards = Stream.generate(ModelShard::new).limit(shardCount).toList();
        shards.forEach(shard -> scheduleAfter(random.nextLong(TICK_NANOS), shard::tick));
    }

    private void startClients(int clientCount, long thinkNanos) {
        for (int client = 0; client < clientCount; client++) {
            scheduleAfter(random.nextLong(COMMIT_NANOS + thinkNanos), () -> sendNextRequest(thinkNanos));
        }
    }

    private void sendNextRequest(long thinkNanos) {
        sendRequest(() -> scheduleAfter(thinkNanos, () -> sendNextRequest(thinkNanos)));
    }

    private void sendOpenLoad(int requestsPerSecond) {
        if (nowNanos < openLoadEndNanos) {
            sendRequest(() -> {});
            long delayNanos = (long) (random.nextExponential() * (double) SECOND_NANOS / requestsPerSecond);
            scheduleAfter(delayNanos, () -> sendOpenLoad(requestsPerSecond));
        }
    }

    private void sendRequest(Runnable onResponse) {
        shards.get(random.nextInt(shards.size())).receiveRequest(onResponse);
    }

    private void scheduleAfter(long delayNanos, Runnable action) {
        events.add(new Event(nowNanos + delayNanos, action));
    }

    private void runFor(int seconds) {
        responseCount = 0;
        pacedRequestCount = 0;
        latencyBoundRequestCount = 0;
        long endNanos = nowNanos + seconds * SECOND_NANOS;
        while (nowNanos < endNanos) {
            Event event = events.remove();
            nowNanos = event.timeNanos();
            event.action().run();
        }
    }

    private final class ModelShard {
        private final ShardScheduler scheduler = new ShardScheduler(() -> nowNanos);
        private final RoundSchedule rounds = scheduler.getRounds();
        private final List<Runnable> waitingRequests = new ArrayList<>();
        private long timerNanos = RoundSchedule.NEVER;
        private int committingCount;

        void tick() {
            scheduler.tick();
            rounds.recordWallClock(nowNanos);
            runTurn();
            scheduleAfter(TICK_NANOS, this::tick);
        }

        void receiveRequest(Runnable onResponse) {
            waitingRequests.add(onResponse);
            rounds.requestRound();
            runTurn();
            pacedRequestCount += rounds.isPaced() ? 1 : 0;
        }

        private void runTurn() {
            scheduler.runTasks();
            if (rounds.isRoundDue()) {
                latencyBoundRequestCount += rounds.isLatencyBound() ? waitingRequests.size() : 0;
                waitingRequests.forEach(this::startCommit);
                waitingRequests.clear();
            }
            rounds.endTurn(committingCount);
            if (rounds.getNextRoundNanos() != RoundSchedule.NEVER && rounds.getNextRoundNanos() != timerNanos) {
                timerNanos = rounds.getNextRoundNanos();
                scheduleAfter(timerNanos - nowNanos, this::runTurn);
            }
        }

        private void startCommit(Runnable onResponse) {
            committingCount++;
            scheduleAfter(COMMIT_NANOS + rounds.getSyncDelayNanos(RoundSchedule.PERIOD_NANOS), () -> {
                committingCount--;
                runTurn();
                responseCount++;
                onResponse.run();
            });
        }
    }
}
