package io.twinsite.raft;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.LatencyHistogram;
import io.twinsite.model.NodeClock;
import io.twinsite.model.ShardId;
import io.twinsite.raft.flow.ApplyQueue;
import io.twinsite.raft.flow.Budget;
import io.twinsite.raft.flow.GroupDeadlines;
import io.twinsite.raft.flow.GroupQueue;
import io.twinsite.raft.flow.LoadMeter;
import io.twinsite.raft.flow.LoadPolicy;
import io.twinsite.raft.link.LinkHost;
import io.twinsite.raft.link.ShardLoad;
import io.twinsite.scheduler.RoundSchedule;
import io.twinsite.scheduler.ShardScheduler;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;

/** The services, budgets and time that all groups of a shard share. */
final class RaftContext implements LinkHost {
    /** The idle arrays of entries may take this fraction of the size of the entry cache. */
    private static final int IDLE_PAYLOAD_DIVISOR = 4;

    private static final long NANOS_PER_MILLI = 1_000_000;

    final int nodeId;
    final ShardId shardId;
    final long bootNonce;
    final RaftSettings settings;
    final RandomGenerator random;
    final RaftLogStore logStore;
    final RaftTransport transport;
    final RaftHost host;
    final PeerTable peers;
    final DurabilityQueue durability;

    /** The groups that the next flush visits. */
    final GroupQueue dirtyGroups;

    /** The leaders whose spare follower lacks entries until the spare work is due. */
    final GroupQueue deferringGroups;

    /** For each leader whose round depends on one follower, the time at which that round is late. */
    final GroupDeadlines roundDeadlines;

    final ApplyQueue applyQueue;

    final Budget cacheBytes;
    final PayloadPool payloads;

    final Budget snapshotExports;
    final Budget snapshotImports;
    final Budget automaticTransfers = new Budget(LeadershipTransfer.MAX_STARTS_PER_TICK);

    final LoadMeter loadMeter;
    final LoadPolicy loadPolicy;
    final ShardScheduler scheduler;
    final RoundSchedule rounds;

    /** Continues a group whose read had to wait for a time slice. */
    final IntConsumer readResumer;

    final LatencyHistogram lateRoundTimes = new LatencyHistogram();
    long repairCount;
    long lostLeaderCount;

    private final ByteWriter frameWriter = new ByteWriter();
    private final NodeClock clock;
    private long lastTickMillis;
    private long nowMillis;
    private long flushNanos;
    private long replayEndMillis;
    private long lastSnapshotId;

    private boolean isEligibleByHost = true;

    RaftContext(
            int nodeId,
            ShardId shardId,
            RaftSettings settings,
            NodeClock clock,
            ShardScheduler scheduler,
            RandomGenerator random,
            RaftLogStore logStore,
            RaftTransport transport,
            RaftHost host,
            Peer.Listener peerListener,
            IntConsumer readResumer) {
        this.nodeId = nodeId;
        this.shardId = shardId;
        this.bootNonce = random.nextLong(1, Long.MAX_VALUE);
        this.settings = settings;
        this.clock = clock;
        this.scheduler = scheduler;
        this.rounds = scheduler.getRounds();
        this.readResumer = readResumer;
        this.loadMeter = new LoadMeter(scheduler, host::getAdmissionDelays, clock.getMonotonicNanos());
        this.loadPolicy = new LoadPolicy(loadMeter);
        this.random = random;
        this.logStore = logStore;
        this.transport = transport;
        this.host = host;
        this.durability = new DurabilityQueue(logStore, clock::getMonotonicNanos);
        this.deferringGroups = new GroupQueue(settings.groupIdLimit());
        this.roundDeadlines = new GroupDeadlines(settings.groupIdLimit());
        this.dirtyGroups = new GroupQueue(settings.groupIdLimit());
        this.applyQueue = new ApplyQueue(settings.groupIdLimit());
        this.cacheBytes = new Budget(settings.entryCacheBytes());
        this.payloads = new PayloadPool(settings.entryCacheBytes() / IDLE_PAYLOAD_DIVISOR);

        this.snapshotExports = new Budget(settings.maxConcurrentSnapshots());
        this.snapshotImports = new Budget(settings.maxConcurrentSnapshots());
        this.lastTickMillis = clock.getMonotonicNanos() / NANOS_PER_MILLI;
        this.peers = new PeerTable(this, peerListener);
    }

    @Override
    public long getBootNonce() {
        return bootNonce;
    }

    @Override
    public ByteWriter getFrameWriter() {
        return frameWriter;
    }

    @Override
    public void sendFrame(int remoteNodeId, int remoteShardIndex, ByteWriter frame) {
        transport.send(remoteNodeId, remoteShardIndex, frame.getBuffer(), frame.getSize());
    }

    @Override
    public long getNowMillis() {
        return nowMillis;
    }

    long getMonotonicNanos() {
        return clock.getMonotonicNanos();
    }

    /** Returns the monotonic time at which the latest flush began. */
    long getFlushNanos() {
        return flushNanos;
    }

    void startFlush() {
        flushNanos = clock.getMonotonicNanos();
    }

    long getWallMillis() {
        return clock.getWallMillis();
    }

    /** Counts a local pause as at most one heartbeat interval, so that it is not mistaken for the peers' silence. */
    void advanceTime() {
        long tickMillis = clock.getMonotonicNanos() / NANOS_PER_MILLI;
        long elapsedMillis = Math.min(tickMillis - lastTickMillis, settings.getHeartbeatIntervalMillis());
        lastTickMillis = tickMillis;
        nowMillis += elapsedMillis;

        automaticTransfers.release(LeadershipTransfer.MAX_STARTS_PER_TICK);
    }

    void sendHeartbeatsIfLate() {
        peers.sendHeartbeatsIfLate(clock.getMonotonicNanos() / NANOS_PER_MILLI, lastTickMillis);
    }

    long createSnapshotId() {
        return ++lastSnapshotId;
    }

    boolean isDiskStalled() {
        return durability.hasBatchSubmittedBefore(nowMillis - settings.getSettleTimeMillis());
    }

    boolean isLeadershipEligible() {
        return isEligibleByHost && !isDiskStalled();
    }

    /** A shard that is replaying its log keeps its leaderships, but takes more only if no other replica can. */
    @Override
    public boolean acceptsLeadership() {
        return isLeadershipEligible() && nowMillis >= replayEndMillis;
    }

    @Override
    public ShardLoad getLoad() {
        return loadPolicy.getLoad();
    }

    /** Notes that a group has more to replay, and tries again in the next tick. */
    void recordReplay() {
        replayEndMillis = nowMillis + settings.getRetryIntervalMillis();
    }

    void setEligibleByHost(boolean isEligible) {
        isEligibleByHost = isEligible;
    }
}
