package io.twinsite.replicator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.model.StreamControls;
import io.twinsite.replicator.api.ReplicatorSettings;
import io.twinsite.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StreamMemoryTest {
    private static final long MAX_PENDING_BYTES = 44 << 20;

    @ParameterizedTest
    @ValueSource(ints = {1 << 20, Limits.MAX_BODY_BYTES})
    void boundsUncommittedBytesOfTargetOverAllSources(int bodyBytes) {
        var sites = createSitesWithOneTarget(4, (160 << 20) / bodyBytes);
        sites.west.stores.forEach(store -> store.commitsStalled = true);
        writeToEach(sites, sites.east.stores, bodyBytes);

        sites.advanceTime(Duration.ofSeconds(30));

        assertThat(sumPendingBytes(sites)).isBetween((long) bodyBytes, MAX_PENDING_BYTES);
        sites.west.stores.forEach(store -> store.commitsStalled = false);
        sites.drainAndVerify();
    }

    @Test
    void completesOldestMessageWhenFragmentsOfManySourcesExceedBudget() {
        var sites = createSitesWithOneTarget(8, 8);
        sites.east.outgoingPath.bytesPerSecond = 50_000_000;
        writeToEach(sites, sites.east.stores, Limits.MAX_BODY_BYTES);

        Duration elapsed = sites.waitUntil(() -> {
            assertThat(sites.west.getFragmentBytes()).isLessThanOrEqualTo(96 << 20);
            return sites.west.stores.stream().noneMatch(store -> store.documents.isEmpty());
        });

        // The bodies alone need 3.4 s.
        assertThat(elapsed).isLessThan(Duration.ofSeconds(8));
        sites.drainAndVerify();
        assertThat(sites.west.getFragmentBytes()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"3, 56", "4, 56", "8, 65"})
    void fillsLinkWithLargeBodiesFromSeveralSources(int sourceCount, int maxSeconds) {
        var sites = createSitesWithOneTarget(sourceCount, 32);
        sites.east.outgoingPath.bytesPerSecond = 12_500_000;

        writeToEach(sites, sites.east.stores, Limits.MAX_BODY_BYTES);

        // The bodies alone need 54 s.
        assertThat(sites.drainAndVerify()).isLessThan(Duration.ofSeconds(maxSeconds));
    }

    @Test
    void resendsLargeBodyAtOnceAfterLinkHasLostFrames() {
        var sites = createSitesWithOneTarget(1, 1);
        sites.east.outgoingPath.faultProbability = 1;
        writeToEach(sites, sites.east.stores, Limits.MAX_BODY_BYTES);
        sites.east.outgoingPath.stalled = true;
        sites.advanceTime(Duration.ofMillis(100));
        sites.east.outgoingPath.faultProbability = 0;
        sites.advanceTime(Duration.ofSeconds(10));

        sites.east.outgoingPath.stalled = false;

        assertThat(sites.drainAndVerify()).isLessThan(Duration.ofSeconds(3));
    }

    @Test
    void freesBudgetOfLargeBodiesWhoseLinkHasStalled() {
        var sites = new SimulatedSites(2, 3);
        for (int partition = 0; partition < 3; partition++) {
            sites.east.moveLeader(partition, 1);
            sites.west.moveLeader(partition, 1 + partition / 2);
        }
        sites.advanceTime(Duration.ofSeconds(1));
        sites.west.stores.getFirst().overloaded = true;
        writeToEach(sites, sites.east.stores.subList(0, 2), Limits.MAX_BODY_BYTES);
        sites.advanceTime(Duration.ofSeconds(1));

        writeToEach(sites, List.of(sites.east.stores.getLast()), Limits.MAX_BODY_BYTES);

        assertThat(sites.waitUntil(() -> !sites.west.stores.getLast().documents.isEmpty()))
                .isLessThan(Duration.ofSeconds(35));
        sites.west.stores.getFirst().overloaded = false;
        sites.drainAndVerify();
    }

    @Test
    void boundsUncommittedBytesOfSmallWritesThatCostTargetMuch() {
        var sites = createSitesWithOneTarget(1, 1);
        SlowStore target = sites.west.stores.getFirst();
        target.commitsStalled = true;
        target.extraBytesPerVerdict = 1 << 20;
        sites.writeRandomKeys(sites.east, 1000, 1000, 10);

        sites.advanceTime(Duration.ofSeconds(5));

        assertThat(sumPendingBytes(sites)).isBetween(1L, MAX_PENDING_BYTES);
        target.commitsStalled = false;
        sites.drainAndVerify();
    }

    @Test
    void holdsBackLargeBodiesWithinGuaranteedRateWhileTargetIsNearOverload() {
        var sites = createSitesWithOneTarget(1, 1);
        SlowStore target = sites.west.stores.getFirst();
        target.nearOverload = true;

        for (int step = 0; step < 20; step++) {
            writeToEach(sites, sites.east.stores, 1 << 20);
            sites.advanceTime(Duration.ofMillis(200));
        }

        assertThat(target.documents).isEmpty();
        target.nearOverload = false;
        sites.drainAndVerify();
    }

    @Test
    void defersRestOfElidedRangeThatCostsTargetMuch() {
        var sites = createElidingSites();
        SlowStore target = sites.west.stores.getFirst();
        target.commitsStalled = true;
        target.extraBytesPerVerdict = 1 << 20;
        sites.writeRandomKeys(sites.east, 1000, 1, 10);

        sites.advanceTime(Duration.ofSeconds(5));

        assertThat(sumPendingBytes(sites)).isBetween(1L, MAX_PENDING_BYTES);
        assertThat(target.resolvedSequences.size() + target.deferredWrites.size())
                .isEqualTo(1000);
        target.commitsStalled = false;
        sites.drainAndVerify();
    }

    @Test
    void fetchesLosersBodiesNoFasterThanTheyCommit() {
        var sites = createElidingSites();
        SlowStore target = sites.west.stores.getFirst();
        sites.west.clockOffsetNanos = Duration.ofSeconds(10).toNanos();
        target.controls = new StreamControls(true, StreamControls.UNLIMITED);
        sites.writeRandomKeys(sites.west, 1, 1, 10);
        sites.writeRandomKeys(sites.east, 200, 1, 600 << 10);
        sites.waitUntil(() -> target.getCommittedCheckpoint() == 200);

        target.commitsStalled = true;
        sites.advanceTime(Duration.ofSeconds(10));

        assertThat(sumPendingBytes(sites)).isBetween(1L, 5L << 20);
        target.commitsStalled = false;
        target.controls = StreamControls.DEFAULTS;
        sites.drainAndVerify();
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 200 << 10})
    void sendsSmallerWritesWhileLargeBodiesFillTheirBudget(int bodyBytes) {
        var sites = createSitesWithOneTarget(1, 5);
        sites.east.outgoingPath.bytesPerSecond = 2_500_000;
        writeToEach(sites, sites.east.stores.subList(0, 4), Limits.MAX_BODY_BYTES);
        sites.advanceTime(Duration.ofSeconds(2));

        writeToEach(sites, List.of(sites.east.stores.getLast()), bodyBytes);

        assertThat(sites.waitUntil(() -> !sites.west.stores.getLast().documents.isEmpty()))
                .isLessThan(Duration.ofSeconds(2));
        sites.drainAndVerify();
    }

    @ParameterizedTest
    @ValueSource(ints = {8 << 20, Limits.MAX_BODY_BYTES})
    void elidesVersionsOfLargeDocuments(int bodyBytes) {
        assertThat(convergeAfterRewrites(3, 1, bodyBytes))
                .as("convergence time")
                .isLessThan(Duration.ofSeconds(60));
    }

    @Test
    void elidesAlternatingVersionsOfLargeDocumentsThatExceedOneRange() {
        assertThat(convergeAfterRewrites(1, 2, Limits.MAX_BODY_BYTES))
                .as("convergence time")
                .isLessThan(Duration.ofSeconds(60));
    }

    @Test
    @ExpectedFailure(messagePattern = "(?s).*convergence time.*")
    void elidesAlternatingVersionsOfLargeDocumentsThatExceedExtendedRange() {
        var sites = createSitesWithOneTarget(1, 1);
        sites.east.outgoingPath.bytesPerSecond = Limits.MAX_BODY_BYTES / 2;
        var content = sites.createEncodedContent(Limits.MAX_BODY_BYTES);
        for (int index = 0; index < 33; index++) {
            sites.east.writeDocument(Key.of("manifest-" + index % 3), content);
        }

        assertThat(sites.drainAndVerify()).as("convergence time").isLessThan(Duration.ofSeconds(60));
    }

    @Test
    void extendsNoRangeWhileTargetIsTheBottleneck() {
        var sites = createElidingSites();
        SlowStore target = sites.west.stores.getFirst();
        target.maxMutationsPerCommit = 200;
        var content = sites.createEncodedContent(300);
        for (int index = 0; index < 40_000; index++) {
            sites.east.writeDocument(Key.of("pallet-" + index % 5000), content);
        }

        sites.drainAndVerify();

        assertThat(sites.east.getStatus().outbound().elidedCount()).isZero();
    }

    @Test
    void elidesKeysThatRepeatBeyondOneRange() {
        var sites = createSitesWithOneTarget(1, 1);
        sites.east.outgoingPath.bytesPerSecond = 1_000_000;
        var content = sites.createEncodedContent(1000);
        for (int index = 0; index < 80_000; index++) {
            sites.east.writeDocument(Key.of("pallet-" + index % 5000), content);
        }

        assertThat(sites.drainAndVerify()).as("convergence time").isLessThan(Duration.ofSeconds(60));
    }

    @Test
    void elidesNoSmallBacklogAfterTargetHadNoLeader() {
        var sites = new SimulatedSites(1, 1);
        sites.advanceTime(Duration.ofSeconds(1));
        sites.west.replicators.getFirst().stopPartition(0);
        sites.writeRandomKeys(sites.east, 160, 8, 200);
        sites.advanceTime(Duration.ofSeconds(40));

        sites.west.moveLeader(0, 1);
        sites.drainAndVerify();

        assertThat(sites.east.getStatus().outbound().elidedCount())
                .as("elided writes")
                .isZero();
    }

    @ParameterizedTest
    @CsvSource({"20, 0", "40, 152"})
    void elidesSmallBacklogOnlyAfterTargetWasFullFor30Seconds(int fullSeconds, int expectedElidedCount) {
        var sites = createSitesWithOneTarget(1, 1);
        SlowStore target = sites.west.stores.getFirst();
        target.diskFull = true;
        sites.writeRandomKeys(sites.east, 160, 8, 200);
        sites.advanceTime(Duration.ofSeconds(fullSeconds));

        target.diskFull = false;
        sites.drainAndVerify();

        assertThat(sites.east.getStatus().outbound().elidedCount()).isEqualTo(expectedElidedCount);
    }

    /** Writes 30 versions of each document, on a link that carries one body in 2 s. */
    private static Duration convergeAfterRewrites(int partitionCount, int keysPerPartition, int bodyBytes) {
        var sites = createSitesWithOneTarget(1, partitionCount);
        sites.east.outgoingPath.bytesPerSecond = bodyBytes / 2;
        var content = sites.createEncodedContent(bodyBytes);
        for (int index = 0; index < 30 * keysPerPartition; index++) {
            var key = Key.of("manifest-" + index % keysPerPartition);
            sites.east.stores.forEach(store -> store.writeDocument(key, content));
        }
        return sites.drainAndVerify();
    }

    private static SimulatedSites createElidingSites() {
        return new SimulatedSites(
                1, new ReplicatorSettings(Duration.ofMillis(4), Duration.ofMillis(50), Duration.ZERO), 1, 1);
    }

    /** East's nodes lead the partitions in turn, and the first node of west leads them all. */
    private static SimulatedSites createSitesWithOneTarget(int nodeCount, int partitionCount) {
        var sites = new SimulatedSites(nodeCount, partitionCount);
        for (int partition = 0; partition < partitionCount; partition++) {
            sites.east.moveLeader(partition, 1 + partition % nodeCount);
            sites.west.moveLeader(partition, 1);
        }
        sites.advanceTime(Duration.ofSeconds(1));
        return sites;
    }

    private static void writeToEach(SimulatedSites sites, List<SlowStore> stores, int bodyBytes) {
        var content = sites.createEncodedContent(bodyBytes);
        stores.forEach(store -> store.writeDocument(Key.of("manifest"), content));
    }

    private static long sumPendingBytes(SimulatedSites sites) {
        return sites.west.stores.stream().mapToLong(SlowStore::getPendingBytes).sum();
    }
}
