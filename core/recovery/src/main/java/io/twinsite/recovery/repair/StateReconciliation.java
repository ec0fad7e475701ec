package io.twinsite.recovery.repair;

import io.twinsite.partition.conflict.ConflictReconciler;
import io.twinsite.partition.lock.QueueReconciler;
import io.twinsite.partition.state.AppliedState;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.Table;
import io.twinsite.partition.state.TableWalk;
import io.twinsite.raft.LossAcceptance;
import io.twinsite.recovery.resync.BacklogReconciler;
import io.twinsite.storage.KeyRange;
import io.twinsite.storage.PartitionStorage;
import io.twinsite.storage.RangeRepair;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/** Keeps the intact records of a damaged state through a forced recovery, and rebuilds what depends on the lost ones. */
final class StateReconciliation implements LossAcceptance {
    private final AppliedState state;
    private final PartitionStorage storage;
    private final RangeRepair repair;
    private final BacklogReconciler backlog;
    private final Queue<BooleanSupplier> steps = new ArrayDeque<>();
    private boolean isLossAccepted;
    private boolean isReconciling;
    private boolean isDurable;

    StateReconciliation(AppliedState state) {
        this.state = state;
        this.storage = state.getStorage();
        this.repair = storage.getRangeRepair();
        this.backlog = new BacklogReconciler(state);
    }

    @Override
    public boolean tryResumeState() {
        List<KeyRange> lostRanges = repair.pollLostRanges();
        if (lostRanges == null) {
            return false;
        }
        if (!isLossAccepted || !lostRanges.isEmpty()) {
            isLossAccepted = true;
            repair.acceptLoss(lostRanges);
            return false;
        }
        if (!backlog.tryFillGaps()) {
            return false;
        }
        new DamagedState(state).resumeState();
        return true;
    }

    @Override
    public boolean tryReconcileState() {
        if (!isReconciling) {
            isReconciling = true;
            addSteps();
        }
        if (!steps.isEmpty() && !state.getContext().getStorage().isNearPressure()) {
            if (steps.element().getAsBoolean()) {
                steps.remove();
            }
            // Makes the next flush include the step's changes and the header.
            storage.markApplied(storage.getAppliedIndex());
            if (steps.isEmpty()) {
                repair.markConsistent();
                storage.requestFlush(() -> isDurable = true);
            }
        }
        return isDurable;
    }

    private void addSteps() {
        steps.add(backlog::tryRemoveWritesWithoutSuccessor);
        steps.addAll(new QueueReconciler(state).startWalks());
        steps.addAll(new ConflictReconciler(state).startWalks());
        state.getHeader().resetCounter(HeaderField.MISSING_BODY_COUNT);
        steps.add(new TableWalk(
                state.getTable(Table.MISSING_BODIES),
                _ -> state.getHeader().addValue(HeaderField.MISSING_BODY_COUNT, 1)));
    }
}
