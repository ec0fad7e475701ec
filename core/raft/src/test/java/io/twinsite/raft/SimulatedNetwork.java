package io.twinsite.raft;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ShardId;
import io.twinsite.raft.link.FrameHeader;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Carries frames in order after one millisecond, unless a fault is set. */
final class SimulatedNetwork {
    private static final int MAX_REORDER_MILLIS = 30;
    private static final int MAX_DUPLICATE_DELAY_MILLIS = 3_000;

    private record Link(int senderId, int receiverId) {}

    double lossProbability;
    double reorderProbability;
    double duplicateProbability;

    /** Drops each frame that has a matching message. */
    Predicate<Message> dropFilter;

    int bytesPerMilli = Integer.MAX_VALUE;
    long frameCount;
    long byteCount;
    private final SimulatedCluster cluster;
    private final Map<Link, Long> busyUntilMillis = new HashMap<>();
    private final Map<Link, Long> frameCounts = new HashMap<>();
    private final Set<Link> cutLinks = new HashSet<>();

    SimulatedNetwork(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    long getFrameCount(int senderId, int receiverId) {
        return frameCounts.getOrDefault(new Link(senderId, receiverId), 0L);
    }

    void resetFrameCounts() {
        frameCounts.clear();
    }

    void cutLink(int senderId, int receiverId) {
        cutLinks.add(new Link(senderId, receiverId));
    }

    void isolateNode(int nodeId) {
        for (SimulatedNode peer : cluster.nodes) {
            cutLink(nodeId, peer.nodeId);
            cutLink(peer.nodeId, nodeId);
        }
    }

    void healLinks() {
        cutLinks.clear();
    }

    void clearFaults() {
        healLinks();
        lossProbability = 0;
        reorderProbability = 0;
        duplicateProbability = 0;
        dropFilter = null;
    }

    void sendFrame(int senderId, int receiverId, byte[] frame) {
        frameCount++;
        frameCounts.merge(new Link(senderId, receiverId), 1L, Long::sum);
        byteCount += frame.length;
        RandomGenerator random = cluster.random;
        if (cutLinks.contains(new Link(senderId, receiverId)) || isFiltered(frame)) {
            return;
        }
        if (random.nextDouble() >= lossProbability) {
            deliverFrame(
                    senderId,
                    receiverId,
                    frame,
                    random.nextDouble() < reorderProbability ? random.nextInt(MAX_REORDER_MILLIS) : 1);
        }
        if (random.nextDouble() < duplicateProbability) {
            deliverFrame(senderId, receiverId, frame, random.nextInt(MAX_DUPLICATE_DELAY_MILLIS));
        }
    }

    private boolean isFiltered(byte[] frame) {
        if (dropFilter == null) {
            return false;
        }
        var reader = new ByteReader(frame);
        return FrameHeader.readFrom(reader).hasWholeBody()
                && Envelope.readAll(reader, cluster.settings).stream()
                        .anyMatch(envelope -> dropFilter.test(envelope.message()));
    }

    /** A frame may outlive both its sender's and its receiver's process. */
    private void deliverFrame(int senderId, int receiverId, byte[] frame, long delayMillis) {
        SimulatedNode receiver = cluster.getNode(receiverId);
        var link = new Link(senderId, receiverId);
        long nowMillis = cluster.loop.getNowMillis();
        long sentMillis = Math.max(nowMillis, busyUntilMillis.getOrDefault(link, 0L)) + frame.length / bytesPerMilli;
        busyUntilMillis.put(link, sentMillis);
        cluster.loop.scheduleAction(
                sentMillis - nowMillis + delayMillis,
                () -> receiver.scheduleTurn(
                        0, () -> receiver.raft.receive(senderId, ShardId.SINGLE, frame, 0, frame.length)));
    }
}
