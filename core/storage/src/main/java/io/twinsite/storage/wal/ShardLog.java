package io.twinsite.storage.wal;

import io.twinsite.model.ArrayPool;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One shard's view of the log. Only that shard's thread may use it.
 *
 * <p>A write is visible to the getters at once. After a crash a prefix of the batches survives, which includes every
 * batch that {@link #pollDurableBatch} returned. An unknown group has an empty log with first index 1.
 */
public final class ShardLog {
    /** A slow sync leaves hundreds of batches pending. Discarding them afterwards would fill the old generation. */
    private static final int MAX_SPARE_BUFFER_BYTES = 16 << 20;

    private static final int MAX_SPARE_BYTES = 1 << 20;

    private static final int RELEASED_GROUPS_PER_CALL = 64;
    private static final int MIN_ENTRIES_BEFORE_STATE_COPY = 8;

    private final int shardIndex;
    private final WalOptions options;
    private final WriteAheadLog log;
    private final ArrayDeque<WalBatch> pendingBatches = new ArrayDeque<>();
    private final ArrayDeque<WalBatch> spareBatches = new ArrayDeque<>();
    private final ArrayPool batchBuffers = WalBatch.createPool(MAX_SPARE_BUFFER_BYTES);

    /** By group ID, the {@link WriteAheadLog#countSegmentsOfNewWrites} at its last relocation. */
    private final Map<Integer, Long> segmentCountsAtRelocation = new HashMap<>();

    private @Nullable GroupIndex[] groups = new GroupIndex[0];
    private WalBatch openBatch;
    private @Nullable EntryRelocation relocation;
    private long durableBatchNumber;
    private long pendingBytes;
    private long spareBytes;

    // Once batch releaseBatchNumber is durable, the shard needs no segment below releaseSegment.
    private int releaseSegment;
    private long releaseBatchNumber;
    private volatile int firstRequiredSegment;

    // The groups below nextReleaseGroupId need no segment below candidateReleaseSegment.
    private int nextReleaseGroupId;
    private int candidateReleaseSegment;

    /** Receives the groups whose entries prevent the reuse of old segments. */
    @FunctionalInterface
    public interface CompactionHandler {
        /** Should compact the group's log up to {@code index}, or as far as it can and then flush the engine. */
        void requestCompaction(int groupId, long index);
    }

    ShardLog(int shardIndex, WalOptions options, WriteAheadLog log) {
        this.shardIndex = shardIndex;
        this.options = options;
        this.log = log;
        this.openBatch = new WalBatch(shardIndex, batchBuffers);
        this.nextReleaseGroupId = shardIndex;
    }

    /** Returns the IDs of the groups that have a state record, in ascending order. */
    public int[] getGroupIds() {
        return IntStream.range(0, groups.length)
                .filter(groupId -> groups[groupId] != null && getState(groupId) != null)
                .toArray();
    }

    public byte @Nullable [] getState(int groupId) {
        return getGroup(groupId).getState();
    }

    public void putState(int groupId, byte[] state) {
        GroupIndex group = getGroupForMetadataChange(groupId);
        group.setState(state);
        openBatch.addState(groupId, state);
        if (group.isEndUncertain()) {
            repeatLogEnd(groupId, group);
        }
    }

    /** Returns whether recovery met damage that may have held the group's last entries, until {@link #putState}. */
    public boolean isLogEndUncertain(int groupId) {
        return getGroup(groupId).isEndUncertain();
    }

    /**
     * Restores a log that recovery emptied because of a gap with unknown terms, if the first entry after the gap is at most
     * {@code committedIndex}. The log is then compacted through that entry. Call it before any write or tick.
     */
    public void restoreEntries(int groupId, long committedIndex) {
        getGroup(groupId).restoreEntries(committedIndex);
    }

    /** Returns the last entry of which recovery could determine only the term, or 0. */
    public long getLastLostIndex(int groupId) {
        return getGroup(groupId).getLastLostIndex();
    }

    /** Returns the index of the last entry that recovery saw, even if damage before it has removed it from the log. */
    public long getLastReplayedIndex(int groupId) {
        return getGroup(groupId).getLastReplayedIndex();
    }

    /** Returns the term at {@link #getLastReplayedIndex}. */
    public long getLastReplayedTerm(int groupId) {
        return getGroup(groupId).getLastReplayedTerm();
    }

    public long getFirstIndex(int groupId) {
        return getGroup(groupId).getBaseIndex() + 1;
    }

    public long getLastIndex(int groupId) {
        return getGroup(groupId).getLastIndex();
    }

    /** Returns the term at {@code index} in [firstIndex - 1, lastIndex], without I/O. */
    public long getTerm(int groupId, long index) {
        GroupIndex group = getGroup(groupId);
        validateIndex(groupId, index, group.getBaseIndex(), group.getLastIndex());
        return group.getTerm(index);
    }

    /** Starts caching a durable entry if needed, and returns whether {@link #readEntry} would wait for that. */
    public boolean prefetchEntry(int groupId, long index) {
        return log.prefetchBytes(getDurableAddress(groupId, index));
    }

    /** Reads back an entry of a batch that {@link #pollDurableBatch} has covered, or returns null if it is damaged. */
    public @Nullable WalEntry readEntry(int groupId, long index) {
        return log.readEntry(getDurableAddress(groupId, index), getTerm(groupId, index));
    }

    /** Returns the address of an entry's payload, or {@link WalAddress#NONE} unless the entry is durable and not lost. */
    public long findPayloadAddress(int groupId, long index) {
        GroupIndex group = getGroup(groupId);
        long address = group.getAddress(index);
        return group.containsEntry(index)
                        && !WalAddress.isPending(address)
                        && WalAddress.getOffset(address) != WalAddress.LOST_OFFSET
                ? address + WalBatch.ENTRY_PREFIX_BYTES
                : WalAddress.NONE;
    }

    /** Returns about how many bytes the log had received before a durable entry. */
    public long getEntryOffset(int groupId, long index) {
        long address = getDurableAddress(groupId, index);
        return (long) WalAddress.getSegmentNumber(address) * options.segmentBytes() + WalAddress.getOffset(address);
    }

    /** Writes an entry at {@code index} in [firstIndex, lastIndex + 1], and discards every later entry. */
    public void appendEntry(int groupId, long index, long term, int type, byte[] payload) {
        appendEntry(groupId, index, term, type, payload, payload.length);
    }

    /** Appends an entry whose payload is the first {@code length} bytes of {@code buffer}. */
    public void appendEntry(int groupId, long index, long term, int type, byte[] buffer, int length) {
        GroupIndex group = getGroup(groupId);
        validateIndex(groupId, index, group.getBaseIndex() + 1, group.getLastIndex() + 1);
        int offset = openBatch.addEntry(groupId, index, term, type, buffer, length);
        group.appendEntry(index, term, WalAddress.encodePendingAddress(getSubmittedBatchNumber() + 1, offset));
        // If the commits at the start of a term are lost, only a later state record identifies the term's entries.
        long entryCount = index - group.getLastTermStartIndex();
        byte[] state = group.getState();
        if (entryCount >= MIN_ENTRIES_BEFORE_STATE_COPY && Long.bitCount(entryCount) == 1 && state != null) {
            openBatch.addState(groupId, state);
        }
    }

    /** Discards the entries up to and including {@code index}, whose term is {@code term}. */
    public void compactLog(int groupId, long index, long term) {
        if (index > getGroup(groupId).getBaseIndex()) {
            getGroupForMetadataChange(groupId).compactEntries(index, term);
            openBatch.addCompact(groupId, index, term);
        }
    }

    /** Discards every entry. The log continues after {@code index}, which may be lower than before. */
    public void resetLog(int groupId, long index, long term) {
        getGroupForMetadataChange(groupId).resetEntries(index, term);
        openBatch.addReset(groupId, index, term);
    }

    /** Passes the writes since the previous call to the writer, and returns their batch number, counted from 1. */
    public long submitBatch() {
        WalBatch batch = openBatch;
        openBatch = takeEmptyBatch();
        pendingBatches.add(batch);
        pendingBytes += batch.getSizeBytes();
        log.enqueueBatch(batch);
        return getSubmittedBatchNumber();
    }

    /** Processes the batches that the writer has synced, and returns the highest durable batch number. */
    public long pollDurableBatch() {
        while (!pendingBatches.isEmpty() && pendingBatches.element().isDurable()) {
            WalBatch batch = pendingBatches.remove();
            resolveAddresses(batch, ++durableBatchNumber);
            if (relocation != null) {
                relocation.onBatchDurable(durableBatchNumber, batch.getDurableAddress());
            }
            pendingBytes -= batch.getSizeBytes();
            batch.clear();
            if (spareBytes + batch.getCapacityBytes() <= MAX_SPARE_BYTES) {
                spareBytes += batch.getCapacityBytes();
                spareBatches.push(batch);
            }
            if (durableBatchNumber == releaseBatchNumber) {
                firstRequiredSegment = releaseSegment;
            }
        }
        return durableBatchNumber;
    }

    /** Returns the size of the writes that are not durable. The caller bounds it by not admitting more. */
    public long getPendingBytes() {
        return pendingBytes + openBatch.getSizeBytes();
    }

    /** Returns the number of entries of all groups. Each takes 8 bytes of heap, or 16 in an index that has just grown. */
    public long countEntries() {
        long entryCount = 0;
        for (GroupIndex group : groups) {
            entryCount += group == null ? 0 : group.getLastIndex() - group.getBaseIndex();
        }
        return entryCount;
    }

    /**
     * Releases the segments beyond the retained count, and may submit a batch to do so. Call it every tick: it costs
     * O(1) unless a segment is due, and then visits a few groups per call. It reports a group in every pass over the
     * groups until that group is compacted.
     */
    public void reclaimSpace(CompactionHandler handler) {
        continueRelocation();
        if (shardIndex == 0) {
            log.deleteSurplusFileIfDue();
        }
        if (pendingBatches.isEmpty() && log.isRetirementDue()) {
            submitBatch();
        }
        int targetSegment = log.getReleaseTarget();
        if (targetSegment <= releaseSegment || durableBatchNumber < releaseBatchNumber) {
            return;
        }
        if (nextReleaseGroupId == shardIndex) {
            candidateReleaseSegment = targetSegment;
        }
        for (int releasedCount = 0; nextReleaseGroupId < groups.length; nextReleaseGroupId += options.shardCount()) {
            if (groups[nextReleaseGroupId] != null) {
                if (releasedCount++ == RELEASED_GROUPS_PER_CALL) {
                    return;
                }
                candidateReleaseSegment =
                        Math.min(candidateReleaseSegment, releaseGroup(nextReleaseGroupId, targetSegment, handler));
            }
        }
        nextReleaseGroupId = shardIndex;
        if (candidateReleaseSegment > releaseSegment) {
            releaseSegment = candidateReleaseSegment;
            releaseBatchNumber = submitBatch();
        }
    }

    /**
     * Starts to move the entries of a group that cannot compact out of their segments. Does
     * nothing during another relocation, or until new writes have filled the log since the group's last one.
     */
    public void relocateEntries(int groupId) {
        GroupIndex group = getGroup(groupId);
        long segmentCount = log.countSegmentsOfNewWrites();
        Long previousCount = segmentCountsAtRelocation.get(groupId);
        boolean isDue = previousCount == null || segmentCount - previousCount >= log.getRetainedSegmentCount();
        boolean hasDurableEnd = group.containsEntry(group.getLastIndex())
                && !WalAddress.isPending(group.getAddress(group.getLastIndex()))
                && !group.isEndUncertain();
        if (relocation == null && isDue && hasDurableEnd) {
            segmentCountsAtRelocation.put(groupId, segmentCount);
            relocation = new EntryRelocation(groupId, group, log);
        }
    }

    /** Returns the oldest segment that the shard reads or would need after a crash. Thread-safe. */
    int getFirstRequiredSegment() {
        return firstRequiredSegment;
    }

    void addGroup(int groupId, GroupIndex group) {
        if (groupId % options.shardCount() != shardIndex) {
            throw new IllegalArgumentException("group is not in this shard: groupId=%d, shardIndex=%d, shardCount=%d"
                    .formatted(groupId, shardIndex, options.shardCount()));
        }
        if (groupId >= groups.length) {
            groups = Arrays.copyOf(groups, groupId + 1);
        }
        groups[groupId] = group;
    }

    private void continueRelocation() {
        if (relocation != null && relocation.hasEnded()) {
            relocation = null;
        }
        if (relocation != null && relocation.addCopies(openBatch, getSubmittedBatchNumber() + 1)) {
            submitBatch();
        }
    }

    /** Moves the group out of the segments below {@code targetSegment}, and returns the first that it still needs. */
    private int releaseGroup(int groupId, int targetSegment, CompactionHandler handler) {
        GroupIndex group = getGroup(groupId);
        if (group.getFirstEntrySegment() < targetSegment) {
            handler.requestCompaction(groupId, group.findLastIndexBefore(targetSegment));
        }
        if (group.getMetadataSegment() < targetSegment) {
            group.setMetadataSegment(log.getActiveSegmentNumber());
            openBatch.addCompact(groupId, group.getBaseIndex(), group.getTerm(group.getBaseIndex()));
            byte[] state = group.getState();
            if (state != null) {
                openBatch.addState(groupId, state);
            }
        }
        return group.getFirstEntrySegment();
    }

    /** Writes the log's last position again, so that a later recovery finds it after the same damage. */
    private void repeatLogEnd(int groupId, GroupIndex group) {
        group.setEndUncertain(false);
        long index = group.getLastIndex();
        if (!group.containsEntry(index)) {
            openBatch.addReset(groupId, index, group.getTerm(index));
            return;
        }
        WalEntry entry = WalAddress.isPending(group.getAddress(index)) ? null : readEntry(groupId, index);
        if (entry != null) {
            openBatch.addEntry(groupId, index, entry.term(), entry.type(), entry.payload(), entry.payload().length);
        }
    }

    private WalBatch takeEmptyBatch() {
        if (spareBatches.isEmpty()) {
            return new WalBatch(shardIndex, batchBuffers);
        }
        WalBatch batch = spareBatches.pop();
        spareBytes -= batch.getCapacityBytes();
        return batch;
    }

    private void resolveAddresses(WalBatch batch, long batchNumber) {
        long batchAddress = batch.getDurableAddress();
        batch.forEachEntry((groupId, index, offset) -> {
            GroupIndex group = getGroup(groupId);
            if (group.containsEntry(index)
                    && group.getAddress(index) == WalAddress.encodePendingAddress(batchNumber, offset)) {
                group.setAddress(index, batchAddress + offset);
            }
        });
    }

    private long getDurableAddress(int groupId, long index) {
        GroupIndex group = getGroup(groupId);
        validateIndex(groupId, index, group.getBaseIndex() + 1, group.getLastIndex());
        long address = group.getAddress(index);
        if (WalAddress.isPending(address)) {
            throw new IllegalStateException("entry is not durable: groupId=%d, index=%d".formatted(groupId, index));
        }
        return address;
    }

    private long getSubmittedBatchNumber() {
        return durableBatchNumber + pendingBatches.size();
    }

    private GroupIndex getGroup(int groupId) {
        GroupIndex group = groupId < groups.length ? groups[groupId] : null;
        if (group == null) {
            group = new GroupIndex();
            addGroup(groupId, group);
        }
        return group;
    }

    private GroupIndex getGroupForMetadataChange(int groupId) {
        GroupIndex group = getGroup(groupId);
        group.setMetadataSegment(Math.min(group.getMetadataSegment(), log.getActiveSegmentNumber()));
        return group;
    }

    private static void validateIndex(int groupId, long index, long minIndex, long maxIndex) {
        if (index < minIndex || index > maxIndex) {
            throw new IllegalArgumentException(
                    "index must be in [%d, %d]: groupId=%d, index=%d".formatted(minIndex, maxIndex, groupId, index));
        }
    }
}
