package io.twinsite.partition.replication;

import io.twinsite.model.Content;
import io.twinsite.model.Mutation;
import io.twinsite.partition.document.DocumentWriter;
import io.twinsite.partition.document.TombstoneRow;
import io.twinsite.partition.lock.LockManager;
import io.twinsite.partition.proposal.BatchTask;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.state.Table;
import io.twinsite.scheduler.WorkQueue;
import io.twinsite.storage.PendingLoads;
import io.twinsite.storage.TableRecord;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Purges the tombstones that this site received, once they are older than the retention (rule 7).
 *
 * <p>Only the receiver may start a purge: its marker follows, in its own stream, every older write that the tombstone
 * must still defeat at the other site.
 */
public final class TombstonePurger {
    private static final int TOMBSTONES_PER_BATCH = 128;
    private static final byte[] NO_BYTES = {};

    private final LeaderState state;
    private final DocumentWriter documents;
    private final LockManager locks;
    private final MergeState merge;
    private final BatchTask task;
    private final PendingLoads loads = new PendingLoads();
    private byte[] cursor = NO_BYTES;

    public TombstonePurger(LeaderState state, DocumentWriter documents, LockManager locks, MergeState merge) {
        this.state = state;
        this.documents = documents;
        this.locks = locks;
        this.merge = merge;
        this.task = new BatchTask(state, this::purgeBatch);
    }

    public void purgeExpiredTombstones() {
        task.start();
    }

    // The scan sees committed rows only, so every tombstone that it finds is below the committed checkpoint.
    private boolean purgeBatch(WorkQueue queue) {
        if (merge.isMerging()) {
            return false;
        }
        long cutoffNanos = state.getClock().getFloorLimit().getTombstoneCutoffNanos();
        byte[] cutoffKey = ByteBuffer.allocate(Long.BYTES).putLong(cutoffNanos).array();
        var table = state.getCommitted().getTable(Table.RECEIVED_TOMBSTONES);
        var rows = loads.tryRead(
                state.getContext().getStorage(),
                () -> table.scanRecords(cursor, cutoffKey, TOMBSTONES_PER_BATCH, Integer.MAX_VALUE));
        if (rows == null) {
            return true;
        }
        queue.consumeScanBudget();
        if (!loads.prepareBatch(() -> loadTombstones(rows))) {
            return true;
        }
        for (var row : rows) {
            queue.consumeBudget(row.key().length);
            if (!tryPurgeTombstone(row)) {
                cursor = row.key();
                return true;
            }
        }
        task.chargeSweep((int) rows.stream().filter(TombstoneRow::isOfExpiry).count());
        boolean hasMore = rows.size() == TOMBSTONES_PER_BATCH;
        cursor = hasMore ? rows.getLast().getSuccessorKey() : NO_BYTES;
        return hasMore;
    }

    private void loadTombstones(List<TableRecord> rows) {
        var table = state.getCommitted().getStorage().getDocuments();
        for (var row : rows) {
            loads.loadDocument(table, TombstoneRow.decodeRow(row).key(), /* includesContent= */ false);
        }
    }

    /** Returns false while the document is being loaded. The row may have become due after its batch's loads began. */
    private boolean tryPurgeTombstone(TableRecord row) {
        var tombstone = TombstoneRow.decodeRow(row);
        var version = tombstone.version();
        var key = tombstone.key();
        var current = loads.tryRead(state.getContext().getStorage(), () -> documents.getMetadata(key));
        if (current == null) {
            return false;
        }
        if (current.version().equals(version)) {
            if (locks.isBlocked(key)) {
                return true;
            }
            documents.removeTombstone(key, current);
            state.appendMutation(Mutation.Kind.PURGE, key, version, current.vector(), Content.EMPTY);
        }
        state.deleteRecord(Table.RECEIVED_TOMBSTONES, row.key());
        return true;
    }
}
