package io.twinsite.shard.clock;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.NodeClock;
import io.twinsite.shard.peer.FrameKind;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.peer.PeerShards;
import io.twinsite.shard.routing.LeaderAnnouncer;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Sends a shard's running time to the other nodes of its site, so that a starting node can take it. Announcements carry
 * the raw wall clocks; a large step causes one at once.
 *
 * <p>A {@link FrameKind#RUNNING_TIME} frame is the time in epoch nanoseconds. Readers ignore any further bytes.
 */
public final class ClockExchange {
    private static final long REPEAT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final NodeId self;
    private final SiteClock siteClock;
    private final LeaderAnnouncer announcer;
    private final NodeClock clock;
    private final PeerShards peerShards;
    private List<NodeId> peers = List.of();
    private long wallOffsetNanos;
    private long sentRunningOffsetNanos;
    private long nextRepeatNanos;

    public ClockExchange(
            NodeId self, SiteClock siteClock, LeaderAnnouncer announcer, PeerShards peerShards, NodeClock clock) {
        this.self = self;
        this.siteClock = siteClock;
        this.announcer = announcer;
        this.clock = clock;
        this.peerShards = peerShards;
        this.wallOffsetNanos = siteClock.getWallOffsetNanos();
        this.nextRepeatNanos = clock.getMonotonicNanos();
    }

    public void setMembers(List<NodeId> members) {
        siteClock.setMembers(members);
        peers = members.stream().filter(member -> !member.equals(self)).toList();
    }

    public void receiveRunningTime(NodeId sender, byte[] frame) {
        siteClock.recordRunningTime(sender.number(), new ByteReader(frame).readLong());
    }

    public void sendRunningTime(NodeId peer) {
        if (peer.site() == self.site() && siteClock.isEstablished()) {
            var writer = new ByteWriter();
            writer.writeLong(siteClock.getNanos());
            peerShards.sendToNode(peer, FrameKind.RUNNING_TIME, writer.toByteArray());
        }
    }

    public void tick() {
        siteClock.tick();
        long oldWallOffsetNanos = wallOffsetNanos;
        wallOffsetNanos = siteClock.getWallOffsetNanos();
        if (!siteClock.isNear(wallOffsetNanos, oldWallOffsetNanos)) {
            peers.forEach(announcer::sendAnnouncement);
        }
        long nowNanos = clock.getMonotonicNanos();
        long runningOffsetNanos = siteClock.getNanos() - nowNanos;
        if (siteClock.isEstablished()
                && (nowNanos - nextRepeatNanos >= 0 || !siteClock.isNear(runningOffsetNanos, sentRunningOffsetNanos))) {
            nextRepeatNanos = nowNanos + REPEAT_INTERVAL_NANOS;
            sentRunningOffsetNanos = runningOffsetNanos;
            peers.forEach(this::sendRunningTime);
        }
    }
}
