package io.twinsite.replicator.wire;

import io.twinsite.model.Mutation;
import io.twinsite.model.MutationView;
import io.twinsite.model.MutationViews;
import io.twinsite.model.StreamOffer;
import io.twinsite.model.StreamPosition;
import java.util.List;

/** One message of a frame. */
public sealed interface Message {
    /** A message about one partition's stream. */
    sealed interface StreamMessage extends Message {
        int partition();
    }

    /** A message from a stream's source to its target. */
    sealed interface ToTarget extends StreamMessage {}

    /** A message from a stream's target to its source. */
    sealed interface ToSource extends StreamMessage {}

    /** Starts a handshake, which replaces any earlier one. */
    record Open(int partition, long nonce, StreamOffer offer) implements ToTarget {}

    /**
     * One or more consecutive mutations that the target commits together. {@code sizeBytes} is not transmitted. The views
     * are valid as long as their source's log page or their {@link DecodedPayload}.
     */
    record Batch(int partition, List<MutationView> mutations, long sizeBytes) implements ToTarget {
        public Batch(int partition, List<MutationView> mutations) {
            this(partition, mutations, MutationViews.sumSizeBytes(mutations));
        }
    }

    /** Answers a {@link BodyRequest} up to {@code throughSequence} with the entries that the source holds. */
    record Bodies(int partition, long throughSequence, List<Mutation> mutations) implements ToTarget {}

    /** A part of an encoded message that is too large for one frame. */
    record Fragment(int partition, boolean last, boolean compressible, byte[] bytes) implements ToTarget {}

    /** Names the branch on which the source continues, although it may send no mutation. */
    record Branch(int partition, long branchId) implements ToTarget {}

    /** Answers a {@link Branch}. */
    record BranchStored(int partition, long branchId) implements ToSource {}

    /** Answers the {@link Open} with the same {@code nonce}. */
    record Opened(int partition, long nonce, StreamPosition position) implements ToSource {}

    /** Refuses or ends a stream; the source must repeat the handshake. */
    record Closed(int partition, boolean isDiskFull) implements ToSource {}

    /** Reports the committed checkpoint, and the sequence up to which the source may trim its log. */
    record Acknowledgement(int partition, long checkpoint, long releasedSequence) implements ToSource {}

    /** Asks for the bodies of elided writes that lost; {@code sequences} ascend. */
    record BodyRequest(int partition, List<Long> sequences) implements ToSource {}

    /** A heartbeat, with its sender's boot ID and monotonic time, and the rate at which its streams on the link grow. */
    record Ping(int bootId, long sentNanos, int mutationsPerSecond) implements Message {}

    /** Echoes {@code ping} with the responder's wall time. */
    record Pong(Ping ping, long wallMillis) implements Message {}
}
