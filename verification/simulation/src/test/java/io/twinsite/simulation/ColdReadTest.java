package io.twinsite.simulation;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;
import static io.twinsite.simulation.ScenarioCluster.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.model.MutationView;
import io.twinsite.model.Resolution;
import io.twinsite.model.Site;
import io.twinsite.model.StreamOffer;
import io.twinsite.model.StreamPosition;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ConflictFilter;
import io.twinsite.partition.api.PartitionQueries;
import io.twinsite.partition.api.PartitionStatus;
import io.twinsite.partition.api.RecoveryState;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.api.Verdict;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.recovery.LeaderRecovery;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.NodeDisks;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import io.twinsite.storage.PendingLoads;
import io.twinsite.storage.ReadScope;
import io.twinsite.storage.ScanOrder;
import io.twinsite.storage.memory.MemoryEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs each kind of bulk work with empty page caches. A test fails with the stack of any read that blocks a shard. */
class ColdReadTest {
    private static final int DOCUMENT_COUNT = 400;
    private static final int IMPORT_COUNT = 24;

    private static final Duration TOMBSTONE_RETENTION = Duration.ofSeconds(60);
    private static final int CHANGE_FEED_BYTES = 1 << 10;

    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(StoreSettings.DEFAULTS
            .withRetentions(TOMBSTONE_RETENTION, null)
            .withMemoryBudgets(StoreSettings.DEFAULTS.maxPendingBytes(), CHANGE_FEED_BYTES));

    private final SimulatedCluster cluster = scenario.getCluster();

    @AfterEach
    void assertOnlyBackgroundReads() throws Throwable {
        List<Throwable> blockingReads = takeBlockingReads();
        if (!blockingReads.isEmpty()) {
            throw blockingReads.getFirst();
        }
        assertThat(listEnvironments())
                .anyMatch(environment -> environment.getBackgroundReads().getCount() > 0);
    }

    @Test
    void replaysConflictingBacklogs() {
        Runnable healLink = createConflictingBacklogs();

        evictPages();
        healLink.run();

        waitUntilTotal(EAST, PartitionStatus::checkpoint, sumStatuses(WEST, PartitionStatus::lastSequence));
        waitUntilTotal(WEST, PartitionStatus::conflictCount, DOCUMENT_COUNT);
    }

    @Test
    void readsNothingForUpsertItsReplicationAndBothImports() {
        IntStream.range(0, IMPORT_COUNT).forEach(index -> scenario.putDocument(WEST, index));
        importDocuments("1");
        evictAllDocuments();
        long readCount = countBackgroundReads();

        IntStream.range(0, IMPORT_COUNT).forEach(index -> executeWrite(EAST, scenario.createPut(index)));
        waitForReplication();
        assertThat(countBackgroundReads()).isEqualTo(readCount);
        assertThat(takeBlockingReads()).isEmpty();

        importDocuments("2");
        readCount = countBackgroundReads();
        var found = (Response.Found) scenario.getDocument(WEST, 0);
        assertThat(countBackgroundReads()).isGreaterThan(readCount);
        assertThat(found.document().metadata().version().site()).isEqualTo(EAST);
        assertThat(found.document().metadata().localAttributes().findJson("_import"))
                .isEqualTo("2");
    }

    @Test
    void readsNothingForUpsertOfDeletedDocumentAndItsReplication() {
        putDocuments(WEST);
        executeWrite(WEST, new Request.Write(createKey(0), new Update.Delete(), Condition.NONE));
        waitForReplication();
        evictAllDocuments();
        long readCount = countBackgroundReads();

        executeWrite(EAST, scenario.createPut(0));
        waitForReplication();

        assertThat(countBackgroundReads()).isEqualTo(readCount);
        assertThat(scenario.getDocument(WEST, 0)).isInstanceOf(Response.Found.class);
        assertThat(scenario.getDocument(WEST, 1)).isInstanceOf(Response.Found.class);
        assertThat(sumStatuses(WEST, PartitionStatus::documentCount)).isEqualTo(DOCUMENT_COUNT);
    }

    @Test
    void readsNoContentForImportBehindUncommittedImport() {
        putDocuments(EAST);
        evictAllDocuments();
        var edit = new Update.Edit(List.of(AttributeEdit.ofUpsert("_import", "1")), null);
        var request = new Request.Write(createKey(0), edit, Condition.NONE);
        Replica leader =
                cluster.findLeader(cluster.getGroup(EAST, request.key())).orElseThrow();
        var responses = new ArrayList<Response>();

        leader.process().deliverInput(leader.group().partition(), shard -> {
            shard.submitRequest(request, responses::add);
            shard.submitRequest(request, responses::add);
        });

        scenario.waitUntil(() -> responses.size() == 2);
        assertThat(responses).hasOnlyElementsOfType(Response.Written.class);
    }

    @Test
    void refusesSwapOfLoserWhoseDocumentWasNotPrefetched() {
        putDocuments(WEST);
        evictAllDocuments();
        Key key = createKey(0);
        var stream = cluster.findLeader(cluster.getGroup(WEST, key))
                .orElseThrow()
                .partition()
                .getInboundStream();
        var version = new Version(1, EAST);
        var loser = new Mutation(
                stream.getAcceptedSequence() + 1,
                Mutation.Kind.PUT,
                key,
                version,
                VersionVector.EMPTY.withVersion(version),
                Content.EMPTY,
                0);

        assertThat(stream.compareAndSwap(
                        MutationView.of(loser),
                        stream.readMetadata(MutationView.of(loser)).cas(),
                        Resolution.LOST))
                .isFalse();

        assertThat(scenario.getDocument(WEST, 0)).isInstanceOf(Response.Found.class);
    }

    /** The index does not answer for a document of this size. */
    @Test
    void reportsSentinelForLargeDocumentThatWasNotPrefetched() {
        putDocuments(WEST);
        Key key = createKey(0);
        byte[] body = new byte[8 << 10];
        cluster.getScheduler().getRandom().nextBytes(body);
        executeWrite(WEST, new Request.Write(key, new Update.Put(0, body), Condition.NONE));
        evictAllDocuments();
        var stream = cluster.findLeader(cluster.getGroup(WEST, key))
                .orElseThrow()
                .partition()
                .getInboundStream();
        var write = new Mutation(1, Mutation.Kind.PUT, key, Version.NONE, VersionVector.EMPTY, Content.EMPTY, 0);

        assertThat(stream.readMetadata(MutationView.of(write)).cas()).isEqualTo(Condition.LOCK_SENTINEL);

        assertThat(scenario.getDocument(WEST, 1)).isInstanceOf(Response.Found.class);
    }

    @Test
    void appliesFragmentedBatch() {
        putDocuments(EAST);
        Runnable healLink = scenario.cutLink();
        byte[] body = new byte[100 << 10];
        cluster.getScheduler().getRandom().nextBytes(body);
        scenario.executeRequest(EAST, new Request.Write(createKey(0), new Update.Put(0, body), Condition.NONE));

        evictPages();
        healLink.run();

        waitUntilTotal(WEST, PartitionStatus::checkpoint, sumStatuses(EAST, PartitionStatus::lastSequence));
    }

    @Test
    void sendsSnapshotsToEmptyNode() {
        putDocuments(EAST);
        SimulatedNode node = cluster.getNodes(EAST).getFirst();
        node.cutPower();
        node.replaceDisks(NodeDisks.createEmpty(cluster.getSettings()));

        evictPages();
        node.startProcess();

        scenario.waitUntil(() -> DOCUMENT_COUNT
                == listGroups(EAST)
                        .flatMap(group -> cluster.listReplicas(group).stream())
                        .filter(replica -> replica.node() == node)
                        .mapToLong(replica -> getStatus(replica).documentCount())
                        .sum());
    }

    @Test
    void rebuildsSite() {
        putDocuments(EAST);

        evictPages();
        listLeaders(WEST)
                .forEach(leader -> leader.process()
                        .deliverInput(
                                leader.group().partition(),
                                _ -> assertThat(LeaderRecovery.of(leader.partition())
                                                .getOutboundHandshake()
                                                .startRebuild(() -> {}))
                                        .isTrue()));

        scenario.waitUntil(() -> sumStatuses(WEST, PartitionStatus::checkpoint) > 2 * DOCUMENT_COUNT
                && listLeaders(WEST).allMatch(leader -> getStatus(leader).recoveryState() == RecoveryState.NONE));
    }

    /** The second offer has trimmed beyond the checkpoint, so west reads the end of the stream that the first replaced. */
    @Test
    void answersOfferOfCopyFromReplacedStream() {
        putDocuments(EAST);
        waitForReplication();
        var _ = scenario.cutLink();
        Replica leader = listLeaders(WEST).findFirst().orElseThrow();
        long checkpoint = getStatus(leader).checkpoint();
        long generationStep = 1L << Integer.SIZE;
        long branchId = 100 * generationStep;
        openStream(leader, new StreamOffer(generationStep, StreamOffer.INITIAL_STREAM_ID, branchId, 0, 0));

        evictPages();
        StreamPosition position = openStream(
                leader,
                new StreamOffer(2 * generationStep, StreamOffer.INITIAL_STREAM_ID, branchId, checkpoint, checkpoint));

        assertThat(position.checkpoint()).isPositive().isEqualTo(checkpoint);
    }

    private StreamPosition openStream(Replica leader, StreamOffer offer) {
        var position = new AtomicReference<StreamPosition>();
        leader.process()
                .deliverInput(
                        leader.group().partition(),
                        _ -> LeaderRecovery.of(leader.partition())
                                .getInboundHandshake()
                                .openStream(offer, position::set));
        scenario.waitUntil(() -> position.get() != null);
        return position.get();
    }

    @Test
    void purgesTombstones() {
        putDocuments(EAST);
        IntStream.range(0, DOCUMENT_COUNT)
                .forEach(index -> scenario.executeRequest(
                        EAST, new Request.Write(createKey(index), new Update.Delete(), Condition.NONE)));
        // These seal the tombstones' segment.
        IntStream.range(DOCUMENT_COUNT, DOCUMENT_COUNT + 32).forEach(index -> scenario.putDocument(EAST, index));

        evictPages();
        assertThat(sumStatuses(EAST, PartitionStatus::tombstoneCount)).isEqualTo(DOCUMENT_COUNT);
        cluster.getScheduler().runFor(TOMBSTONE_RETENTION);

        waitUntilTotal(EAST, PartitionStatus::tombstoneCount, 0);
    }

    @Test
    void purgesConflicts() {
        createConflicts();

        evictPages();
        listLeaders(WEST)
                .forEach(leader -> leader.process()
                        .deliverInput(
                                leader.group().partition(),
                                _ -> leader.partition().purgeConflicts(ConflictFilter.ALL, _ -> {})));

        waitUntilTotal(WEST, PartitionStatus::conflictCount, 0);
    }

    @Test
    void drainsLongAndShortLockQueues() {
        putDocuments(EAST);
        int[] queueLengths = {100, 3};
        for (int index = 0; index < queueLengths.length; index++) {
            scenario.executeRequest(EAST, new Request.Lock(createKey(index), 30_000));
            for (int count = 0; count < queueLengths[index]; count++) {
                scenario.putDocument(WEST, index);
            }
        }

        evictPages();
        assertThat(sumStatuses(EAST, PartitionStatus::deferredCount))
                .isEqualTo(IntStream.of(queueLengths).sum());

        waitUntilTotal(EAST, PartitionStatus::deferredCount, 0);
    }

    @Test
    void answersQueries() {
        createConflicts();
        Replica leader = listLeaders(WEST).findFirst().orElseThrow();
        var conflict = leader.partition()
                .getQueries()
                .listConflicts(ConflictFilter.ALL, null, 1)
                .items()
                .getFirst()
                .conflict();
        int documentCount = (int) getStatus(leader).documentCount();

        assertThat(queryCold(leader, queries -> queries.listConflicts(ConflictFilter.ALL, null, DOCUMENT_COUNT))
                        .items())
                .hasSize(documentCount);
        assertThat(queryCold(leader, queries -> queries.scanDocuments(ScanOrder.START, DOCUMENT_COUNT))
                        .documents())
                .isNotEmpty();
        assertThat(queryCold(leader, queries -> queries.readChanges(ChangeCursor.START, DOCUMENT_COUNT))
                        .changes())
                .isNotEmpty();
        Verdict verdict =
                queryCold(leader, queries -> queries.findLocalVerdict(conflict.key(), conflict.winnerVersion()));
        assertThat(verdict).isEqualTo(Verdict.PENDING);
    }

    /** Shows that {@code query} needs the disk and that this is detected, and then runs it without blocking. */
    private <T> T queryCold(Replica leader, Function<PartitionQueries, T> query) {
        PartitionQueries queries = leader.partition().getQueries();
        evictPages();
        assertThat(takeBlockingReads()).isEmpty();
        var _ = query.apply(queries);
        assertThat(takeBlockingReads()).isNotEmpty();

        evictPages();
        var loads = new PendingLoads();
        var result = new AtomicReference<T>();
        scenario.waitUntil(() -> {
            leader.process()
                    .deliverInput(
                            leader.group().partition(),
                            shard -> result.set(
                                    loads.tryRead(shard.getStoreContext().getStorage(), () -> query.apply(queries))));
            return result.get() != null;
        });
        return result.get();
    }

    /** Imports each document at both sites with empty page caches, and checks that this reads nothing. */
    private void importDocuments(String json) {
        waitForReplication();
        var casByKey = new HashMap<Key, Long>();
        listLeaders(EAST)
                .flatMap(leader -> leader.listDocuments().stream())
                .forEach(document ->
                        casByKey.put(document.key(), document.metadata().cas()));
        var _ = takeBlockingReads();
        evictAllDocuments();
        long readCount = countBackgroundReads();

        var edit = new Update.Edit(List.of(AttributeEdit.ofUpsert("_import", json)), null);
        for (Site site : Site.values()) {
            IntStream.range(0, IMPORT_COUNT)
                    .mapToObj(ScenarioCluster::createKey)
                    .forEach(key ->
                            executeWrite(site, new Request.Write(key, edit, Condition.ofCas(casByKey.get(key)))));
        }

        assertThat(countBackgroundReads()).isEqualTo(readCount);
        assertThat(takeBlockingReads()).isEmpty();
    }

    private void executeWrite(Site site, Request request) {
        assertThat(scenario.executeRequest(site, request)).isInstanceOf(Response.Written.class);
    }

    /** Lets the daily scrub seal the open segments first. */
    private void evictAllDocuments() {
        listEnvironments().forEach(environment -> environment.skipTime(Duration.ofDays(1)));
        evictPages();
    }

    // The test for quiescence would read every document.
    private void waitForReplication() {
        for (Site site : Site.values()) {
            waitUntilTotal(
                    site, PartitionStatus::checkpoint, sumStatuses(site.getPeer(), PartitionStatus::lastSequence));
        }
    }

    private long countBackgroundReads() {
        return listEnvironments().mapToLong(MemoryEnvironment::getLoadCount).sum();
    }

    private void createConflicts() {
        createConflictingBacklogs().run();
        waitUntilTotal(WEST, PartitionStatus::conflictCount, DOCUMENT_COUNT);
    }

    /** Returns the action that heals the link. */
    private Runnable createConflictingBacklogs() {
        Runnable healLink = scenario.cutLink();
        putDocuments(EAST);
        putDocuments(WEST);
        return healLink;
    }

    private void putDocuments(Site site) {
        IntStream.range(0, DOCUMENT_COUNT).forEach(index -> scenario.putDocument(site, index));
    }

    // As in the kernel's cache, no page is evicted within seconds of its last use.
    private void evictPages() {
        cluster.getScheduler().runFor(ReadScope.LOAD_RETENTION.multipliedBy(2));
        listEnvironments().forEach(MemoryEnvironment::evictPages);
    }

    private List<Throwable> takeBlockingReads() {
        return listEnvironments()
                .flatMap(environment -> environment.takeBlockingReads().stream())
                .toList();
    }

    private void waitUntilTotal(Site site, ToLongFunction<PartitionStatus> field, long expectedTotal) {
        scenario.waitUntil(() -> sumStatuses(site, field) == expectedTotal);
    }

    private long sumStatuses(Site site, ToLongFunction<PartitionStatus> field) {
        return listLeaders(site).map(ColdReadTest::getStatus).mapToLong(field).sum();
    }

    private Stream<MemoryEnvironment> listEnvironments() {
        return cluster.getNodes().stream()
                .map(SimulatedNode::getProcess)
                .filter(Objects::nonNull)
                .map(process -> process.getEngineEnvironment());
    }

    private Stream<Replica> listLeaders(Site site) {
        return listGroups(site).map(group -> cluster.findLeader(group).orElseThrow());
    }

    private Stream<GroupId> listGroups(Site site) {
        return cluster.getGroups().stream().filter(group -> group.site() == site);
    }

    private static PartitionStatus getStatus(Replica replica) {
        return replica.partition().getQueries().getStatus();
    }
}
