package io.twinsite.partition.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.ConflictRecord;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.partition.Partition;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ConflictFilter;
import io.twinsite.partition.api.PartitionQueries;
import io.twinsite.partition.api.PartitionStatus;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.compression.CompressionSettings;
import io.twinsite.partition.compression.DictionaryRegistry;
import io.twinsite.partition.proposal.Replies;
import io.twinsite.partition.shard.ShardContext;
import io.twinsite.partition.shard.SiteTime;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.partition.state.Effect;
import io.twinsite.partition.state.EntryCodec;
import io.twinsite.partition.state.PartitionHeader;
import io.twinsite.storage.EngineOptions;
import io.twinsite.storage.memory.MemoryEngine;
import io.twinsite.storage.memory.MemoryKeyValueStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** One partition at one site: a leader and a follower, each with its own engine and clock, over a {@link FakeLog}. */
public final class TestSite {
    public static final StoreSettings SETTINGS = StoreSettings.DEFAULTS.withMemoryBudgets(64 << 20, 4096);
    public static final Duration LOCK_DURATION = Duration.ofSeconds(30);

    private static final CompressionSettings COMPRESSION = new CompressionSettings(
            1024, 16 << 10, Duration.ofSeconds(10), CompressionSettings.DEFAULTS.dictionaryLifetime());
    private static final Duration TICK_INTERVAL = Duration.ofMillis(100);

    private final Site site;
    private final StoreSettings settings;
    private final SplittableRandom random = new SplittableRandom(1);
    private final FakeLog log = new FakeLog();
    private Replica leader;
    private Replica follower;
    private boolean isTimeConfirmed;
    private boolean hasHeardOtherSite = true;
    private int processCount;

    private final class Replica implements SiteTime {
        final FakeClock clock;
        final MemoryEngine engine;
        final ShardContext context;
        final Partition partition;
        final List<Reply> replies = new ArrayList<>();
        long appliedIndex;

        Replica(FakeClock clock, MemoryEngine engine) {
            this.clock = clock;
            this.engine = engine;
            clock.startProcess();
            context = new ShardContext(
                    site,
                    clock,
                    random,
                    settings,
                    engine.getShard(0),
                    new DictionaryRegistry(COMPRESSION, Runnable::run),
                    unused -> {});
            context.setSiteTime(this);
            context.getDeferredReplies()
                    .connectToSite(
                            ++processCount,
                            (long) processCount << Integer.SIZE,
                            (_, address, response) -> (this == leader ? follower : leader)
                                    .context
                                    .getDeferredReplies()
                                    .completeWaiter(address.waiterId(), response));
            partition = new Partition(0, context, log, (_, _) -> new HealthyReplicaHooks());
            appliedIndex = partition.getAppliedIndex();
        }

        @Override
        public long getNanos() {
            return clock.getWallNanos();
        }

        @Override
        public boolean isConfirmed() {
            return isTimeConfirmed;
        }

        @Override
        public long getPurgeNanos() {
            return hasHeardOtherSite ? getNanos() : 0;
        }

        void applyCommittedEntries() {
            while (appliedIndex < log.commitIndex) {
                byte[] payload = log.entries.get((int) appliedIndex);
                long restoreIndex = payload.length == 0 ? 0 : partition.findRestoreIndex(payload, payload.length);
                if (restoreIndex > 0) {
                    partition.restorePayloads(log.entries.subList((int) restoreIndex - 1, (int) appliedIndex).stream()
                            .filter(entry -> entry.length > 0)
                            .toList());
                }
                partition.apply(++appliedIndex, payload, payload.length);
            }
        }

        void disconnectClients() {
            replies.stream()
                    .filter(reply -> reply.getResponse() == null)
                    .forEach(reply -> reply.accept(Replies.AMBIGUOUS));
        }

        Replica restart() {
            disconnectClients();
            return new Replica(clock, engine.copyDurableState());
        }
    }

    public TestSite(Site site) {
        this(site, SETTINGS);
    }

    public TestSite(Site site, StoreSettings settings) {
        this.site = site;
        this.settings = settings;
        leader = new Replica(rebootClock(new FakeClock()), createEngine());
        follower = new Replica(rebootClock(new FakeClock()), createEngine());
        electLeader();
    }

    public Site getSite() {
        return site;
    }

    public FakeLog getLog() {
        return log;
    }

    public Partition getPartition() {
        return leader.partition;
    }

    public ShardContext getContext() {
        return leader.context;
    }

    public MemoryEngine getEngine() {
        return leader.engine;
    }

    public MemoryKeyValueStore getKeyValueStore() {
        return leader.engine.getStore();
    }

    public PartitionQueries getQueries() {
        return leader.partition.getQueries();
    }

    public PartitionQueries getFollowerQueries() {
        return follower.partition.getQueries();
    }

    public PartitionStatus getStatus() {
        return getQueries().getStatus();
    }

    /** Submits a request without ending the turn. */
    public Reply submitRequest(Request request) {
        var reply = new Reply();
        leader.replies.add(reply);
        leader.partition.submit(request, reply);
        return reply;
    }

    public Reply executeRequest(Request request) {
        var reply = submitRequest(request);
        runUntilIdle();
        return reply;
    }

    public Response.Written putDocument(Key key, String body) {
        return executeRequest(Requests.createPut(key, body)).getWritten();
    }

    public Response.Written deleteDocument(Key key) {
        return executeRequest(Requests.createDelete(key, Condition.NONE)).getWritten();
    }

    public Response.Found getDocument(Key key) {
        return executeRequest(new Request.Get(key, true)).getResponse(Response.Found.class);
    }

    public String getBody(Key key) {
        return Requests.toText(getDocument(key).document().content());
    }

    public DocumentMetadata getMetadata(Key key) {
        return getDocument(key).document().metadata();
    }

    /** Locks the document for {@link #LOCK_DURATION} and returns the token. */
    public long lockDocument(Key key) {
        return executeRequest(new Request.Lock(key, LOCK_DURATION.toMillis()))
                .getResponse(Response.LockGranted.class)
                .token();
    }

    /** Commits an entry that no leader of this release would write, such as the rows of an earlier one. */
    public void commitAndFailOver(PartitionHeader difference, List<Effect> effects) {
        var writer = new ByteWriter();
        EntryCodec.writeHeader(new PartitionHeader(), difference, writer);
        effects.forEach(effect -> EntryCodec.writeEffect(effect, writer));
        log.propose(writer.toByteArray());
        failOver(1);
    }

    public List<ConflictRecord> listConflicts() {
        return listConflicts(getQueries(), ConflictFilter.ALL, 1000);
    }

    public static List<ConflictRecord> listConflicts(PartitionQueries queries, ConflictFilter filter, int pageSize) {
        var conflicts = new ArrayList<ConflictRecord>();
        byte[] cursor = null;
        do {
            var page = queries.listConflicts(filter, cursor, pageSize);
            assertThat(page.items()).hasSizeLessThanOrEqualTo(pageSize);
            page.items().forEach(item -> conflicts.add(item.conflict()));
            cursor = page.nextCursor();
        } while (cursor != null);
        return conflicts;
    }

    public void commitEntries(int maxCount) {
        log.commitIndex += Math.min(maxCount, log.entries.size() - log.commitIndex);
        leader.applyCommittedEntries();
        follower.applyCommittedEntries();
    }

    public void confirmReads() {
        log.completeReads(true);
    }

    /** Flushes, commits and confirms until nothing is pending. No time passes. */
    public void runUntilIdle() {
        do {
            commitEntries(Integer.MAX_VALUE);
            confirmReads();
            leader.context.flush();
        } while (log.commitIndex < log.entries.size() || !log.readCallbacks.isEmpty());
    }

    /** Advances the clocks without a tick. */
    public void advanceClocks(Duration duration) {
        leader.clock.advanceTime(duration);
        follower.clock.advanceTime(duration);
    }

    public void runFor(Duration duration) {
        for (long tickCount = duration.dividedBy(TICK_INTERVAL); tickCount > 0; tickCount--) {
            advanceClocks(TICK_INTERVAL);
            leader.context.tick();
            follower.context.tick();
            runUntilIdle();
        }
    }

    /** From now on, both sites agree with the wall clocks. */
    public void confirmTime() {
        isTimeConfirmed = true;
    }

    /** From now on, the other site's time is unknown, as after a start without the link. */
    public void forgetOtherSitesTime() {
        hasHeardOtherSite = false;
    }

    public void stepWallClocks(Duration step) {
        leader.clock.stepWallClock(step);
        follower.clock.stepWallClock(step);
    }

    /** Elects the follower, which has received only the first {@code survivingEntryCount} uncommitted entries. */
    public void failOver(int survivingEntryCount) {
        deposeLeader(survivingEntryCount);
        var oldLeader = leader;
        leader = follower;
        follower = oldLeader;
        electLeader();
        follower.context.tick();
    }

    public void flushEngines() {
        leader.engine.flushShards();
        follower.engine.flushShards();
    }

    /** Reboots both replicas from their last flush, and replays the log. */
    public void restartReplicas() {
        rebootReplicas(Duration.ZERO);
    }

    /** As {@link #restartReplicas}, with {@code electionDelay} between the start and the first leader. */
    public void rebootReplicas(Duration electionDelay) {
        rebootReplicas(electionDelay, 0);
    }

    /** As {@link #rebootReplicas(Duration)}, but the last {@code unsyncedEntryCount} entries arrive with the election. */
    public void rebootReplicas(Duration electionDelay, int unsyncedEntryCount) {
        rebootClock(leader.clock);
        rebootClock(follower.clock);
        reopenReplicas();
        log.recoveredIndex -= unsyncedEntryCount;
        advanceClocks(electionDelay);
        electLeader();
    }

    /** As {@link #restartReplicas}, on machines that keep running. */
    public void restartProcesses() {
        reopenReplicas();
        electLeader();
    }

    /** Replaces the follower with an empty replica that is filled from the leader's snapshot. */
    public void rebuildFollower() {
        follower.disconnectClients();
        follower = new Replica(follower.clock, createEngine());
        follower.appliedIndex = leader.partition.getAppliedIndex();
        var snapshotImport = follower.partition.importSnapshot(follower.appliedIndex);
        try (var export = leader.partition.exportSnapshot()) {
            for (byte[] chunk = export.readChunk(512); chunk != null; chunk = export.readChunk(512)) {
                snapshotImport.writeChunk(chunk);
            }
        }
        snapshotImport.finish(_ -> {});
    }

    private static MemoryEngine createEngine() {
        return new MemoryEngine(EngineOptions.createDefault(1, 1));
    }

    private FakeClock rebootClock(FakeClock clock) {
        clock.resetMonotonicClock(random.nextLong(Duration.ofDays(1).toNanos()));
        return clock;
    }

    private void reopenReplicas() {
        deposeLeader(0);
        log.recoveredIndex = log.entries.size();
        leader = leader.restart();
        follower = follower.restart();
    }

    private void deposeLeader(int survivingEntryCount) {
        leader.partition.onLeadershipLost();
        log.completeReads(false);
        log.entries
                .subList(Math.min(log.entries.size(), log.commitIndex + survivingEntryCount), log.entries.size())
                .clear();
        assertThat(leader.context.getResourceLimits().getPendingBytes()).isZero();
    }

    private void electLeader() {
        long term = log.propose(new byte[0]);
        commitEntries(Integer.MAX_VALUE);
        leader.partition.onLeadershipAcquired(term);
    }
}
