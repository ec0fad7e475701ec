package io.twinsite.server.peer;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Site;
import io.twinsite.shard.peer.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;

/** Sends the calls for a node that does not answer health probes through another node of this site. Thread-safe. */
public final class RpcRelay {
    static final String METHOD = "rpc.relay";

    private final NodeId self;
    private final ClusterMembers members;
    private final ClusterRpc rpc;
    private final AtomicInteger selectionCount = new AtomicInteger();
    private volatile List<NodeId> unreachableNodes = List.of();

    RpcRelay(NodeId self, ClusterMembers members, ClusterRpc rpc) {
        this.self = self;
        this.members = members;
        this.rpc = rpc;
    }

    public void setUnreachableNodes(List<NodeId> nodes) {
        unreachableNodes = nodes;
    }

    public boolean needsRelay(NodeId target) {
        return unreachableNodes.contains(target);
    }

    /** Returns the reachable nodes of this site in rotation, unless every node of {@code targetSite} is reachable. */
    public Optional<NodeId> selectRelay(Site targetSite) {
        if (unreachableNodes.stream().noneMatch(node -> node.site() == targetSite)) {
            return Optional.empty();
        }
        List<NodeId> relays = members.getNodeIds(self.site()).stream()
                .filter(node -> !node.equals(self) && isReachable(node))
                .toList();
        return relays.isEmpty()
                ? Optional.empty()
                : Optional.of(relays.get(Math.floorMod(selectionCount.getAndIncrement(), relays.size())));
    }

    /** Runs the handler at most once: the direct call follows a relayed one only if that was certainly not forwarded. */
    CompletableFuture<byte[]> callNode(NodeId target, String method, byte[] request, Duration timeout) {
        Optional<NodeId> relay = needsRelay(target) ? selectRelay(target.site()) : Optional.empty();
        if (relay.isEmpty()) {
            return rpc.callDirectly(target, method, request, timeout);
        }
        var writer = new ByteWriter();
        target.writeTo(writer);
        writer.writeString(method);
        writer.writeBytes(request);
        writer.writeVarLong(timeout.toMillis());
        return rpc.callDirectly(relay.get(), METHOD, writer.toByteArray(), timeout)
                .thenCompose(response -> response.length == 0
                        ? rpc.callDirectly(target, method, request, timeout)
                        : CompletableFuture.completedFuture(new ByteReader(response).readBytes()));
    }

    /** Returns the target's response with a length prefix, or nothing if this node cannot reach the target either. */
    byte[] forwardCall(byte[] relayRequest) {
        var reader = new ByteReader(relayRequest);
        NodeId target = NodeId.readFrom(reader);
        var writer = new ByteWriter();
        if (isReachable(target)) {
            try {
                writer.writeBytes(rpc.callDirectly(
                                target,
                                reader.readString(),
                                reader.readBytes(),
                                Duration.ofMillis(reader.readVarLong()))
                        .join());
            } catch (CompletionException exception) {
                if (!(exception.getCause() instanceof RpcException failure) || failure.wasSent()) {
                    throw exception;
                }
            }
        }
        return writer.toByteArray();
    }

    private boolean isReachable(NodeId node) {
        return rpc.isConnected(node) && !unreachableNodes.contains(node);
    }
}
