package io.twinsite.simulation;

import io.twinsite.shard.health.HealthReason;
import io.twinsite.shard.health.HealthStatus;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.simulation.check.Violation;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks the reaction of a cluster without other faults to one {@link Degradation}. An affected node must report the
 * reason, give up its leaderships and regain them afterwards. No other leadership may move.
 */
final class DegradationTrial {
    /** The time after a start in which nodes do not yet vouch for their paths. */
    static final Duration PREPARATION_TIME = Duration.ofSeconds(18);

    // These repeat docs/health.md, so that a change of the production constants fails the check.
    private static final Duration HANDOVER_TIMEOUT = Duration.ofMillis(2_300);
    private static final Duration HANDOVER_TIMEOUT_OF_CUT = Duration.ofMillis(3_500);
    private static final Duration MIN_RECOVERY_TIME = Duration.ofSeconds(10);
    private static final Duration MIN_RECOVERY_TIME_OF_FULL_DISK = Duration.ofSeconds(2);
    private static final Duration RETURN_TIMEOUT = Duration.ofSeconds(14);
    private static final Duration FAULT_DURATION = Duration.ofSeconds(7);
    private static final Duration STEP = Duration.ofMillis(100);

    private record Leadership(NodeId node, long term) {}

    private final SimulatedCluster cluster;
    private final Consumer<Duration> timeAdvancer;
    private final SimulatedNode node;
    private final @Nullable HealthReason expectedReason;
    private final Map<GroupId, Leadership> initialLeaderships;
    private long periodEndNanos;

    /** {@code expectedReason} is null if {@code node} must be unaffected too. */
    DegradationTrial(
            SimulatedCluster cluster,
            Consumer<Duration> timeAdvancer,
            SimulatedNode node,
            @Nullable HealthReason expectedReason) {
        this.cluster = cluster;
        this.timeAdvancer = timeAdvancer;
        this.node = node;
        this.expectedReason = expectedReason;
        this.initialLeaderships = readLeaderships();
    }

    /** Call it when the fault has just started. {@code undoAction} ends the fault. */
    void checkReaction(Runnable undoAction) {
        // A task that waits for disk space suspends this method, so only an event can end the fault.
        cluster.getScheduler().scheduleAfter(FAULT_DURATION.toNanos(), undoAction);
        periodEndNanos = cluster.getScheduler().getNowNanos();
        Duration handoverTimeout =
                expectedReason == HealthReason.CUT_FROM_OTHER_SITE ? HANDOVER_TIMEOUT_OF_CUT : HANDOVER_TIMEOUT;
        runWhileChecking(handoverTimeout, () -> {});
        runWhileChecking(FAULT_DURATION.minus(handoverTimeout), this::checkHandover);
        Duration recoveryTime =
                expectedReason == HealthReason.DISK_FULL ? MIN_RECOVERY_TIME_OF_FULL_DISK : MIN_RECOVERY_TIME;
        runWhileChecking(recoveryTime, this::checkHandover);
        runWhileChecking(RETURN_TIMEOUT.minus(recoveryTime), () -> {});
        Map<GroupId, Leadership> leaderships = readLeaderships();
        initialLeaderships.forEach((group, initial) -> checkThat(
                leaderships.containsKey(group) && leaderships.get(group).node().equals(initial.node()),
                "a leadership has not returned"));
    }

    private void runWhileChecking(Duration duration, Runnable check) {
        // A step overruns while a node waits for its disk, so the clock decides which steps the period covers.
        periodEndNanos += duration.toNanos();
        while (cluster.getScheduler().getNowNanos() < periodEndNanos) {
            check.run();
            timeAdvancer.accept(STEP);
            checkUnaffectedNodes();
        }
    }

    private void checkHandover() {
        if (expectedReason != null) {
            checkThat(
                    readLeaderships().values().stream()
                                    .filter(leadership -> !isAffected(leadership.node()))
                                    .count()
                            == cluster.getGroups().size(),
                    "a partition has no healthy leader");
            checkThat(getStatus(node).hasReason(expectedReason), "the node does not report " + expectedReason);
        }
    }

    private void checkUnaffectedNodes() {
        for (SimulatedNode other : cluster.getNodes()) {
            if (!isAffected(other.getId()) && !getStatus(other).findings().isEmpty()) {
                throw new Violation("health: a node is unhealthy without a cause", other.getId(), getStatus(other));
            }
        }
        Map<GroupId, Leadership> leaderships = readLeaderships();
        initialLeaderships.forEach((group, initial) -> checkThat(
                isAffected(initial.node()) || initial.equals(leaderships.get(group)),
                "a leadership moved without a cause"));
    }

    private boolean isAffected(NodeId nodeId) {
        return expectedReason != null && nodeId.equals(node.getId());
    }

    private Map<GroupId, Leadership> readLeaderships() {
        var leaderships = new LinkedHashMap<GroupId, Leadership>();
        cluster.getGroups().stream()
                .flatMap(group -> cluster.listReplicas(group).stream())
                .filter(replica -> replica.partition().isLeader())
                .forEach(leader -> leaderships.merge(
                        leader.group(),
                        new Leadership(
                                leader.node().getId(), leader.getRaftStatus().term()),
                        BinaryOperator.maxBy(Comparator.comparingLong(Leadership::term))));
        return leaderships;
    }

    private void checkThat(boolean condition, String description) {
        if (!condition) {
            throw new Violation(
                    "health: " + description,
                    "node=%s, status=%s".formatted(node.getId(), getStatus(node)),
                    "initial=" + initialLeaderships,
                    "current=" + readLeaderships());
        }
    }

    private static HealthStatus getStatus(SimulatedNode node) {
        return Objects.requireNonNull(node.getProcess()).getHealthStatus();
    }
}
