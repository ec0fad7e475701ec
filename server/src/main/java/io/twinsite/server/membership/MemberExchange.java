package io.twinsite.server.membership;

import io.twinsite.protocol.config.ConfigException;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.gateway.Deadline;
import io.twinsite.server.gateway.Procedure;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.peer.ClusterMembers;
import io.twinsite.server.peer.RpcException;
import io.twinsite.shard.peer.NodeId;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** Merges the member table with every node of both sites after a boot, a change or a reconnect. Silent otherwise. */
final class MemberExchange {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    private final NodeServices services;
    private final MemberRegistry registry;
    private final Procedure<MemberTable, MemberTable> exchange;

    /** The table that each peer has, or is being sent. */
    private final Map<NodeId, MemberTable> sentTables = new ConcurrentHashMap<>();

    private final Set<NodeId> mergedPeers = ConcurrentHashMap.newKeySet();

    MemberExchange(NodeServices services, MemberRegistry registry) {
        this.services = services;
        this.registry = registry;
        exchange = new Procedure<>(services, "membership.exchange", MemberTable.class, MemberTable.class, table -> {
            registry.mergeEntries(table.entries());
            return registry.getTable();
        });
    }

    /** Starts an exchange with each connected peer that may lack the current table. */
    void startExchanges() {
        MemberTable table = registry.getTable();
        for (NodeId peer : services.members().getNodeIds()) {
            if (!services.rpc().isConnected(peer)) {
                sentTables.remove(peer);
            } else if (!table.equals(sentTables.put(peer, table))) {
                Thread.startVirtualThread(() -> tryExchange(peer));
            }
        }
    }

    /** Makes the next {@link #startExchanges} ask the nodes of this site again. */
    void repeatSiteExchanges() {
        sentTables.keySet().removeIf(peer -> peer.site() == services.self().site());
    }

    boolean hasMergedTableOfInitialNode() {
        return services.config().members().stream()
                .anyMatch(member -> member.initial() && hasMergedTableOf(ClusterMembers.toNodeId(member.name())));
    }

    /** Returns whether a majority of this site has stored the current table. A new node may not be connected yet. */
    boolean replicateToMajority() {
        return repeatUntilMajority(services.members().getNodeIds(services.self().site()), this::tryExchange, TIMEOUT);
    }

    /** Returns whether {@code attempt} succeeded for most of {@code nodes} in one round before {@code timeout}. */
    static boolean repeatUntilMajority(List<NodeId> nodes, Predicate<NodeId> attempt, Duration timeout) {
        var deadline = Deadline.fromNow(timeout);
        while (Collections.frequency(Blocking.mapConcurrently(nodes, attempt::test), true) <= nodes.size() / 2) {
            if (deadline.hasExpired()) {
                return false;
            }
            Blocking.sleepFor(RETRY_INTERVAL);
        }
        return true;
    }

    /** Returns whether this process has merged the table of {@code node}. */
    boolean hasMergedTableOf(NodeId node) {
        return node.equals(services.self()) || mergedPeers.contains(node);
    }

    private boolean tryExchange(NodeId peer) {
        try {
            registry.mergeEntries(
                    exchange.callNode(peer, registry.getTable(), TIMEOUT).entries());
            mergedPeers.add(peer);
            return true;
        } catch (RpcException | ConfigException _) {
            sentTables.remove(peer);
            return false;
        }
    }
}
