package io.twinsite.node.routing;

import io.twinsite.model.NodeClock;
import io.twinsite.node.FrameKind;
import io.twinsite.node.NodeId;
import io.twinsite.node.ShardTransport;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the {@link LeaderDirectory} of every node current for one shard's partitions.
 *
 * <p>A shard announces only its own leaderships: to all peers when it gains one, and to each peer in turn afterwards,
 * which repairs lost frames.
 */
public final class LeaderAnnouncer {
    private static final long REPEAT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A longer gap between ticks is a pause of this node, and is not counted as the leaders' silence. */
    private static final long MAX_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final NodeId self;
    private final NodeClock clock;
    private final ShardTransport transport;
    private final LeaderDirectory directory;
    private final SortedMap<Integer, Long> termsByLedPartition = new TreeMap<>();
    private List<NodeId> peers = List.of();
    private boolean hasNewLeadership;
    private int nextPeerIndex;
    private long nextRepeatNanos;
    private long nextRenewalNanos;
    private long lastTickNanos;

    /** The time for which this shard has run, by which the claims to its partitions age. */
    private long runningNanos;

    public LeaderAnnouncer(NodeId self, NodeClock clock, ShardTransport transport, LeaderDirectory directory) {
        this.self = self;
        this.clock = clock;
        this.transport = transport;
        this.directory = directory;
        this.nextRenewalNanos = clock.getMonotonicNanos();
        this.lastTickNanos = nextRenewalNanos;
    }

    public void setMembers(List<NodeId> members) {
        peers = members.stream().filter(member -> !member.equals(self)).toList();
    }

    /** Records what the local replica of {@code partition} knows. */
    public void recordLeader(int partition, int leaderNumber, long term) {
        if (leaderNumber == self.number()) {
            termsByLedPartition.put(partition, term);
            hasNewLeadership = true;
        } else {
            termsByLedPartition.remove(partition);
        }
        if (leaderNumber != LeaderDirectory.NO_LEADER) {
            directory.recordLocalLeader(partition, leaderNumber, term, runningNanos);
        }
    }

    public void receiveAnnouncement(NodeId sender, Announcement announcement) {
        announcement.termsByPartition().forEach((partition, term) -> {
            if (sender.site() == self.site()) {
                directory.recordLocalLeader(partition, sender.number(), term, runningNanos);
            } else {
                directory.recordRemoteLeader(partition, sender.number(), term, runningNanos);
            }
        });
    }

    public void sendAnnouncement(NodeId peer) {
        transport.sendFrame(peer, FrameKind.ANNOUNCEMENT, createAnnouncement().encode());
    }

    public void tick() {
        if (hasNewLeadership) {
            hasNewLeadership = false;
            peers.forEach(this::sendAnnouncement);
        }
        long nowNanos = clock.getMonotonicNanos();
        runningNanos += Math.min(nowNanos - lastTickNanos, MAX_TICK_NANOS);
        lastTickNanos = nowNanos;
        if (nowNanos - nextRenewalNanos >= 0) {
            nextRenewalNanos = nowNanos + REPEAT_INTERVAL_NANOS;
            // Otherwise this node's own claims would expire, and a deposed leader that resumes could replace them.
            receiveAnnouncement(self, createAnnouncement());
        }
        nextRepeatNanos = Math.max(nextRepeatNanos, nowNanos - REPEAT_INTERVAL_NANOS);
        while (!peers.isEmpty() && nextRepeatNanos <= nowNanos) {
            nextPeerIndex = (nextPeerIndex + 1) % peers.size();
            nextRepeatNanos += REPEAT_INTERVAL_NANOS / peers.size();
            sendAnnouncement(peers.get(nextPeerIndex));
        }
    }

    private Announcement createAnnouncement() {
        return new Announcement(clock.getWallMillis(), termsByLedPartition);
    }
}
