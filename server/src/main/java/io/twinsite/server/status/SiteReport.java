package io.twinsite.server.status;

import io.twinsite.model.Site;
import io.twinsite.partition.api.PartitionStatus;
import io.twinsite.partition.api.RecoveryState;
import io.twinsite.protocol.http.NodeStatus;
import io.twinsite.protocol.http.PartitionSummary;
import io.twinsite.protocol.http.SiteStatus;
import io.twinsite.raft.GroupStatus;
import io.twinsite.replicator.api.ReplicatorStatus.StreamState;
import io.twinsite.replicator.api.ReplicatorStatus.StreamStatus;
import io.twinsite.server.status.ShardReport.BlockedGroup;
import io.twinsite.server.status.ShardReport.LedPartition;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.repair.RepairStatus;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The reports of one site's nodes, indexed by partition. */
public final class SiteReport {
    private static final int WORST_PARTITION_COUNT = 5;
    private static final String NO_LEADER_PROBLEM = "no leader answered";
    private static final String WAITING_PROBLEM = "started empty, and waits for the other site";

    private final Site site;
    private final int partitionCount;
    private final List<NodeId> members;
    private final NavigableMap<NodeId, NodeReport> reportsByNode = new TreeMap<>();
    private final NavigableMap<Integer, Leader> leaders = new TreeMap<>();
    private final Map<Integer, StreamStatus> backlogs = new HashMap<>();
    private final Map<Integer, BlockedGroup> blockedGroups = new HashMap<>();
    private final Set<Integer> partitionsAwaitingMemberTable = new HashSet<>();

    private record Leader(NodeId node, LedPartition state) {}

    SiteReport(Site site, int partitionCount, List<NodeId> members, List<NodeReport> reports) {
        this.site = site;
        this.partitionCount = partitionCount;
        this.members = members;
        reports.forEach(this::indexReport);
    }

    public Site getSite() {
        return site;
    }

    public Set<Integer> findPartitionsWithLostDocuments() {
        return getNodeReports().stream()
                .flatMap(NodeReport::streamDamage)
                .flatMap(damage -> damage.records().lostDocuments().stream())
                .map(RepairStatus.LostDocument::partition)
                .collect(Collectors.toSet());
    }

    /** Returns the partitions whose leaders answered, in order. */
    public List<LedPartition> getLedPartitions() {
        return leaders.values().stream().map(Leader::state).toList();
    }

    /** Returns the outbound streams that have a backlog or cannot send. */
    public List<StreamStatus> getBacklogs() {
        return List.copyOf(backlogs.values());
    }

    public List<NodeId> getUnreachableNodes() {
        return members.stream()
                .filter(member -> !reportsByNode.containsKey(member))
                .toList();
    }

    /** Returns the numbers of the nodes that may need another node's copy of a record, or did not report. */
    public Set<Integer> findNodesNeedingCopies() {
        return members.stream()
                .filter(member -> !reportsByNode.containsKey(member) || needsCopies(reportsByNode.get(member)))
                .map(NodeId::number)
                .collect(Collectors.toSet());
    }

    public Set<Integer> findFullNodes() {
        return getNodeReports().stream()
                .filter(DiskAlerts::isDiskFull)
                .map(report -> report.node().number())
                .collect(Collectors.toSet());
    }

    /** Returns the number of partitions that are merging their full state with the other site (rule 10). */
    public long countMergingPartitions() {
        return sumPartitions(status -> status.recoveryState() == RecoveryState.NONE ? 0 : 1);
    }

    /** Returns the partitions that started empty and wait for the other site (rule 10). */
    public List<Integer> listWaitingPartitions() {
        return IntStream.range(0, partitionCount)
                .filter(this::isWaiting)
                .boxed()
                .toList();
    }

    List<Integer> listPartitionsAwaitingPeerLeader() {
        return leaders.values().stream()
                .map(Leader::state)
                .filter(LedPartition::awaitingPeerLeader)
                .map(LedPartition::partition)
                .sorted()
                .toList();
    }

    boolean isWaiting(int partition) {
        Leader leader = leaders.get(partition);
        return leader == null
                ? partitionsAwaitingMemberTable.contains(partition)
                : leader.state().awaitingPeer();
    }

    /** Returns whether the leader of every partition answered. */
    public boolean isComplete() {
        return leaders.size() == partitionCount;
    }

    List<NodeReport> getNodeReports() {
        return List.copyOf(reportsByNode.values());
    }

    /** Returns whether {@code partition} cannot elect a leader until a node returns. */
    boolean isBlocked(int partition) {
        BlockedGroup group = blockedGroups.get(partition);
        return group != null && group.cause() != GroupStatus.BlockedCause.ELECTION_IN_PROGRESS;
    }

    List<PartitionSummary> summarizePartitions() {
        return IntStream.range(0, partitionCount)
                .mapToObj(this::summarizePartition)
                .toList();
    }

    /** Returns whether a partition or its stream lacks a leader, which a transfer of leadership could explain. */
    boolean mayShowLeaderChange() {
        return getUnreachableNodes().isEmpty()
                && (IntStream.range(0, partitionCount)
                                .anyMatch(partition -> !leaders.containsKey(partition) && !isBlocked(partition))
                        || backlogs.values().stream()
                                .anyMatch(stream -> stream.state() == StreamState.NO_REMOTE_LEADER));
    }

    /** Returns {@code laterReport}, in which a local or remote leader is missing only if this report lacks it too. */
    SiteReport mergeLaterReport(SiteReport laterReport) {
        var merged = new SiteReport(site, partitionCount, laterReport.members, laterReport.getNodeReports());
        merged.backlogs.replaceAll(
                (partition, stream) -> stream.state() == StreamState.NO_REMOTE_LEADER && isStreaming(partition)
                        ? new StreamStatus(
                                partition,
                                StreamState.HANDSHAKING,
                                stream.backlogCount(),
                                stream.backlogBytes(),
                                stream.unreleasedCount(),
                                stream.lagMillis())
                        : stream);
        leaders.forEach((partition, leader) -> {
            if (merged.reportsByNode.containsKey(leader.node())
                    && !merged.isBlocked(partition)
                    && merged.leaders.putIfAbsent(partition, leader) == null
                    && backlogs.containsKey(partition)) {
                merged.backlogs.put(partition, backlogs.get(partition));
            }
        });
        return merged;
    }

    /** {@code stateAdder} completes each node's status with what its own report lacks. */
    SiteStatus toSiteStatus(BiFunction<NodeId, NodeStatus, NodeStatus> stateAdder) {
        List<PartitionSummary> worstPartitions = summarizePartitions().stream()
                .filter(partition ->
                        !reportsByNode.isEmpty() && (partition.problem() != null || partition.backlogCount() > 0))
                .sorted(Comparator.comparingLong(
                        partition -> partition.problem() != null ? Long.MIN_VALUE : -partition.lagMillis()))
                .limit(WORST_PARTITION_COUNT)
                .toList();
        List<NodeStatus> nodes = members.stream()
                .map(member -> stateAdder.apply(
                        member,
                        Optional.ofNullable(reportsByNode.get(member))
                                .map(NodeReport::toNodeStatus)
                                .orElse(NodeStatus.ofUnreachable(member.toString()))))
                .toList();
        return new SiteStatus(
                site.getName(),
                !reportsByNode.isEmpty(),
                partitionCount,
                (int) getLedPartitions().stream()
                        .filter(partition -> describeRefusal(partition) == null)
                        .count(),
                listWaitingPartitions().size(),
                sumPartitions(PartitionStatus::documentCount),
                sumPartitions(PartitionStatus::lockCount),
                sumPartitions(PartitionStatus::deferredCount),
                sumPartitions(PartitionStatus::conflictCount),
                ReplicationEstimates.summarizeReplication(this),
                ClockSummaries.summarizeSite(this),
                DamageSummaries.countLostDocuments(this),
                DamageSummaries.listLostDocuments(this),
                worstPartitions,
                nodes);
    }

    // Reports are not simultaneous, so two nodes may claim a partition; the higher term wins.
    private void indexReport(NodeReport report) {
        reportsByNode.put(report.node(), report);
        report.streamLedPartitions()
                .forEach(state -> leaders.merge(
                        state.partition(),
                        new Leader(report.node(), state),
                        (first, second) -> first.state().term() > second.state().term() ? first : second));
        report.streamBacklogs().forEach(stream -> backlogs.put(stream.partition(), stream));
        report.shards().stream()
                .flatMap(shard -> shard.blockedGroups().stream())
                .filter(BlockedGroup::awaitingPeer)
                .forEach(group -> partitionsAwaitingMemberTable.add(group.partition()));
        // Later constants of BlockedCause are more specific.
        report.shards().stream()
                .flatMap(shard -> shard.blockedGroups().stream())
                .forEach(group -> blockedGroups.merge(
                        group.partition(),
                        group,
                        (first, second) -> first.cause().compareTo(second.cause()) > 0 ? first : second));
    }

    private boolean isStreaming(int partition) {
        StreamStatus stream = backlogs.get(partition);
        return stream == null ? leaders.containsKey(partition) : stream.state() == StreamState.STREAMING;
    }

    // A lost document counts only while a replica of this site has not answered the search for it.
    private boolean needsCopies(NodeReport report) {
        return report.streamDamage()
                .map(ShardDamage::records)
                .anyMatch(records -> records.damagedRecordCount() > records.lostDocumentCount()
                        || records.lostDocuments().stream()
                                .flatMap(lost -> lost.silentNodes().stream())
                                .anyMatch(node -> node.site() == site));
    }

    private PartitionSummary summarizePartition(int partition) {
        Leader leader = leaders.get(partition);
        if (leader == null) {
            return new PartitionSummary(
                    site.getName(), partition, null, describeProblem(partition), 0, 0, 0, 0, 0, false);
        }
        StreamStatus backlog = backlogs.get(partition);
        PartitionStatus status = leader.state().status();
        return new PartitionSummary(
                site.getName(),
                partition,
                leader.node().toString(),
                describeRefusal(leader.state()),
                backlog == null ? 0 : backlog.lagMillis(),
                backlog == null ? 0 : backlog.backlogCount(),
                status.deferredCount(),
                status.conflictCount(),
                status.documentCount(),
                leader.state().servingAlone());
    }

    private static @Nullable String describeRefusal(LedPartition partition) {
        if (partition.awaitingPeer()) {
            return WAITING_PROBLEM;
        }
        return partition.status().recoveryState() == RecoveryState.REBUILDING
                ? "is being rebuilt from the other site"
                : null;
    }

    private String describeProblem(int partition) {
        if (isWaiting(partition)) {
            return WAITING_PROBLEM;
        }
        BlockedGroup group = blockedGroups.get(partition);
        if (group == null) {
            return NO_LEADER_PROBLEM;
        }
        var awaitedNodes = new StringJoiner(", ", "; waiting for ", "").setEmptyValue("");
        group.awaitedNodes().forEach(number -> awaitedNodes.add(new NodeId(site, number).toString()));
        return group.cause().getDescription() + awaitedNodes;
    }

    private long sumPartitions(ToLongFunction<PartitionStatus> getter) {
        return leaders.values().stream()
                .mapToLong(leader -> getter.applyAsLong(leader.state().status()))
                .sum();
    }
}
