package io.twinsite.replicator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.replicator.api.ReplicatorSettings;
import io.twinsite.replicator.api.ReplicatorStatus;
import io.twinsite.replicator.api.ReplicatorStatus.StreamState;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class LinkFaultTest {
    private static final int NODE_COUNT = 3;
    private static final int PARTITION_COUNT = 8;

    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true"})
    void reportsSilentStallAndResumesWithoutRetransmission(boolean forwardStalled, boolean reverseStalled) {
        var sites = new SimulatedSites(1, PARTITION_COUNT);
        sites.advanceTime(Duration.ofSeconds(1));
        sites.east.outgoingPath.stalled = forwardStalled;
        sites.west.outgoingPath.stalled = reverseStalled;
        sites.writeRandomKeys(sites.east, 10_000, 10_000, 1000);

        sites.east.clockOffsetNanos = Duration.ofDays(365).toNanos();
        sites.advanceTime(Duration.ofSeconds(60));

        ReplicatorStatus.Outbound outbound = sites.east.getStatus().outbound();
        assertThat(outbound.countStreams(StreamState.LINK_STALLED)).isEqualTo(PARTITION_COUNT);
        assertThat(outbound.getBacklogCount()).isEqualTo(10_000);
        assertThat(outbound.getLagMillis()).isEqualTo(60_000);
        assertThat(sites.east.outgoingPath.sentBytes).isLessThan(400_000);

        sites.east.outgoingPath.stalled = false;
        sites.west.outgoingPath.stalled = false;

        assertThat(sites.drainAndVerify()).isLessThan(Duration.ofSeconds(2));
        assertThat(sites.east.getStatus().outbound().sentCount()).isEqualTo(10_000);
    }

    @Test
    void sendsOnlyHeartbeatsWhenIdleAndMeasuresSkew() {
        var sites = new SimulatedSites(1, 1024);
        sites.west.clockOffsetNanos = Duration.ofSeconds(-90).toNanos();
        sites.writeRandomKeys(sites.east, 2000, 2000, 100);
        sites.drainAndVerify();
        long bytesBefore = sites.east.outgoingPath.sentBytes;

        sites.advanceTime(Duration.ofSeconds(10));

        assertThat(sites.east.outgoingPath.sentBytes - bytesBefore).isLessThan(1500);
        assertThat(sites.east.getStatus().outbound().streams()).isEmpty();
        assertThat(sites.east.getStatus().links().getFirst().clockSkewMillis()).isBetween(-90_005L, -89_995L);
    }

    static IntStream listSeeds() {
        return IntStream.range(0, 60);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void resolvesEachWriteOnceUnderLossFailoverAndRestart(int seed) {
        var elisionThreshold = Duration.ofSeconds(seed % 2 == 0 ? 0 : 30);
        var settings = new ReplicatorSettings(Duration.ofMillis(4), Duration.ofMillis(50), elisionThreshold);
        var sites = new SimulatedSites(seed, settings, NODE_COUNT, PARTITION_COUNT);
        sites.east.outgoingPath.faultProbability = sites.random.nextDouble(0.1);
        sites.west.outgoingPath.faultProbability = sites.random.nextDouble(0.1);

        for (int step = 0; step < 1500; step++) {
            runRandomStep(sites, sites.random.nextBoolean() ? sites.east : sites.west);
            sites.advanceTime(Duration.ofMillis(6));
        }
        for (SimulatedSite site : List.of(sites.east, sites.west)) {
            site.outgoingPath.faultProbability = 0;
            site.outgoingPath.stalled = false;
            site.stores.forEach(store -> store.lockedKeys.clear());
        }

        assertThat(sites.drainAndVerify()).isLessThan(Duration.ofSeconds(10));
    }

    private static void runRandomStep(SimulatedSites sites, SimulatedSite site) {
        var key = Key.of("pallet-" + sites.random.nextInt(20));
        switch (sites.random.nextInt(150)) {
            case 0 -> site.restartNode(1 + sites.random.nextInt(NODE_COUNT));
            case 1, 2, 3 ->
                site.moveLeader(sites.random.nextInt(PARTITION_COUNT), 1 + sites.random.nextInt(NODE_COUNT));
            case 4, 5 -> site.outgoingPath.stalled = sites.random.nextInt(3) == 0;
            case 6, 7 -> site.getStore(key).lockedKeys.add(key);
            case 8, 9 -> site.getStore(key).lockedKeys.clear();
            case 10 -> site.writeDocument(key, sites.createEncodedContent(200_000));
            default -> site.writeDocument(key, sites.createEncodedContent(20));
        }
    }
}
