package io.twinsite.simulation.check;

import io.twinsite.model.MapRevision;
import io.twinsite.model.Site;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.routing.LeaderDirectory;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * From the first quiescence on, every node names a partition's leader once that has led for one announcement interval.
 * At a site whose terms went backward, the older claim must expire first and the new one must be repeated. A site's
 * nodes then agree on the map's revision, and no client can hold a higher one.
 */
final class Routing implements Invariant {
    // These repeat docs/architecture.md, so that a change of the production constants fails the check.
    private static final Duration REPEAT_INTERVAL = Duration.ofSeconds(2);
    private static final Duration TIMEOUT_AFTER_DISASTER = Duration.ofSeconds(9);

    /** Covers the cross-site delay and the tick interval. */
    private static final Duration DELIVERY_DELAY = Duration.ofMillis(100);

    private final SimulatedCluster cluster;
    private final CommitHistory history;
    private final Map<GroupId, StablePeriod> periods = new HashMap<>();
    private final Map<Site, MapRevision> highestRevisions = new EnumMap<>(Site.class);
    private boolean isEnabled;
    private long lastFaultNanos;

    private record Claim(NodeId node, long term) {}

    /** The time since which exactly the replicas in {@code claims} consider themselves leader. */
    private record StablePeriod(List<Claim> claims, long startNanos) {}

    Routing(SimulatedCluster cluster, CommitHistory history) {
        this.cluster = cluster;
        this.history = history;
    }

    @Override
    public void onQuiescence() {
        isEnabled = true;
    }

    @Override
    public void onTimeElapsed(long elapsedNanos) {
        for (var site : Site.values()) {
            updateHighestRevision(site);
        }
        if (!isEnabled) {
            return;
        }
        lastFaultNanos = findLastFaultNanos();
        for (var group : cluster.getGroups()) {
            updatePeriod(group);
            if (getNanosSinceDeadline(group) >= 0) {
                cluster.findLeader(group).ifPresent(this::checkDirectories);
            }
        }
        for (var site : Site.values()) {
            if (isChecked(site, Duration.ZERO)) {
                checkRevisions(site);
            }
        }
    }

    /** Returns whether every route has been checked for a whole interval, in which any competing claim is repeated. */
    boolean isComplete() {
        return isChecked(Site.EAST, REPEAT_INTERVAL) && isChecked(Site.WEST, REPEAT_INTERVAL);
    }

    private boolean isChecked(Site site, Duration minDuration) {
        return cluster.getGroups().stream()
                .filter(group -> group.site() == site)
                .allMatch(group -> getNanosSinceDeadline(group) >= minDuration.toNanos());
    }

    /** A disk fault can halt a node long after it was injected, and the next process starts with an empty directory. */
    private long findLastFaultNanos() {
        return cluster.getNodes().stream()
                .map(SimulatedNode::getProcess)
                .mapToLong(process -> process == null ? cluster.getScheduler().getNowNanos() : process.getStartNanos())
                .reduce(cluster.getNetwork().getLastFaultNanos(), Math::max);
    }

    private void updatePeriod(GroupId group) {
        var claims = cluster.listReplicas(group).stream()
                .filter(replica -> replica.partition().isLeader())
                .map(replica -> new Claim(
                        replica.node().getId(), replica.getRaftStatus().term()))
                .toList();
        var period = periods.get(group);
        if (period == null || claims.isEmpty() || !claims.equals(period.claims())) {
            periods.put(group, new StablePeriod(claims, cluster.getScheduler().getNowNanos()));
        }
    }

    /** Returns a negative value while a node may still have a stale entry for {@code group}. */
    private long getNanosSinceDeadline(GroupId group) {
        var timeout = DELIVERY_DELAY.plus(history.isIntact(group) ? REPEAT_INTERVAL : TIMEOUT_AFTER_DISASTER);
        long startNanos = Math.max(Objects.requireNonNull(periods.get(group)).startNanos(), lastFaultNanos);
        return cluster.getScheduler().getNowNanos() - startNanos - timeout.toNanos();
    }

    private void checkDirectories(Replica leader) {
        var group = leader.group();
        for (var node : cluster.getNodes()) {
            int leaderNumber = getDirectory(node).getLeader(group.site(), group.partition());
            if (leaderNumber != leader.node().getId().number()) {
                throw new Violation(
                        "routing: a node does not name the leader",
                        "node=%s, leader=%s, namedNumber=%d".formatted(node.getId(), leader, leaderNumber),
                        Objects.requireNonNull(periods.get(group)));
            }
        }
    }

    private void checkRevisions(Site site) {
        var revisionsByNode = new TreeMap<NodeId, MapRevision>();
        cluster.getNodes(site)
                .forEach(node ->
                        revisionsByNode.put(node.getId(), getDirectory(node).getRevision()));
        Violation.checkThat(
                revisionsByNode.values().stream().distinct().count() <= 1,
                "routing: the nodes of one site have different map revisions",
                revisionsByNode);
        Violation.checkThat(
                revisionsByNode.containsValue(highestRevisions.get(site)),
                "routing: a client may hold a higher map revision than the nodes",
                "highestRevision=%s, revisions=%s".formatted(highestRevisions.get(site), revisionsByNode));
    }

    private void updateHighestRevision(Site site) {
        // Simulated nodes do not store their epochs, so an epoch is lost with the last process that knows it.
        long knownEpoch = listDirectories(cluster.getNodes())
                .mapToLong(directory -> directory.getEpochs().getEpoch(site))
                .max()
                .orElse(0);
        highestRevisions.computeIfPresent(site, (_, revision) -> revision.epoch() > knownEpoch ? null : revision);
        listDirectories(cluster.getNodes(site))
                .forEach(directory -> highestRevisions.merge(
                        site, directory.getRevision(), BinaryOperator.maxBy(MapRevision::compareTo)));
    }

    private static Stream<LeaderDirectory> listDirectories(List<SimulatedNode> nodes) {
        return nodes.stream().filter(node -> node.getProcess() != null).map(Routing::getDirectory);
    }

    private static LeaderDirectory getDirectory(SimulatedNode node) {
        return Objects.requireNonNull(node.getProcess()).getLeaders();
    }
}
