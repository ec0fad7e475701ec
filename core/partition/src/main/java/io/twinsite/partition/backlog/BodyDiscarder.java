package io.twinsite.partition.backlog;

import io.twinsite.model.Mutation;
import io.twinsite.model.MutationRanges;
import io.twinsite.model.RangeReader;
import io.twinsite.partition.proposal.BatchTask;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.shard.StoreCounter;
import io.twinsite.partition.state.Effect;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.scheduler.WorkQueue;
import io.twinsite.storage.MutationLog;
import io.twinsite.storage.PendingLoads;
import java.util.List;

/**
 * Removes replaced bodies from a mutation log that is over its disk budget.
 *
 * <p>Works on disjoint ranges, so that the sender never needs more than one range to reach a successor.
 */
public final class BodyDiscarder {
    /** The open last range is read again only after growing by this fraction, which keeps the total work linear. */
    private static final int RESCAN_GROWTH_DIVISOR = 8;

    private final LeaderState state;
    private final MutationLog log;
    private final MutationRanges.LogReader streamReader;
    private final BatchTask task;
    private final PendingLoads loads = new PendingLoads();
    private long scannedLogBytes;
    private long rescanGrowthBytes;
    private boolean isAwaitingCommit;

    /** {@code streamReader} returns the entries as they are sent, whose sizes bound a range. */
    public BodyDiscarder(LeaderState state, MutationRanges.LogReader streamReader) {
        this.streamReader = streamReader;
        this.state = state;
        this.log = state.getCommitted().getStorage().getMutationLog();
        this.task = new BatchTask(state, this::discardRange);
    }

    public void discardReplacedBodies() {
        task.start();
    }

    private boolean discardRange(WorkQueue queue) {
        long firstSequence = 1
                + Math.max(
                        state.getValue(HeaderField.DISCARDED_SEQUENCE), state.getValue(HeaderField.TRIMMED_SEQUENCE));
        // The log shows a replacement only after its commit, which starts the task again.
        if (isAwaitingCommit || log.getLastSequence() < firstSequence || !isRescanDue()) {
            return false;
        }
        RangeReader reader = loads.tryRead(state.getContext().getStorage(), () -> readRange(firstSequence));
        if (reader == null) {
            return true;
        }
        queue.consumeItems(reader.getMutations().size());
        queue.consumeBudget(reader.getReadBytes());
        long retainedBytes = discardBodies(reader.getMutations());
        scannedLogBytes = log.getSizeBytes() - (reader.getReadBytes() - retainedBytes);
        long endSequence = reader.getMutations().getLast().sequence();
        rescanGrowthBytes = 0;
        if (endSequence == log.getLastSequence()) {
            rescanGrowthBytes = 1 + retainedBytes / RESCAN_GROWTH_DIVISOR;
        } else if (reader.isComplete(log.getLastSequence())) {
            state.setValue(HeaderField.DISCARDED_SEQUENCE, endSequence);
        }
        isAwaitingCommit = true;
        state.addCommitListener(() -> {
            isAwaitingCommit = false;
            task.start();
        });
        return false;
    }

    private boolean isRescanDue() {
        // A trim must not hide later growth.
        scannedLogBytes = Math.min(scannedLogBytes, log.getSizeBytes());
        return log.getSizeBytes() - scannedLogBytes >= rescanGrowthBytes;
    }

    /** Stops early after some large bodies, because every replica reads those again when it applies their removal. */
    private RangeReader readRange(long firstSequence) {
        var reader = new RangeReader(streamReader, firstSequence);
        while (!reader.isComplete(log.getLastSequence()) && reader.getElidedBytes() < MutationRanges.MAX_BYTES) {
            reader.readPage(MutationRanges.PAGE_BYTES);
        }
        return reader;
    }

    /** Returns the size that {@code range} has afterwards. The log still holds the bodies of its elided entries. */
    private long discardBodies(List<Mutation> range) {
        List<Mutation> reduced = MutationRanges.omitReplacedBodies(range, Mutation.Kind.ELIDED);
        for (Mutation mutation : reduced) {
            if (mutation.kind() == Mutation.Kind.ELIDED) {
                state.addEffect(new Effect.ReplaceMutation(mutation.withoutBody(Mutation.Kind.DISCARDED)));
                state.getContext().countEvent(StoreCounter.BODIES_DISCARDED);
            }
        }
        return MutationRanges.sumSizeBytes(reduced);
    }
}
