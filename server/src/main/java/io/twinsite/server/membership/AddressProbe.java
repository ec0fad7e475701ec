package io.twinsite.server.membership;

import io.twinsite.protocol.config.Address;
import io.twinsite.protocol.config.Member;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.gateway.Procedure;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.peer.ClusterMembers;
import io.twinsite.server.peer.RpcException;
import io.twinsite.shard.peer.NodeId;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;

/** Finds out whether a node has moved. Its new addresses may be configured long before it restarts with them. */
final class AddressProbe {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    record StagedMove(Member staged, Member current) {}

    private final NodeServices services;
    private final Procedure<NodeId, Member> selfDescription;
    private final Procedure<StagedMove, Boolean> moveAnnouncement;

    AddressProbe(NodeServices services, MemberRegistry registry) {
        this.services = services;
        moveAnnouncement =
                new Procedure<>(services, "membership.announce_move", StagedMove.class, Boolean.class, move -> {
                    applyMove(move, registry);
                    return true;
                });
        selfDescription = new Procedure<>(
                services,
                "membership.describe_self",
                NodeId.class,
                Member.class,
                _ -> services.config().getSelf());
    }

    /** Tells the peers that this node does not use {@code staged} yet. One that started with the new file dials those addresses. */
    void announceIfStaged(Member staged) {
        Member current = services.config().getSelf();
        if (current.withAddressesOf(staged).equals(current)) {
            return;
        }
        List<NodeId> peers = services.members().getNodeIds().stream()
                .filter(node -> !node.equals(services.self()) && services.rpc().isConnected(node))
                .toList();
        var _ = Blocking.mapConcurrently(peers, peer -> {
            try {
                return moveAnnouncement.callNode(peer, new StagedMove(staged, current), TIMEOUT);
            } catch (RpcException _) {
                return false;
            }
        });
    }

    /** A gateway can move without the node's restart, so a working route overrides the link address that it announces. */
    private void applyMove(StagedMove move, MemberRegistry registry) {
        if (!isAnnouncedByCurrentProcess(move)) {
            return;
        }
        if (isConnectedThroughStagedRoute(move)) {
            registry.adoptVerifiedAddresses(
                    move.current().withLinkAddress(move.staged().getCrossSiteAddress()));
        } else {
            registry.adoptCurrentAddresses(move.staged(), move.current());
        }
    }

    private boolean isConnectedThroughStagedRoute(StagedMove move) {
        NodeId node = ClusterMembers.toNodeId(move.staged().name());
        Address address = move.staged().getCrossSiteAddress();
        return node.site() != services.self().site()
                && !address.equals(move.current().getCrossSiteAddress())
                && services.rpc().isConnectedAt(node, address);
    }

    /** A replaced host may hold the new file too, so a node that has answered at the staged addresses must confirm the others. */
    private boolean isAnnouncedByCurrentProcess(StagedMove move) {
        NodeId node = ClusterMembers.toNodeId(move.staged().name());
        return (!services.rpc().hasReachedMember(move.staged())
                        || services.rpc().isConnected(node))
                && usesAddresses(move.current());
    }

    boolean usesAddresses(Member member) {
        NodeId node = ClusterMembers.toNodeId(member.name());
        try {
            if (services.rpc().isConnected(node)) {
                return member.withAddressesOf(selfDescription.callNode(node, node, TIMEOUT))
                        .equals(member);
            }
            Address address =
                    node.site() == services.self().site() ? member.getPeerAddress() : member.getCrossSiteAddress();
            try (var socket = new Socket()) {
                socket.connect(address.toSocketAddress(), (int) TIMEOUT.toMillis());
                return true;
            }
        } catch (RpcException | IOException _) {
            return false;
        }
    }
}
