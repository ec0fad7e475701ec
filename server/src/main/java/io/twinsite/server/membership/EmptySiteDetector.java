package io.twinsite.server.membership;

import io.twinsite.raft.GroupStatus;
import io.twinsite.server.gateway.NodePoll;
import io.twinsite.server.node.NodeServices;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.placement.ReplicaReport;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * Enables map epochs at a site all of whose nodes started this release without data. Such a site cannot negotiate a
 * cluster version while its link is down, but its clients may hold maps of a later epoch than the first.
 */
final class EmptySiteDetector {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final NodeServices services;
    private final boolean hasStartedEmpty;
    private final NodePoll<Boolean> poll;

    /** The shards must be open, and not yet connected to any peer. */
    EmptySiteDetector(NodeServices services) {
        this.services = services;
        hasStartedEmpty = !services.shards()
                .callAllShards(shard ->
                        ReplicaReport.ofShard(shard).statuses().stream().anyMatch(GroupStatus::hasData))
                .join()
                .contains(true);
        poll = NodePoll.register(services, "membership.started_empty", Boolean.class, TIMEOUT, () -> hasStartedEmpty);
    }

    void enableEpochsIfSiteStartedEmpty() {
        if (hasStartedEmpty && !services.leaders().areEpochsEnabled()) {
            List<NodeId> nodes = services.members().getNodeIds(services.self().site());
            if (Collections.frequency(poll.collectReports(nodes).values(), true) == nodes.size()) {
                services.leaders().enableEpochs();
            }
        }
    }
}
