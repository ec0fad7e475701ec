package io.twinsite.replicator.receiver;

import io.twinsite.model.HeapSizes;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory that all inbound streams of a shard hold in uncommitted entries. Only local commits free it, and a
 * message of any size passes once the others have committed.
 */
final class CommitBudget {
    /** Holds two bodies of the maximum size, and leaves room for a third below the limit at which clients wait. */
    private static final long MAX_BYTES = 42 << 20;

    /** A session's cost is counted in steps of at least this size, and a message up to it may overtake a waiting one. */
    private static final int SMALL_MESSAGE_BYTES = 8 << 10;

    /** The pacer's guaranteed rate counts mutations, so a larger message must also fit the store. */
    private static final int LARGE_MESSAGE_BYTES = 64 << 10;

    /** Up to this use the budget counts as empty, so that small messages cannot starve the largest. */
    private static final long IDLE_BYTES = 4 << 20;

    /** The cost beyond its own size that any admitted batch may cause. */
    private static final long MIN_OVERHEAD_BYTES = 1 << 20;

    private long usedBytes;
    private @Nullable InboundSession waitingSession;

    /** Returns whether a message of {@code sizeBytes} may be applied now. The first session that must wait goes next. */
    boolean tryAdmitMessage(InboundSession session, long sizeBytes) {
        if (sizeBytes > LARGE_MESSAGE_BYTES && !session.target.hasRoomFor(usedBytes, sizeBytes)) {
            return false;
        }
        boolean isNext = waitingSession == null || waitingSession == session;
        boolean hasRoom = usedBytes <= IDLE_BYTES || usedBytes + sizeBytes <= MAX_BYTES;
        if (isNext) {
            waitingSession = hasRoom ? null : session;
        }
        return hasRoom && (isNext || sizeBytes <= SMALL_MESSAGE_BYTES);
    }

    void cancelWait(InboundSession session) {
        if (waitingSession == session) {
            waitingSession = null;
        }
    }

    /** Returns the memory that the store may use for an admitted batch of {@code sizeBytes}. */
    long getAllowanceBytes(long sizeBytes) {
        return Math.max(MAX_BYTES - usedBytes, sizeBytes + MIN_OVERHEAD_BYTES);
    }

    /** Counts {@code costBytes} until the changes of {@code session} so far have committed. */
    void chargeBytes(InboundSession session, long costBytes) {
        session.unchargedBytes += HeapSizes.estimateArrayBytes(costBytes);
        if (session.unchargedBytes >= SMALL_MESSAGE_BYTES) {
            long chargedBytes = session.unchargedBytes;
            session.unchargedBytes = 0;
            usedBytes += chargedBytes;
            session.target.runAfterDeferrableCommit(() -> usedBytes -= chargedBytes);
        }
    }
}
