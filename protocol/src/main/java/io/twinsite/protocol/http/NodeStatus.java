package io.twinsite.protocol.http;

import org.jspecify.annotations.Nullable;

/**
 * The state of one node. If it is not {@code reachable}, {@code version} is empty and every number is unknown.
 *
 * @param clusterVersion the version of the formats that the node writes, which rises when an upgrade has finished
 * @param recoveringReplicaCount the replicas that are still catching up or replaying their log
 * @param processCpuMillis user and system CPU time since the process started
 * @param linkSentBytes replication bytes sent to the other site since the process started
 * @param linkReceivedBytes replication bytes received from the other site since the process started
 * @param integrity null if the node is unreachable
 * @param memberState null if the reporting node does not know it
 * @param unhealthy whether the node hands over its leaderships because it is slower or more cut off than its peers
 */
public record NodeStatus(
        String name,
        boolean reachable,
        String version,
        int clusterVersion,
        long uptimeMillis,
        int leaderCount,
        int replicaCount,
        int recoveringReplicaCount,
        long processCpuMillis,
        long heapUsedBytes,
        long diskFreeBytes,
        long diskTotalBytes,
        long linkSentBytes,
        long linkReceivedBytes,
        @Nullable NodeIntegrity integrity,
        @Nullable MemberState memberState,
        boolean unhealthy)
        implements PartialReport {
    @Override
    public boolean isLowerBound(String propertyName) {
        return !reachable;
    }

    public static NodeStatus ofUnreachable(String name) {
        return new NodeStatus(name, false, "", 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, null, null, false);
    }

    public NodeStatus withState(@Nullable MemberState memberState, boolean unhealthy) {
        return new NodeStatus(
                name,
                reachable,
                version,
                clusterVersion,
                uptimeMillis,
                leaderCount,
                replicaCount,
                recoveringReplicaCount,
                processCpuMillis,
                heapUsedBytes,
                diskFreeBytes,
                diskTotalBytes,
                linkSentBytes,
                linkReceivedBytes,
                integrity,
                memberState,
                unhealthy);
    }
}
