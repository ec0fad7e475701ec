package io.twinsite.replicator.receiver;

import io.twinsite.replicator.api.TargetStore;
import io.twinsite.replicator.wire.Message;
import io.twinsite.scheduler.ShardScheduler;
import io.twinsite.scheduler.WorkClass;
import io.twinsite.scheduler.WorkQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Limits how fast a shard takes the other site's mutations.
 *
 * <p>Mutations are guaranteed somewhat more than the rate at which the other site creates them, so replication keeps
 * up under any local load. Beyond that rate they get only the rest of their time slice and a {@link
 * CatchUpWindow}, so a backlog takes spare capacity.
 */
public final class InboundPacer {
    private static final double GUARANTEED_RATE_FACTOR = 1.25;
    private static final double NANOS_PER_SECOND = 1e9;

    /** The unused guarantee that a turn inherits, which lets the frames that a short pause delayed pass at once. */
    private static final double MAX_BURST_SECONDS = 0.1;

    /** A smaller batch comes from a stream without a backlog, and waits for no commit. */
    private static final int MIN_LARGE_BATCH_BYTES = 8 << 10;

    /** Bounds the guarantee, for a shard that is slower than its sources. */
    private static final int MAX_UNCOMMITTED_BYTES = 4 << 20;

    /** A shard without clients has no latency to protect, and converges faster with this. */
    private static final int MIN_IDLE_WINDOW_BYTES = 512 << 10;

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
    private final CatchUpWindow window = new CatchUpWindow();
    private final List<PendingBatch> pendingBatches = new ArrayList<>();
    private long uncommittedBytes;
    private long uncommittedExtraBytes;
    private long latestCommittedStartNanos = Long.MIN_VALUE;
    private double guaranteedCount;
    private long turnStartNanos;

    public InboundPacer(ShardScheduler scheduler) {
        this.scheduler = scheduler;
        this.workQueue = scheduler.getQueue(WorkClass.INBOUND_STREAM);
    }

    /** Renews the allowances. {@code sourceMutationsPerSecond} is the rate at which this shard's sources grow. */
    public void startTurn(long sourceMutationsPerSecond, long nowNanos) {
        double rate = (double) sourceMutationsPerSecond * GUARANTEED_RATE_FACTOR;
        double elapsedSeconds = Math.clamp((double) (nowNanos - turnStartNanos) / NANOS_PER_SECOND, 0, 1);
        guaranteedCount = Math.min(guaranteedCount, rate * MAX_BURST_SECONDS) + rate * elapsedSeconds;
        turnStartNanos = nowNanos;
        pendingBatches.removeIf(batch -> trySettleBatch(batch, nowNanos));
    }

    /** Returns whether {@code message} may be applied to {@code target} in this turn. */
    boolean canDeliver(TargetStore target, Message message) {
        if (target.isOverloaded() || (guaranteedCount <= 0 && !workQueue.hasBudget())) {
            return false;
        }
        if (!isLarge(message)) {
            return true;
        }
        return guaranteedCount > 0
                ? uncommittedBytes < MAX_UNCOMMITTED_BYTES
                : uncommittedExtraBytes < getWindowBytes() && !target.isNearOverload();
    }

    void recordBatch(InboundSession session, Message.Batch batch, long nowNanos) {
        long sizeBytes = batch.sizeBytes();
        if (sizeBytes >= MIN_LARGE_BATCH_BYTES && !isStalledAlone(session)) {
            long lastSequence = batch.mutations().getLast().getSequence();
            pendingBatches.add(new PendingBatch(session, lastSequence, sizeBytes, nowNanos, guaranteedCount > 0));
            addUncommittedBytes(pendingBatches.getLast(), sizeBytes);
            if (guaranteedCount <= 0) {
                // The window would take a deferred commit for a slow one, and would be idle meanwhile.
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

    private long getWindowBytes() {
        return Math.max(window.getSizeBytes(), scheduler.isServingClients() ? 0 : MIN_IDLE_WINDOW_BYTES);
    }

    private static boolean isLarge(Message message) {
        return switch (message) {
            case Message.Batch batch -> batch.sizeBytes() >= MIN_LARGE_BATCH_BYTES;
            case Message.Fragment fragment -> fragment.last();
            case Message.Bodies _ -> true;
            default -> false;
        };
    }

    /** Returns whether the session's partition has stopped committing while others continue. */
    private boolean isStalledAlone(InboundSession session) {
        PendingBatch batch = session.timedOutBatch;
        return batch != null && !batch.isCommitted() && latestCommittedStartNanos > batch.startNanos();
    }

    /** Releases {@code batch} if it has committed or timed out, and returns whether it did. */
    private boolean trySettleBatch(PendingBatch batch, long nowNanos) {
        long latencyNanos = nowNanos - batch.startNanos();
        if (batch.isCommitted()) {
            latestCommittedStartNanos = Math.max(latestCommittedStartNanos, batch.startNanos());
        } else if (latencyNanos >= COMMIT_TIMEOUT_NANOS) {
            batch.session().timedOutBatch = batch;
        } else {
            return false;
        }
        if (!batch.isGuaranteed()) {
            window.recordLatency(batch.sizeBytes(), latencyNanos, nowNanos);
        }
        addUncommittedBytes(batch, -batch.sizeBytes());
        return true;
    }

    private void addUncommittedBytes(PendingBatch batch, long deltaBytes) {
        uncommittedBytes += deltaBytes;
        uncommittedExtraBytes += batch.isGuaranteed() ? 0 : deltaBytes;
    }
}
