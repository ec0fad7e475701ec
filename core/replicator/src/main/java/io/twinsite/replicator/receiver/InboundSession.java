package io.twinsite.replicator.receiver;

import io.twinsite.model.FragmentAssembler;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.MutationView;
import io.twinsite.model.StreamPosition;
import io.twinsite.replicator.api.TargetStore;
import io.twinsite.replicator.link.Link;
import io.twinsite.replicator.wire.Message;
import org.jspecify.annotations.Nullable;

/** Receives one partition's stream from one remote node, from a handshake until either side closes it. */
final class InboundSession {
    /** Exceeds the largest batch: two ranges of rule 9 that each end in a body of the maximum size. */
    private static final int MAX_FRAGMENTED_BYTES = 96 << 20;

    private static final long NEVER_ACKNOWLEDGED = -1;

    final int partition;
    final Link link;
    final TargetStore target;
    final BodyFetcher bodyFetcher;
    MessageAdmission.@Nullable PendingBatch timedOutBatch;

    /** The cost of the session's messages that {@link MessageAdmission} has not reserved yet. */
    long unchargedBytes;

    /** The size of the fragments whose message is not yet delivered. */
    long fragmentBytes;

    long lastFragmentNanos;

    private final FragmentAssembler assembler = new FragmentAssembler();
    private boolean established;
    private long receivedSequence;
    private long acknowledgedCheckpoint = NEVER_ACKNOWLEDGED;
    private long acknowledgedRelease = NEVER_ACKNOWLEDGED;

    InboundSession(int partition, TargetStore target, Link link) {
        this.partition = partition;
        this.target = target;
        this.link = link;
        this.bodyFetcher = new BodyFetcher(partition, target, link);
    }

    void completeHandshake(long nonce, StreamPosition position) {
        established = true;
        receivedSequence = position.checkpoint();
        link.addMessage(new Message.Opened(partition, nonce, position));
    }

    boolean isEstablished() {
        return established;
    }

    boolean isAwaitingFragment() {
        return assembler.hasFragments();
    }

    /** Throws {@link MalformedDataException} unless {@code batch} continues or repeats the stream. */
    void requireNoGap(Message.Batch batch) {
        long firstSequence = batch.mutations().getFirst().getSequence();
        if (firstSequence > receivedSequence + 1) {
            throw new MalformedDataException("stream has a gap: partition=%d, sequence=%d, expected=%d"
                    .formatted(partition, firstSequence, receivedSequence + 1));
        }
    }

    /** Resolves a mutation beyond the checkpoint; any other is a duplicate (rule 4). */
    void applyMutation(MutationView mutation, ConflictResolver resolver, boolean mustDeferWrite) {
        if (mutation.isSessionDictionary()) {
            target.applyEntry(mutation.toMutation());
        } else if (mutation.getSequence() <= receivedSequence) {
            resolver.countDuplicate();
        } else {
            resolver.resolveMutation(target, mutation, mustDeferWrite);
            receivedSequence = mutation.getSequence();
        }
    }

    /** Returns the reassembled payload if {@code fragment} completes it, and otherwise null. */
    byte @Nullable [] appendFragment(Message.Fragment fragment) {
        assembler.addFragment(fragment.bytes(), 0, fragment.bytes().length);
        if (assembler.getSizeBytes() > MAX_FRAGMENTED_BYTES) {
            throw new MalformedDataException("fragmented message is too large: partition=%d, bytes=%d, limit=%d"
                    .formatted(partition, assembler.getSizeBytes(), MAX_FRAGMENTED_BYTES));
        }
        return fragment.last() ? assembler.takePayload() : null;
    }

    void discardFragments() {
        assembler.clear();
    }

    /** Acknowledges what the target has committed since the last call, and returns whether more is expected. */
    boolean acknowledgeProgress(long nowNanos) {
        long checkpoint = target.getCommittedCheckpoint();
        long releasedSequence = target.getReleasedSequence();
        if (checkpoint != acknowledgedCheckpoint || releasedSequence != acknowledgedRelease) {
            link.addMessage(new Message.Acknowledgement(partition, checkpoint, releasedSequence));
            acknowledgedCheckpoint = checkpoint;
            acknowledgedRelease = releasedSequence;
        }
        if (target.hasMissingBodies()) {
            bodyFetcher.requestBodies(nowNanos);
            return true;
        }
        return releasedSequence < receivedSequence;
    }
}
