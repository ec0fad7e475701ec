package io.twinsite.recovery.salvage;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Mutation;
import io.twinsite.model.Version;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.SalvagedItem;
import io.twinsite.partition.conflict.ConflictWriter;
import io.twinsite.partition.lock.LockManager;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.proposal.Replies;
import io.twinsite.partition.replication.MergeState;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.recovery.resync.StreamIdentity;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.DamagedDocumentException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;

/** Adds the writes and conflict records of discarded replicas to a leader's partition. */
public final class SalvageReinserter {
    private final LeaderState state;
    private final Replies replies;
    private final StreamIdentity identity;
    private final LineageRecorder lineage;
    private final LockManager locks;
    private final ConflictWriter conflicts;
    private final SalvagedWriteResolver resolver;
    private final ResolvedItems resolvedItems;

    /** The inherited queues may hold writes that a discarded replica's queues held too. */
    private final BooleanSupplier areInheritedQueuesDrained;

    public SalvageReinserter(
            LeaderState state,
            Replies replies,
            StreamIdentity identity,
            LineageRecorder lineage,
            LockManager locks,
            ConflictWriter conflicts,
            SalvagedWriteResolver resolver) {
        this.state = state;
        this.replies = replies;
        this.identity = identity;
        this.lineage = lineage;
        this.locks = locks;
        this.conflicts = conflicts;
        this.resolver = resolver;
        this.resolvedItems = new ResolvedItems(state);
        this.areInheritedQueuesDrained = locks.watchQueuedEntries();
    }

    /** Reinserts a prefix of {@code items}, which may be empty, and reports its length once it has committed. */
    public void reinsertItems(List<SalvagedItem> items, IntConsumer callback) {
        int itemCount = isReady() ? reinsertPrefix(items) : 0;
        if (itemCount == 0) {
            callback.accept(0);
        } else {
            replies.sendResult(
                    response -> callback.accept(response instanceof Response.Failure ? 0 : itemCount),
                    new Response.Queued());
        }
    }

    /** Returns whether the partition holds everything that the other site can return to it. */
    public boolean isReady() {
        return identity.isTargetVerified()
                && !new MergeState(state).isMerging()
                && areInheritedQueuesDrained.getAsBoolean();
    }

    private int reinsertPrefix(List<SalvagedItem> items) {
        int itemCount = 0;
        try {
            for (; itemCount < items.size() && canReinsertNow(items.get(itemCount)); itemCount++) {
                state.limitEntrySize();
                reinsertItem(items.get(itemCount));
            }
            return itemCount;
        } catch (DamagedDocumentException _) {
            // The item has had no effect, and is offered again after the document's repair.
            return itemCount;
        } catch (CorruptionException damage) {
            state.reportDamage(damage);
            return 0;
        }
    }

    private boolean canReinsertNow(SalvagedItem item) {
        if (state.getContext().getResourceLimits().checkWrite() != null
                || !conflicts.getWinners().hasCapacityFor(item.getKey())) {
            return false;
        }
        if (!(item instanceof SalvagedItem.Write write) || !locks.isBlocked(item.getKey())) {
            return true;
        }
        var current = state.getMetadata(item.getKey());
        return current != null && !write.mutation().version().isNewerThan(current.version());
    }

    private void reinsertItem(SalvagedItem item) {
        switch (item) {
            case SalvagedItem.Conflict record when record.isFromBackup() -> insertRecord(record.conflict());
            case SalvagedItem _ when resolvedItems.containsItem(item) -> {}
            case SalvagedItem.Write write -> reinsertWrite(write);
            case SalvagedItem.Conflict record -> reinsertConflict(record);
        }
    }

    private void reinsertWrite(SalvagedItem.Write write) {
        long retainedTimestamp = findRetainedTimestamp(write);
        Version version = write.mutation().version();
        resolver.resolveWrite(
                write, lineage.loadLineage(), retainedTimestamp, lineage.findRetainedCheckpoint(write.lineage()));
        if ((version.site() == state.getContext().getSite() && version.timestamp() > retainedTimestamp)
                || conflicts.hasRecord(write.getKey(), version)) {
            resolvedItems.addItem(write);
        }
    }

    /** A write from a clock that was ahead can exceed the lineages' common timestamp, so its sequence also counts. */
    private long findRetainedTimestamp(SalvagedItem.Write write) {
        Mutation mutation = write.mutation();
        boolean isSequenceRetained =
                mutation.version().site() == state.getContext().getSite()
                        && mutation.sequence() != Mutation.NO_SEQUENCE
                        && mutation.sequence() <= lineage.findRetainedSequence(write.lineage());
        return Math.max(
                lineage.findRetainedTimestamp(write.lineage()),
                isSequenceRetained ? mutation.version().timestamp() : 0);
    }

    private void reinsertConflict(SalvagedItem.Conflict item) {
        ConflictRecord conflict = item.conflict();
        boolean isRetained = item.sequence() <= lineage.findRetainedConflictSequence(item.lineage());
        if (isRetained && conflicts.hasRecord(conflict.key(), conflict.loserVersion())) {
            // The item may hold a body that the log lacks.
            insertRecord(conflict);
        } else if (!isRetained || !conflicts.isInPurgedRange(conflict.detectedMillis())) {
            // Outside the purged ranges, only damage can have removed a retained record.
            insertRecord(conflict);
            resolvedItems.addItem(item);
        }
    }

    private void insertRecord(ConflictRecord conflict) {
        state.raiseValue(
                HeaderField.REINSERTED_TIMESTAMP, conflict.loserVersion().timestamp());
        conflicts.reinsertRecord(conflict);
    }
}
