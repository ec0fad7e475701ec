package io.twinsite.shard.space;

import io.twinsite.model.NodeClock;
import io.twinsite.model.ShardId;
import io.twinsite.shard.peer.FrameKind;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.peer.PeerShards;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Exchanges {@link SpaceReport}s with the site's other nodes. A node without a recent report is assumed to have room. */
public final class SiteSpace {
    private static final long REPORT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long REPORT_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Bounds the time for which leaders refuse puts after a replica's admission. */
    private static final long RECOVERY_REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Exceeds the delay of a reported size, which would make growing peers look smaller. */
    private static final long SIZE_SETTLE_NANOS = TimeUnit.SECONDS.toNanos(15);

    /** A fall of the headroom by this fraction is reported at once, because it sets the rate of the inbound streams. */
    private static final int HEADROOM_REPORT_DIVISOR = 8;

    private record ReceivedReport(SpaceReport report, long receivedNanos) {}

    private final NodeId self;
    private final NodeClock clock;
    private final PeerShards peerShards;
    private final Map<Integer, ReceivedReport> reportsByNode = new TreeMap<>();
    private final Map<Integer, BitSet> recoveringPartitionsByNode = new HashMap<>();
    private List<NodeId> peers = List.of();
    private SpaceReport localReport =
            new SpaceReport(SpaceLevel.AVAILABLE, 0, SpaceReport.UNKNOWN_HEADROOM, new BitSet());
    private long nextReportNanos;
    private long reportedHeadroomBytes;
    private long largerSinceNanos;
    private boolean hasFullNode;
    private long minHeadroomBytes = SpaceReport.UNKNOWN_HEADROOM;

    public SiteSpace(NodeId self, NodeClock clock, PeerShards peerShards) {
        this.self = self;
        this.clock = clock;
        this.peerShards = peerShards;
        this.nextReportNanos = clock.getMonotonicNanos();
    }

    public void setMembers(List<NodeId> members) {
        peers = members.stream()
                .filter(member -> member.site() == self.site() && !member.equals(self))
                .toList();
    }

    public void setLocalState(SpaceLevel level, long bytesPerReplica, long headroomBytes) {
        var report = new SpaceReport(level, bytesPerReplica, headroomBytes, new BitSet());
        if (report.level() != localReport.level()
                || reportedHeadroomBytes - headroomBytes > reportedHeadroomBytes / HEADROOM_REPORT_DIVISOR) {
            nextReportNanos = clock.getMonotonicNanos();
        }
        localReport = report;
        updateSummary();
    }

    public void receiveReport(int nodeNumber, ShardId senderShard, SpaceReport report) {
        // Several shards of a node with another shard count report to this one.
        BitSet recovering = recoveringPartitionsByNode.computeIfAbsent(nodeNumber, _ -> new BitSet());
        for (int partition = senderShard.index(); partition < recovering.length(); partition += senderShard.count()) {
            recovering.clear(partition);
        }
        recovering.or(report.recoveringPartitions());
        reportsByNode.put(nodeNumber, new ReceivedReport(report, clock.getMonotonicNanos()));
        updateSummary();
    }

    public void sendReportIfDue(Supplier<BitSet> recoveringPartitionFinder) {
        long nowNanos = clock.getMonotonicNanos();
        if (nowNanos - nextReportNanos >= 0) {
            BitSet recovering = hasFullNode ? recoveringPartitionFinder.get() : new BitSet();
            nextReportNanos =
                    nowNanos + (recovering.isEmpty() ? REPORT_INTERVAL_NANOS : RECOVERY_REPORT_INTERVAL_NANOS);
            reportedHeadroomBytes = localReport.headroomBytes();
            byte[] frame = new SpaceReport(
                            localReport.level(), localReport.bytesPerReplica(), localReport.headroomBytes(), recovering)
                    .encode();
            peers.forEach(peer -> peerShards.sendToNode(peer, FrameKind.SPACE_REPORT, frame));
        }
    }

    public SpaceLevel getLocalLevel() {
        return localReport.level();
    }

    boolean hasFullNode() {
        return hasFullNode;
    }

    List<NodeId> listFullNodes() {
        return Stream.concat(Stream.of(self), peers.stream())
                .filter(node -> getLevel(node.number()) != SpaceLevel.AVAILABLE)
                .sorted()
                .toList();
    }

    /** Returns whether a node's replica counts toward a quorum, and its disk is below {@code limit}. */
    boolean canCommitBelow(int nodeNumber, int partition, SpaceLevel limit) {
        BitSet recovering = recoveringPartitionsByNode.get(nodeNumber);
        return !getLevel(nodeNumber).isAtLeast(limit) && (recovering == null || !recovering.get(partition));
    }

    long getMinHeadroomBytes() {
        return minHeadroomBytes;
    }

    /** Assumes the local value for a node that reports none. */
    long getHeadroomBytes(int nodeNumber) {
        ReceivedReport received = reportsByNode.get(nodeNumber);
        return received == null || received.report().headroomBytes() == SpaceReport.UNKNOWN_HEADROOM
                ? localReport.headroomBytes()
                : received.report().headroomBytes();
    }

    private SpaceLevel getLevel(int nodeNumber) {
        if (nodeNumber == self.number()) {
            return localReport.level();
        }
        ReceivedReport received = reportsByNode.get(nodeNumber);
        return received == null ? SpaceLevel.AVAILABLE : received.report().level();
    }

    /** Returns whether the nodes that still store entries have had smaller replicas than this one for some time. */
    boolean hasPeersWithLessData() {
        return clock.getMonotonicNanos() - largerSinceNanos > SIZE_SETTLE_NANOS;
    }

    private boolean isLargerThanPeers() {
        return reportsByNode.values().stream()
                        .map(ReceivedReport::report)
                        .filter(report -> !report.level().isAtLeast(SpaceLevel.CRITICAL))
                        .mapToLong(SpaceReport::bytesPerReplica)
                        .average()
                        .orElse(Double.POSITIVE_INFINITY)
                < localReport.bytesPerReplica();
    }

    private void updateSummary() {
        long nowNanos = clock.getMonotonicNanos();
        reportsByNode.values().removeIf(received -> nowNanos - received.receivedNanos() > REPORT_EXPIRY_NANOS);
        recoveringPartitionsByNode.keySet().retainAll(reportsByNode.keySet());
        if (!localReport.level().isAtLeast(SpaceLevel.CRITICAL) || !isLargerThanPeers()) {
            largerSinceNanos = nowNanos;
        }
        minHeadroomBytes = reportsByNode.keySet().stream()
                .mapToLong(this::getHeadroomBytes)
                .reduce(localReport.headroomBytes(), Math::min);
        boolean hadFullNode = hasFullNode;
        hasFullNode = localReport.level() != SpaceLevel.AVAILABLE
                || reportsByNode.values().stream()
                        .anyMatch(received -> received.report().level() != SpaceLevel.AVAILABLE);
        if (hasFullNode && !hadFullNode) {
            nextReportNanos = nowNanos;
        }
    }
}
