package io.twinsite.shard.health;

import io.twinsite.model.NodeClock;
import io.twinsite.model.Site;
import io.twinsite.shard.peer.NodeId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Probes the nodes of both sites in rotation, so that the traffic does not grow with the cluster, and answers their probes. */
final class PeerProber {
    private static final int REACHABLE_PROBES_PER_SITE = 2;
    private static final int WITNESS_COUNT = 3;
    private static final long NO_REPLY = Long.MAX_VALUE;

    private final NodeId self;
    private final NodeClock clock;
    private final BiConsumer<NodeId, byte[]> transport;
    private final long startNanos;
    private final Map<NodeId, PeerPath> paths = new TreeMap<>();
    private long checkNumber;
    private long minRoundTripNanos = NO_REPLY;

    PeerProber(NodeId self, NodeClock clock, BiConsumer<NodeId, byte[]> transport) {
        this.self = self;
        this.clock = clock;
        this.transport = transport;
        this.startNanos = clock.getMonotonicNanos();
    }

    void setMembers(List<NodeId> members) {
        paths.keySet().retainAll(members);
        members.stream()
                .filter(member -> !member.equals(self))
                .forEach(member -> paths.computeIfAbsent(member, PeerPath::new));
    }

    /** Call it once per health check. */
    void sendProbes(Latencies latencies) {
        checkNumber++;
        byte[] frame = new HealthProbe(false, clock.getMonotonicNanos(), latencies, listUnreachableNodes()).encode();
        for (Site site : Site.values()) {
            for (PeerPath path : selectTargets(site)) {
                path.recordProbe(checkNumber);
                transport.accept(path.node, frame);
            }
        }
    }

    void answerProbe(NodeId sender, HealthProbe request, Latencies latencies) {
        List<NodeId> stableNodes = sender.site() == self.site() ? confirmPaths(request.nodes()) : List.of();
        transport.accept(sender, new HealthProbe(true, request.sentNanos(), latencies, stableNodes).encode());
    }

    void receiveReply(NodeId sender, HealthProbe reply) {
        PeerPath path = paths.get(sender);
        long nowNanos = clock.getMonotonicNanos();
        // A time outside this process's lifetime belongs to a request of an earlier process.
        if (path == null || reply.sentNanos() < startNanos || reply.sentNanos() > nowNanos) {
            return;
        }
        path.recordReply(reply, checkNumber);
        if (sender.site() == self.site()) {
            minRoundTripNanos = Math.min(minRoundTripNanos, nowNanos - reply.sentNanos());
            reply.nodes().stream().map(paths::get).filter(Objects::nonNull).forEach(PeerPath::recordDisagreement);
        }
    }

    /** Returns the shortest round trip within the site since the previous call. */
    OptionalLong takeRoundTripNanos() {
        long roundTripNanos = minRoundTripNanos;
        minRoundTripNanos = NO_REPLY;
        return roundTripNanos == NO_REPLY ? OptionalLong.empty() : OptionalLong.of(roundTripNanos);
    }

    /** Lists the longest unreachable node first, so that witnesses keep checking the same ones as the list grows. */
    List<NodeId> listUnreachableNodes() {
        return paths.values().stream()
                .filter(path -> path.isUnreachable(checkNumber))
                .sorted(Comparator.comparingLong(PeerPath::getFirstUnansweredCheck))
                .map(path -> path.node)
                .toList();
    }

    /** Returns the latest reply of each node of this site that answered recently. */
    List<HealthProbe> listRecentReplies() {
        return streamPaths(self.site())
                .flatMap(path -> path.findRecentReply(checkNumber).stream())
                .toList();
    }

    /** Returns what each witness has recently confirmed of this node's unreachable nodes. */
    List<List<NodeId>> listConfirmations() {
        return selectWitnesses().stream()
                .map(path -> path.findRecentReply(checkNumber)
                        .map(HealthProbe::nodes)
                        .orElse(List.of()))
                .toList();
    }

    /** Probes the first few stable paths to {@code nodes} of each site again, and returns those that answered recently. */
    private List<NodeId> confirmPaths(List<NodeId> nodes) {
        var confirmedNodes = new ArrayList<NodeId>();
        var countsBySite = new EnumMap<Site, Integer>(Site.class);
        for (NodeId node : nodes) {
            PeerPath path = paths.get(node);
            if (path != null
                    && path.isStable(checkNumber)
                    && countsBySite.merge(node.site(), 1, Integer::sum) <= HealthRules.MIN_CUT_PEER_COUNT) {
                path.recordDisagreement();
                path.findRecentReply(checkNumber).ifPresent(_ -> confirmedNodes.add(node));
            }
        }
        return confirmedNodes;
    }

    /** Selects the peers that are asked about unreachable nodes in every check. They are spread over the site. */
    private List<PeerPath> selectWitnesses() {
        if (listUnreachableNodes().isEmpty()) {
            return List.of();
        }
        List<PeerPath> peers = streamPaths(self.site())
                .filter(path -> !path.isUnreachable(checkNumber))
                .toList();
        int witnessCount = Math.min(WITNESS_COUNT, peers.size());
        return IntStream.range(0, witnessCount)
                .mapToObj(index -> peers.get((self.number() + index * peers.size() / witnessCount) % peers.size()))
                .toList();
    }

    /** Selects the urgent probes, and the least recently probed of the other reachable and unreachable nodes. */
    private List<PeerPath> selectTargets(Site site) {
        List<PeerPath> witnesses = site == self.site() ? selectWitnesses() : List.of();
        var targets = new ArrayList<PeerPath>();
        int reachableCount = 0;
        int unreachableCount = 0;
        // Each node starts its rotation after its own number, so that not all probe the same node at once.
        Comparator<PeerPath> order = Comparator.comparingLong(PeerPath::getLastProbeCheck)
                .thenComparing(path -> path.node.number() <= self.number());
        for (PeerPath path : streamPaths(site).sorted(order).toList()) {
            if (path.isProbeUrgent(checkNumber)
                    || witnesses.contains(path)
                    || (path.isUnreachable(checkNumber)
                            ? unreachableCount++ == 0
                            : reachableCount++ < REACHABLE_PROBES_PER_SITE)) {
                targets.add(path);
            }
        }
        return targets;
    }

    private Stream<PeerPath> streamPaths(Site site) {
        return paths.values().stream().filter(path -> path.node.site() == site);
    }
}
