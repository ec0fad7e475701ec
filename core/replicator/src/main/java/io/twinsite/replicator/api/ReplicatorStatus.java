package io.twinsite.replicator.api;

import java.util.List;

/** A snapshot of one shard's replicator. Totals count from the start of the process. */
public record ReplicatorStatus(Outbound outbound, Inbound inbound, List<LinkStatus> links) {
    /**
     * The sending side.
     *
     * @param streams the streams that have unreleased mutations or are not {@link StreamState#STREAMING}
     * @param appendedPerSecond mutations committed locally in the last second
     * @param drainedPerSecond mutations that the other site's checkpoints passed in the last second
     * @param eliding whether replaced bodies are being elided (rule 9)
     * @param limitBytesPerSecond the site's bandwidth limit, or 0 for none
     * @param throttled whether that limit delayed a frame in the last second
     * @param sentCount total mutations sent, repeats included
     * @param elidedCount total mutations sent without their body
     */
    public record Outbound(
            List<StreamStatus> streams,
            long appendedPerSecond,
            long drainedPerSecond,
            boolean eliding,
            long limitBytesPerSecond,
            boolean throttled,
            long sentCount,
            long elidedCount) {

        public long getBacklogCount() {
            return streams.stream().mapToLong(StreamStatus::backlogCount).sum();
        }

        public long getBacklogBytes() {
            return streams.stream().mapToLong(StreamStatus::backlogBytes).sum();
        }

        public long getLagMillis() {
            return streams.stream().mapToLong(StreamStatus::lagMillis).max().orElse(0);
        }

        public int countStreams(StreamState state) {
            return (int)
                    streams.stream().filter(stream -> stream.state() == state).count();
        }
    }

    /**
     * The receiving side's totals.
     *
     * @param receivedCount mutations received, duplicates included
     * @param duplicateCount mutations that arrived at or below the checkpoint
     * @param metadataReadCount metadata reads
     * @param failedSwapCount compare-and-swap calls that failed
     * @param deferredCount writes handed to a document's queue
     */
    public record Inbound(
            long receivedCount,
            long duplicateCount,
            long metadataReadCount,
            long failedSwapCount,
            long deferredCount) {}

    /**
     * One partition's outbound stream.
     *
     * @param partition the partition's index
     * @param state whether the stream can send, or why not
     * @param backlogCount mutations beyond the last acknowledged checkpoint
     * @param backlogBytes their approximate size
     * @param unreleasedCount {@code backlogCount} plus the mutations kept until losers' bodies have followed
     * @param lagMillis the age of the oldest mutation in the backlog, which includes the acknowledgement's delay
     */
    public record StreamStatus(
            int partition,
            StreamState state,
            long backlogCount,
            long backlogBytes,
            long unreleasedCount,
            long lagMillis) {}

    /** Whether an outbound stream can send, or why not. */
    public enum StreamState {
        STREAMING,
        PAUSED,
        NO_REMOTE_LEADER,
        LINK_STALLED,
        HANDSHAKING
    }

    /**
     * The frames exchanged with one remote node.
     *
     * @param remoteNode the node's number at the other site
     * @param inUse whether an outbound stream uses the link; otherwise it has no heartbeats and its timings are stale
     * @param stalled whether the link is in use and no frame has been confirmed for several seconds
     * @param roundTripMicros the latest heartbeat's round-trip time, or 0 before the first
     * @param clockSkewMillis the remote wall clock minus the local one
     * @param sentBytes total frame bytes sent
     * @param receivedBytes total frame bytes received
     * @param resetCount total resets after a lost or invalid frame, or a restart of the remote node
     */
    public record LinkStatus(
            int remoteNode,
            boolean inUse,
            boolean stalled,
            long roundTripMicros,
            long clockSkewMillis,
            long sentBytes,
            long receivedBytes,
            long resetCount) {}
}
