package io.twinsite.raft;

import io.twinsite.scheduler.WorkClass;
import org.jspecify.annotations.Nullable;

/** Prepares a damaged replica for its forced recovery, with a {@link LossAcceptance} if its state allows one. */
final class LossAcceptanceRunner {
    private final Replica replica;
    private @Nullable LossAcceptance acceptance;
    private @Nullable Runnable pendingEpochStart;

    LossAcceptanceRunner(Replica replica) {
        this.replica = replica;
    }

    boolean isRunning() {
        return acceptance != null;
    }

    /** Runs {@code startEpoch}, which commits the whole log, once the replica is no longer damaged. */
    void acceptLoss(Runnable startEpoch) {
        acceptance = replica.hasStableState() ? replica.shard.host.startLossAcceptance(replica.groupId) : null;
        if (acceptance == null) {
            replica.abandonRepair();
            startEpoch.run();
        } else {
            pendingEpochStart = startEpoch;
        }
    }

    void tick() {
        try {
            if (acceptance != null) {
                continueAcceptance(acceptance);
            }
        } catch (RuntimeException failure) {
            replica.confineFailure(failure);
            acceptance = null;
        }
    }

    private void continueAcceptance(LossAcceptance current) {
        Runnable startEpoch = pendingEpochStart;
        if (startEpoch == null) {
            continueReconciliation(current);
        } else if (current.tryResumeState()) {
            pendingEpochStart = null;
            replica.resumeState();
            if (replica.isDamaged()) {
                replica.abandonRepair();
            }
            startEpoch.run();
        }
    }

    private void continueReconciliation(LossAcceptance current) {
        replica.applyCommittedEntries(replica.log.getDurableIndex(), WorkClass.CATCH_UP);
        if (replica.isDamaged()) {
            acceptance = null;
        } else if (replica.getAppliedIndex() >= replica.getCommitIndex() && current.tryReconcileState()) {
            acceptance = null;
            // The state no longer follows from the log, so the other replicas need a snapshot.
            replica.log.compactThrough(replica.stateMachine.getAppliedIndex() - 1);
        }
    }
}
