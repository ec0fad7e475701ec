import com.sun.management.ThreadMXBean;
import io.twinsite.model.NodeClock;
import io.twinsite.raft.LogEntry;
import io.twinsite.raft.Membership;
import io.twinsite.raft.MultiRaft;
import io.twinsite.raft.RaftHost;
import io.twinsite.raft.RaftLogStore;
import io.twinsite.raft.RaftSettings;
import io.twinsite.raft.ReplicatedLog;
import io.twinsite.raft.SnapshotExport;
import io.twinsite.raft.SnapshotImport;
import io.twinsite.raft.StateMachine;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Measures the CPU time of the Raft core alone: three nodes with 1,024 groups on one thread, without I/O.
 *
 * <p>Run with {@code java -cp core/model/target/classes:core/raft/target/classes experiments/raft-core-cost/CoreCost.java}.
 */
final class CoreCost implements NodeClock {
    private static final int GROUP_COUNT = 1_024;
    private static final int WRITES_PER_TURN = 50;
    private static final long TURN_NANOS = 500_000;
    private static final long TICK_NANOS = 10_000_000;
    private static final int MEASURED_TURN_COUNT = 40_000;
    private static final int SETTLE_TURN_COUNT = 4_000;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final SplittableRandom random = new SplittableRandom();
    private final ArrayDeque<Runnable> deliveries = new ArrayDeque<>();
    private final List<Node> nodes = List.of(new Node(1), new Node(2), new Node(3));
    private long nowNanos;
    private long appliedCount;

    public static void main(String[] arguments) {
        var benchmark = new CoreCost();
        benchmark.runTurns(SETTLE_TURN_COUNT, 0, new byte[0]);
        for (int round = 0; round < 4; round++) {
            benchmark.measureWrites(300);
            benchmark.measureWrites(1_000);
        }
    }

    private void measureWrites(int payloadBytes) {
        long writeCount = (long) MEASURED_TURN_COUNT * WRITES_PER_TURN;
        long startNanos = THREADS.getCurrentThreadCpuTime();
        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        appliedCount = 0;
        runTurns(MEASURED_TURN_COUNT, WRITES_PER_TURN, new byte[payloadBytes]);
        runTurns(SETTLE_TURN_COUNT, 0, new byte[0]);
        if (appliedCount != writeCount * nodes.size()) {
            throw new AssertionError("appliedCount=" + appliedCount + ", writeCount=" + writeCount);
        }
        System.out.printf(
                "payloadBytes=%d, nanosPerWrite=%d, allocatedBytesPerWrite=%d%n",
                payloadBytes,
                (THREADS.getCurrentThreadCpuTime() - startNanos) / writeCount,
                (THREADS.getCurrentThreadAllocatedBytes() - startBytes) / writeCount);
    }

    private void runTurns(int turnCount, int writesPerTurn, byte[] payload) {
        for (int turn = 0; turn < turnCount; turn++) {
            nowNanos += TURN_NANOS;
            while (!deliveries.isEmpty()) {
                deliveries.remove().run();
            }
            for (int write = 0; write < writesPerTurn; write++) {
                int groupId = random.nextInt(GROUP_COUNT);
                nodes.get(groupId % nodes.size()).logs[groupId].propose(payload);
            }
            for (Node node : nodes) {
                node.raft.onBatchDurable(node.batchNumber);
                if (nowNanos % TICK_NANOS == 0) {
                    node.raft.tick();
                }
                node.raft.flush();
            }
        }
    }

    @Override
    public long getWallNanos() {
        return nowNanos;
    }

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }

    /** A host that stores nothing, which suffices while every group stays in term 1 and no follower lags. */
    private final class Node implements RaftHost, RaftLogStore, StateMachine {
        final ReplicatedLog[] logs = new ReplicatedLog[GROUP_COUNT];
        final MultiRaft raft;
        long batchNumber;

        Node(int nodeId) {
            raft = new MultiRaft(
                    nodeId,
                    RaftSettings.createDefault(GROUP_COUNT),
                    CoreCost.this,
                    random,
                    this,
                    (peerId, frame) ->
                            deliveries.add(() -> nodes.get(peerId - 1).raft.receive(nodeId, frame, 0, frame.length)),
                    this);
            for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
                raft.bootstrapGroup(groupId, Membership.ofVoters(List.of(1, 2, 3), 1 + groupId % 3));
            }
        }

        @Override
        public StateMachine openStateMachine(int groupId, ReplicatedLog log) {
            logs[groupId] = log;
            return this;
        }

        @Override
        public void apply(long index, byte[] payload) {
            appliedCount++;
        }

        @Override
        public long submitBatch() {
            return ++batchNumber;
        }

        @Override
        public long getTerm(int groupId, long index) {
            return Math.min(index, 1);
        }

        @Override
        public long getFirstIndex(int groupId) {
            return 1;
        }

        @Override
        public long getLastIndex(int groupId) {
            return 0;
        }

        @Override
        public long getAppliedIndex() {
            return 0;
        }

        @Override
        public int[] getGroupIds() {
            return new int[0];
        }

        @Override
        public byte[] getState(int groupId) {
            return null;
        }

        @Override
        public void putState(int groupId, byte[] state) {}

        @Override
        public void appendEntry(int groupId, long index, LogEntry entry) {}

        @Override
        public void compactLog(int groupId, long index, long term) {}

        @Override
        public void resetLog(int groupId, long index, long term) {}

        @Override
        public void onLeaderChanged(int groupId, int leaderId, long term) {}

        @Override
        public void onLeadershipAcquired(long term) {}

        @Override
        public void onLeadershipLost() {
            throw new UnsupportedOperationException();
        }

        @Override
        public LogEntry readEntry(int groupId, long index) {
            throw new UnsupportedOperationException();
        }

        @Override
        public SnapshotExport exportSnapshot() {
            throw new UnsupportedOperationException();
        }

        @Override
        public SnapshotImport importSnapshot(long index) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void clearState(Runnable onDurable) {
            throw new UnsupportedOperationException();
        }
    }
}
