package io.twinsite.partition.backlog;

import io.twinsite.model.Mutation;
import io.twinsite.model.MutationRanges;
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
    private final BatchTask task;
    private final PendingLoads loads = new PendingLoads();
    private long rescanSequence;

    public BodyDiscarder(LeaderState state) {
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
        if (log.getLastSequence() < Math.max(firstSequence, rescanSequence)) {
            return false;
        }
        List<Mutation> range = loads.tryRead(
                state.getContext().getStorage(),
                () -> MutationRanges.readRange(log::readMutations, firstSequence, log.getLastSequence()));
        if (range == null) {
            return true;
        }
        List<Mutation> reduced = MutationRanges.omitReplacedBodies(range, Mutation.Kind.DISCARDED);
        for (int index = 0; index < range.size(); index++) {
            queue.consumeBudget(range.get(index).getSizeBytes());
            if (reduced.get(index).kind() != range.get(index).kind()) {
                state.addEffect(new Effect.ReplaceMutation(reduced.get(index)));
                state.getContext().countEvent(StoreCounter.BODIES_DISCARDED);
            }
        }
        long endSequence = range.getLast().sequence();
        if (endSequence == log.getLastSequence()) {
            rescanSequence = endSequence + 1 + range.size() / RESCAN_GROWTH_DIVISOR;
            return false;
        }
        state.setValue(HeaderField.DISCARDED_SEQUENCE, endSequence);
        return true;
    }
}
