package io.twinsite.simulation;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ConflictFilter;
import io.twinsite.partition.api.ConflictPage;
import io.twinsite.partition.api.Lineage;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.SalvagedItem;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.recovery.LeaderRecovery;
import io.twinsite.recovery.ReplicaRecovery;
import io.twinsite.recovery.salvage.WriteOrder;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.NodeDisks;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import io.twinsite.testing.ExpectedFailure;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that the writes and conflict records of replicas that a forced recovery discards return to the partition. */
class SalvageReinsertionTest {
    private static final Duration TOMBSTONE_RETENTION = Duration.ofMinutes(2);

    @RegisterExtension
    final ScenarioCluster scenario =
            new ScenarioCluster(StoreSettings.DEFAULTS.withRetentions(TOMBSTONE_RETENTION, null));

    private final SimulatedCluster cluster = scenario.getCluster();
    private final GroupId group = cluster.getGroup(EAST, ScenarioCluster.createKey(0));
    private final List<Key> keys = IntStream.range(0, 100)
            .mapToObj(ScenarioCluster::createKey)
            .filter(key -> cluster.getGroup(EAST, key).equals(group))
            .toList();
    private final SimulatedNode staleNode = cluster.getNodes(EAST).getLast();
    private final List<SimulatedNode> currentNodes = cluster.getNodes(EAST).subList(0, 2);
    private UnaryOperator<SalvagedItem> fileTransform = UnaryOperator.identity();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsConflictRecordsAndQueuedWrites(boolean isFlushStalled) {
        keys.subList(1, 3).forEach(key -> putBody(EAST, key, "1"));
        stopStaleNode();
        currentNodes.forEach(node -> node.getProcess().getEngineEnvironment().setFlushStalled(isFlushStalled));
        Runnable healLink = scenario.cutLink();
        putBody(WEST, keys.get(0), "loser");
        putBody(EAST, keys.get(0), "winner");
        healLink.run();
        scenario.waitUntil(() -> !listConflicts().isEmpty());
        putBody(EAST, keys.get(0), "later");
        queueWrite(keys.get(1), new Update.Put(0, "queued".getBytes(UTF_8)));
        queueWrite(keys.get(2), new Update.Increment(5, false, 0));

        recoverOnStaleNode();
        reinsertSalvagedItems();

        assertBody(keys.get(0), "later");
        assertBody(keys.get(1), "queued");
        assertThat(listConflicts())
                .satisfiesExactlyInAnyOrder(
                        conflict -> assertThat(describeConflict(conflict)).isEqualTo("OTHER_SITE: loser < winner"),
                        conflict -> assertThat(describeConflict(conflict)).contains("RECOVERY", "increment"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sharesWinnerOfConsecutiveRecords(boolean isFlushStalled) {
        putBody(EAST, keys.get(1), "1");
        stopStaleNode();
        currentNodes.forEach(node -> node.getProcess().getEngineEnvironment().setFlushStalled(isFlushStalled));
        Runnable healLink = scenario.cutLink();
        IntStream.range(0, 3).forEach(index -> putBody(WEST, keys.get(0), "loser" + index));
        // Only a winner of this size is shared.
        String winnerBody = new BigInteger(32_000, new Random(1)).toString(Character.MAX_RADIX);
        putBody(EAST, keys.get(0), winnerBody);
        healLink.run();
        scenario.waitUntil(() -> listConflicts().size() == 3);

        recoverOnStaleNode();
        reinsertSalvagedItems();

        List<ConflictRecord> salvaged = currentNodes.getFirst().getSalvage().listFiles().getFirst().stream()
                .filter(SalvagedItem.Conflict.class::isInstance)
                .map(item -> ((SalvagedItem.Conflict) item).conflict())
                .toList();
        // A listing returns one instance for each stored copy.
        for (List<ConflictRecord> conflicts : List.of(salvaged, listConflicts())) {
            assertThat(conflicts).hasSize(3).allSatisfy(conflict -> {
                assertThat(describeConflict(conflict)).endsWith("< " + winnerBody);
                assertThat(conflict.winnerContent())
                        .isSameAs(conflicts.getFirst().winnerContent());
            });
        }
    }

    @Test
    void resolvesUnshippedWritesByVersion() {
        keys.subList(0, 4).forEach(key -> putBody(EAST, key, "shipped"));
        cluster.getScheduler().runFor(Duration.ofSeconds(1));
        Runnable healLink = scenario.cutLink();
        putBody(EAST, keys.get(3), "retained");
        stopStaleNode();
        putBody(WEST, keys.get(2), "older");
        putBody(EAST, keys.get(0), "replaced");
        keys.subList(0, 3).forEach(key -> putBody(EAST, key, "unshipped"));
        recoverOnStaleNode();
        putBody(EAST, keys.get(1), "newer");
        putBody(EAST, keys.get(3), "newer");
        healLink.run();

        reinsertSalvagedItems();

        assertBody(keys.get(0), "unshipped");
        assertBody(keys.get(1), "newer");
        assertBody(keys.get(2), "unshipped");
        assertBody(keys.get(3), "newer");
        assertThat(listConflicts())
                .map(SalvageReinsertionTest::describeConflict)
                .containsExactlyInAnyOrder("RECOVERY: unshipped < newer", "RECOVERY: older < unshipped");
    }

    @Test
    void resolvesWritesOfDisksThatReturnAfterSecondRecovery() {
        Runnable healLink = scenario.cutLink();
        stopStaleNode();
        keys.subList(0, 2).forEach(key -> putBody(EAST, key, "unshipped"));
        recoverOnStaleNode();
        healLink.run();
        cluster.getScheduler().runFor(Duration.ofSeconds(20));
        putBody(EAST, keys.get(1), "newer");
        stopStaleNode();
        forceRecovery();

        reinsertSalvagedItems();

        assertBody(keys.get(0), "unshipped");
        assertThat(listConflicts())
                .map(SalvageReinsertionTest::describeConflict)
                .containsExactly("RECOVERY: unshipped < newer");
    }

    @Test
    void recordsNoWriteThatSurvivorWithQueueHasRetained() {
        Runnable healLink = scenario.cutLink();
        keys.subList(0, 2).forEach(key -> putBody(EAST, key, "retained"));
        queueWrite(keys.get(1), new Update.Put(0, "queued".getBytes(UTF_8)));
        stopStaleNode();
        recoverOnStaleNode();
        putBody(EAST, keys.get(0), "newer");
        healLink.run();

        reinsertSalvagedItems();

        assertBody(keys.get(1), "queued");
        assertThat(listConflicts()).isEmpty();
    }

    @Test
    void recordsOnlyUnretainedWriteAfterClocksReturnFromFuture() {
        long stepNanos = Duration.ofDays(365).toNanos();
        putBody(EAST, keys.get(0), "shipped");
        cluster.getNodes().forEach(node -> node.stepClock(stepNanos));
        cluster.getScheduler().runFor(Duration.ofSeconds(10));
        Runnable healLink = scenario.cutLink();
        putBody(EAST, keys.get(0), "retained");
        stopStaleNode();
        putBody(EAST, keys.get(1), "forgotten");
        recoverOnStaleNode();
        keys.subList(0, 2).forEach(key -> putBody(EAST, key, "newer"));
        cluster.getNodes().forEach(node -> node.stepClock(-stepNanos));
        healLink.run();
        cluster.getScheduler().runFor(Duration.ofSeconds(10));

        reinsertSalvagedItems();

        assertThat(listConflicts())
                .map(SalvageReinsertionTest::describeConflict)
                .containsExactly("RECOVERY: forgotten < newer");
    }

    @Test
    void recordsNoRetainedWriteAfterElectionDuringLinkOutage() {
        putBody(EAST, keys.get(0), "shipped");
        cluster.getScheduler().runFor(Duration.ofSeconds(2));
        Runnable healLink = scenario.cutLink();
        SimulatedNode formerLeader = waitForLeader().node();
        formerLeader.cutPower();
        cluster.getScheduler().runFor(Duration.ofSeconds(5));
        formerLeader.startProcess();
        cluster.getScheduler().runFor(Duration.ofSeconds(5));
        putBody(EAST, keys.get(0), "retained");
        stopStaleNode();
        recoverOnStaleNode();
        putBody(EAST, keys.get(0), "newer");
        healLink.run();

        reinsertSalvagedItems();

        assertThat(listConflicts())
                .map(SalvageReinsertionTest::describeConflict)
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesWritesOfForkedDisk(boolean isSiteRebuilt) {
        putBody(EAST, keys.get(0), "shipped");
        cluster.getScheduler().runFor(Duration.ofSeconds(2));
        Runnable healLink = scenario.cutLink();
        putBody(EAST, keys.get(2), "retained");
        List<SimulatedNode> nodes = cluster.getNodes(EAST);
        List<NodeDisks> oldDisks = nodes.stream().map(this::copyDisks).toList();
        putBody(EAST, keys.get(0), "forked");
        putBody(EAST, keys.get(1), "forked");
        putBody(EAST, keys.get(3), "forked");
        cluster.getScheduler().runFor(Duration.ofSeconds(15));
        NodeDisks forkedDisks = copyDisks(staleNode);
        nodes.forEach(node -> node.replaceDisks(oldDisks.get(nodes.indexOf(node))));
        nodes.forEach(SimulatedNode::startProcess);
        cluster.getScheduler().runFor(Duration.ofSeconds(5));
        healLink.run();
        cluster.getScheduler().runFor(Duration.ofSeconds(15));
        keys.subList(2, 6).forEach(key -> putBody(EAST, key, "current"));
        if (isSiteRebuilt) {
            Replica leader = waitForLeader();
            leader.process()
                    .deliverInput(
                            group.partition(),
                            _ -> LeaderRecovery.of(leader.partition())
                                    .getOutboundHandshake()
                                    .startRebuild(() -> {}));
        }
        cluster.getScheduler().runFor(Duration.ofSeconds(15));
        staleNode.replaceDisks(forkedDisks);

        reinsertSalvagedItems(List.of(staleNode));

        assertBody(keys.get(0), "forked");
        assertBody(keys.get(1), "forked");
        assertThat(listConflicts())
                .map(SalvageReinsertionTest::describeConflict)
                .containsExactly("RECOVERY: forked < current");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsQueuedLoserWhoseSiteHasWrittenKeyAgain(boolean isOtherSiteRestored) {
        putBody(EAST, keys.get(0), "initial");
        List<SimulatedNode> westNodes = cluster.getNodes(WEST);
        List<NodeDisks> westDisks = westNodes.stream().map(this::copyDisks).toList();
        IntStream.range(0, 50).forEach(_ -> putBody(WEST, keys.get(1), "shipped"));
        stopStaleNode();
        if (isOtherSiteRestored) {
            // The new stream repeats sequences that the stale node has received.
            westNodes.forEach(node -> node.replaceDisks(westDisks.get(westNodes.indexOf(node))));
            westNodes.forEach(SimulatedNode::startProcess);
            cluster.getScheduler().runFor(Duration.ofSeconds(20));
        }
        Runnable healLink = scenario.cutLink();
        putBody(WEST, keys.get(0), "loser");
        putBody(EAST, keys.get(0), "winner");
        assertThat(scenario.executeRequest(EAST, new Request.Lock(keys.get(0), 30_000)))
                .isInstanceOf(Response.LockGranted.class);
        healLink.run();
        cluster.getScheduler().runFor(Duration.ofSeconds(10));
        putBody(WEST, keys.get(0), "later");

        recoverOnStaleNode();
        reinsertSalvagedItems();

        assertThat(listConflicts())
                .map(SalvageReinsertionTest::describeConflict)
                .containsExactly("RECOVERY: loser < later");
    }

    @Test
    void recordsNoRetainedWriteWhoseKeyWasPurgedAndCreatedAgain() {
        Runnable healLink = scenario.cutLink();
        putBody(EAST, keys.get(0), "retained");
        stopStaleNode();
        recoverOnStaleNode();
        healLink.run();
        cluster.getScheduler().runFor(Duration.ofSeconds(20));
        assertThat(scenario.executeRequest(EAST, new Request.Write(keys.get(0), new Update.Delete(), Condition.NONE)))
                .isInstanceOf(Response.Written.class);
        cluster.getScheduler().runFor(TOMBSTONE_RETENTION.plusSeconds(30));
        assertThat(waitForLeader().partition().getQueries().getStatus().tombstoneCount())
                .isZero();
        putBody(WEST, keys.get(0), "created");

        reinsertSalvagedItems();

        assertThat(listConflicts())
                .map(SalvageReinsertionTest::describeConflict)
                .isEmpty();
    }

    @Test
    void appliesWriteThatPrecedesUncommittedWriteOfSurvivor() {
        Runnable healLink = scenario.cutLink();
        currentNodes.forEach(node -> node.getProcess().deliverToAllShards(shard -> shard.setDrained(true)));
        scenario.waitUntil(() -> waitForLeader().node() == staleNode);
        cluster.getScheduler().runFor(Duration.ofSeconds(2));
        Replica deposedLeader = waitForLeader();
        deposedLeader.process().setPaused(true);
        var put = new Request.Write(keys.get(1), new Update.Put(0, "uncommitted".getBytes(UTF_8)), Condition.NONE);
        deposedLeader.process().deliverInput(group.partition(), shard -> shard.submitRequest(put, _ -> {}));
        cluster.getScheduler().runFor(Duration.ofSeconds(3));
        putBody(EAST, keys.get(0), "unshipped");
        cluster.getScheduler().runFor(Duration.ofSeconds(1));
        currentNodes.forEach(SimulatedNode::cutPower);
        deposedLeader.process().setPaused(false);
        stopStaleNode();
        forceRecovery();
        healLink.run();

        reinsertSalvagedItems();

        assertBody(keys.get(1), "uncommitted");
        assertThat(listConflicts())
                .map(SalvageReinsertionTest::describeConflict)
                .isEmpty();
        assertBody(keys.get(0), "unshipped");
    }

    @Test
    void savesNoConflictRecordsOfReplicaThatSurvivorContains() {
        Runnable healLink = scenario.cutLink();
        putBody(WEST, keys.get(0), "loser");
        putBody(EAST, keys.get(0), "winner");
        healLink.run();
        scenario.waitUntil(() -> !listConflicts().isEmpty());
        cluster.getScheduler().runFor(Duration.ofSeconds(2));
        currentNodes.getLast().cutPower();
        stopStaleNode();
        SimulatedNode otherSurvivor = currentNodes.getFirst();

        forceRecovery(List.of(otherSurvivor.getId().number(), staleNode.getId().number()));

        assertThat(otherSurvivor.getSalvage().listFiles().stream().flatMap(List::stream))
                .noneMatch(SalvagedItem.Conflict.class::isInstance);
        assertThat(listConflicts()).hasSize(1);
    }

    @Test
    void recordsNoQueuedWriteOfOtherSiteThatSurvivorHasApplied() {
        putBody(EAST, keys.get(0), "initial");
        assertThat(scenario.executeRequest(EAST, new Request.Lock(keys.get(0), 15_000)))
                .isInstanceOf(Response.LockGranted.class);
        cluster.getScheduler().runFor(Duration.ofSeconds(1));
        putBody(WEST, keys.get(0), "queued");
        stopStaleNode();
        recoverOnStaleNode();
        cluster.getScheduler().runFor(Duration.ofSeconds(30));
        assertBody(keys.get(0), "queued");
        putBody(EAST, keys.get(0), "later");

        reinsertSalvagedItems();

        assertThat(listConflicts())
                .map(SalvageReinsertionTest::describeConflict)
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "false, 1"})
    void recordsQueuedConditionalWriteOnlyIfSurvivorLacksIt(boolean isRetained, int expectedRecordCount) {
        Key key = keys.get(0);
        var put = new Update.Put(0, "conditional".getBytes(UTF_8));
        long cas =
                ((Response.Written) scenario.executeRequest(EAST, new Request.Write(key, put, Condition.NONE))).cas();
        queueWrite(key, new Update.Put(0, "queued".getBytes(UTF_8)));

        recoverWithQueuedWrite(new Request.Write(key, put, Condition.ofCas(cas), true), isRetained);

        assertBody(key, "queued");
        assertThat(countRecordedRequests()).isEqualTo(expectedRecordCount);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsNoQueuedImport(boolean isRetained) {
        Key key = keys.get(0);
        putBody(EAST, key, "initial");
        queueWrite(key, new Update.Put(0, "queued".getBytes(UTF_8)));
        var edit = new Update.Edit(List.of(AttributeEdit.ofUpsert("_import", "1")), null);

        recoverWithQueuedWrite(new Request.Write(key, edit, Condition.EXISTS, true), isRetained);

        assertThat(countRecordedRequests()).isZero();
    }

    @Test
    void recordsUnshippedWriteThatLostToOtherSiteBeforeLaterLocalWrite() {
        putBody(EAST, keys.get(0), "initial");
        stopStaleNode();
        Runnable healLink = scenario.cutLink();
        putBody(EAST, keys.get(0), "unshipped");
        putBody(WEST, keys.get(0), "winner");
        recoverOnStaleNode();
        healLink.run();
        cluster.getScheduler().runFor(Duration.ofSeconds(20));
        putBody(EAST, keys.get(0), "later");

        reinsertSalvagedItems();

        assertThat(listConflicts())
                .map(SalvageReinsertionTest::describeConflict)
                .containsExactly("RECOVERY: unshipped < later");
    }

    @Test
    void recordsReplacedUnshippedWriteThatLostToOtherSite() {
        putBody(EAST, keys.get(0), "initial");
        stopStaleNode();
        Runnable healLink = scenario.cutLink();
        putBody(EAST, keys.get(0), "first");
        putBody(EAST, keys.get(0), "second");
        putBody(WEST, keys.get(0), "winner");
        recoverOnStaleNode();
        healLink.run();
        cluster.getScheduler().runFor(Duration.ofSeconds(20));
        putBody(EAST, keys.get(0), "later");

        reinsertSalvagedItems();

        assertThat(listConflicts())
                .map(conflict -> decodeBody(conflict.loserContent()))
                .as("losers of the other site's write")
                .containsExactlyInAnyOrder("first", "second");
    }

    @Test
    void recordsReplacedLoserThatWaitedBehindLockWhileLaterWriteWasShipped() {
        requireRecordsOfQueuedLosers();
    }

    /** A replica that is discarded before cluster version 3 has no lineage. */
    @Test
    @ExpectedFailure(messagePattern = "could not find the following elements:\\s+\\[\"first\"\\]")
    void recordsReplacedLoserOfFileWithoutLineage() {
        fileTransform = item -> item instanceof SalvagedItem.Write write
                ? new SalvagedItem.Write(
                        write.mutation(),
                        write.seenTimestamp(),
                        write.hasSuccessor(),
                        write.isConditional(),
                        Lineage.EMPTY)
                : item;

        requireRecordsOfQueuedLosers();
    }

    private void requireRecordsOfQueuedLosers() {
        Key key = keys.get(0);
        putBody(EAST, key, "initial");
        stopStaleNode();
        queueWrite(key, new Update.Put(0, "first".getBytes(UTF_8)));
        var secondWrite = new Request.Write(key, new Update.Put(0, "second".getBytes(UTF_8)), Condition.NONE, true);
        assertThat(scenario.executeRequest(EAST, secondWrite)).isInstanceOf(Response.Queued.class);
        putBody(EAST, keys.get(1), "shipped");
        cluster.getScheduler().runFor(Duration.ofSeconds(1));
        Runnable healLink = scenario.cutLink();
        cluster.getScheduler().runFor(Duration.ofSeconds(35));
        putBody(WEST, key, "winner");
        recoverOnStaleNode();
        healLink.run();
        cluster.getScheduler().runFor(Duration.ofSeconds(20));
        putBody(EAST, key, "later");

        reinsertSalvagedItems();

        assertThat(listConflicts())
                .map(conflict -> decodeBody(conflict.loserContent()))
                .containsExactlyInAnyOrder("first", "second");
    }

    @Test
    void recordsReplacedLoserOfForkedDisk() {
        assertLosersOfForkedDiskAreRecorded(/* hasThirdBranch= */ false);
    }

    @Test
    void recordsReplacedLoserOfForkedDiskAfterSecondRestore() {
        assertLosersOfForkedDiskAreRecorded(/* hasThirdBranch= */ true);
    }

    /** The other site returns a write of the second disk, although it never received that disk's stream. */
    @Test
    void recordsLoserAgainAfterRestoreThatForgotItsReinsertion() {
        putBody(EAST, keys.get(0), "initial");
        cluster.getScheduler().runFor(Duration.ofSeconds(2));
        Runnable healLink = scenario.cutLink();
        List<NodeDisks> oldDisks = copySite(EAST);
        keys.subList(0, 2).forEach(key -> putBody(EAST, key, "unshipped"));
        cluster.getScheduler().runFor(Duration.ofSeconds(15));
        List<NodeDisks> forkedDisks = currentNodes.stream().map(this::copyDisks).toList();
        putBody(WEST, keys.get(0), "winner");
        healLink.run();

        for (int index = 0; index < currentNodes.size(); index++) {
            restoreEast(oldDisks);
            cluster.getScheduler().runFor(Duration.ofSeconds(15));
            if (index > 0) {
                putBody(EAST, keys.get(0), "later");
            }
            currentNodes.get(index).replaceDisks(forkedDisks.get(index));
            reinsertSalvagedItems(List.of(currentNodes.get(index)));

            assertThat(listConflicts())
                    .map(conflict -> decodeBody(conflict.loserContent()))
                    .as("losers after restore %d", index + 1)
                    .containsExactly("unshipped");
        }
    }

    @Test
    void recordsNoReplacedWriteThatOtherSiteHasApplied() {
        reinsertAppliedUnacknowledgedWrites();

        assertThat(currentNodes.getFirst().getSalvage().listWrites())
                .map(write -> decodeBody(write.content()))
                .contains("first");
        assertThat(listConflicts())
                .map(conflict -> decodeBody(conflict.loserContent()))
                .doesNotContain("first");
    }

    @Test
    @ExpectedFailure(messagePattern = "records of applied writes")
    void recordsNoLastWriteThatOtherSiteHasApplied() {
        reinsertAppliedUnacknowledgedWrites();

        assertThat(listConflicts()).as("records of applied writes").isEmpty();
    }

    @Test
    void recordsNoQueuedWriteThatOtherSiteHasApplied() {
        assertNoRecordOfAppliedQueuedWrites(/* hasTrimmedLaterWrite= */ false);
    }

    @Test
    @ExpectedFailure(messagePattern = "records of applied queued writes.*\\[\"RECOVERY: first < remote\"]")
    void recordsNoAppliedQueuedWriteThatPrecedesTrimmedWrite() {
        assertNoRecordOfAppliedQueuedWrites(/* hasTrimmedLaterWrite= */ true);
    }

    @Test
    void recordsNoVersionThatQueuedWriteReplacesAfterRecovery() {
        assertNoRecordOfVersionThatQueuedWriteReplaces();
    }

    @Test
    @ExpectedFailure(messagePattern = "(?s)records of replaced versions.*RECOVERY")
    void recordsNoVersionFromTimeOfOtherQueueThatQueuedWriteReplaces() {
        putBody(EAST, keys.get(1), "other");
        queueWrite(keys.get(1), new Update.Put(0, "other".getBytes(UTF_8)));

        assertNoRecordOfVersionThatQueuedWriteReplaces();
    }

    @Test
    void recordsForgottenResultOfQueuedWriteThatFailsAfterRecovery() {
        Key key = keys.get(0);
        putBody(EAST, key, "initial");
        long cas = ((Response.Found) scenario.executeRequest(EAST, new Request.Get(key, true)))
                .document()
                .metadata()
                .cas();
        long token = ((Response.LockGranted) scenario.executeRequest(EAST, new Request.Lock(key, 30_000))).token();
        var put = new Update.Put(0, "forgotten".getBytes(UTF_8));
        assertThat(scenario.executeRequest(EAST, new Request.Write(key, put, Condition.ofCas(cas), true)))
                .isInstanceOf(Response.Queued.class);
        stopStaleNode();
        scenario.executeRequest(EAST, new Request.Unlock(key, token));
        cluster.getScheduler().runFor(Duration.ofSeconds(1));
        assertBody(key, "forgotten");
        Runnable healLink = scenario.cutLink();
        recoverOnStaleNode();
        var holderPut = new Update.Put(0, "holder".getBytes(UTF_8));
        cluster.getScheduler().runFor(Duration.ofSeconds(2));
        assertThat(scenario.executeRequest(EAST, new Request.Write(key, holderPut, Condition.ofCas(token))))
                .isInstanceOf(Response.Written.class);

        healLink.run();
        cluster.getScheduler().runFor(Duration.ofSeconds(20));

        assertThat(listConflicts())
                .map(SalvageReinsertionTest::describeConflict)
                .contains("RECOVERY: forgotten < holder");
    }

    private void assertNoRecordOfVersionThatQueuedWriteReplaces() {
        putBody(EAST, keys.get(0), "initial");
        queueWrite(keys.get(0), new Update.Put(0, "queued".getBytes(UTF_8)));
        stopStaleNode();

        recoverOnStaleNode();
        cluster.getScheduler().runFor(Duration.ofSeconds(40));

        assertThat(listConflicts())
                .map(SalvageReinsertionTest::describeConflict)
                .as("records of replaced versions")
                .isEmpty();
    }

    @Test
    @ExpectedFailure(messagePattern = "(?s)records of replaced versions.*RECOVERY")
    void recordsNoVersionThatRestoredSiteReplacedBeforeRecovery() {
        putBody(WEST, keys.get(0), "initial");
        cluster.getScheduler().runFor(Duration.ofSeconds(1));
        List<SimulatedNode> westNodes = cluster.getNodes(WEST);
        List<NodeDisks> westDisks = westNodes.stream().map(this::copyDisks).toList();
        putBody(WEST, keys.get(0), "shipped");
        stopStaleNode();
        westNodes.forEach(node -> node.replaceDisks(westDisks.get(westNodes.indexOf(node))));
        westNodes.forEach(SimulatedNode::startProcess);
        cluster.getScheduler().runFor(Duration.ofSeconds(20));
        assertBody(keys.get(0), "shipped");
        putBody(WEST, keys.get(0), "later");

        recoverOnStaleNode();
        cluster.getScheduler().runFor(Duration.ofSeconds(20));

        Replica westLeader =
                cluster.findLeader(cluster.getGroup(WEST, keys.get(0))).orElseThrow();
        assertThat(listConflicts(westLeader))
                .map(SalvageReinsertionTest::describeConflict)
                .as("records of replaced versions")
                .isEmpty();
    }

    @Test
    void recordsVersionThatPrecedesReturnedWriteOfAnotherBranch() {
        putBody(EAST, keys.get(0), "initial");
        cluster.getScheduler().runFor(Duration.ofSeconds(2));
        List<NodeDisks> eastDisks = copySite(EAST);
        List<NodeDisks> oldWestDisks = copySite(WEST);
        putBody(EAST, keys.get(0), "forgotten");
        cluster.getScheduler().runFor(Duration.ofSeconds(2));
        List<NodeDisks> newWestDisks = copySite(WEST);
        restoreSite(WEST, oldWestDisks);
        restoreSite(EAST, eastDisks);
        cluster.getScheduler().runFor(Duration.ofSeconds(20));
        putBody(EAST, keys.get(1), "returned");
        cluster.getScheduler().runFor(Duration.ofSeconds(2));
        restoreSite(EAST, eastDisks);
        cluster.getScheduler().runFor(Duration.ofSeconds(20));
        putBody(EAST, keys.get(0), "later");

        restoreSite(WEST, newWestDisks);
        cluster.getScheduler().runFor(Duration.ofSeconds(20));

        assertThat(listConflicts())
                .map(SalvageReinsertionTest::describeConflict)
                .contains("RECOVERY: forgotten < later");
    }

    @Test
    void recordsNoShippedPredecessorOfUnshippedWrite() {
        stopStaleNode();
        putBody(EAST, keys.get(0), "shipped");
        cluster.getScheduler().runFor(Duration.ofSeconds(5));
        putBody(EAST, keys.get(1), "shipped");
        Runnable healLink = scenario.cutLink();
        putBody(EAST, keys.get(0), "unshipped");
        recoverOnStaleNode();
        healLink.run();

        reinsertSalvagedItems();

        assertBody(keys.get(0), "unshipped");
        assertThat(listConflicts())
                .map(SalvageReinsertionTest::describeConflict)
                .isEmpty();
    }

    @Test
    void recordsNoWriteThatEarlierDiskHasReinserted() {
        stopStaleNode();
        Runnable healLink = scenario.cutLink();
        List.of("first", "second").forEach(body -> putBody(EAST, keys.get(0), body));
        recoverOnStaleNode();
        healLink.run();
        reinsertSalvagedItems(currentNodes.subList(0, 1));
        assertBody(keys.get(0), "second");
        putBody(WEST, keys.get(0), "remote");
        cluster.getScheduler().runFor(Duration.ofSeconds(1));
        putBody(EAST, keys.get(0), "later");

        reinsertSalvagedItems(currentNodes.subList(1, 2));

        assertThat(listConflicts())
                .map(SalvageReinsertionTest::describeConflict)
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 140})
    void reinsertsNoPurgedConflictRecord(int leadershipCount) {
        createConflict(keys.get(0));
        stopStaleNode();
        createConflict(keys.get(1));
        transferLeaderships(leadershipCount);
        recoverOnStaleNode();
        cluster.getScheduler().runFor(Duration.ofSeconds(20));
        assertThat(listConflicts()).hasSize(1);
        purgeConflicts();

        reinsertSalvagedItems();

        assertThat(listConflicts()).map(ConflictRecord::key).containsExactly(keys.get(1));
    }

    @Test
    void reinsertsNoConflictRecordThatWasPurgedAfterEarlierDisk() {
        stopStaleNode();
        createConflict(keys.get(0));
        recoverOnStaleNode();
        reinsertSalvagedItems(currentNodes.subList(0, 1));
        assertThat(listConflicts()).hasSize(1);
        purgeConflicts();

        reinsertSalvagedItems(currentNodes.subList(1, 2));

        assertThat(listConflicts()).as("purged records").isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"140, 0", "0, 140"})
    void recordsNoRetainedWriteAfterManyLeaderships(int discardedCount, int survivingCount) {
        Runnable healLink = scenario.cutLink();
        putBody(EAST, keys.get(0), "retained");
        stopStaleNode();
        transferLeaderships(discardedCount);
        putBody(EAST, keys.get(1), "unshipped");
        recoverOnStaleNode();
        for (int count = 0; count < survivingCount; count++) {
            staleNode.cutPower();
            forceRecovery();
            putBody(EAST, keys.get(2), "other");
        }
        putBody(EAST, keys.get(0), "newer");
        healLink.run();

        reinsertSalvagedItems();

        assertBody(keys.get(1), "unshipped");
        assertThat(listConflicts())
                .map(SalvageReinsertionTest::describeConflict)
                .isEmpty();
    }

    @Test
    void recordsUnshippedInsertThatPrecedesPurgedTombstone() {
        stopStaleNode();
        Runnable healLink = scenario.cutLink();
        putBody(EAST, keys.get(0), "unshipped");
        recoverOnStaleNode();
        healLink.run();
        putBody(EAST, keys.get(0), "newer");
        assertThat(scenario.executeRequest(EAST, new Request.Write(keys.get(0), new Update.Delete(), Condition.NONE)))
                .isInstanceOf(Response.Written.class);
        cluster.getScheduler().runFor(TOMBSTONE_RETENTION.plusSeconds(50));
        assertThat(waitForLeader().partition().getQueries().getStatus().tombstoneCount())
                .isZero();

        reinsertSalvagedItems();

        assertThat(waitForLeader().partition().getQueries().getStatus().documentCount())
                .isZero();
        assertThat(listConflicts())
                .map(conflict -> decodeBody(conflict.loserContent()))
                .containsExactly("unshipped");
    }

    private void assertLosersOfForkedDiskAreRecorded(boolean hasThirdBranch) {
        putBody(EAST, keys.get(0), "initial");
        cluster.getScheduler().runFor(Duration.ofSeconds(2));
        Runnable healLink = scenario.cutLink();
        List<NodeDisks> oldDisks = copySite(EAST);
        List.of("first", "second").forEach(body -> putBody(EAST, keys.get(0), body));
        cluster.getScheduler().runFor(Duration.ofSeconds(15));
        NodeDisks forkedDisks = copyDisks(staleNode);
        putBody(WEST, keys.get(0), "winner");
        restoreEast(oldDisks);
        healLink.run();
        cluster.getScheduler().runFor(Duration.ofSeconds(15));
        if (hasThirdBranch) {
            putBody(EAST, keys.get(1), "shipped");
            cluster.getScheduler().runFor(Duration.ofSeconds(2));
            restoreEast(oldDisks);
            cluster.getScheduler().runFor(Duration.ofSeconds(15));
        }
        putBody(EAST, keys.get(0), "later");
        staleNode.replaceDisks(forkedDisks);

        reinsertSalvagedItems(List.of(staleNode));

        assertThat(listConflicts())
                .map(conflict -> decodeBody(conflict.loserContent()))
                .as("losers of the forked disk")
                .containsExactlyInAnyOrder("first", "second");
    }

    private List<NodeDisks> copySite(Site site) {
        return cluster.getNodes(site).stream().map(this::copyDisks).toList();
    }

    private void restoreEast(List<NodeDisks> disks) {
        restoreSite(EAST, disks);
    }

    private void restoreSite(Site site, List<NodeDisks> disks) {
        List<SimulatedNode> nodes = cluster.getNodes(site);
        var random = cluster.getScheduler().getRandom();
        nodes.forEach(node -> node.replaceDisks(disks.get(nodes.indexOf(node)).copyDurableState(random)));
        nodes.forEach(SimulatedNode::startProcess);
    }

    private void reinsertAppliedUnacknowledgedWrites() {
        putBody(EAST, keys.get(0), "initial");
        stopStaleNode();
        Runnable restoreAcknowledgements =
                cluster.getNetwork().addRule((sender, receiver, _) -> sender.site() == WEST && receiver.site() == EAST);
        List.of("first", "second").forEach(body -> putBody(EAST, keys.get(0), body));
        cluster.getScheduler().runFor(Duration.ofMillis(500));
        assertBody(keys.get(0), "second");
        putBody(WEST, keys.get(0), "remote");
        recoverOnStaleNode();
        restoreAcknowledgements.run();
        cluster.getScheduler().runFor(Duration.ofSeconds(20));
        putBody(EAST, keys.get(0), "later");

        reinsertSalvagedItems();
    }

    /** With {@code hasTrimmedLaterWrite}, the returned timestamp is that of a write which the salvage file lacks. */
    private void assertNoRecordOfAppliedQueuedWrites(boolean hasTrimmedLaterWrite) {
        Key key = keys.get(0);
        putBody(EAST, key, "initial");
        stopStaleNode();
        long token = ((Response.LockGranted) scenario.executeRequest(EAST, new Request.Lock(key, 30_000))).token();
        for (String body : List.of("first", "second")) {
            var write = new Request.Write(key, new Update.Put(0, body.getBytes(UTF_8)), Condition.NONE, true);
            assertThat(scenario.executeRequest(EAST, write)).isInstanceOf(Response.Queued.class);
        }
        if (hasTrimmedLaterWrite) {
            putBody(EAST, keys.get(1), "trimmed");
        }
        cluster.getScheduler().runFor(Duration.ofSeconds(5));
        Runnable restoreAcknowledgements =
                cluster.getNetwork().addRule((sender, receiver, _) -> sender.site() == WEST && receiver.site() == EAST);
        scenario.executeRequest(EAST, new Request.Unlock(key, token));
        cluster.getScheduler().runFor(Duration.ofMillis(500));
        assertBody(key, "second");
        putBody(WEST, key, "remote");
        recoverOnStaleNode();
        restoreAcknowledgements.run();
        cluster.getScheduler().runFor(Duration.ofSeconds(20));

        reinsertSalvagedItems();

        assertBody(key, "remote");
        assertThat(currentNodes.getFirst().getSalvage().listWrites())
                .map(write -> decodeBody(write.content()))
                .containsExactly("first", "second");
        assertThat(listConflicts())
                .map(SalvageReinsertionTest::describeConflict)
                .as("records of applied queued writes")
                .isEmpty();
    }

    private void createConflict(Key key) {
        Runnable healLink = scenario.cutLink();
        putBody(WEST, key, "loser");
        putBody(EAST, key, "winner");
        healLink.run();
        scenario.waitUntil(
                () -> listConflicts().stream().map(ConflictRecord::key).anyMatch(key::equals));
    }

    private void purgeConflicts() {
        Replica leader = waitForLeader();
        leader.process()
                .deliverInput(
                        group.partition(),
                        _ -> leader.partition().purgeConflicts(ConflictFilter.ALL, Duration.ZERO, _ -> {}));
        scenario.waitUntil(() -> listConflicts().isEmpty());
    }

    private void transferLeaderships(int leadershipCount) {
        for (int count = 0; count < leadershipCount; count++) {
            SimulatedNode leader = waitForLeader().node();
            leader.getProcess().deliverToAllShards(shard -> shard.setDrained(true));
            scenario.waitUntil(() -> waitForLeader().node() != leader);
            leader.getProcess().deliverToAllShards(shard -> shard.setDrained(false));
        }
    }

    private NodeDisks copyDisks(SimulatedNode node) {
        return node.getDisks().copyDurableState(cluster.getScheduler().getRandom());
    }

    /** Queues {@code write} behind an existing lock. The survivor holds it if {@code isRetained}. */
    private void recoverWithQueuedWrite(Request.Write write, boolean isRetained) {
        if (!isRetained) {
            stopStaleNode();
        }
        assertThat(scenario.executeRequest(EAST, write)).isInstanceOf(Response.Queued.class);
        if (isRetained) {
            stopStaleNode();
        }
        recoverOnStaleNode();
        cluster.getScheduler().runFor(Duration.ofSeconds(40));
        reinsertSalvagedItems();
    }

    private long countRecordedRequests() {
        return listConflicts().stream()
                .filter(conflict -> conflict.bodyState() == ConflictRecord.BodyState.NOT_EVALUATED)
                .count();
    }

    private void stopStaleNode() {
        cluster.getScheduler().runFor(Duration.ofSeconds(1));
        staleNode.cutPower();
        cluster.getScheduler().runFor(Duration.ofSeconds(2));
    }

    private void recoverOnStaleNode() {
        cluster.getScheduler().runFor(Duration.ofSeconds(2));
        currentNodes.forEach(SimulatedNode::cutPower);
        forceRecovery();
    }

    private void forceRecovery() {
        forceRecovery(List.of(staleNode.getId().number()));
    }

    private void forceRecovery(List<Integer> survivors) {
        staleNode.startProcess();
        staleNode
                .getProcess()
                .deliverInput(group.partition(), shard -> shard.getRaft().forceRecovery(group.partition(), survivors));
        scenario.waitUntil(() -> cluster.findLeader(group).isPresent());
    }

    private void reinsertSalvagedItems() {
        reinsertSalvagedItems(currentNodes);
    }

    private void reinsertSalvagedItems(List<SimulatedNode> nodes) {
        for (SimulatedNode node : nodes) {
            node.startProcess();
            scenario.waitUntil(() -> !node.getSalvage().listFiles().isEmpty());
            List<SalvagedItem> file = node.getSalvage().listFiles().getFirst();
            scenario.waitUntil(
                    () -> LeaderRecovery.canReinsertItems(waitForLeader().partition()));
            var order = new WriteOrder(
                    EAST, ReplicaRecovery.of(waitForLeader().partition()).getReturnedTimestamp());
            file.forEach(order::registerItem);
            var items = new ArrayList<>(file.stream()
                    .map(fileTransform)
                    .map(item -> SalvagedItem.decode(order.annotateItem(item).encode()))
                    .toList());
            scenario.waitUntil(() -> {
                items.subList(0, offerItems(items)).clear();
                return items.isEmpty();
            });
        }
        cluster.getScheduler().runFor(Duration.ofSeconds(10));
    }

    private int offerItems(List<SalvagedItem> items) {
        var itemCount = new AtomicInteger(-1);
        Replica leader = waitForLeader();
        leader.process()
                .deliverInput(
                        group.partition(),
                        _ -> LeaderRecovery.reinsertItems(leader.partition(), items, itemCount::set));
        scenario.waitUntil(() -> itemCount.get() >= 0);
        return itemCount.get();
    }

    private Replica waitForLeader() {
        scenario.waitUntil(() -> cluster.findLeader(group).isPresent());
        return cluster.findLeader(group).orElseThrow();
    }

    private void putBody(Site site, Key key, String body) {
        assertThat(scenario.executeRequest(
                        site, new Request.Write(key, new Update.Put(0, body.getBytes(UTF_8)), Condition.NONE)))
                .isInstanceOf(Response.Written.class);
    }

    private void queueWrite(Key key, Update update) {
        assertThat(scenario.executeRequest(EAST, new Request.Lock(key, 30_000)))
                .isInstanceOf(Response.LockGranted.class);
        assertThat(scenario.executeRequest(EAST, new Request.Write(key, update, Condition.NONE, true)))
                .isInstanceOf(Response.Queued.class);
    }

    private void assertBody(Key key, String expectedBody) {
        var east = ((Response.Found) scenario.executeRequest(EAST, new Request.Get(key, true))).document();
        var west = ((Response.Found) scenario.executeRequest(WEST, new Request.Get(key, true))).document();
        assertThat(List.of(decodeBody(east.content()), decodeBody(west.content())))
                .containsOnly(expectedBody);
        assertThat(east.metadata().vector()).isEqualTo(west.metadata().vector());
    }

    private List<ConflictRecord> listConflicts() {
        return listConflicts(waitForLeader());
    }

    private static List<ConflictRecord> listConflicts(Replica leader) {
        return leader.partition().getQueries().listConflicts(ConflictFilter.ALL, null, 100).items().stream()
                .map(ConflictPage.Item::conflict)
                .toList();
    }

    private static String describeConflict(ConflictRecord conflict) {
        return "%s: %s < %s"
                .formatted(
                        conflict.reason(),
                        decodeBody(conflict.loserContent()),
                        decodeBody(conflict.winnerContent().content()));
    }

    private static String decodeBody(Content content) {
        return new String(content.body(), UTF_8);
    }
}
