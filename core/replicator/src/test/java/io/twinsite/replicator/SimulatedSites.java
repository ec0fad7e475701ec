package io.twinsite.replicator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Attributes;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.replicator.api.ReplicatorSettings;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Two sites on simulated time. */
final class SimulatedSites {
    private static final long TURN_NANOS = 2_000_000;
    private static final long TICK_NANOS = 10_000_000;

    final RandomGenerator random;
    final ReplicatorSettings settings;
    final SimulatedSite east;
    final SimulatedSite west;
    long nowNanos;

    SimulatedSites(int nodeCount, int partitionCount) {
        this(1, ReplicatorSettings.DEFAULTS, nodeCount, partitionCount);
    }

    SimulatedSites(long seed, ReplicatorSettings settings, int nodeCount, int partitionCount) {
        this.random = new SplittableRandom(seed);
        this.settings = settings;
        this.east = new SimulatedSite(this, Site.EAST, nodeCount, partitionCount);
        this.west = new SimulatedSite(this, Site.WEST, nodeCount, partitionCount);
    }

    /** Returns random bytes that are marked as already compressed. */
    Content createEncodedContent(int bodyBytes) {
        var body = new byte[bodyBytes];
        random.nextBytes(body);
        return new Content(0x02000000, 0x5EED, body, Attributes.EMPTY);
    }

    void writeRandomKeys(SimulatedSite site, int writeCount, int keyCount, int bodyBytes) {
        for (int index = 0; index < writeCount; index++) {
            site.writeDocument(
                    Key.of("shipment::" + (1_000_000_000 + random.nextInt(keyCount))), createEncodedContent(bodyBytes));
        }
    }

    void advanceTime(Duration duration) {
        for (long endNanos = nowNanos + duration.toNanos(); nowNanos < endNanos; ) {
            runTurn(TURN_NANOS);
        }
    }

    /** Runs one turn of {@code duration}, a multiple of the tick interval, as an overloaded shard does. */
    void runLongTurn(Duration duration) {
        runTurn(duration.toNanos());
    }

    private void runTurn(long turnNanos) {
        nowNanos += turnNanos;
        for (SimulatedSite site : List.of(east, west)) {
            if (nowNanos % TICK_NANOS == 0) {
                site.commitAndTick();
            }
            site.endTurn();
            site.outgoingPath.deliverFrames(nowNanos);
        }
    }

    Duration waitUntil(BooleanSupplier condition) {
        long startNanos = nowNanos;
        while (!condition.getAsBoolean()) {
            assertThat(Duration.ofNanos(nowNanos - startNanos)).isLessThan(Duration.ofMinutes(3));
            advanceTime(Duration.ofNanos(TICK_NANOS));
        }
        return Duration.ofNanos(nowNanos - startNanos);
    }

    boolean haveIdenticalDocuments() {
        return IntStream.range(0, east.stores.size())
                .allMatch(
                        partition -> east.stores.get(partition).documents.equals(west.stores.get(partition).documents));
    }

    /** Waits until both logs are trimmed, checks the promises, and returns the time that draining took. */
    Duration drainAndVerify() {
        Duration elapsed = waitUntil(() -> isDrained(east) && isDrained(west));
        assertThat(haveIdenticalDocuments()).isTrue();
        for (int partition = 0; partition < east.stores.size(); partition++) {
            verifyVerdicts(east.stores.get(partition), west.stores.get(partition));
            verifyVerdicts(west.stores.get(partition), east.stores.get(partition));
        }
        return elapsed;
    }

    private static boolean isDrained(SimulatedSite site) {
        return site.stores.stream()
                .allMatch(store -> store.getTrimmedSequence() == store.log.size() && store.deferredWrites.isEmpty());
    }

    private static void verifyVerdicts(SlowStore source, SlowStore target) {
        assertThat(target.resolvedSequences.stream().sorted().toList())
                .isEqualTo(LongStream.rangeClosed(1, source.log.size()).boxed().toList());
        target.losers.forEach((sequence, loser) -> assertThat(loser.content())
                .isEqualTo(source.log.get(sequence.intValue() - 1).content()));
    }
}
