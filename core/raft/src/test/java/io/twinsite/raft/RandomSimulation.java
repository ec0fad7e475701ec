package io.twinsite.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** One seeded run: random writes, reads, operator actions and faults, followed by a check that every group recovers. */
final class RandomSimulation {
    /** Mostly those that cause snapshots. */
    private static final List<LogRetention> RETENTIONS = List.of(
            LogRetention.NONE,
            LogRetention.PROGRESSING_MEMBERS,
            LogRetention.PROGRESSING_MEMBERS,
            LogRetention.ALL_MEMBERS);

    private static final int NODE_COUNT = 5;
    private static final int GROUP_COUNT = 3;
    private static final long FAULT_PHASE_MILLIS = 30_000;
    private static final int MAX_STEP_MILLIS = 30;
    private static final int MAX_OUTAGE_MILLIS = 3_000;

    private final RandomGenerator random;
    private final SimulatedCluster cluster;
    private final DiskFaultInjector diskFaults;
    private final Membership[] targets = new Membership[GROUP_COUNT];

    /** Disk faults are tolerated with three voters. Runs without them also try other sizes and forced recovery. */
    private final boolean hasDiskFaults;

    RandomSimulation(long seed) {
        random = new SplittableRandom(seed);
        var smallLimits = new RaftSettings(GROUP_COUNT, 200, 2_000, random.nextInt(4_000), 256, 1);
        cluster = new SimulatedCluster(
                random, NODE_COUNT, random.nextInt(4) == 0 ? RaftSettings.createDefault(GROUP_COUNT) : smallLimits);
        if (cluster.settings.equals(smallLimits)) {
            cluster.exportBytesPerSecond = 50_000;
        }
        cluster.nodes.forEach(node -> node.isStagingImports = (seed + node.nodeId) % 4 != 0);
        cluster.nodes.forEach(node -> node.allowsPacing = true);
        diskFaults = new DiskFaultInjector(cluster);
        hasDiskFaults = random.nextInt(4) != 0;
        Arrays.setAll(targets, SimulatedCluster::getInitialMembership);
    }

    /** Returns how often each kind of event occurred. */
    static Map<String, Long> runSeed(long seed) {
        try {
            var simulation = new RandomSimulation(seed);
            simulation.injectFaults();
            simulation.verifyLiveness();
            if (simulation.cluster.getRunningNodes().stream()
                    .anyMatch(node -> node.raft.getLateRoundTimes().getSumSeconds() > 0)) {
                simulation.cluster.countEvent("late round");
            }
            simulation.cluster.eventCounts.put("scheduled", simulation.cluster.loop.getEventCount());
            return simulation.cluster.eventCounts;
        } catch (RuntimeException | AssertionError failure) {
            throw new AssertionError("seed=%d: %s".formatted(seed, failure), failure);
        }
    }

    private void injectFaults() {
        // Each run uses a random subset of the faults, which reaches states that the full mix would crowd out.
        List<Consumer<SimulatedNode>> faults = new ArrayList<>(listFaults());
        faults.removeIf(unused -> random.nextInt(3) == 0);
        faults.add(this::restartNode);
        // These make the shards busy, so that they defer work and have spare followers.
        int extraRequestsPerStep = random.nextBoolean() ? 0 : random.nextInt(2 * NODE_COUNT);
        int stepsPerFault = random.nextInt(5, 40);
        while (cluster.loop.getNowMillis() < FAULT_PHASE_MILLIS) {
            int stepMillis = random.nextInt(MAX_STEP_MILLIS);
            for (int index = 0; index < extraRequestsPerStep; index++) {
                SimulatedNode node = selectNode();
                node.scheduleTurn(random.nextInt(stepMillis + 1), () -> submitRequests(node));
            }
            cluster.loop.advanceTime(stepMillis);
            cluster.nodes.forEach(node -> node.scheduleTurn(0, () -> submitRequests(node)));
            cluster.loop.advanceTime(random.nextInt(4));
            SimulatedNode node = selectNode();
            if (random.nextInt(stepsPerFault) == 0 && node.isRunning()) {
                faults.get(random.nextInt(faults.size())).accept(node);
            }
        }
    }

    private List<Consumer<SimulatedNode>> listFaults() {
        return List.of(
                node -> node.pauseProcess(selectOutageMillis()),
                node -> node.maxSyncMillis = random.nextBoolean() ? 2 : random.nextInt(200),
                node -> node.scheduleTurn(0, node::flushEngine),
                node -> node.scheduleTurn(0, () -> node.compactLogs(RETENTIONS.get(random.nextInt(RETENTIONS.size())))),
                node -> node.raft.onPeerDisconnected(selectNode().nodeId),
                node -> node.raft.setLeadershipEligible(random.nextBoolean()),
                node -> cluster.getGroupIds()
                        .forEach(groupId -> node.raft.transferLeadership(groupId, selectNode().nodeId)),
                node -> partitionNetwork(() -> cluster.network.isolateNode(node.nodeId)),
                node -> partitionNetwork(() -> cluster.network.cutLink(node.nodeId, selectNode().nodeId)),
                unused -> degradeNetwork(),
                unused -> cutSitePower(),
                unused -> targets[random.nextInt(GROUP_COUNT)] = selectMembership(selectNode()),
                diskFaults::backUpDisk,
                hasDiskFaults ? this::damageDisk : this::forceRecovery);
    }

    private void submitRequests(SimulatedNode node) {
        node.stateMachines.forEach((groupId, stateMachine) -> {
            if (stateMachine.isServing()) {
                switch (random.nextInt(6)) {
                    case 0 -> stateMachine.proposeValue();
                    case 1 -> IntStream.range(0, random.nextInt(4)).forEach(unused -> stateMachine.proposeValue());
                    case 2 -> stateMachine.startRead();
                    case 3 -> node.raft.advanceMembership(groupId, targets[groupId]);
                    default -> {}
                }
            }
        });
    }

    private void restartNode(SimulatedNode node) {
        if (random.nextBoolean()) {
            node.killProcess();
        } else {
            node.crashProcess();
        }
        cluster.loop.scheduleAction(selectOutageMillis(), node::startProcess);
    }

    private void cutSitePower() {
        if (random.nextInt(3) == 0) {
            cluster.getRunningNodes().forEach(this::restartNode);
        }
    }

    /** Often removes another node as well, so that the damaged replica's vote would decide the next election. */
    private void damageDisk(SimulatedNode node) {
        diskFaults.tryDamageDisk(node);
        if (!node.isRunning()) {
            cluster.loop.scheduleAction(selectOutageMillis(), node::startProcess);
            SimulatedNode other = selectNode();
            if (other.isRunning()) {
                restartNode(other);
                cluster.network.healLinks();
            }
        }
    }

    private void forceRecovery(SimulatedNode node) {
        int groupId = random.nextInt(GROUP_COUNT);
        GroupStatus status = node.raft.getStatus(groupId);
        // A node that never heard of the group would start a second history, which the invariants do not distinguish.
        boolean hasHistory = status != null && status.historyId() != Replica.NO_HISTORY;
        if (hasHistory
                && random.nextBoolean()
                && node.stateMachines.values().stream().noneMatch(SimulatedStateMachine::isImporting)) {
            node.raft.forceRecovery(groupId, selectMembership(node).voters());
            cluster.countEvent("forced recovery");
            // Two forced recoveries of one group must be at least a second apart.
            cluster.loop.advanceTime(1_000);
        }
    }

    private void partitionNetwork(Runnable cutLinks) {
        cutLinks.run();
        cluster.loop.scheduleAction(random.nextInt(MAX_OUTAGE_MILLIS), cluster.network::healLinks);
    }

    private void degradeNetwork() {
        cluster.network.lossProbability = random.nextBoolean() ? 0 : random.nextDouble(0.2);
        cluster.network.reorderProbability = random.nextBoolean() ? 0 : random.nextDouble();
        cluster.network.duplicateProbability = random.nextBoolean() ? 0 : random.nextDouble(0.1);
    }

    private Membership selectMembership(SimulatedNode preferredLeader) {
        var voters = new TreeSet<>(List.of(preferredLeader.nodeId));
        int voterCount = hasDiskFaults ? 3 : random.nextInt(1, NODE_COUNT + 1);
        while (voters.size() < voterCount) {
            voters.add(selectNode().nodeId);
        }
        return Membership.ofVoters(List.copyOf(voters), preferredLeader.nodeId);
    }

    private SimulatedNode selectNode() {
        return cluster.nodes.get(random.nextInt(NODE_COUNT));
    }

    private int selectOutageMillis() {
        return random.nextInt(random.nextBoolean() ? MAX_STEP_MILLIS : MAX_OUTAGE_MILLIS);
    }

    /** The first call may only connect two nodes that share no group. */
    private void announceMemberships() {
        long salvageCount = cluster.getEventCount("salvage started");
        sendAnnouncements();
        cluster.loop.advanceTime(MAX_OUTAGE_MILLIS / 2);
        // A replica drops the announcement that starts its salvage. The placement controller also repeats it.
        if (cluster.getEventCount("salvage started") > salvageCount) {
            sendAnnouncements();
        }
        cluster.loop.advanceTime(MAX_OUTAGE_MILLIS / 2);
    }

    private void sendAnnouncements() {
        for (SimulatedNode node : cluster.nodes) {
            cluster.nodes.stream()
                    .filter(peer -> peer.nodeId != node.nodeId)
                    .forEach(peer -> cluster.getGroupIds()
                            .forEach(groupId -> node.raft.announceMembership(groupId, peer.nodeId)));
        }
    }

    /** A restarted sole member waits for an operator. A group of three voters never needs one. */
    private void recoverSoleMembers(Map<Integer, List<Long>> expectedValues) {
        cluster.loop.advanceTime(MAX_OUTAGE_MILLIS);
        cluster.getGroupIds().forEach(groupId -> {
            SimulatedNode newestNode = Collections.max(
                    cluster.nodes,
                    Comparator.comparing(
                            node -> node.raft.getStatus(groupId),
                            Comparator.nullsFirst(Comparator.comparingLong(GroupStatus::lastTerm)
                                    .thenComparingLong(GroupStatus::lastIndex))));
            GroupStatus status = cluster.getStatus(newestNode.nodeId, groupId);
            if (status.isRecovering()
                    && status.blockedCause() == GroupStatus.BlockedCause.LOG_INCOMPLETE
                    && status.membership().getMembers().equals(List.of(newestNode.nodeId))) {
                assertThat(hasDiskFaults).isFalse();
                expectedValues.put(groupId, List.copyOf(cluster.invariants.getCommittedValues(groupId)));
                newestNode.raft.forceRecovery(groupId, List.of(newestNode.nodeId));
                announceMemberships();
                announceMemberships();
            }
        });
    }

    /** A lost entry that no other log reaches waits for an operator, because a restarted voter may have forgotten it. */
    private void recoverUndecidableGroup(int groupId, Map<Integer, List<Long>> expectedValues) {
        var nodesByLog = cluster.nodes.stream()
                .filter(node -> node.raft.getStatus(groupId) != null)
                .sorted(Comparator.comparing(node -> getLastPosition(node, groupId)))
                .toList()
                .reversed();
        GroupStatus longest = nodesByLog.getFirst().raft.getStatus(groupId);
        if (longest.blockedCause() != GroupStatus.BlockedCause.DATA_DAMAGED) {
            return;
        }
        SimulatedNode survivor = nodesByLog.stream()
                .skip(1)
                .filter(node -> longest.membership().isVoter(node.nodeId))
                .findFirst()
                .orElseThrow();
        if (nodesByLog.getFirst().getLastLostPosition(groupId).isAfter(getLastPosition(survivor, groupId))) {
            expectedValues.put(groupId, List.copyOf(cluster.invariants.getCommittedValues(groupId)));
            survivor.raft.forceRecovery(groupId, longest.membership().voters());
            announceMemberships();
            announceMemberships();
        }
    }

    private static LogPosition getLastPosition(SimulatedNode node, int groupId) {
        GroupStatus status = node.raft.getStatus(groupId);
        return new LogPosition(status.lastTerm(), status.lastIndex());
    }

    private void verifyLiveness() {
        cluster.network.clearFaults();
        cluster.nodes.forEach(node -> node.maxSyncMillis = 2);
        cluster.loop.advanceTime(MAX_OUTAGE_MILLIS);
        cluster.nodes.forEach(node -> node.raft.setLeadershipEligible(true));
        if (cluster.getEventCount("forced recovery") > 0) {
            announceMemberships();
            announceMemberships();
        }
        var expectedValues = new TreeMap<Integer, List<Long>>();
        recoverSoleMembers(expectedValues);
        cluster.getGroupIds().forEach(groupId -> recoverUndecidableGroup(groupId, expectedValues));
        cluster.waitUntilConverged();
        expectedValues.forEach((groupId, values) -> assertThat(
                        cluster.invariants.getCommittedValues(groupId).subList(0, values.size()))
                .isEqualTo(values));
        cluster.getGroupIds()
                .forEach(groupId -> cluster.waitUntil(() -> cluster.advanceMembership(groupId, targets[groupId])));
        cluster.waitUntilConverged();
        cluster.getGroupIds().forEach(groupId -> cluster.commitValues(groupId, 1));
        cluster.waitUntilConverged();
    }
}
