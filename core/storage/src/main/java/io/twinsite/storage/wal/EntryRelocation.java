package io.twinsite.storage.wal;

import java.util.ArrayList;
import java.util.List;

/**
 * Copies the entries of one group that cannot compact to the end of the log, so that their segments can be reused. The
 * copies take effect together, and only if the group's entries have not changed meanwhile.
 */
final class EntryRelocation {
    private static final int BATCH_BYTES = 256 << 10;

    private record Copy(long term, int offset) {}

    private final int groupId;
    private final WriteAheadLog log;
    private final GroupIndex source;
    private final long expectedChangeCount;
    private final GroupIndex target = new GroupIndex();
    private final List<Copy> pendingCopies = new ArrayList<>();
    private long pendingBatchNumber;

    EntryRelocation(int groupId, GroupIndex source, WriteAheadLog log) {
        this.groupId = groupId;
        this.log = log;
        this.source = source;
        this.expectedChangeCount = source.getChangeCount();
        target.resetEntries(source.getBaseIndex(), source.getTerm(source.getBaseIndex()));
    }

    /** Returns whether the copies have replaced the entries, or another change has made them useless. */
    boolean hasEnded() {
        return source.getChangeCount() != expectedChangeCount;
    }

    /** Adds the next copies to {@code batch} once the previous ones are durable, and returns whether it added any. */
    boolean addCopies(WalBatch batch, long batchNumber) {
        if (!pendingCopies.isEmpty()) {
            return false;
        }
        int startBytes = batch.getSizeBytes();
        long index = target.getLastIndex() + 1;
        while (index <= source.getLastIndex()
                && batch.getSizeBytes() - startBytes < BATCH_BYTES
                && !log.prefetchBytes(source.getAddress(index))) {
            addCopy(batch, index++);
        }
        if (index > source.getLastIndex()) {
            batch.addCopyEnd(groupId, source.getBaseIndex(), source.getTerm(source.getBaseIndex()));
        }
        log.addRelocatedBytes(batch.getSizeBytes() - startBytes);
        pendingBatchNumber = batchNumber;
        return !pendingCopies.isEmpty();
    }

    void onBatchDurable(long batchNumber, long batchAddress) {
        if (batchNumber != pendingBatchNumber || hasEnded()) {
            return;
        }
        for (Copy copy : pendingCopies) {
            if (copy.offset() == WalAddress.LOST_OFFSET) {
                target.appendLostEntry(copy.term(), WalAddress.getSegmentNumber(batchAddress));
            } else {
                target.appendEntry(target.getLastIndex() + 1, copy.term(), batchAddress + copy.offset());
            }
        }
        pendingCopies.clear();
        if (target.getLastIndex() == source.getLastIndex()) {
            source.takeEntries(target);
        }
    }

    private void addCopy(WalBatch batch, long index) {
        long term = source.getTerm(index);
        WalEntry entry = log.readEntry(source.getAddress(index), term);
        if (entry == null) {
            batch.addLostCopy(groupId, index, term);
            pendingCopies.add(new Copy(term, WalAddress.LOST_OFFSET));
        } else {
            pendingCopies.add(new Copy(term, batch.addCopy(groupId, index, entry)));
        }
    }
}
