package io.twinsite.tools.deploy;

import static java.util.Objects.requireNonNullElse;

import io.twinsite.model.ReplicaLayout;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.tools.ToolException;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What is fixed when a cluster is created: its ID, and the inputs of its first placement. */
record ClusterIdentity(
        String clusterId,
        int partitionCount,
        @Nullable ReplicaLayout initialReplicaLayout,
        List<InitialNode> initialNodes) {
    record InitialNode(NodeName name, String rack) {
        static InitialNode of(Inventory.Node node) {
            return new InitialNode(node.name(), node.getRack());
        }
    }

    static ClusterIdentity generate(Inventory inventory) {
        List<InitialNode> nodes =
                inventory.nodes().stream().map(InitialNode::of).toList();
        return new ClusterIdentity(
                UUID.randomUUID().toString(),
                inventory.partitionCount(),
                requireNonNullElse(inventory.replicaLayout(), ReplicaLayout.OVERLAPPING),
                nodes);
    }

    boolean isInitial(Inventory.Node node) {
        return initialNodes.contains(InitialNode.of(node));
    }

    void validateInventory(Inventory inventory) {
        if (inventory.partitionCount() != partitionCount) {
            throw new ToolException(
                    "the partition count of an existing cluster cannot change: requested=%d, existing=%d"
                            .formatted(inventory.partitionCount(), partitionCount));
        }
        List<InitialNode> nodes =
                inventory.nodes().stream().map(InitialNode::of).toList();
        for (InitialNode node : initialNodes) {
            if (!nodes.contains(node)) {
                throw new ToolException("an initial node must stay in the inventory with its rack: name=%s, rack=%s"
                        .formatted(node.name(), node.rack()));
            }
        }
    }
}
