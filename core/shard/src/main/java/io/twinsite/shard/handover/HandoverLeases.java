package io.twinsite.shard.handover;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ClusterVersion;
import io.twinsite.shard.peer.FrameKind;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.peer.PeerShards;
import io.twinsite.shard.routing.RetainedNodes;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * Tells a node that has handed over its last leadership from one that has failed. Clients cancel their requests to a
 * node that leaves the cluster map, so a live one takes a lease in every node's {@link RetainedNodes}, and renews it
 * while its clients wait for responses.
 */
public final class HandoverLeases {
    // Ticks are counted instead of time, so that a pause of the receiver expires no lease.
    private static final int LEASE_MILLIS = 2000;
    private static final int RENEWALS_PER_LEASE = 8;

    private final NodeId self;
    private final int leaseTicks;
    private final int renewalIntervalTicks;
    private final PeerShards peerShards;
    private final RetainedNodes retainedNodes;
    private final BooleanSupplier hasUnansweredRequests;
    private final BitSet ledPartitions = new BitSet();
    private final Map<Integer, Long> expiryTicksByNode = new TreeMap<>();
    private List<NodeId> members = List.of();
    private long tickCount;

    public HandoverLeases(
            NodeId self,
            int tickIntervalMillis,
            PeerShards peerShards,
            RetainedNodes retainedNodes,
            BooleanSupplier hasUnansweredRequests) {
        this.self = self;
        this.leaseTicks = LEASE_MILLIS / tickIntervalMillis;
        this.renewalIntervalTicks = leaseTicks / RENEWALS_PER_LEASE;
        this.peerShards = peerShards;
        this.retainedNodes = retainedNodes;
        this.hasUnansweredRequests = hasUnansweredRequests;
    }

    public void setMembers(List<NodeId> members) {
        this.members = members;
    }

    /** The lease request leaves before the turn's Raft frames, so it precedes the news of the successor. */
    public void recordLeadership(int partition, boolean isLeader) {
        boolean wasLeader = ledPartitions.get(partition);
        ledPartitions.set(partition, isLeader);
        if (wasLeader && ledPartitions.isEmpty()) {
            members.forEach(this::requestLease);
        }
    }

    public void receiveRequest(NodeId sender, byte[] buffer, int length) {
        ClusterVersion.requireSupported("handover lease", new ByteReader(buffer, 0, length).readByte());
        grantLease(sender.number());
    }

    public void onPeerConnected(NodeId peer) {
        if (needsRenewal()) {
            requestLease(peer);
        }
    }

    public void endLease(int nodeNumber) {
        if (expiryTicksByNode.remove(nodeNumber) != null) {
            retainedNodes.removeLease(nodeNumber);
        }
    }

    public void tick() {
        if (++tickCount % renewalIntervalTicks != 0) {
            return;
        }
        if (needsRenewal()) {
            members.forEach(this::requestLease);
        }
        expiryTicksByNode.entrySet().stream()
                .filter(lease -> lease.getValue() <= tickCount)
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::endLease);
    }

    private boolean needsRenewal() {
        return ledPartitions.isEmpty() && hasUnansweredRequests.getAsBoolean();
    }

    private void requestLease(NodeId member) {
        if (member.site() != self.site()) {
            return;
        }
        if (member.equals(self)) {
            grantLease(self.number());
        } else {
            peerShards.sendToNode(member, FrameKind.HANDOVER_LEASE, new byte[] {ClusterVersion.LATEST});
        }
    }

    private void grantLease(int nodeNumber) {
        if (expiryTicksByNode.put(nodeNumber, tickCount + leaseTicks) == null) {
            retainedNodes.addLease(nodeNumber);
        }
    }
}
