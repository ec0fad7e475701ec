package io.twinsite.simulation;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;
import static io.twinsite.simulation.ScenarioCluster.hasError;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Attributes;
import io.twinsite.model.Content;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.model.WinnerContent;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.ChangePage;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Expiry;
import io.twinsite.partition.api.RecoveryState;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.ScanPage;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.partition.state.Table;
import io.twinsite.recovery.LeaderRecovery;
import io.twinsite.recovery.ReplicaRecovery;
import io.twinsite.shard.peer.FrameKind;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.repair.RepairStatus;
import io.twinsite.simulation.cluster.NodeDisks;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.Scheduler;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import io.twinsite.storage.ScanOrder;
import io.twinsite.testing.ExpectedFailure;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Flips a bit in a document's key, which destroys its metadata, or in its body. */
class RecordRepairTest {
    private static final String KEY_TEXT = "pallet-damaged";
    private static final String BODY = "the load for dock 7";
    private static final String NEW_BODY = "the load for dock 8";
    private static final Key KEY = Key.of(KEY_TEXT);
    private static final Duration SETTLING_DURATION = Duration.ofSeconds(8);

    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(StoreSettings.DEFAULTS);

    private final SimulatedCluster cluster = scenario.getCluster();
    private final Scheduler scheduler = cluster.getScheduler();
    private final List<SimulatedNode> eastNodes = cluster.getNodes(EAST);

    @BeforeEach
    void storeDocument() {
        putDocument(EAST, BODY);
        scenario.waitUntilQuiescent();
        LogCompaction.compactLog(scenario, cluster.getGroup(EAST, KEY));
        scenario.waitUntilQuiescent();
        restartEast();
    }

    @ParameterizedTest
    @ValueSource(strings = {KEY_TEXT, BODY})
    void answersFirstReadFromOnlyIntactReplica(String target) {
        scenario.cutLink();
        var documents = getLeader().listDocuments();
        var intactNode = listReplicas().getLast().node();
        flipBits(eastNodes.stream().filter(node -> node != intactNode).toList(), target);
        assertThat(getLeader().node()).isNotSameAs(intactNode);
        var response = new AtomicReference<Response>();

        getLeader().getShard().submitRequest(new Request.Get(KEY, true), response::set);
        scenario.waitUntil(() -> response.get() != null);

        assertThat(response.get()).isEqualTo(new Response.Found(documents.getFirst(), false, 0));
        assertThat(getStatus(getLeader()).repairedRecordCount()).isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {KEY_TEXT, BODY})
    void scrubRepairsRecordThatNobodyReads(String target) {
        var documents = getLeader().listDocuments();
        var node = listReplicas().getLast().node();

        flipBits(List.of(node), target);
        node.getProcess().getEngineEnvironment().skipTime(Duration.ofDays(1));
        scenario.waitUntil(() -> getStatus(findReplica(node)).repairedRecordCount() == 1);
        restartEast();

        assertThat(findReplica(node).listDocuments()).isEqualTo(documents);
    }

    @Test
    void repairsExpiredTombstoneAndTakesNoContentFromIt() {
        var touch = Request.Write.ofTouch(KEY, Expiry.ofDuration(1), /* returnsDocument= */ false);
        var version = ((Response.Written) scenario.executeRequest(EAST, touch)).version();
        scenario.waitUntilQuiescent();
        LogCompaction.compactLog(scenario, cluster.getGroup(EAST, KEY));
        restartEast();
        var leader = getLeader();
        assertThat(ReplicaRecovery.of(leader.partition()).getRecords().readContentCopy(KEY, version, true))
                .isNull();
        Content expectedContent =
                ((Response.Found) getDocument(EAST)).document().content();
        assertThat(expectedContent.hasExpiry()).isTrue();

        flipBits(List.of(leader.node()), KEY_TEXT);

        assertThat(((Response.Found) getDocument(EAST)).document().metadata())
                .extracting(DocumentMetadata::version, DocumentMetadata::deleted)
                .containsExactly(version, true);
        assertThat(((Response.Found) getDocument(EAST)).document().content()).isEqualTo(expectedContent);
        assertThat(getStatus(leader).repairedRecordCount()).isOne();
    }

    @Test
    void fetchesNoCopyInBackgroundWhileFlushesAreBehind() {
        var replica = listReplicas().getLast();
        var environment = replica.process().getEngineEnvironment();
        var storage = replica.getShard().getStoreContext().getStorage();
        environment.setFlushStalled(true);
        for (int index = 0; !storage.isNearPressure(); index++) {
            scenario.putDocument(EAST, index);
            scenario.waitUntilQuiescent();
        }

        flipBits(List.of(replica.node()), BODY);
        environment.skipTime(Duration.ofDays(1));
        scheduler.runFor(SETTLING_DURATION);
        assertThat(getStatus(replica).damagedRecordCount()).isOne();
        assertThat(getStatus(replica).repairedRecordCount()).isZero();

        environment.setFlushStalled(false);
        scenario.waitUntil(() -> getStatus(replica).repairedRecordCount() == 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {KEY_TEXT, BODY})
    void rebuildsEmptyDiskBesideDamagedRecord(String target) {
        var documents = getLeader().listDocuments();
        var emptyNode = listReplicas().getLast().node();
        flipBits(List.of(getLeader().node()), target);

        emptyNode.replaceDisks(NodeDisks.createEmpty(cluster.getSettings()));
        emptyNode.startProcess();
        scenario.waitUntilQuiescent();

        assertThat(findReplica(emptyNode).listDocuments()).isEqualTo(documents);
    }

    @ParameterizedTest
    @ValueSource(strings = {KEY_TEXT, BODY})
    void rebuildsEmptyDiskBesideLostDocument(String target) {
        scenario.cutLink();
        var emptyNode = listReplicas().getLast().node();
        flipBits(eastNodes, target);
        assertThat(hasError(getDocument(EAST), ErrorCode.DATA_LOST)).isTrue();

        emptyNode.replaceDisks(NodeDisks.createEmpty(cluster.getSettings()));
        emptyNode.startProcess();

        scenario.waitUntil(() -> !findReplica(emptyNode).getRaftStatus().isRecovering()
                && getStatus(findReplica(emptyNode)).lostDocumentCount() == 1);

        assertThat(findReplica(emptyNode).hasIntactDocuments()).isFalse();
        putDocument(EAST, NEW_BODY);
        scenario.waitUntil(() -> findReplica(emptyNode).hasIntactDocuments());
        assertThat(findReplica(emptyNode).listDocuments())
                .hasSize(1)
                .isEqualTo(getLeader().listDocuments());
    }

    @Test
    void namesUnshippedLostDocumentFromBacklog() {
        scenario.cutLink();
        putDocument(EAST, NEW_BODY);
        restartEast();
        flipBits(eastNodes, KEY_TEXT);

        assertThat(getLeader().hasIntactDocuments()).isFalse();

        scenario.waitUntil(() -> getStatus(getLeader()).lostDocumentCount() == 1);
        assertThat(getStatus(getLeader()).lostDocuments().getFirst().key()).isEqualTo(KEY);
    }

    @Test
    void takesBodyFromReplicaThatWaitsForSnapshot() {
        scenario.cutLink();
        var leader = getLeader();
        var damagedReplica = listReplicas().get(1);
        flipBits(List.of(leader.node(), listReplicas().getLast().node()), BODY);
        damagedReplica.getShard().getRaft().reportDamage(leader.group().partition(), "test");

        leader.process().setPaused(true);
        scheduler.runFor(Duration.ofMillis(200));
        damagedReplica.node().killProcess();
        damagedReplica.node().startProcess();
        leader.process().setPaused(false);

        assertThat(readBody(EAST)).isEqualTo(BODY);
    }

    @Test
    void keepsLostMetadataWhileSilentReplicaMayHoldIt() {
        var silentNode = listReplicas().getLast().node();
        silentNode.getProcess().setPaused(true);
        flipBits(eastNodes.stream().filter(node -> node != silentNode).toList(), KEY_TEXT);
        // Until a read finds the damage, a put takes the exact version state from the index.
        assertThat(hasError(getDocument(EAST), ErrorCode.DATA_LOST)).isTrue();
        var write = new Request.Write(KEY, new Update.Put(0, new byte[1]), Condition.NONE);

        assertThat(hasError(scenario.executeRequest(EAST, write), ErrorCode.DATA_LOST))
                .isTrue();

        silentNode.getProcess().setPaused(false);
        scenario.waitUntilQuiescent();
        assertThat(readBody(EAST)).isEqualTo(BODY);
    }

    @Test
    void takesBodyFromOtherSiteWhenLinkReturns() {
        var healLink = scenario.cutLink();
        flipBits(eastNodes, BODY);

        assertThat(hasError(getDocument(EAST), ErrorCode.DATA_LOST)).isTrue();
        var lost = getStatus(getLeader()).lostDocuments().getFirst();
        assertThat(lost.key()).isEqualTo(KEY);
        assertThat(lost.silentNodes()).extracting(NodeId::site).containsExactly(WEST);

        healLink.run();
        scenario.waitUntilQuiescent();
        assertThat(readBody(EAST)).isEqualTo(BODY);
    }

    @Test
    void reportsNoLossWhileCopyWaitsForLocalReplicaToCatchUp() {
        scenario.cutLink();
        var follower = listReplicas().getLast();
        cluster.setFrameFilter((target, kind) -> target.equals(follower.node().getId()) && kind == FrameKind.RAFT);
        IntStream.range(0, 20).forEach(index -> scenario.putDocument(EAST, index));
        flipBits(List.of(follower.node()), KEY_TEXT);
        assertThat(follower.hasIntactDocuments()).isFalse();

        scheduler.scheduleAfter(SETTLING_DURATION.toNanos(), () -> cluster.setFrameFilter((_, _) -> false));

        waitForRepairWithoutLoss(follower);
    }

    /** A snapshot with the document as lost would overwrite that replica's copy. */
    @Test
    void takesMetadataFromReplicaThatCannotCatchUp() {
        scenario.cutLink();
        var leader = getLeader();
        var laggingNode = isolateLastReplica();
        IntStream.range(0, 20).forEach(index -> scenario.putDocument(EAST, index));

        flipBits(eastNodes.stream().filter(node -> node != laggingNode).toList(), KEY_TEXT);

        assertThat(leader.hasIntactDocuments()).isFalse();
        waitForRepairWithoutLoss(leader);
        assertThat(readBody(EAST)).isEqualTo(BODY);
    }

    @Test
    void keepsDocumentOfReplicaThatLacksImportAndNeedsSnapshot() {
        scenario.cutLink();
        var laggingNode = isolateLastReplica();
        importDocument();
        var imported = readMetadata();

        damageOthersAndSendSnapshot(laggingNode);

        var repaired = readMetadata();
        assertThat(repaired.version()).isEqualTo(imported.version());
        assertThat(repaired.localAttributes()).isEqualTo(Attributes.EMPTY);
        assertThat(repaired.cas()).isGreaterThan(imported.cas());
        assertThat(repaired.changeSequence()).isGreaterThan(imported.changeSequence());
    }

    @Test
    void keepsImportWhileReplicaThatLacksItNeedsNoSnapshot() {
        scenario.cutLink();
        var laggingNode = isolateLastReplica();
        importDocument();
        var imported = readMetadata();
        var records = ReplicaRecovery.of(getLeader().partition()).getRecords();
        var olderCopy = ReplicaRecovery.of(findReplica(laggingNode).partition())
                .getRecords()
                .readMetadataCopy(ScanOrder.getPosition(KEY));
        var currentCopy = records.readMetadataCopy(ScanOrder.getPosition(KEY));
        scheduler.runFor(SETTLING_DURATION);
        flipBits(List.of(getLeader().node()), KEY_TEXT);
        var repair = records.startRepair(ScanOrder.getPosition(KEY));
        repair.refreshDamage();

        repair.offerMetadata(olderCopy, true);

        assertThat(repair.tryDropLostImport()).isFalse();
        repair.offerMetadata(currentCopy, true);
        repair.refreshDamage();
        assertThat(readMetadata()).isEqualTo(imported);
    }

    @Test
    void keepsDocumentOfReplicaThatLacksVectorChangeAndNeedsSnapshot() {
        Runnable healLink = scenario.cutLink();
        putDocument(WEST, NEW_BODY);
        scheduler.runFor(SETTLING_DURATION);
        putDocument(EAST, BODY);
        importDocument();
        scheduler.runFor(SETTLING_DURATION);
        var laggingNode = isolateLastReplica();
        healLink.run();
        scenario.waitUntil(() -> readMetadata().vector().getEntry(WEST) > 0);
        scenario.cutLink();
        var expectedMetadata = readMetadata();

        damageOthersAndSendSnapshot(laggingNode);

        assertThat(readMetadata()).isEqualTo(expectedMetadata);
    }

    /** The index caches no CAS that is 78 hours beyond its version, so nothing shows that the copy's version is current. */
    @Test
    @ExpectedFailure(messagePattern = "DATA_LOST")
    void keepsDocumentOfReplicaThatLacksLateImportAndNeedsSnapshot() {
        cluster.getNodes().forEach(node -> node.stepClock(Duration.ofDays(4).toNanos()));
        scheduler.runFor(SETTLING_DURATION);
        scenario.cutLink();
        var laggingNode = isolateLastReplica();
        importDocument();

        damageOthersAndSendSnapshot(laggingNode);
    }

    @Test
    void endsLossWhenMetadataIsRestoredAndBodyIsNotYetRequested() {
        long position = ScanOrder.getPosition(KEY);
        var records = ReplicaRecovery.of(getLeader().partition()).getRecords();
        var copy = records.readMetadataCopy(position);
        flipBits(eastNodes, KEY_TEXT);
        var repair = records.startRepair(position);
        repair.refreshDamage();
        repair.markLost(false);
        assertThat(repair.isLost()).isTrue();

        repair.offerMetadata(copy, true);

        assertThat(repair.refreshDamage()).isTrue();
        assertThat(repair.isLost()).isFalse();
    }

    @Test
    void takesBodyFromOtherSiteWithoutLossBesideSilentReplica() {
        var leader = getLeader();
        listReplicas().getLast().process().setPaused(true);
        flipBits(eastNodes, BODY);

        waitForRepairWithoutLoss(leader);
    }

    /** The silent replica may hold the body compressed, so the marker must keep the leader from removing dictionaries. */
    @Test
    void marksRawBodyFromOtherSite() {
        putDocument(EAST, NEW_BODY.repeat(5));
        scenario.waitUntilQuiescent();
        LogCompaction.compactLog(scenario, cluster.getGroup(EAST, KEY));
        scenario.waitUntilQuiescent();
        restartEast();
        var leader = getLeader();
        listReplicas().getLast().process().setPaused(true);
        flipBits(eastNodes, NEW_BODY);

        waitForRepairWithoutLoss(leader);

        var storage = leader.getShard()
                .getStoreContext()
                .getStorage()
                .getPartition(leader.group().partition());
        assertThat(storage.getTable(Table.DICTIONARIES.getId()).scanRecords(new byte[0], null, 2, 1024))
                .hasSize(1);
    }

    @Test
    void takesBodyThatOnlyFollowersOfOtherSiteHold() {
        restartSite(WEST);
        flipBits(eastNodes, BODY);
        flipBit(cluster.findLeader(cluster.getGroup(WEST, KEY)).orElseThrow().node(), BODY);

        waitForRepairWithoutLoss(getLeader());
    }

    @Test
    void reportsNoLossWhileBodyCrossesSlowLink() {
        damageLargeBodyBehindSlowLink();

        waitForRepairWithoutLoss(getLeader());
    }

    @Test
    void replicatesWithoutDelayAfterRepairOverSlowLink() {
        damageLargeBodyBehindSlowLink();
        scenario.waitUntil(getLeader()::hasIntactDocuments);

        putDocument(WEST, NEW_BODY);
        scheduler.runFor(Duration.ofSeconds(3));

        assertThat(readBody(EAST).length()).isEqualTo(NEW_BODY.length());
    }

    @Test
    void requestsBodyAgainAfterLinkDropsReply() {
        var leader = getLeader();
        flipBits(eastNodes, BODY);
        assertThat(leader.hasIntactDocuments()).isFalse();
        // The probe's round trip takes 80 ms, and the other site sends the body 40 ms later.
        scheduler.runFor(Duration.ofMillis(115));
        var healLink = scenario.cutLink();
        scheduler.runFor(Duration.ofSeconds(1));
        assertThat(leader.hasIntactDocuments()).isFalse();

        healLink.run();

        waitForRepairWithoutLoss(leader);
    }

    @Test
    void refusesToAcceptLossOfDocumentThatOtherSiteHolds() {
        loseDocument(KEY_TEXT);

        assertLossIsRefused("holds an intact copy");
        assertThat(readBody(WEST)).isEqualTo(BODY);
    }

    @Test
    void refusesToAcceptLossWhileOtherSiteIsUnreachable() {
        var healLink = scenario.cutLink();
        loseDocument(BODY);

        assertLossIsRefused("may hold an intact copy");

        healLink.run();
        scenario.waitUntilQuiescent();
        assertThat(readBody(EAST)).isEqualTo(BODY);
    }

    @ParameterizedTest
    @EnumSource
    void refusesToAcceptLossWhileReplicaIsSilent(Site silentSite) {
        restartSite(WEST);
        var silentNode = cluster.listReplicas(cluster.getGroup(silentSite, KEY)).stream()
                .filter(replica -> !replica.partition().isLeader())
                .findFirst()
                .orElseThrow()
                .node();
        silentNode.getProcess().setPaused(true);
        flipBits(cluster.getNodes().stream().filter(node -> node != silentNode).toList(), BODY);
        assertThat(hasError(getDocument(EAST), ErrorCode.DATA_LOST)).isTrue();
        scheduler.runFor(SETTLING_DURATION);

        assertLossIsRefused("may hold an intact copy");

        silentNode.getProcess().setPaused(false);
        scenario.waitUntilQuiescent();
        assertThat(readBody(EAST)).isEqualTo(BODY);
    }

    @ParameterizedTest
    @ValueSource(strings = {KEY_TEXT, BODY})
    void acceptsLossOfDocumentWithoutAnyIntactCopy(String target) {
        restartSite(WEST);
        flipBits(cluster.getNodes(WEST), BODY);
        loseDocument(target);
        scheduler.runFor(SETTLING_DURATION);

        assertThat(acceptLoss()).isInstanceOf(Response.Written.class);

        assertSitesConverge();
        assertThat(((Response.Found) getDocument(WEST)).document().metadata().deleted())
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({KEY_TEXT + ", false", KEY_TEXT + ", true", BODY + ", false"})
    void writeWithUserAttributesReplacesLostDocument(String target, boolean hasQueue) {
        if (!hasQueue) {
            scenario.cutLink();
        }
        loseDocument(target);
        putDocument(WEST, NEW_BODY);
        scheduler.runFor(SETTLING_DURATION);
        var edit = new Update.Edit(
                List.of(AttributeEdit.ofUpsert("hazard", "3")), NEW_BODY.getBytes(ISO_8859_1), false, 0, true);

        var response = scenario.executeRequest(EAST, new Request.Write(KEY, edit, Condition.NONE));

        assertThat(response).isInstanceOf(Response.Written.class);
        var content = ((Response.Found) getDocument(EAST)).document().content();
        assertThat(content.userAttributes().findJson("hazard")).isEqualTo("3");
    }

    @Test
    void refusesBodyOfOtherVersion() {
        assertThat(scenario.executeRequest(WEST, new Request.Lock(KEY, 30_000)))
                .isInstanceOf(Response.LockGranted.class);
        putDocument(EAST, NEW_BODY);
        restartEast();

        flipBits(eastNodes, NEW_BODY);

        assertThat(hasError(getDocument(EAST), ErrorCode.DATA_LOST)).isTrue();
        assertThat(getStatus(getLeader()).lostDocuments().getFirst().silentNodes())
                .isEmpty();
    }

    @Test
    void importReadsNoBodyUnlessDocumentIsKnownToBeLost() {
        var edit = new Update.Edit(List.of(AttributeEdit.ofUpsert("_import", "1")), null);
        var request = new Request.Write(KEY, edit, Condition.EXISTS);
        var healLink = scenario.cutLink();
        flipBits(eastNodes, BODY);

        assertThat(scenario.executeRequest(EAST, request)).isInstanceOf(Response.Written.class);
        assertThat(hasError(getDocument(EAST), ErrorCode.DATA_LOST)).isTrue();
        assertThat(hasError(scenario.executeRequest(EAST, request), ErrorCode.DATA_LOST))
                .isTrue();

        healLink.run();
        scenario.waitUntilQuiescent();
        assertThat(readBody(EAST)).isEqualTo(BODY);
    }

    @ParameterizedTest
    @ValueSource(strings = {KEY_TEXT, BODY})
    void writeReplacesLostDocument(String target) {
        scenario.cutLink();
        flipBits(eastNodes, target);
        assertThat(hasError(scenario.executeRequest(EAST, new Request.Lock(KEY, 1000)), ErrorCode.DATA_LOST))
                .isTrue();

        putDocument(EAST, NEW_BODY);

        assertThat(readBody(EAST)).isEqualTo(NEW_BODY);
        assertThat(hasError(acceptLoss(), ErrorCode.INVALID)).isTrue();
        scenario.waitUntil(() ->
                listReplicas().stream().allMatch(replica -> getStatus(replica).damagedRecordCount() == 0));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsLoserOfDamagedWinner(boolean isLost) {
        var healLink = scenario.cutLink();
        putDocument(WEST, "loser");
        putDocument(EAST, NEW_BODY);
        restartEast();
        // The lock keeps west from storing, and so from supplying, the winner.
        assertThat(scenario.executeRequest(WEST, new Request.Lock(KEY, 30_000)))
                .isInstanceOf(Response.LockGranted.class);
        flipBits(isLost ? eastNodes : List.of(getLeader().node()), NEW_BODY);

        healLink.run();
        scenario.waitUntil(() -> getLeader().getQueries().getStatus().conflictCount() == 1);

        WinnerContent winner = getLeader().listConflicts().getFirst().winnerContent();
        assertThat(winner.state()).isEqualTo(isLost ? WinnerContent.State.UNAVAILABLE : WinnerContent.State.PRESENT);
        assertThat(winner.content().body()).asString(ISO_8859_1).isEqualTo(isLost ? "" : NEW_BODY);
    }

    @Test
    void defersReplicatedWriteUntilLostMetadataIsReplaced() {
        flipBits(eastNodes, KEY_TEXT);
        putDocument(WEST, NEW_BODY);
        assertThat(hasError(getDocument(EAST), ErrorCode.DATA_LOST)).isTrue();
        assertThat(getLeader().getQueries().getStatus().deferredCount()).isOne();
        assertThat(getStatus(getLeader()).lostDocuments().getFirst().key()).isEqualTo(KEY);

        assertLossIsRefused("holds an intact copy");
        deleteDocument();
        scenario.waitUntilQuiescent();

        assertThat(((Response.Found) getDocument(WEST)).document().metadata().deleted())
                .isTrue();
        assertThat(getLeader().listConflicts())
                .extracting(conflict -> new String(conflict.loserContent().body(), ISO_8859_1))
                .containsExactly(NEW_BODY);
    }

    @ParameterizedTest
    @ValueSource(strings = {KEY_TEXT, BODY})
    void scansPassLostDocumentAndNameIt(String target) throws IOException {
        IntStream.range(0, 40).forEach(index -> scenario.putDocument(EAST, index));
        scheduler.runFor(SETTLING_DURATION);
        // Without its files, the feed scans.
        for (SimulatedNode node : eastNodes) {
            var changeDisk = node.getDisks().engine().changeDisk();
            for (String name : changeDisk.listFiles()) {
                changeDisk.deleteFile(name);
            }
            changeDisk.syncDirectory();
        }
        restartEast();
        var expectedKeys =
                getLeader().listDocuments().stream().map(Document::key).toList();
        scenario.cutLink();
        loseDocument(target);
        var queries = getLeader().getQueries();
        var scannedKeys = new ArrayList<Key>();
        var feedKeys = new ArrayList<Key>();

        for (var page = new ScanPage(List.of(), ScanOrder.START); page.nextPosition() != ScanOrder.END; ) {
            page = queries.scanDocuments(page.nextPosition(), 100);
            page.documents().forEach(document -> scannedKeys.add(document.key()));
            page.lostRecords().forEach(lost -> scannedKeys.add(lost.key()));
        }
        for (var page = new ChangePage(List.of(), ChangeCursor.START, true); page.hasMore(); ) {
            page = queries.readChanges(page.nextCursor(), 100);
            page.changes().forEach(change -> feedKeys.add(change.key()));
            page.lostRecords().forEach(lost -> feedKeys.add(lost.key()));
        }

        assertThat(scannedKeys).isEqualTo(expectedKeys);
        assertThat(feedKeys).isEqualTo(expectedKeys);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void sitesConvergeAfterLostMetadataIsReplaced(boolean isDelete) {
        putDocument(WEST, BODY);
        restartEast();
        var healLink = scenario.cutLink();
        loseDocument(KEY_TEXT);

        if (isDelete) {
            deleteDocument();
        } else {
            putDocument(EAST, NEW_BODY);
        }
        healLink.run();

        assertSitesConverge();
    }

    @ParameterizedTest
    @CsvSource({KEY_TEXT + ", false", BODY + ", true"})
    void mergeWithRestoredSitePassesLostDocument(String target, boolean isLostAtRestoredSite) {
        var westNodes = cluster.getNodes(WEST);
        var backups = westNodes.stream()
                .map(node -> node.getDisks().copyDurableState(scheduler.getRandom()))
                .toList();
        putDocument(EAST, BODY);
        putDocument(WEST, BODY);
        restartEast();
        IntStream.range(0, westNodes.size())
                .forEach(index -> westNodes.get(index).replaceDisks(backups.get(index)));
        loseDocument(target);

        westNodes.forEach(SimulatedNode::startProcess);
        waitForMerge();

        assertThat(getStatus(getLeader()).lostDocuments().getFirst().key()).isEqualTo(KEY);
        assertThat(hasError(getDocument(WEST), ErrorCode.DATA_LOST)).isEqualTo(isLostAtRestoredSite);
        putDocument(EAST, NEW_BODY);
        assertSitesConverge();
    }

    @ParameterizedTest
    @EnumSource
    void replacementOfLostMetadataExceedsVersionInFuture(Site writingSite) {
        long stepNanos = Duration.ofDays(365).toNanos();
        List<SimulatedNode> nodes = cluster.getNodes(writingSite);
        nodes.forEach(SimulatedNode::cutPower);
        nodes.forEach(node -> node.stepClock(stepNanos));
        nodes.forEach(SimulatedNode::startProcess);
        putDocument(writingSite, BODY);
        nodes.forEach(node -> node.stepClock(-stepNanos));
        scheduler.runFor(SETTLING_DURATION.multipliedBy(2));
        var futureVersion =
                ((Response.Found) getDocument(EAST)).document().metadata().version();
        restartEast();
        var healLink = scenario.cutLink();
        loseDocument(KEY_TEXT);

        putDocument(EAST, NEW_BODY);
        healLink.run();

        assertSitesConverge();
        assertThat(((Response.Found) getDocument(WEST)).document().metadata().version())
                .isGreaterThan(futureVersion);
    }

    @Test
    void rebuildReplacesLostMetadata() {
        loseDocument(KEY_TEXT);

        var leader = getLeader();
        leader.process()
                .deliverInput(
                        leader.group().partition(),
                        _ -> LeaderRecovery.of(leader.partition())
                                .getOutboundHandshake()
                                .startRebuild(() -> {}));
        waitForMerge();

        assertThat(readBody(EAST)).isEqualTo(BODY);
        assertSitesConverge();
    }

    @Test
    void appliesReplicatedWriteAfterRepairOfMetadata() {
        flipBits(List.of(getLeader().node()), KEY_TEXT);

        putDocument(WEST, NEW_BODY);
        scenario.waitUntilQuiescent();

        assertThat(readBody(EAST)).isEqualTo(NEW_BODY);
        assertThat(getLeader().listConflicts()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsWriteThatInheritsDamagedAttributes(boolean hasIntactCopy) {
        String json = "\"the import of dock 7\"";
        var edit = new Update.Edit(List.of(AttributeEdit.ofUpsert("_import", json)), null);
        scenario.executeRequest(EAST, new Request.Write(KEY, edit, Condition.EXISTS));
        restartEast();
        scenario.cutLink();
        flipBits(
                listReplicas().stream()
                        .limit(hasIntactCopy ? 2 : 3)
                        .map(Replica::node)
                        .toList(),
                json);

        putDocument(EAST, NEW_BODY);
        assertThat(getLeader().hasIntactDocuments()).isFalse();
        scenario.waitUntil(() -> listReplicas().stream().allMatch(Replica::hasIntactDocuments));

        assertThat(readBody(EAST)).isEqualTo(NEW_BODY);
        assertThat(listReplicas())
                .map(replica -> replica.listDocuments()
                        .getFirst()
                        .metadata()
                        .localAttributes()
                        .findJson("_import"))
                .containsOnly(hasIntactCopy ? json : null);
    }

    @Test
    void refusesMetadataOfOlderIndexOrOtherHistory() {
        long position = ScanOrder.getPosition(KEY);
        var olderCopy = ReplicaRecovery.of(getLeader().partition()).getRecords().readMetadataCopy(position);
        putDocument(EAST, NEW_BODY);
        restartEast();
        var records = ReplicaRecovery.of(getLeader().partition()).getRecords();
        var currentCopy = records.readMetadataCopy(position);
        flipBits(eastNodes, KEY_TEXT);
        var repair = records.startRepair(position);
        repair.refreshDamage();

        repair.offerMetadata(olderCopy, true);
        repair.offerMetadata(currentCopy, false);
        repair.refreshDamage();
        assertThat(repair.getVersion()).isNull();

        repair.offerMetadata(currentCopy, true);
        repair.refreshDamage();
        assertThat(repair.getVersion())
                .isEqualTo(currentCopy.metadataByKey().get(KEY).version());
    }

    /** One copy of the body takes 6 s of the link. */
    private void damageLargeBodyBehindSlowLink() {
        byte[] padding = new byte[384 << 10];
        scheduler.getRandom().nextBytes(padding);
        putDocument(EAST, BODY + new String(padding, ISO_8859_1));
        restartEast();
        cluster.getNetwork().setCrossSiteBandwidth(64 << 10);
        flipBits(eastNodes, BODY);
        assertThat(getLeader().hasIntactDocuments()).isFalse();
    }

    private SimulatedNode isolateLastReplica() {
        var node = listReplicas().getLast().node();
        cluster.setFrameFilter((target, kind) -> target.equals(node.getId()) && kind == FrameKind.RAFT);
        return node;
    }

    /** Checks that every replica then holds the same document, with its body. */
    private void damageOthersAndSendSnapshot(SimulatedNode laggingNode) {
        var otherNodes = eastNodes.stream().filter(node -> node != laggingNode).toList();
        LogCompaction.compactLog(scenario, cluster.getGroup(EAST, KEY), otherNodes::contains);
        scheduler.runFor(SETTLING_DURATION);
        flipBits(otherNodes, KEY_TEXT);
        assertThat(getLeader().hasIntactDocuments()).isFalse();
        long commitIndex = getLeader().getRaftStatus().commitIndex();

        cluster.setFrameFilter((_, _) -> false);
        scenario.waitUntil(() -> findReplica(laggingNode).getRaftStatus().appliedIndex() >= commitIndex);
        scheduler.runFor(SETTLING_DURATION);

        assertThat(getDocument(EAST)).isInstanceOf(Response.Found.class);
        assertThat(readBody(EAST)).isEqualTo(BODY);
        scenario.waitUntil(() -> listReplicas().stream().allMatch(Replica::hasIntactDocuments));
        assertThat(listReplicas())
                .map(Replica::listDocuments)
                .containsOnly(getLeader().listDocuments());
    }

    private void importDocument() {
        var edit = new Update.Edit(List.of(AttributeEdit.ofUpsert("_import", "1")), null);
        assertThat(scenario.executeRequest(EAST, new Request.Write(KEY, edit, Condition.EXISTS)))
                .isInstanceOf(Response.Written.class);
    }

    private DocumentMetadata readMetadata() {
        return ((Response.Found) getDocument(EAST)).document().metadata();
    }

    private void restartEast() {
        restartSite(EAST);
    }

    /** Moves the documents out of memory, and lets the scrub's first pass end. */
    private void restartSite(Site site) {
        scheduler.runFor(SETTLING_DURATION);
        cluster.getNodes(site).forEach(SimulatedNode::cutPower);
        cluster.getNodes(site).forEach(SimulatedNode::startProcess);
        scheduler.runFor(SETTLING_DURATION);
    }

    private void waitForRepairWithoutLoss(Replica replica) {
        scenario.waitUntil(() -> {
            assertThat(getStatus(replica).lostDocuments()).isEmpty();
            return replica.hasIntactDocuments();
        });
    }

    private void assertLossIsRefused(String expectedMessage) {
        assertThat(acceptLoss())
                .isInstanceOfSatisfying(
                        Response.Failure.class,
                        failure -> assertThat(failure.message()).contains(expectedMessage));
    }

    private void deleteDocument() {
        assertThat(scenario.executeRequest(EAST, new Request.Write(KEY, new Update.Delete(), Condition.NONE)))
                .isInstanceOf(Response.Written.class);
    }

    private void waitForMerge() {
        scenario.waitUntil(() -> getLeader().getQueries().getStatus().recoveryState() != RecoveryState.NONE);
        scenario.waitUntil(() -> getLeader().getQueries().getStatus().recoveryState() == RecoveryState.NONE);
    }

    private void assertSitesConverge() {
        scenario.waitUntilQuiescent();
        var east = ((Response.Found) getDocument(EAST)).document();
        var west = ((Response.Found) getDocument(WEST)).document();
        assertThat(east.metadata().version()).isEqualTo(west.metadata().version());
        assertThat(east.metadata().vector()).isEqualTo(west.metadata().vector());
        assertThat(east.content()).isEqualTo(west.content());
    }

    private void loseDocument(String target) {
        flipBits(eastNodes, target);
        assertThat(hasError(getDocument(EAST), ErrorCode.DATA_LOST)).isTrue();
    }

    private static void flipBits(List<SimulatedNode> nodes, String target) {
        nodes.forEach(node -> flipBit(node, target));
    }

    private static void flipBit(SimulatedNode node, String target) {
        boolean isInSegment = node.getDisks().engine().segmentDisk().damageRecords(target);
        boolean isInLog = node.getDisks().walDisk().damageRecords(target);
        assertThat(isInSegment || isInLog).isTrue();
    }

    private Response acceptLoss() {
        var response = new AtomicReference<Response>();
        var leader = getLeader();
        leader.process()
                .deliverInput(
                        leader.group().partition(),
                        _ -> LeaderRecovery.acceptLoss(leader.partition(), KEY, response::set));
        scenario.waitUntil(() -> response.get() != null);
        return response.get();
    }

    private void putDocument(Site site, String body) {
        var write = new Request.Write(KEY, new Update.Put(0, body.getBytes(ISO_8859_1)), Condition.NONE);
        assertThat(scenario.executeRequest(site, write)).isInstanceOf(Response.Written.class);
    }

    private Response getDocument(Site site) {
        return scenario.executeRequest(site, new Request.Get(KEY, true));
    }

    private String readBody(Site site) {
        return new String(
                ((Response.Found) getDocument(site)).document().content().body(), ISO_8859_1);
    }

    private Replica getLeader() {
        var group = cluster.getGroup(EAST, KEY);
        scenario.waitUntil(() -> cluster.findLeader(group).isPresent());
        return cluster.findLeader(group).orElseThrow();
    }

    /** Returns the leader first. */
    private List<Replica> listReplicas() {
        return cluster.listReplicas(getLeader().group()).stream()
                .sorted(Comparator.comparing(replica -> !replica.partition().isLeader()))
                .toList();
    }

    private Replica findReplica(SimulatedNode node) {
        return cluster.listReplicas(cluster.getGroup(EAST, KEY)).stream()
                .filter(replica -> replica.node() == node)
                .findFirst()
                .orElseThrow();
    }

    private static RepairStatus getStatus(Replica replica) {
        return replica.getShard().getRecordRepairer().getStatus();
    }
}
