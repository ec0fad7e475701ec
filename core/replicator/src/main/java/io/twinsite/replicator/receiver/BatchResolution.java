package io.twinsite.replicator.receiver;

import io.twinsite.model.MutationViews;
import io.twinsite.replicator.wire.Message;

/**
 * The progress of one admitted batch. An ordinary batch ends early once the store has used its memory allowance. A range
 * of rule 9 commits as a whole, so its further writes are deferred instead.
 */
final class BatchResolution {
    private static final int MUTATIONS_PER_STEP = 32;

    final InboundSession session;
    final Message.Batch batch;
    private final boolean isRange;
    private long allowanceBytes;
    private int resolvedCount;
    private int suspendedCount;

    BatchResolution(InboundSession session, Message.Batch batch, long allowanceBytes) {
        this.session = session;
        this.batch = batch;
        this.isRange = isRange(batch);
        this.allowanceBytes = allowanceBytes;
    }

    static boolean isRange(Message.Batch batch) {
        return MutationViews.countOmittedBodies(batch.mutations()) > 0;
    }

    int getResolvedCount() {
        return resolvedCount;
    }

    boolean canContinue() {
        return resolvedCount < batch.mutations().size() && (isRange || allowanceBytes > 0);
    }

    /** Passes the next few mutations to the store, and returns their number. */
    int resolveStep(ConflictResolver resolver) {
        int startIndex = resolvedCount;
        while (resolvedCount - startIndex < MUTATIONS_PER_STEP && canContinue()) {
            long initialBytes = session.target.getPendingBytes();
            session.applyMutation(batch.mutations().get(resolvedCount++), resolver, allowanceBytes <= 0);
            allowanceBytes -= Math.max(0, session.target.getPendingBytes() - initialBytes);
        }
        return resolvedCount - startIndex;
    }

    /** Returns whether this is an incomplete range, which the store now keeps from committing. */
    boolean trySuspendRange() {
        if (!isRange || !canContinue()) {
            return false;
        }
        session.target.suspendCommit(batch.mutations().subList(suspendedCount, resolvedCount));
        suspendedCount = resolvedCount;
        return true;
    }
}
