package io.twinsite.replicator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.model.StreamControls;
import io.twinsite.replicator.api.ReplicatorSettings;
import io.twinsite.replicator.api.ReplicatorStatus.StreamState;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FlowControlTest {
    private static final long BYTES_PER_SECOND_AT_100_MBIT = 12_500_000;
    private static final ReplicatorSettings ALWAYS_ELIDING =
            new ReplicatorSettings(Duration.ofMillis(4), Duration.ofMillis(50), Duration.ZERO);

    @Test
    void usesFewLinkBytesPerWriteWhenBatchesHoldOneMutation() {
        var sites = new SimulatedSites(3, 1024);
        sites.advanceTime(Duration.ofSeconds(1));

        for (int tick = 0; tick < 300; tick++) {
            sites.writeRandomKeys(sites.east, 200, 1_000_000_000, 260);
            sites.advanceTime(Duration.ofMillis(10));
        }
        sites.drainAndVerify();

        long linkBytes = sites.east.outgoingPath.sentBytes + sites.west.outgoingPath.sentBytes;
        assertThat(linkBytes / 60_000).isLessThan(295);
    }

    @Test
    void fillsSlowPathWithoutLongQueue() {
        var sites = new SimulatedSites(3, 64);
        sites.east.outgoingPath.bytesPerSecond = BYTES_PER_SECOND_AT_100_MBIT;
        sites.writeRandomKeys(sites.east, 25_000, 1_000_000, 5000);

        Duration elapsed = sites.drainAndVerify();

        assertThat(elapsed).isLessThan(Duration.ofMillis(11_500));
        assertThat(Duration.ofNanos(sites.east.outgoingPath.maxQueueNanos)).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void recoversThroughputWhenPathDelayRises() {
        var sites = new SimulatedSites(1, 8);
        sites.advanceTime(Duration.ofSeconds(2));
        sites.east.outgoingPath.delayNanos = Duration.ofMillis(600).toNanos();
        sites.writeRandomKeys(sites.east, 4000, 1_000_000, 5000);

        assertThat(sites.drainAndVerify()).isLessThan(Duration.ofSeconds(20));
    }

    @Test
    void sendsOtherPartitionsBetweenFragmentsOfLargeBody() {
        var sites = new SimulatedSites(1, 2);
        sites.east.outgoingPath.bytesPerSecond = BYTES_PER_SECOND_AT_100_MBIT;
        sites.east.stores.get(0).writeDocument(Key.of("manifest"), sites.createEncodedContent(Limits.MAX_BODY_BYTES));
        sites.advanceTime(Duration.ofMillis(300));

        sites.east.stores.get(1).writeDocument(Key.of("pallet"), sites.createEncodedContent(100));
        Duration lag = sites.waitUntil(() -> !sites.west.stores.get(1).documents.isEmpty());

        assertThat(lag).isLessThan(Duration.ofMillis(300));
        assertThat(sites.west.stores.get(0).documents).isEmpty();
        sites.drainAndVerify();
    }

    @Test
    void compressesLargeBodyOverManyTurns() {
        var sites = new SimulatedSites(1, 1);
        sites.advanceTime(Duration.ofSeconds(1));

        sites.east.writeDocument(Key.of("manifest"), Content.ofRaw(0, new byte[Limits.MAX_BODY_BYTES]));
        sites.advanceTime(Duration.ofMillis(20));

        assertThat(sites.east.replicators.getFirst().hasPendingWork()).isTrue();
        sites.drainAndVerify();
    }

    @Test
    void compressesRawBodiesOfAnySize() {
        var sites = new SimulatedSites(1, 2);
        sites.east.writeDocument(Key.of("small"), Content.ofRaw(0, new byte[20_000]));
        sites.east.writeDocument(Key.of("large"), Content.ofRaw(0, new byte[2_000_000]));

        sites.drainAndVerify();

        assertThat(sites.east.outgoingPath.sentBytes).isLessThan(10_000);
    }

    @Test
    void boundsUncommittedBytesOfStalledPartitionWhileOthersDrain() {
        var sites = new SimulatedSites(1, 2);
        sites.west.stores.get(0).commitsStalled = true;
        sites.writeRandomKeys(sites.east, 5000, 1_000_000, 10_000);

        sites.advanceTime(Duration.ofSeconds(10));

        assertThat(sites.west.stores.get(0).resolvedSequences).hasSizeBetween(1650, 1680);
        assertThat(sites.west.stores.get(1).documents).isEqualTo(sites.east.stores.get(1).documents);
    }

    @Test
    void holdsBackMutationsWhileTargetIsOverloadedOrClosing() {
        var sites = new SimulatedSites(1, 1);
        SlowStore target = sites.west.stores.getFirst();
        target.overloaded = true;
        sites.writeRandomKeys(sites.east, 3000, 1_000_000, 1000);

        sites.advanceTime(Duration.ofSeconds(10));

        assertThat(sites.east.outgoingPath.sentBytes).isLessThan(400_000);
        assertThat(sites.west.replicators.getFirst().hasPendingWork()).isFalse();

        target.overloaded = false;
        target.closing = true;
        sites.advanceTime(Duration.ofSeconds(1));

        assertThat(target.documents).isEmpty();
        target.closing = false;
        sites.drainAndVerify();
    }

    @Test
    void deliversOtherLinksWhileOneWaitsForItsTarget() {
        var sites = new SimulatedSites(2, 2);
        for (int partition = 0; partition < 2; partition++) {
            sites.east.moveLeader(partition, 1 + partition);
            sites.west.moveLeader(partition, 1);
        }
        sites.advanceTime(Duration.ofSeconds(1));
        sites.west.stores.get(0).overloaded = true;
        sites.east.stores.get(0).writeDocument(Key.of("manifest"), sites.createEncodedContent(100));
        sites.advanceTime(Duration.ofMillis(200));

        sites.east.stores.get(1).writeDocument(Key.of("pallet"), sites.createEncodedContent(100));
        sites.advanceTime(Duration.ofMillis(200));

        assertThat(sites.west.stores.get(0).documents).isEmpty();
        assertThat(sites.west.stores.get(1).documents).hasSize(1);
    }

    @Test
    void acknowledgesOtherDirectionWhileBacklogWaitsForTarget() {
        var sites = new SimulatedSites(1, 1);
        sites.west.stores.getFirst().nearOverload = true;
        bufferBacklog(sites, 10_000, 1_000_000);
        sites.advanceTime(Duration.ofSeconds(1));

        sites.writeRandomKeys(sites.west, 1, 1, 10);

        assertThat(sites.waitUntil(() -> sites.west.stores.getFirst().getTrimmedSequence() == 1))
                .isLessThan(Duration.ofMillis(200));
        assertThat(sites.west.stores.getFirst().documents).hasSizeLessThan(1000);
    }

    @Test
    void replaysBacklogQuicklyWhileOtherLoadSlowsCommits() {
        var sites = new SimulatedSites(1, 1);
        SlowStore target = sites.west.stores.getFirst();
        bufferBacklog(sites, 50_000, 1_000_000);

        // The commits take between 10 and 100 ms, whatever their size.
        Duration elapsed = sites.waitUntil(() -> {
            sites.writeRandomKeys(sites.west, 1, 1_000_000, 10);
            target.commitsStalled = sites.nowNanos / 10_000_000 % 12 >= 2;
            return target.getCommittedCheckpoint() == 50_000;
        });

        assertThat(elapsed).isLessThan(Duration.ofSeconds(8));
    }

    @Test
    void resumesAtOnceAfterReconnection() {
        var sites = new SimulatedSites(1, 1);
        sites.advanceTime(Duration.ofSeconds(1));
        sites.east.outgoingPath.isDisconnected = true;
        sites.writeRandomKeys(sites.east, 1, 1, 10);
        sites.advanceTime(Duration.ofMillis(15_050));

        sites.east.outgoingPath.isDisconnected = false;
        sites.east.replicators.getFirst().onPeerConnected(1);

        assertThat(sites.waitUntil(sites::haveIdenticalDocuments)).isLessThan(Duration.ofMillis(300));
    }

    @Test
    void keepsUpWithSourceWhileTargetIsOverloadedHalfOfTheTime() {
        var sites = new SimulatedSites(1, 1);
        SlowStore target = sites.west.stores.getFirst();
        target.nearOverload = true;

        for (int step = 0; step < 600; step++) {
            target.overloaded = step % 20 < 10;
            sites.writeRandomKeys(sites.east, 50, 1_000_000, 300);
            sites.advanceTime(Duration.ofMillis(50));
        }

        assertThat(target.resolvedSequences)
                .as("30 s of 1,000 writes per second")
                .hasSizeGreaterThan(28_500);
    }

    @Test
    void keepsUpWithSourceButDelaysBacklogWhileTargetIsNearOverload() {
        var sites = new SimulatedSites(1, 1);
        SlowStore target = sites.west.stores.getFirst();
        target.nearOverload = true;
        bufferBacklog(sites, 10_000, 1_000_000);

        for (int step = 0; step < 400; step++) {
            sites.writeRandomKeys(sites.east, 10, 1_000_000, 1000);
            sites.advanceTime(Duration.ofMillis(50));
        }

        assertThat(target.resolvedSequences.size()).isBetween(4000, 5100);
        target.nearOverload = false;
        sites.drainAndVerify();
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 300})
    void keepsCommitQueueShortWhileCatchUpSaturatesTarget(int mutationsPerCommit) {
        var sites = new SimulatedSites(1, 1);
        SlowStore target = sites.west.stores.getFirst();
        target.maxMutationsPerCommit = mutationsPerCommit;
        int backlogCount = 500 * mutationsPerCommit;
        bufferBacklog(sites, backlogCount, 1_000_000);

        Duration elapsed = sites.waitUntil(() -> {
            sites.writeRandomKeys(sites.west, 1, 1_000_000, 10);
            return target.getCommittedCheckpoint() == backlogCount;
        });

        // The store commits every 10 ms, so it needs 5 s, and a queue of 8 commits delays a local write by 80 ms.
        assertThat(elapsed).isLessThan(Duration.ofMillis(6500));
        assertThat(target.peakUncommittedCount).isLessThan(8L * mutationsPerCommit);
    }

    @Test
    void takesBacklogAtFullWindowWhileTargetHasNoLocalWrites() {
        var sites = new SimulatedSites(1, 1);
        SlowStore target = sites.west.stores.getFirst();
        target.maxMutationsPerCommit = 100;
        bufferBacklog(sites, 20_000, 1_000_000);

        sites.drainAndVerify();

        assertThat(target.peakUncommittedCount).isBetween(1300L, 1600L);
    }

    @Test
    void sendsNothingWhilePausedAndThenKeepsToSiteLimit() {
        var sites = new SimulatedSites(3, 64);
        sites.east.stores.forEach(store -> store.controls = new StreamControls(true, 1_000_000));
        sites.writeRandomKeys(sites.east, 10_000, 1_000_000, 1000);

        sites.advanceTime(Duration.ofSeconds(5));

        assertThat(sites.west.stores).allMatch(store -> store.documents.isEmpty());
        assertThat(sites.east.getStatus().outbound().countStreams(StreamState.PAUSED))
                .isPositive();

        sites.east.stores.forEach(store -> store.controls = new StreamControls(false, 1_000_000));

        assertThat(sites.drainAndVerify()).isBetween(Duration.ofMillis(9800), Duration.ofMillis(11_500));
        assertThat(sites.east.getStatus().outbound().elidedCount()).isZero();
    }

    @Test
    void convergesQuicklyWhenStalledFastPathHealsAsSlowOne() {
        var sites = new SimulatedSites(3, 32);
        sites.writeRandomKeys(sites.east, 5000, 220, 10_000);
        sites.drainAndVerify();
        sites.east.outgoingPath.stalled = true;
        sites.east.outgoingPath.bytesPerSecond = 250_000;
        for (int step = 0; step < 100; step++) {
            sites.writeRandomKeys(sites.east, 880, 220, 260);
            sites.advanceTime(Duration.ofMillis(50));
        }

        sites.east.outgoingPath.stalled = false;

        Duration elapsed = sites.drainAndVerify();
        assertThat(elapsed).isLessThan(Duration.ofSeconds(20));
    }

    @Test
    void sendsLittleIntoStalledPathAfterEarlierCatchUpGrewWindows() {
        var sites = new SimulatedSites(3, 32);
        sites.writeRandomKeys(sites.east, 5000, 220, 10_000);
        sites.drainAndVerify();
        sites.advanceTime(Duration.ofSeconds(3));
        long initialBytes = sites.east.outgoingPath.sentBytes;

        sites.east.outgoingPath.stalled = true;
        sites.writeRandomKeys(sites.east, 80_000, 220, 260);
        sites.advanceTime(Duration.ofSeconds(1));

        assertThat(sites.east.outgoingPath.sentBytes - initialBytes).isLessThan(3_000_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 6, 12})
    void elidesWhenManyLinksQueueForSecondsOnSlowPath(int nodeCount) {
        var sites = new SimulatedSites(nodeCount, 16);
        sites.east.outgoingPath.bytesPerSecond = 250_000;

        // The bodies need 96 s, and the links' initial windows hold up to 18 s of them.
        bufferBacklog(sites, 80_000, 220);

        assertThat(sites.drainAndVerify()).isLessThan(Duration.ofSeconds(40));
    }

    @Test
    void elidesNothingWhenBacklogOfLongOutageDrainsInTime() {
        var sites = new SimulatedSites(1, 8);
        sites.east.outgoingPath.bytesPerSecond = 1_000_000;
        for (int step = 0; step < 1200; step++) {
            sites.east.outgoingPath.stalled = step > 45;
            sites.writeRandomKeys(sites.east, 10, 200, 1000);
            sites.advanceTime(Duration.ofMillis(50));
        }

        sites.east.outgoingPath.stalled = false;
        sites.drainAndVerify();

        assertThat(sites.east.getStatus().outbound().elidedCount()).isZero();
    }

    @Test
    void convergesThroughElisionBeforeLosersBodiesFollow() {
        var sites = new SimulatedSites(1, 8);
        sites.east.outgoingPath.bytesPerSecond = 500_000;
        sites.writeRandomKeys(sites.east, 50_000, 200, 1000);
        sites.west.clockOffsetNanos = Duration.ofSeconds(1).toNanos();
        sites.writeRandomKeys(sites.west, 200, 20, 10);

        Duration convergenceTime = sites.waitUntil(sites::haveIdenticalDocuments);

        assertThat(convergenceTime).isLessThan(Duration.ofSeconds(10));
        assertThat(sites.west.stores)
                .anyMatch(store -> !store.listMissingBodies(0, 1).isEmpty());
        assertThat(sites.drainAndVerify()).isLessThan(Duration.ofSeconds(20));
    }

    @Test
    void readsRangeOverManyTurnsAndFinishesItBeforeStartingNext() {
        var sites = new SimulatedSites(1, ALWAYS_ELIDING, 1, 2);
        bufferBacklog(sites, 8000, 4000);
        var sender = sites.east.replicators.getFirst();
        long readCount = 0;

        while (sites.east.getStatus().outbound().sentCount() == 0) {
            sites.advanceTime(Duration.ofMillis(2));
            long previousReadCount = readCount;
            readCount = sites.east.stores.stream()
                    .mapToLong(store -> store.readCount)
                    .sum();
            assertThat(readCount - previousReadCount).isLessThan(500);
            assertThat(sender.hasPendingWork()).isEqualTo(readCount > 0);
        }
        sites.advanceTime(Duration.ofMillis(4));

        assertThat(sites.east.stores).filteredOn(store -> store.readCount > 0).hasSize(1);
        sites.drainAndVerify();
    }

    @Test
    void outpacesLocalWritesWhileElidingInLongTurns() {
        var sites = new SimulatedSites(1, ALWAYS_ELIDING, 1, 1);
        sites.advanceTime(Duration.ofSeconds(1));

        for (int turn = 0; turn < 40; turn++) {
            sites.writeRandomKeys(sites.east, 2000, 2000, 300);
            sites.runLongTurn(Duration.ofMillis(50));
        }

        assertThat(sites.east.getStatus().outbound().sentCount()).isGreaterThan(75_000);
    }

    @Test
    void restartsPartlyReadRangeAfterRewind() {
        var sites = new SimulatedSites(1, ALWAYS_ELIDING, 1, 1);
        SlowStore source = sites.east.stores.getFirst();
        sites.west.stores.getFirst().commitsStalled = true;
        bufferBacklog(sites, 12_000, 100);
        sites.waitUntil(() -> source.readCount > 5000);

        sites.east.replicators.getFirst().rewindPartition(0);
        sites.west.stores.getFirst().commitsStalled = false;
        sites.drainAndVerify();

        assertThat(sites.west.getStatus().inbound().duplicateCount()).isPositive();
    }

    @Test
    void readsFewScatteredLosersPerTurn() {
        var sites = createElidingSitesWhereEastLoses();
        SlowStore source = sites.east.stores.getFirst();
        SlowStore target = sites.west.stores.getFirst();
        sites.writeRandomKeys(sites.west, 100, 5, 10);
        bufferBacklog(sites, 8000, 200);

        do {
            long initialCallCount = source.readCallCount;
            sites.advanceTime(Duration.ofMillis(2));
            assertThat(source.readCallCount - initialCallCount).isLessThanOrEqualTo(16);
        } while (source.getTrimmedSequence() < 8000);

        assertThat(target.losers).hasSizeGreaterThan(150);
        target.controls = StreamControls.DEFAULTS;
        sites.drainAndVerify();
    }

    @Test
    void readsFewBytesPerTurnIfLargeEntriesFollowLosers() {
        var sites = createElidingSitesWhereEastLoses();
        SlowStore source = sites.east.stores.getFirst();
        SlowStore target = sites.west.stores.getFirst();
        sites.writeRandomKeys(sites.west, 1, 1, 10);
        Content largeContent = sites.createEncodedContent(256 << 10);
        for (int index = 0; index < 100; index++) {
            sites.writeRandomKeys(sites.east, 1, 1, 10);
            sites.east.writeDocument(Key.of("manifest"), largeContent);
        }
        bufferBacklog(sites, 1, 1);

        do {
            long initialBytes = source.readBytes;
            sites.advanceTime(Duration.ofMillis(2));
            assertThat(source.readBytes - initialBytes).isLessThan(1 << 20);
        } while (source.getTrimmedSequence() < source.log.size());

        assertThat(target.losers).hasSize(101);
        target.controls = StreamControls.DEFAULTS;
        sites.drainAndVerify();
    }

    /** West's clock is ahead and its stream is paused, so east's writes to west's keys lose there. */
    private static SimulatedSites createElidingSitesWhereEastLoses() {
        var sites = new SimulatedSites(1, ALWAYS_ELIDING, 1, 1);
        sites.west.clockOffsetNanos = Duration.ofSeconds(10).toNanos();
        sites.west.stores.getFirst().controls = new StreamControls(true, StreamControls.UNLIMITED);
        return sites;
    }

    /** Gives east a backlog that is older than its latest rate sample. */
    private static void bufferBacklog(SimulatedSites sites, int writeCount, int keyCount) {
        sites.east.stores.forEach(store -> store.controls = new StreamControls(true, StreamControls.UNLIMITED));
        sites.writeRandomKeys(sites.east, writeCount, keyCount, 300);
        sites.advanceTime(Duration.ofSeconds(2));
        sites.east.stores.forEach(store -> store.controls = StreamControls.DEFAULTS);
    }
}
