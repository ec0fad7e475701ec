package io.twinsite.shard.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Site;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.replicator.api.ReplicatorSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The two sites' copies of one partition, joined by production replicators on simulated time. */
final class PartitionPair {
    static final StoreSettings STORE_SETTINGS =
            StoreSettings.DEFAULTS.withMemoryBudgets(64 << 20, 4096).withRetentions(Duration.ofSeconds(1), null);
    static final ReplicatorSettings ALWAYS_ELIDING =
            new ReplicatorSettings(Duration.ZERO, Duration.ofMillis(50), Duration.ZERO);

    static final Duration TURN = Duration.ofMillis(20);

    final RandomGenerator random;
    final StoreSettings storeSettings;
    final ReplicatorSettings replicatorSettings;
    final List<PartitionHost.AcknowledgedWrite> allWrites = new ArrayList<>();
    final PartitionHost east;
    final PartitionHost west;
    long nowNanos;

    PartitionPair(long seed, StoreSettings storeSettings, ReplicatorSettings replicatorSettings) {
        this.random = new SplittableRandom(seed);
        this.storeSettings = storeSettings;
        this.replicatorSettings = replicatorSettings;
        this.east = new PartitionHost(this, Site.EAST);
        this.west = new PartitionHost(this, Site.WEST);
    }

    void setLinkStalled(boolean stalled) {
        east.linkStalled = stalled;
        west.linkStalled = stalled;
    }

    void advanceTime(Duration duration) {
        for (long remaining = duration.dividedBy(TURN); remaining > 0; remaining--) {
            nowNanos += TURN.toNanos();
            runTurn(east, west);
            runTurn(west, east);
        }
    }

    /** Heals the link, waits until nothing is queued, streaming or merging, and checks that the sites are identical. */
    void waitUntilConverged() {
        waitUntilConverged(() -> {});
    }

    /** Also runs {@code turnListener} after each turn. */
    void waitUntilConverged(Runnable turnListener) {
        setLinkStalled(false);
        long deadlineNanos = nowNanos + Duration.ofSeconds(60).toNanos();
        for (int idleTurnCount = 0;
                idleTurnCount < 10;
                idleTurnCount = east.isIdle() && west.isIdle() ? idleTurnCount + 1 : 0) {
            assertThat(nowNanos)
                    .as(() -> east.getStatus() + " " + west.getStatus())
                    .isLessThan(deadlineNanos);
            advanceTime(TURN);
            turnListener.run();
        }
        assertThat(east.readDocuments().entrySet())
                .containsExactlyElementsOf(west.readDocuments().entrySet());
    }

    /** Submits {@code request} to {@code host} in each turn of {@code duration}, and returns the answers in order. */
    List<String> submitRepeatedly(PartitionHost host, Request request, Duration duration) {
        var answers = new ArrayList<List<String>>();
        for (long remaining = duration.dividedBy(TURN); remaining > 0; remaining--) {
            answers.add(host.submitRequest(request));
            advanceTime(TURN);
        }
        return answers.stream().flatMap(List::stream).toList();
    }

    /** Returns the reason and the loser's body of each conflict record at both sites. */
    List<String> describeConflicts() {
        return Stream.concat(east.listConflicts().stream(), west.listConflicts().stream())
                .map(conflict -> conflict.reason() + " " + PartitionHost.decodeBody(conflict.loserContent()))
                .toList();
    }

    private void runTurn(PartitionHost host, PartitionHost peer) {
        while (!peer.linkStalled && !peer.outgoingFrames.isEmpty() && random.nextInt(4) != 0) {
            host.receiveFrame(peer.outgoingFrames.removeFirst());
        }
        host.runTurn();
    }
}
