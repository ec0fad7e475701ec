package io.twinsite.raft;

import io.twinsite.scheduler.WorkClass;
import org.jspecify.annotations.Nullable;

/** Feeds a replica's log to a {@link Salvage}. The log must not change while that runs. */
final class SalvageRunner {
    private final Replica replica;
    private @Nullable Salvage salvage;
    private Runnable onSaved = () -> {};
    private long nextPreviewIndex;
    private long nextIndex;

    SalvageRunner(Replica replica) {
        this.replica = replica;
    }

    boolean isRunning() {
        return salvage != null;
    }

    /** Runs {@code discardData} once the replica's writes are saved, which is during this call if it has none. */
    void saveWrites(Runnable discardData) {
        saveWrites(discardData, /* isRetainedBySurvivor= */ false);
    }

    void saveWrites(Runnable discardData, boolean isRetainedBySurvivor) {
        salvage = replica.hasData() ? replica.shard.host.startSalvage(replica.groupId) : null;
        if (salvage == null) {
            discardData.run();
            return;
        }
        if (isRetainedBySurvivor) {
            salvage.markRetainedBySurvivor();
        }
        onSaved = discardData;
        nextPreviewIndex = Math.max(replica.log.getBaseIndex(), replica.stateMachine.getAppliedIndex()) + 1;
        nextIndex = replica.isDamaged() ? replica.log.getBaseIndex() + 1 : nextPreviewIndex;
        replica.shard.dirtyGroups.add(replica.groupId);
        tick();
    }

    void tick() {
        if (salvage != null && previewEntries(salvage) && saveEntries(salvage) && salvage.tryFinish()) {
            salvage = null;
            onSaved.run();
        }
    }

    /** Returns whether no entry remains. */
    private boolean previewEntries(Salvage target) {
        for (; nextPreviewIndex <= replica.log.getLastIndex(); nextPreviewIndex++) {
            if (!replica.log.canReadEntry(nextPreviewIndex, WorkClass.CATCH_UP)) {
                return false;
            }
            LogEntry entry = replica.log.readEntry(nextPreviewIndex, WorkClass.CATCH_UP);
            if (entry != null && entry.type() == LogEntry.COMMAND) {
                target.previewEntry(entry.payload());
            }
        }
        return true;
    }

    /** Returns whether no entry remains. */
    private boolean saveEntries(Salvage target) {
        for (; target.prepareForEntry(); nextIndex++) {
            if (nextIndex > replica.log.getLastIndex()) {
                return true;
            }
            if (!replica.log.canReadEntry(nextIndex, WorkClass.CATCH_UP)) {
                return false;
            }
            LogEntry entry = replica.log.readEntry(nextIndex, WorkClass.CATCH_UP);
            if (entry == null || entry.type() == LogEntry.COMMAND) {
                target.saveEntry(entry == null ? null : entry.payload());
            }
        }
        return false;
    }
}
