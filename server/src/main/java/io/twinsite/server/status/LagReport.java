package io.twinsite.server.status;

import io.twinsite.replicator.api.ReplicatorStatus.StreamState;
import io.twinsite.replicator.api.ReplicatorStatus.StreamStatus;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The part of a {@link NodeReport} that the readiness test needs. It crosses the link from cluster version 4. */
record LagReport(List<PartitionLag> partitions) {
    /**
     * A partition that the node leads.
     *
     * @param outboundLagMillis null if it is unknown what the other site lacks
     * @param merging whether this side went backward, and has yet to receive the other site's documents
     */
    record PartitionLag(int partition, @Nullable Long outboundLagMillis, boolean merging) {}

    static LagReport fromNodeReport(NodeReport report) {
        Map<Integer, StreamStatus> streams =
                report.streamBacklogs().collect(Collectors.toMap(StreamStatus::partition, Function.identity()));
        return new LagReport(report.streamLedPartitions()
                .map(led -> new PartitionLag(
                        led.partition(),
                        findLagMillis(streams.get(led.partition())),
                        led.status().recoveryState().hasLostHistory()))
                .toList());
    }

    /** A null {@code stream} is open and has no backlog. */
    static @Nullable Long findLagMillis(@Nullable StreamStatus stream) {
        if (stream == null) {
            return 0L;
        }
        // Only a handshake shows whether the target has lost acknowledged writes.
        boolean isOpen = stream.state() == StreamState.STREAMING || stream.state() == StreamState.PAUSED;
        // A new leader reports no lag until it has loaded its oldest mutation.
        boolean isMeasured = stream.backlogCount() == 0 || stream.lagMillis() > 0;
        return isOpen && isMeasured ? stream.lagMillis() : null;
    }
}
