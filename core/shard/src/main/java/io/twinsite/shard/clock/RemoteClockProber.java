package io.twinsite.shard.clock;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.NodeClock;
import io.twinsite.partition.shard.RemoteClocks;
import io.twinsite.partition.shard.RemoteClocks.Reading;
import io.twinsite.shard.peer.FrameKind;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.peer.PeerShards;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Samples the monotonic clocks of the other site's nodes: a few in rotation, and all while a lock waits for one.
 *
 * <p>A {@link FrameKind#MONOTONIC_TIME} request is its sender's reading. The response repeats that reading, which bounds
 * its age whatever the delays were, and adds the responder's.
 */
public final class RemoteClockProber {
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int ROTATING_PROBE_COUNT = 3;

    private final NodeId self;
    private final NodeClock clock;
    private final PeerShards peerShards;
    private final RemoteClocks remoteClocks;
    private List<NodeId> remoteNodes = List.of();
    private long nextProbeNanos;
    private long unreachedCount;
    private int nextNodeIndex;
    private boolean hasProbedAllNodes;

    public RemoteClockProber(NodeId self, NodeClock clock, PeerShards peerShards, RemoteClocks remoteClocks) {
        this.self = self;
        this.clock = clock;
        this.peerShards = peerShards;
        this.remoteClocks = remoteClocks;
        this.nextNodeIndex = self.number() * ROTATING_PROBE_COUNT;
        this.nextProbeNanos = clock.getMonotonicNanos();
    }

    public void setMembers(List<NodeId> members) {
        remoteNodes =
                members.stream().filter(member -> member.site() != self.site()).toList();
    }

    public void tick() {
        long nowNanos = clock.getMonotonicNanos();
        boolean needsAllNodes = remoteClocks.getUnreachedCount() != unreachedCount;
        if (nowNanos - nextProbeNanos < 0 && (hasProbedAllNodes || !needsAllNodes)) {
            return;
        }
        nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
        unreachedCount = remoteClocks.getUnreachedCount();
        hasProbedAllNodes = needsAllNodes || remoteNodes.size() <= ROTATING_PROBE_COUNT;
        for (int count = hasProbedAllNodes ? remoteNodes.size() : ROTATING_PROBE_COUNT; count > 0; count--) {
            nextNodeIndex = (nextNodeIndex + 1) % remoteNodes.size();
            sendRequest(remoteNodes.get(nextNodeIndex));
        }
    }

    /** Does nothing for a node of this site. */
    public void sendRequest(NodeId peer) {
        if (peer.site() != self.site()) {
            sendReading(peer, new ByteWriter());
        }
    }

    public void receiveFrame(NodeId sender, byte[] frame) {
        var reader = new ByteReader(frame);
        var request = Reading.readFrom(reader);
        if (!reader.hasRemaining()) {
            var writer = new ByteWriter();
            request.writeTo(writer);
            sendReading(sender, writer);
        } else if (request.bootId() == clock.getBootId()) {
            remoteClocks.recordReading(sender.number(), Reading.readFrom(reader), request.nanos());
        }
    }

    private void sendReading(NodeId peer, ByteWriter writer) {
        if (clock.getBootId() != NodeClock.UNKNOWN_BOOT_ID) {
            new Reading(clock.getBootId(), clock.getMonotonicNanos()).writeTo(writer);
            peerShards.sendToNode(peer, FrameKind.MONOTONIC_TIME, writer.toByteArray());
        }
    }
}
