package io.twinsite.partition.expiry;

import io.twinsite.model.Key;
import io.twinsite.partition.proposal.BatchTask;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.scheduler.WorkQueue;
import io.twinsite.storage.DamagedDocumentException;
import io.twinsite.storage.ExpiredKeys;
import io.twinsite.storage.PendingLoads;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Expires the documents that no request meets, as maintenance work. The index finds them, so it keeps no state of its own. */
public final class ExpirySweeper {
    private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int DOCUMENTS_PER_BATCH = 64;

    private final LeaderState state;
    private final DocumentExpirer expirer;
    private final Predicate<Key> isBlocked;
    private final BooleanSupplier isSuspended;
    private final BatchTask task;
    private final PendingLoads loads = new PendingLoads();
    private long cursor = ExpiredKeys.START;

    /** {@code isBlocked} tests whether a document is locked or has a queue. */
    public ExpirySweeper(
            LeaderState state, DocumentExpirer expirer, Predicate<Key> isBlocked, BooleanSupplier isSuspended) {
        this.state = state;
        this.expirer = expirer;
        this.isBlocked = isBlocked;
        this.isSuspended = isSuspended;
        this.task = new BatchTask(state, this::sweepBatch);
    }

    /** Sweeps until the leadership ends. A random delay keeps a node's partitions from all sweeping in the same turn. */
    public void scheduleSweeps() {
        state.startTimer(state.getContext().getRandom().nextLong(MIN_INTERVAL_NANOS, 2 * MIN_INTERVAL_NANOS), () -> {
            task.start();
            scheduleSweeps();
        });
    }

    private boolean sweepBatch(WorkQueue queue) {
        if (isSuspended.getAsBoolean()) {
            return false;
        }
        var documents = state.getCommitted().getStorage().getDocuments();
        ExpiredKeys page = loads.tryRead(
                state.getContext().getStorage(),
                () -> documents.findExpiredKeys(cursor, expirer.getSweepTimeMillis(), DOCUMENTS_PER_BATCH));
        if (page == null) {
            return true;
        }
        for (Key key : page.keys()) {
            queue.consumeBudget(key.getBytes().length);
            expireUnlessBlocked(key);
        }
        state.limitEntrySize();
        task.chargeSweep(page.keys().size());
        cursor = page.nextCursor();
        return !page.isLast();
    }

    private void expireUnlessBlocked(Key key) {
        try {
            if (!isBlocked.test(key)) {
                expirer.expireIfDue(key);
            }
        } catch (DamagedDocumentException _) {
            // The read has requested a repair, and the next sweep finds the document again.
        }
    }
}
