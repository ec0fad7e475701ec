package io.twinsite.shard.space;

import io.twinsite.model.NodeClock;
import io.twinsite.shard.peer.FrameKind;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.peer.PeerShards;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Exchanges {@link SpaceReport}s with the site's other nodes. A node without a recent report is assumed to have room. */
public final class SiteSpace {
    private static final long REPORT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long REPORT_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Exceeds the delay of a reported size, which would make growing peers look smaller. */
    private static final long SIZE_SETTLE_NANOS = TimeUnit.SECONDS.toNanos(15);

    private record ReceivedReport(SpaceReport report, long receivedNanos) {}

    private final NodeId self;
    private final NodeClock clock;
    private final PeerShards peerShards;
    private final Map<Integer, ReceivedReport> reportsByNode = new TreeMap<>();
    private List<NodeId> peers = List.of();
    private SpaceReport localReport = new SpaceReport(SpaceLevel.AVAILABLE, 0);
    private long nextReportNanos;
    private long largerSinceNanos;
    private boolean hasFullNode;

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

    public void setLocalReport(SpaceReport report) {
        if (report.level() != localReport.level()) {
            nextReportNanos = clock.getMonotonicNanos();
        }
        localReport = report;
        updateSummary();
    }

    public void receiveReport(int nodeNumber, SpaceReport report) {
        reportsByNode.put(nodeNumber, new ReceivedReport(report, clock.getMonotonicNanos()));
        updateSummary();
    }

    public void sendReportIfDue() {
        long nowNanos = clock.getMonotonicNanos();
        if (nowNanos - nextReportNanos >= 0) {
            nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
            byte[] frame = localReport.encode();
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

    SpaceLevel getLevel(int nodeNumber) {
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
        if (!localReport.level().isAtLeast(SpaceLevel.CRITICAL) || !isLargerThanPeers()) {
            largerSinceNanos = nowNanos;
        }
        hasFullNode = localReport.level() != SpaceLevel.AVAILABLE
                || reportsByNode.values().stream()
                        .anyMatch(received -> received.report().level() != SpaceLevel.AVAILABLE);
    }
}
