package io.twinsite.shard.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Content;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.model.NodeClock;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.Partition;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ConflictFilter;
import io.twinsite.partition.api.ConflictPage;
import io.twinsite.partition.api.PartitionQueries;
import io.twinsite.partition.api.PartitionStatus;
import io.twinsite.partition.api.RecoveryState;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.compression.BodyDecoder;
import io.twinsite.partition.compression.CompressionSettings;
import io.twinsite.partition.compression.DictionaryRegistry;
import io.twinsite.partition.shard.ShardContext;
import io.twinsite.partition.shard.SiteTime;
import io.twinsite.partition.state.Table;
import io.twinsite.raft.ReadIndexCallback;
import io.twinsite.raft.ReplicatedLog;
import io.twinsite.recovery.LeaderRecovery;
import io.twinsite.recovery.ReplicaRecovery;
import io.twinsite.replicator.Replicator;
import io.twinsite.replicator.api.TargetStore;
import io.twinsite.scheduler.MemoryBudget;
import io.twinsite.shard.space.InboundThrottle;
import io.twinsite.storage.DocumentTable;
import io.twinsite.storage.EngineOptions;
import io.twinsite.storage.memory.MemoryEngine;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** One site's partition and replicator, over a Raft log that commits a turn after each proposal. */
final class PartitionHost implements NodeClock, ReplicatedLog, SiteTime {
    private static final long EPOCH_NANOS = 1_800_000_000_000_000_000L;
    private static final int REMOTE_NODE = 1;
    private static final CompressionSettings COMPRESSION = new CompressionSettings(
            256, 4096, Duration.ofMinutes(5), CompressionSettings.DEFAULTS.dictionaryLifetime());
    /** Makes every body long enough to be compressed, so that recovery must also restore the dictionaries. */
    private static final String BODY_PREFIX =
            "state=IN_TRANSIT origin=Rotterdam destination=Chicago carrier=Vireo body=";

    final ArrayDeque<byte[]> outgoingFrames = new ArrayDeque<>();
    /** The acknowledged writes that this site's disks have not forgotten. */
    final List<AcknowledgedWrite> survivingWrites = new ArrayList<>();

    long clockOffsetNanos;
    boolean isSiteTimeConfirmed;
    boolean linkStalled;

    /** While false, this site answers handshakes but starts none. */
    boolean isRemoteLeaderKnown = true;

    private final PartitionPair pair;
    private final Site site;
    private final ArrayDeque<byte[]> proposals = new ArrayDeque<>();
    private final ArrayDeque<ReadIndexCallback> readCallbacks = new ArrayDeque<>();
    private MemoryEngine engine = createEmptyBackup().engine();
    private ShardContext context;
    private Partition partition;
    private Replicator replicator;
    private long recoveryEpoch;
    private long restartNanos;
    private boolean hasGroupRestarted;
    private boolean isProofRequired;
    private long recordedSequence;

    /** A null {@code body} means a delete. */
    record AcknowledgedWrite(Key key, Version version, String body) {}

    record Backup(MemoryEngine engine, List<AcknowledgedWrite> writes) {}

    record ReplicatedState(Version version, VersionVector vector, boolean deleted, String body) {}

    PartitionHost(PartitionPair pair, Site site) {
        this.pair = pair;
        this.site = site;
        startProcess();
    }

    static Backup createEmptyBackup() {
        return new Backup(new MemoryEngine(EngineOptions.createDefault(1, 1)), List.of());
    }

    static String decodeBody(Content content) {
        return new String(content.body(), StandardCharsets.UTF_8).replace(BODY_PREFIX, "");
    }

    @Override
    public long getWallNanos() {
        return EPOCH_NANOS + pair.nowNanos + clockOffsetNanos;
    }

    @Override
    public long getNanos() {
        return getWallNanos();
    }

    @Override
    public boolean isConfirmed() {
        return isSiteTimeConfirmed;
    }

    @Override
    public long getMonotonicNanos() {
        return pair.nowNanos;
    }

    @Override
    public long propose(byte[] payload, int length) {
        proposals.add(payload);
        return partition.getAppliedIndex() + proposals.size();
    }

    @Override
    public void requestReadIndex(ReadIndexCallback callback) {
        readCallbacks.add(callback);
    }

    @Override
    public long getRecoveryEpoch() {
        return recoveryEpoch;
    }

    @Override
    public long getMillisSinceFirstLeader() {
        return hasGroupRestarted ? TimeUnit.NANOSECONDS.toMillis(pair.nowNanos - restartNanos) : Long.MAX_VALUE;
    }

    @Override
    public boolean isHistoryUnconfirmed() {
        return hasGroupRestarted;
    }

    @Override
    public boolean isProofRequired() {
        return isProofRequired;
    }

    Partition getPartition() {
        return partition;
    }

    PartitionStatus getStatus() {
        return partition.getQueries().getStatus();
    }

    boolean isIdle() {
        PartitionStatus status = getStatus();
        return replicator.getStatus().outbound().streams().isEmpty()
                && status.trimmedSequence() == status.lastSequence()
                && status.deferredCount() == 0
                && status.missingBodyCount() == 0
                && status.recoveryState() == RecoveryState.NONE;
    }

    long getLagMillis() {
        return replicator.getStatus().outbound().streams().getFirst().lagMillis();
    }

    long getStreamId() {
        return LeaderRecovery.of(partition).getOutboundHandshake().getIdentity().getStreamId();
    }

    void writeDocument(String key, String body) {
        Update update = body == null
                ? new Update.Delete()
                : new Update.Put(0, (BODY_PREFIX + body).getBytes(StandardCharsets.UTF_8));
        partition.submit(new Request.Write(Key.of(key), update, Condition.NONE), _ -> {});
    }

    /** Returns a list that receives the answer: a body, an error code or the name of the response's type. */
    List<String> submitRequest(Request request) {
        var answers = new ArrayList<String>();
        partition.submit(request, response -> answers.add(describeResponse(response)));
        return answers;
    }

    private static String describeResponse(Response response) {
        return switch (response) {
            case Response.Found found -> decodeBody(found.document().content());
            case Response.Failure failure -> failure.code().name();
            default -> response.getClass().getSimpleName();
        };
    }

    /** Sets a local attribute, and returns the CAS that this gives the document. */
    long importDocument(String key) {
        var edit = new Update.Edit(List.of(AttributeEdit.ofUpsert("_import", "1")), null);
        List<String> answers = submitRequest(new Request.Write(Key.of(key), edit, Condition.EXISTS));
        pair.advanceTime(Duration.ofMillis(200));
        assertThat(answers).containsExactly("Written");
        return getCas(key);
    }

    /** Displaces the feed's retained changes, which survive restarts, with writes of at least 5 bytes each. */
    void evictChanges() {
        for (int index = 0; index < pair.storeSettings.changeFeedBytes() / 4; index++) {
            writeDocument("filler", "filler");
        }
        pair.waitUntilConverged();
    }

    long getCas(String key) {
        return getDocumentTable().getMetadata(Key.of(key)).cas();
    }

    void lockDocument(String key, Duration duration) {
        partition.submit(new Request.Lock(Key.of(key), duration.toMillis()), _ -> {});
    }

    boolean startRebuild() {
        return LeaderRecovery.of(partition).getOutboundHandshake().startRebuild(() -> {});
    }

    Map<String, ReplicatedState> readDocuments() {
        var documents = new TreeMap<String, ReplicatedState>();
        for (Document document : partition.getQueries().scanDocuments(0, 10_000).documents()) {
            DocumentMetadata metadata = document.metadata();
            documents.put(
                    document.key().toString(),
                    new ReplicatedState(
                            metadata.version(), metadata.vector(), metadata.deleted(), decodeBody(document.content())));
        }
        return documents;
    }

    List<ConflictRecord> listConflicts() {
        return partition.getQueries().listConflicts(ConflictFilter.ALL, null, 10_000).items().stream()
                .map(ConflictPage.Item::conflict)
                .toList();
    }

    /** Returns the engine's documents, for changes that bypass the partition. */
    DocumentTable getDocumentTable() {
        return engine.getPartition(0).getDocuments();
    }

    void receiveFrame(byte[] frame) {
        replicator.receive(REMOTE_NODE, frame, 0, frame.length);
    }

    void runTurn() {
        commitProposals(pair.random.nextInt(4) == 0 ? 0 : proposals.size());
        completeReads(true);
        context.tick();
        replicator.tick();
        replicator.flush();
        context.flush();
    }

    /** Runs {@code onCacheMiss} during the next read of each value that the engine's store holds now. */
    void evictStoredValues(Runnable onCacheMiss) {
        flushEngine();
        engine.getStore().evictValues(_ -> onCacheMiss.run());
    }

    void flushEngine() {
        engine.flushShards();
    }

    Backup createBackup() {
        flushEngine();
        return new Backup(engine.copyDurableState(), List.copyOf(survivingWrites));
    }

    void restoreBackup(Backup backup) {
        hasGroupRestarted = true;
        restartNanos = pair.nowNanos;
        startLeadership(backup);
    }

    /** Starts a new Raft history on empty disks. */
    void wipeDisks() {
        isProofRequired = true;
        restoreBackup(createEmptyBackup());
    }

    void serveEmpty() {
        LeaderRecovery.of(partition).getOutboundHandshake().serveEmpty(() -> {});
    }

    private void startLeadership(Backup backup) {
        partition.onLeadershipLost();
        completeReads(false);
        proposals.clear();
        replicator.close();
        context.getDictionaries().close();
        engine = backup.engine().copyDurableState();
        survivingWrites.clear();
        survivingWrites.addAll(backup.writes());
        startProcess();
    }

    /** Starts a new leadership, in which a random prefix of the uncommitted entries survives. */
    void failOver() {
        commitProposals(pair.random.nextInt(proposals.size() + 1));
        hasGroupRestarted = false;
        startLeadership(createBackup());
    }

    void forceRecovery() {
        recoveryEpoch++;
        failOver();
    }

    private void startProcess() {
        context = new ShardContext(
                site,
                this,
                pair.random,
                pair.storeSettings,
                engine.getShard(0),
                new DictionaryRegistry(COMPRESSION, Runnable::run),
                _ -> recordCommittedWrites());
        context.setSiteTime(this);
        replicator = new Replicator(
                site,
                1,
                pair.replicatorSettings,
                this,
                context.getScheduler(),
                MemoryBudget.createRoot("stream", 256 << 20),
                pair.random,
                (_, buffer, length) -> outgoingFrames.add(Arrays.copyOf(buffer, length)),
                _ -> isRemoteLeaderKnown ? REMOTE_NODE : 0);
        partition = new Partition(0, context, this, ReplicaRecovery::new);
        recordedSequence = getStatus().lastSequence();
        partition.apply(partition.getAppliedIndex() + 1, new byte[0], 0);
        partition.onLeadershipAcquired(partition.getAppliedIndex());
        TargetStore target = new PartitionTargetStore(partition, () -> true, InboundThrottle.NONE);
        replicator.startPartition(0, new PartitionChangeSource(partition), target);
    }

    // Reading the log also finds the deferred writes applied after their client's leader has gone.
    private void recordCommittedWrites() {
        var decoder = new BodyDecoder(
                context.getDictionaries(),
                context.getCompressor(),
                engine.getPartition(0).getTable(Table.DICTIONARIES.getId()));
        for (Mutation mutation : partition.getOutboundStream().readMutations(recordedSequence + 1, Integer.MAX_VALUE)) {
            recordedSequence = mutation.sequence();
            if (mutation.kind().isWrite()) {
                var write = new AcknowledgedWrite(
                        mutation.key(),
                        mutation.version(),
                        mutation.kind().isTombstone() ? null : decodeBody(decoder.decodeContent(mutation.content())));
                survivingWrites.add(write);
                pair.allWrites.add(write);
            }
        }
        replicator.onMutationsCommitted(0);
    }

    private void commitProposals(int count) {
        for (int remaining = count; remaining > 0; remaining--) {
            byte[] payload = proposals.removeFirst();
            partition.apply(partition.getAppliedIndex() + 1, payload, payload.length);
        }
    }

    private void completeReads(boolean isConfirmed) {
        for (int remaining = readCallbacks.size(); remaining > 0; remaining--) {
            readCallbacks.removeFirst().onReadIndex(isConfirmed);
        }
    }

    PartitionQueries getQueries() {
        return partition.getQueries();
    }
}
