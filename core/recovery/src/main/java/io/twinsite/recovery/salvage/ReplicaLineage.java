package io.twinsite.recovery.salvage;

import io.twinsite.partition.api.Lineage;
import io.twinsite.partition.state.AppliedState;
import io.twinsite.partition.state.Effect;
import io.twinsite.partition.state.Table;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.PendingLoads;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** Follows the lineage of a replica through its unapplied entries, and selects the branches that each salvaged item carries. */
final class ReplicaLineage {
    private static final int LATEST_BRANCH_COUNT = 32;

    private final AppliedState state;
    private final Map<Integer, Lineage> writeSummariesByIndex = new HashMap<>();
    private Lineage lineage = Lineage.EMPTY;
    private boolean isStoredLineageRead;

    ReplicaLineage(AppliedState state) {
        this.state = state;
    }

    /** Returns false while the stored pages are loading. */
    boolean tryReadStoredPages(PendingLoads loads) {
        if (isStoredLineageRead) {
            return true;
        }
        try {
            Lineage storedLineage = loads.tryRead(
                    state.getContext().getStorage(),
                    () -> LineagePages.readLineage(state.getTable(Table.REPLACED_STREAMS)::getRecord));
            if (storedLineage == null) {
                return false;
            }
            setLineage(storedLineage);
        } catch (CorruptionException _) {
            // Without a lineage no item counts as retained, which can only add conflict records.
        }
        isStoredLineageRead = true;
        return true;
    }

    void applyEffect(Effect effect) {
        if (effect instanceof Effect.SetRecord record
                && record.tableId() == Table.REPLACED_STREAMS.getId()
                && Arrays.equals(record.key(), LineagePages.LATEST_PAGE_KEY)) {
            // A page that starts with an unknown branch is new. A damaged replica also repeats applied pages.
            Lineage page = Lineage.decode(record.value());
            var olderBranches = lineage.branches().stream()
                    .takeWhile(branch -> !branch.equals(page.branches().getFirst()));
            setLineage(new Lineage(
                    Stream.concat(olderBranches, page.branches().stream()).toList()));
        }
    }

    /** Call it for an unreadable entry, which may have started a branch. */
    void clearBranches() {
        setLineage(Lineage.EMPTY);
    }

    Lineage summarizeForQueuedWrite() {
        return summarizeForWrite(Long.MAX_VALUE);
    }

    /** Returns the branch that logged the outbound mutation {@code sequence}, and the latest ones. */
    Lineage summarizeForWrite(long sequence) {
        return writeSummariesByIndex.computeIfAbsent(
                lineage.findBranchIndex(Lineage.Branch::startSequence, sequence),
                index -> lineage.summarizeBranches(index, LATEST_BRANCH_COUNT));
    }

    /** Returns the branch that added the conflict record {@code sequence}. */
    Lineage summarizeForConflict(long sequence) {
        return lineage.summarizeBranches(lineage.findBranchIndex(Lineage.Branch::startConflictSequence, sequence), 0);
    }

    private void setLineage(Lineage newLineage) {
        lineage = newLineage;
        writeSummariesByIndex.clear();
    }
}
