package io.twinsite.shard.routing;

import io.twinsite.model.NodeClock;
import io.twinsite.shard.peer.FrameKind;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.peer.PeerShards;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link LeaderDirectory} of every node current for one shard's partitions.
 *
 * <p>A shard announces only its own leaderships: to all peers when it gains one or starts a map epoch, and to each
 * peer in turn afterwards, which repairs lost frames.
 */
public final class LeaderAnnouncer {
    private static final long REPEAT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A longer gap between ticks is a pause of this node, and is not counted as the leaders' silence. */
    private static final long MAX_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** After this time, a partition whose leader is still unknown no longer delays a new epoch. */
    private static final long DISCOVERY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final NodeId self;
    private final NodeClock clock;
    private final PeerShards peerShards;
    private final LeaderDirectory directory;
    private final Set<NodeId> contactedLocalNodes = new HashSet<>();
    private final SortedMap<Integer, Long> termsByLedPartition = new TreeMap<>();

    /** Only a node's first shard has one. */
    private final @Nullable AvailabilityDetector availabilityDetector;

    private List<NodeId> peers = List.of();
    private Set<Integer> siteNodes = Set.of();
    private boolean acceptsClients = true;
    private boolean isBroadcastDue;
    private int nextPeerIndex;
    private long nextRepeatNanos;
    private long nextRenewalNanos;
    private long lastTickNanos;

    /** The time for which this shard has run, by which the claims to its partitions age. */
    private long runningNanos;

    public LeaderAnnouncer(NodeId self, NodeClock clock, PeerShards peerShards, LeaderDirectory directory) {
        this.self = self;
        this.clock = clock;
        this.peerShards = peerShards;
        this.directory = directory;
        this.availabilityDetector =
                peerShards.getLocalShard().index() == 0 ? new AvailabilityDetector(directory) : null;
        this.nextRenewalNanos = clock.getMonotonicNanos();
        this.lastTickNanos = nextRenewalNanos;
    }

    public void setMembers(List<NodeId> members) {
        peers = members.stream().filter(member -> !member.equals(self)).toList();
        siteNodes = members.stream()
                .filter(member -> member.site() == self.site())
                .map(NodeId::number)
                .collect(Collectors.toSet());
    }

    /** Records what the local replica of {@code partition} knows. */
    public void recordLeader(int partition, int leaderNumber, long term) {
        if (leaderNumber == self.number()) {
            termsByLedPartition.put(partition, term);
            isBroadcastDue = true;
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
        if (availabilityDetector != null && sender.site() == self.site()) {
            availabilityDetector.recordAnnouncement(sender.number(), announcement.acceptsClients(), runningNanos);
        }
        if (!announcement.epochs().equals(MapEpochs.FIRST)) {
            directory.receiveEpochs(sender, announcement.epochs());
        }
        if (sender.site() == self.site() && !sender.equals(self)) {
            contactedLocalNodes.add(sender);
            if (runningNanos >= DISCOVERY_TIMEOUT_NANOS && hasContactedMajority()) {
                isBroadcastDue |= directory.startEpochIfDue(clock);
            }
        }
    }

    public void sendAnnouncement(NodeId peer) {
        peerShards.sendToNode(peer, FrameKind.ANNOUNCEMENT, createAnnouncement().encode());
    }

    public void tick() {
        if (acceptsClients != directory.acceptsClients()) {
            acceptsClients = !acceptsClients;
            isBroadcastDue = true;
            receiveAnnouncement(self, createAnnouncement());
        }
        if (availabilityDetector != null) {
            availabilityDetector.tick(siteNodes, !termsByLedPartition.isEmpty(), runningNanos);
        }
        // Clients prefer a new epoch to any other map, so a node that has just started or is isolated must not start
        // one.
        if (directory.isComplete()) {
            isBroadcastDue |= directory.startEpochIfDue(clock);
        }
        if (isBroadcastDue) {
            isBroadcastDue = false;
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

    private boolean hasContactedMajority() {
        return 2L * contactedLocalNodes.size() >= siteNodes.size() - 1;
    }

    private Announcement createAnnouncement() {
        return new Announcement(clock.getWallMillis(), termsByLedPartition, directory.getEpochs(), acceptsClients);
    }
}
