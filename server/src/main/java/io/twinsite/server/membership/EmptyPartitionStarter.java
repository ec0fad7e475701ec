package io.twinsite.server.membership;

import static java.util.Objects.requireNonNull;

import io.twinsite.protocol.http.MemberState;
import io.twinsite.raft.Membership;
import io.twinsite.server.node.NodeServices;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.placement.PlacementOrder;
import io.twinsite.shard.placement.RecoveryPlanner;
import io.twinsite.shard.placement.SiteReplicas;
import io.twinsite.shard.routing.LeaderDirectory;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts the empty partitions whose bootstrap would wait for ever, because an initial member has been removed. */
final class EmptyPartitionStarter {
    private static final Logger LOG = LoggerFactory.getLogger(EmptyPartitionStarter.class);

    private final NodeServices services;
    private final MemberRegistry registry;
    private final ReplicaControl control;
    private final List<Membership> initialMemberships;
    private final BitSet ledPartitions = new BitSet();

    EmptyPartitionStarter(
            NodeServices services,
            MemberRegistry registry,
            ReplicaControl control,
            List<Membership> initialMemberships) {
        this.services = services;
        this.registry = registry;
        this.control = control;
        this.initialMemberships = initialMemberships;
    }

    /** Returns whether a partition that has lost an initial member has had no leader since this node started. */
    boolean hasLeaderlessPartition() {
        IntStream.range(0, initialMemberships.size())
                .filter(partition ->
                        services.leaders().getLeader(services.self().site(), partition) != LeaderDirectory.NO_LEADER)
                .forEach(ledPartitions::set);
        return ledPartitions.cardinality() < initialMemberships.size()
                && !findAffectedPartitions().stream().allMatch(ledPartitions::get);
    }

    /** Requires the reports of every member. Each node executes only its own orders, so none is repeated. */
    void startEmptyPartitions(SiteReplicas replicas) {
        var entries = registry.getEntries();
        List<PlacementOrder> orders = RecoveryPlanner.planEmptyStart(
                        replicas,
                        findAffectedPartitions(),
                        node -> requireNonNull(
                                        entries.get(new NodeId(services.self().site(), node)))
                                .member()
                                .rack())
                .stream()
                .filter(order -> order.node() == services.self().number())
                .toList();
        if (!orders.isEmpty()) {
            List<String> errors = control.executeOrders(orders);
            LOG.info(
                    "started empty partitions without their removed nodes: partition_count={}, errors={}",
                    orders.size(),
                    errors);
        }
    }

    private Set<Integer> findAffectedPartitions() {
        Set<Integer> removedNodes = registry.getEntries().entrySet().stream()
                .filter(entry -> entry.getKey().site() == services.self().site()
                        && entry.getValue().state() == MemberState.REMOVED)
                .map(entry -> entry.getKey().number())
                .collect(Collectors.toSet());
        return IntStream.range(0, initialMemberships.size())
                .filter(partition ->
                        initialMemberships.get(partition).voters().stream().anyMatch(removedNodes::contains))
                .boxed()
                .collect(Collectors.toSet());
    }
}
