package io.twinsite.replicator.receiver;

import io.twinsite.model.HeapSizes;
import io.twinsite.replicator.api.TargetStore;
import io.twinsite.replicator.wire.Message;
import io.twinsite.scheduler.MemoryBudget;
import io.twinsite.scheduler.ShardScheduler;
import io.twinsite.scheduler.WorkClass;
import io.twinsite.scheduler.WorkQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a shard applies the other site's messages (journal/catch-up-pacing.md).
 *
 * <p>Mutations are guaranteed somewhat more than the rate at which the other site creates them, so replication keeps up
 * under any local load. A backlog also gets the rest of the time slice, as long as its uncommitted batches delay local
 * writes little. Both are subject to the memory for uncommitted entries, which only local commits free.
 */
public final class MessageAdmission {
    private static final double GUARANTEED_RATE_FACTOR = 1.25;
    private static final double NANOS_PER_SECOND = 1e9;

    /** The unused guarantee that a turn inherits, which lets the frames that a short pause delayed pass at once. */
    private static final double MAX_BURST_SECONDS = 0.1;

    /** The guarantee that a waiting stream keeps for later. Local writes would otherwise gain on it with every overload. */
    private static final double MAX_ARREARS_SECONDS = 5;

    /** Arrears become available at this multiple of the guaranteed rate, which keeps the turns short. */
    private static final double ARREARS_RATE_FACTOR = 2;

    /** Outlasts the interval between two flushes of an overloaded store. */
    private static final long ARREARS_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A smaller message comes from a stream without a backlog. It waits for no commit, and may overtake larger ones. */
    private static final int SMALL_MESSAGE_BYTES = 8 << 10;

    /** The guaranteed rate counts mutations, so a larger message must also fit the store. */
    private static final int LARGE_MESSAGE_BYTES = 64 << 10;

    /** Up to this size, uncommitted batches hold back neither the guaranteed rate nor a message of the maximum size. */
    private static final int IDLE_BYTES = 4 << 20;

    /** The cost beyond its own size that any admitted batch may cause. */
    private static final long MIN_OVERHEAD_BYTES = 1 << 20;

    /** A backlog may have as many bytes uncommitted as it has lately committed in this time. */
    private static final double BACKLOG_QUEUE_SECONDS = 0.01;

    /** Keeps a backlog moving where other load makes every commit slower than {@link #BACKLOG_QUEUE_SECONDS}. */
    private static final int MIN_BACKLOG_BYTES = 192 << 10;

    /** A shard without clients has no latency to protect. */
    private static final int MIN_IDLE_BACKLOG_BYTES = 512 << 10;

    /** After this time a batch stops counting, so that a partition without a quorum does not hold back the others. */
    private static final long COMMIT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    record PendingBatch(
            InboundSession session, long lastSequence, long sizeBytes, long startNanos, boolean isGuaranteed) {
        boolean isCommitted() {
            return session.target.getCommittedCheckpoint() >= lastSequence;
        }
    }

    private final ShardScheduler scheduler;
    private final WorkQueue workQueue;
    private final MemoryBudget memory;
    private final List<PendingBatch> pendingBatches = new ArrayList<>();
    private long pendingBytes;
    private long pendingBacklogBytes;

    /** Decays with the time constant {@link #BACKLOG_QUEUE_SECONDS}. */
    private double committedBacklogBytes;

    private long latestCommittedStartNanos = Long.MIN_VALUE;
    private double guaranteedCount;
    private double arrearsCount;
    private long turnStartNanos;
    private long lastWaitNanos = Long.MIN_VALUE;

    /** The first session that found no memory. It goes next. */
    private @Nullable InboundSession waitingSession;

    /** {@code memory} bounds what the streams add to the shard's uncommitted entries. */
    public MessageAdmission(ShardScheduler scheduler, MemoryBudget memory) {
        this.scheduler = scheduler;
        this.workQueue = scheduler.getQueue(WorkClass.INBOUND_STREAM);
        this.memory = memory;
    }

    /** Renews the allowances. {@code sourceMutationsPerSecond} is the rate at which this shard's sources grow. */
    public void startTurn(long sourceMutationsPerSecond, long nowNanos) {
        double rate = (double) sourceMutationsPerSecond * GUARANTEED_RATE_FACTOR;
        double elapsedSeconds = Math.clamp((double) (nowNanos - turnStartNanos) / NANOS_PER_SECOND, 0, 1);
        double burstCount = rate * MAX_BURST_SECONDS;
        // Positive if the guarantee went unused.
        double transferredCount = Math.max(
                guaranteedCount - burstCount, -Math.min(arrearsCount, rate * elapsedSeconds * ARREARS_RATE_FACTOR));
        boolean isBehind = lastWaitNanos > nowNanos - ARREARS_RETENTION_NANOS;
        arrearsCount = isBehind ? Math.min(arrearsCount + transferredCount, rate * MAX_ARREARS_SECONDS) : 0;
        guaranteedCount += rate * elapsedSeconds - transferredCount;
        committedBacklogBytes *= BACKLOG_QUEUE_SECONDS / (BACKLOG_QUEUE_SECONDS + elapsedSeconds);
        turnStartNanos = nowNanos;
        pendingBatches.removeIf(batch -> trySettleBatch(batch, nowNanos));
    }

    /** Returns whether this turn has time for {@code message}, and the earlier batches have committed far enough. */
    boolean canDeliver(TargetStore target, Message message) {
        if (target.isOverloaded()) {
            lastWaitNanos = turnStartNanos;
            return false;
        }
        if (guaranteedCount <= 0 && !workQueue.hasBudget()) {
            return false;
        }
        if (isSmall(message)) {
            return true;
        }
        // Local writes may have as many bytes uncommitted, and would otherwise outrun their replication.
        return guaranteedCount > 0
                ? pendingBytes < Math.max(IDLE_BYTES, target.getPendingBytes() - memory.getUsedBytes())
                : pendingBacklogBytes < getBacklogLimitBytes() && !target.isNearOverload();
    }

    /** Returns whether there is memory for a message of {@code sizeBytes}. Any size passes once the others have committed. */
    boolean tryAdmitMessage(InboundSession session, long sizeBytes) {
        if (sizeBytes > LARGE_MESSAGE_BYTES && !session.target.hasRoomFor(memory.getUsedBytes(), sizeBytes)) {
            lastWaitNanos = turnStartNanos;
            return false;
        }
        boolean isNext = waitingSession == null || waitingSession == session;
        boolean hasRoom = memory.getUsedBytes() <= IDLE_BYTES || memory.hasCapacityFor(sizeBytes);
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
        return Math.max(memory.getLimitBytes() - memory.getUsedBytes(), sizeBytes + MIN_OVERHEAD_BYTES);
    }

    /** Reserves {@code costBytes} until the changes of {@code session} so far have committed. */
    void chargeMemory(InboundSession session, long costBytes) {
        session.unchargedBytes += HeapSizes.estimateArrayBytes(costBytes);
        if (session.unchargedBytes >= SMALL_MESSAGE_BYTES) {
            long chargedBytes = session.unchargedBytes;
            session.unchargedBytes = 0;
            memory.reserveBytes(chargedBytes);
            session.target.runAfterDeferrableCommit(() -> memory.releaseBytes(chargedBytes));
        }
    }

    void recordBatch(InboundSession session, Message.Batch batch, long nowNanos) {
        if (!isSmall(batch) && !isStalledAlone(session)) {
            long lastSequence = batch.mutations().getLast().getSequence();
            pendingBatches.add(
                    new PendingBatch(session, lastSequence, batch.sizeBytes(), nowNanos, guaranteedCount > 0));
            addPendingBytes(pendingBatches.getLast(), batch.sizeBytes());
            if (guaranteedCount <= 0) {
                // The backlog would be idle until a deferred commit.
                session.target.runAfterCommit(() -> {});
            }
        }
        consumeGuarantee(batch.mutations().size());
    }

    void chargeMutations(int mutationCount) {
        consumeGuarantee(mutationCount);
        chargeTimeSlice(mutationCount);
    }

    /** Charges a step of a batch, which {@link #recordBatch} does not do. */
    void chargeTimeSlice(int mutationCount) {
        workQueue.consumeItems(mutationCount);
    }

    private void consumeGuarantee(int mutationCount) {
        if (guaranteedCount > 0) {
            guaranteedCount -= mutationCount;
        }
    }

    // Whichever resource is the bottleneck, the backlog's queue for it takes BACKLOG_QUEUE_SECONDS to drain.
    private long getBacklogLimitBytes() {
        int minBytes = scheduler.isServingClients() ? MIN_BACKLOG_BYTES : MIN_IDLE_BACKLOG_BYTES;
        return Math.clamp((long) committedBacklogBytes, minBytes, IDLE_BYTES);
    }

    private static boolean isSmall(Message message) {
        return switch (message) {
            case Message.Batch batch -> batch.sizeBytes() < SMALL_MESSAGE_BYTES;
            case Message.Fragment fragment -> !fragment.last();
            case Message.Bodies _ -> false;
            default -> true;
        };
    }

    /** Returns whether the session's partition has stopped committing while others continue. */
    private boolean isStalledAlone(InboundSession session) {
        PendingBatch batch = session.timedOutBatch;
        return batch != null && !batch.isCommitted() && latestCommittedStartNanos > batch.startNanos();
    }

    /** Releases {@code batch} if it has committed or timed out, and returns whether it did. */
    private boolean trySettleBatch(PendingBatch batch, long nowNanos) {
        if (batch.isCommitted()) {
            latestCommittedStartNanos = Math.max(latestCommittedStartNanos, batch.startNanos());
            committedBacklogBytes += batch.isGuaranteed() ? 0 : (double) batch.sizeBytes();
        } else if (nowNanos - batch.startNanos() >= COMMIT_TIMEOUT_NANOS) {
            batch.session().timedOutBatch = batch;
        } else {
            return false;
        }
        addPendingBytes(batch, -batch.sizeBytes());
        return true;
    }

    private void addPendingBytes(PendingBatch batch, long deltaBytes) {
        pendingBytes += deltaBytes;
        pendingBacklogBytes += batch.isGuaranteed() ? 0 : deltaBytes;
    }
}
