package io.twinsite.server.membership;

import io.twinsite.protocol.config.Address;
import io.twinsite.protocol.config.Member;
import io.twinsite.server.gateway.Procedure;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.peer.ClusterMembers;
import io.twinsite.server.peer.RpcException;
import io.twinsite.shard.peer.NodeId;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;

/** Finds out whether a node has moved. Its new addresses may be configured long before it restarts with them. */
final class AddressProbe {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final NodeServices services;
    private final Procedure<NodeId, Member> selfDescription;

    AddressProbe(NodeServices services) {
        this.services = services;
        selfDescription = new Procedure<>(
                services,
                "membership.describe_self",
                NodeId.class,
                Member.class,
                _ -> services.config().getSelf());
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
