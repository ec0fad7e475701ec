package io.twinsite.raft;

import io.twinsite.raft.GroupStatus.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Runs production {@link MultiRaft} instances on simulated time, disks and links. One seed determines a run. */
final class SimulatedCluster {
    static final List<Integer> INITIAL_VOTERS = List.of(1, 2, 3);
    private static final long WAIT_TIMEOUT_MILLIS = 60_000;
    private static final long POLL_INTERVAL_MILLIS = 5;

    final EventLoop loop = new EventLoop();
    final Invariants invariants = new Invariants();
    final SimulatedNetwork network = new SimulatedNetwork(this);
    final List<SimulatedNode> nodes = new ArrayList<>();
    final Map<String, Long> eventCounts = new TreeMap<>();
    final RandomGenerator random;
    final RaftSettings settings;
    /** The rate at which each export reads the disk. */
    long exportBytesPerSecond = 1_000_000_000;

    private long lastValue;

    SimulatedCluster(RandomGenerator random, int nodeCount, RaftSettings settings) {
        this.random = random;
        this.settings = settings;
        for (int nodeId = 1; nodeId <= nodeCount; nodeId++) {
            nodes.add(new SimulatedNode(nodeId, this));
        }
        nodes.forEach(SimulatedNode::startProcess);
    }

    /** Returns a converged cluster in which node {@code 1 + groupId % 3} leads each group. */
    static SimulatedCluster startConverged(int nodeCount, RaftSettings settings) {
        var cluster = new SimulatedCluster(new SplittableRandom(1), nodeCount, settings);
        cluster.waitUntilConverged();
        return cluster;
    }

    static Membership getInitialMembership(int groupId) {
        return Membership.ofVoters(INITIAL_VOTERS, INITIAL_VOTERS.get(groupId % INITIAL_VOTERS.size()));
    }

    IntStream getGroupIds() {
        return IntStream.range(0, settings.groupIdLimit());
    }

    SimulatedNode getNode(int nodeId) {
        return nodes.get(nodeId - 1);
    }

    List<SimulatedNode> getRunningNodes() {
        return nodes.stream().filter(SimulatedNode::isRunning).toList();
    }

    GroupStatus getStatus(int nodeId, int groupId) {
        return getNode(nodeId).raft.getStatus(groupId);
    }

    List<Long> getValues(int nodeId, int groupId) {
        SimulatedStateMachine stateMachine = getNode(nodeId).stateMachines.get(groupId);
        return stateMachine == null ? List.of() : stateMachine.getValues();
    }

    /** Returns a positive value that exceeds all earlier ones. */
    long createValue() {
        return ++lastValue;
    }

    void countEvent(String name) {
        eventCounts.merge(name, 1L, Long::sum);
    }

    long getEventCount(String name) {
        return eventCounts.getOrDefault(name, 0L);
    }

    /** Returns the serving leader with the highest term, or 0. */
    int findLeaderId(int groupId) {
        return nodes.stream()
                .filter(node -> node.stateMachines.containsKey(groupId)
                        && node.stateMachines.get(groupId).isServing())
                .map(node -> node.nodeId)
                .max(Comparator.comparingLong(
                        nodeId -> getStatus(nodeId, groupId).term()))
                .orElse(0);
    }

    /** Returns the proposed value, or 0 if the group has no serving leader. */
    long tryProposeValue(int groupId) {
        int leaderId = findLeaderId(groupId);
        if (leaderId == 0) {
            return 0;
        }
        getNode(leaderId).scheduleTurn(0, () -> {});
        return getNode(leaderId).stateMachines.get(groupId).proposeValue();
    }

    /** Commits {@code valueCount} values on a stable leader, and returns the last. */
    long commitValues(int groupId, int valueCount) {
        waitUntil(() -> findLeaderId(groupId) != 0);
        long value = LongStream.generate(() -> tryProposeValue(groupId))
                .limit(valueCount)
                .max()
                .orElseThrow();
        waitUntil(() -> invariants.getCommittedValues(groupId).contains(value));
        return value;
    }

    boolean advanceMembership(int groupId, Membership target) {
        int leaderId = findLeaderId(groupId);
        return leaderId != 0
                && getNode(leaderId).raft.advanceMembership(groupId, target) == MembershipProgress.COMPLETE;
    }

    /** Returns the simulated milliseconds until {@code condition} held. */
    long waitUntil(BooleanSupplier condition) {
        long startMillis = loop.getNowMillis();
        while (!condition.getAsBoolean()) {
            if (loop.getNowMillis() - startMillis > WAIT_TIMEOUT_MILLIS) {
                throw new AssertionError("Liveness: timeoutMillis=" + WAIT_TIMEOUT_MILLIS + describeReplicas());
            }
            loop.advanceTime(POLL_INTERVAL_MILLIS);
        }
        return loop.getNowMillis() - startMillis;
    }

    /** Waits until every group is quiescent under its preferred leader, with equal members and empty former members. */
    void waitUntilConverged() {
        waitUntil(() -> getRunningNodes().stream().allMatch(node -> node.raft.getActiveGroupCount() == 0)
                && getGroupIds().allMatch(this::isConverged));
    }

    private boolean isConverged(int groupId) {
        int leaderId = findLeaderId(groupId);
        if (leaderId == 0) {
            return false;
        }
        GroupStatus leader = getStatus(leaderId, groupId);
        int preferredLeader = leader.membership().preferredLeader();
        return (preferredLeader == 0
                        || preferredLeader == leaderId
                        || !getNode(preferredLeader).isRunning())
                && leader.appliedIndex() == leader.lastIndex()
                && getRunningNodes().stream().allMatch(node -> isReplicaConverged(node, leader));
    }

    private boolean isReplicaConverged(SimulatedNode node, GroupStatus leader) {
        int groupId = leader.groupId();
        GroupStatus status = getStatus(node.nodeId, groupId);
        if (!leader.membership().isMember(node.nodeId)) {
            // An engine that outlived its log store keeps its data, because nothing says that it is obsolete.
            return status == null
                    || status.membership().equals(Membership.UNKNOWN)
                    || (status.role() == Role.REMOVED
                            && getValues(node.nodeId, groupId).isEmpty());
        }
        return status != null
                && status.leaderId() == leader.leaderId()
                && !status.isRecovering()
                && node.stateMachines.get(groupId).isIdle()
                && getValues(node.nodeId, groupId).equals(invariants.getCommittedValues(groupId));
    }

    private String describeReplicas() {
        var description = new StringBuilder();
        getGroupIds()
                .forEach(groupId -> getRunningNodes()
                        .forEach(node -> description.append("%nnodeId=%d, activeGroupCount=%d: %s"
                                .formatted(
                                        node.nodeId,
                                        node.raft.getActiveGroupCount(),
                                        getStatus(node.nodeId, groupId)))));
        return description.toString();
    }
}
