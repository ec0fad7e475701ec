package io.twinsite.raft;

import io.twinsite.scheduler.WorkClass;
import io.twinsite.scheduler.WorkQueue;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One group's view of the log store, with the newest entries cached and the durable prefix tracked. */
final class GroupLog {
    /** Charged per entry on top of its payload, so that byte budgets also bound the number of entries. */
    private static final int ENTRY_OVERHEAD_BYTES = 64;

    private static final int MIN_CACHE_CAPACITY = 8;
    private static final int MAX_IDLE_CACHE_CAPACITY = 256;

    private final int groupId;
    private final RaftContext shard;
    private final RaftLogStore store;

    /** The index of the last compacted entry. */
    private long baseIndex;

    private long lastIndex;
    private long lastTerm;

    /** The entries from here to {@link #lastIndex} have {@link #lastTerm}. Earlier ones may have it too. */
    private long lastTermIndex;

    private long durableIndex;
    private long recoveredIndex;
    private long lostIndex;
    private long unreadableIndex;
    private long truncationCount;
    private boolean hasUnwatchedEntries;
    private boolean isWaitingForSlice;

    // Invariant: the entries in (evictedIndex, lastIndex] are cached, and evictedIndex <= durableIndex.
    private @Nullable LogEntry[] cache = new LogEntry[MIN_CACHE_CAPACITY];
    private long evictedIndex;

    GroupLog(int groupId, RaftContext shard) {
        this.groupId = groupId;
        this.shard = shard;
        this.store = shard.logStore;
        baseIndex = store.getFirstIndex(groupId) - 1;
        lastIndex = store.getLastIndex(groupId);
        lastTerm = store.getTerm(groupId, lastIndex);
        lastTermIndex = lastIndex;
        durableIndex = lastIndex;
        recoveredIndex = lastIndex;
        lostIndex = store.getLastLostIndex(groupId);
        unreadableIndex = lostIndex;
        evictedIndex = lastIndex;
    }

    static int getChargedBytes(LogEntry entry) {
        return entry.length() + ENTRY_OVERHEAD_BYTES;
    }

    long getBaseIndex() {
        return baseIndex;
    }

    long getLastIndex() {
        return lastIndex;
    }

    long getDurableIndex() {
        return durableIndex;
    }

    long getRecoveredIndex() {
        return recoveredIndex;
    }

    /** See {@link RaftLogStore#getLastLostIndex}. */
    long getLostIndex() {
        return lostIndex;
    }

    /** Returns an index after which no entry is known to be damaged. */
    long getUnreadableIndex() {
        return unreadableIndex;
    }

    LogPosition getLastPosition() {
        return new LogPosition(lastTerm, lastIndex);
    }

    LogPosition getPosition(long index) {
        return new LogPosition(getTerm(index), index);
    }

    /** Returns whether the log has this entry. A compacted entry is committed, so it matches any leader's. */
    boolean hasEntry(long term, long index) {
        return index < baseIndex || (index <= lastIndex && getTerm(index) == term);
    }

    boolean hasEntry(LogPosition position) {
        return hasEntry(position.term(), position.index());
    }

    /** Returns the highest index at which a log that ends at {@code other} can match, or less than the base index. */
    long findPossibleMatch(LogPosition other) {
        long low = baseIndex - 1;
        long high = Math.min(other.index(), lastIndex);
        while (low < high) {
            long middle = (low + high + 1) / 2;
            if (getTerm(middle) <= other.term()) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return high;
    }

    long getStoreOffset(long index) {
        return store.getEntryOffset(groupId, index);
    }

    boolean isCached(long index) {
        return index > evictedIndex;
    }

    /** Returns null if the entry is not cached, and is damaged, is still loading or must wait for a time slice. */
    @Nullable
    LogEntry tryReadEntry(long index, WorkClass workClass) {
        return canReadEntry(index, workClass) ? readEntry(index, workClass) : null;
    }

    boolean canReadEntry(long index, WorkClass workClass) {
        return isCached(index) || (requestSlice(workClass) && isLoaded(index));
    }

    /** Returns whether the entry is in memory, and starts loading it if not. */
    boolean isLoaded(long index) {
        return isCached(index) || !store.prefetchEntry(groupId, index);
    }

    /** Returns null if the entry is damaged. Requires {@link #isLoaded}. */
    @Nullable
    LogEntry readEntry(long index, WorkClass workClass) {
        if (isCached(index)) {
            return getCachedEntry(index);
        }
        WorkQueue queue = shard.scheduler.getQueue(workClass);
        queue.beginWork();
        try {
            LogEntry entry = store.readEntry(groupId, index);
            if (entry == null) {
                unreadableIndex = Math.max(unreadableIndex, index);
            }
            queue.consumeBudget(entry == null ? 0 : entry.length());
            return entry;
        } finally {
            queue.endWork();
        }
    }

    /** Returns whether the group may read now. If not, it resumes its reads in a later time slice. */
    boolean requestSlice(WorkClass workClass) {
        WorkQueue queue = shard.scheduler.getQueue(workClass);
        if (queue.canRunNow()) {
            return true;
        }
        if (!isWaitingForSlice) {
            isWaitingForSlice = true;
            queue.addTask(() -> {
                isWaitingForSlice = false;
                shard.readResumer.accept(groupId);
            });
        }
        return false;
    }

    /** Writes {@code entry} at {@code index} and discards every later entry. */
    void appendEntry(long index, LogEntry entry) {
        if (index <= lastIndex) {
            truncateAfter(index - 1);
        }
        if (index - evictedIndex > cache.length) {
            growCache();
        }
        cache[getSlot(index, cache.length)] = entry;
        shard.cacheBytes.acquire(getChargedBytes(entry));
        if (index <= lastIndex || entry.term() != lastTerm) {
            lastTermIndex = index;
        }
        lastIndex = index;
        lastTerm = entry.term();
        hasUnwatchedEntries = true;
        store.appendEntry(groupId, index, entry);
        shard.durability.recordDeferrableWrite();
        shard.dirtyGroups.add(groupId);
    }

    /** Advances the durable index, and then runs {@code onDurable}, once this turn's entries are durable. */
    void watchDurability(Runnable onDurable) {
        if (!hasUnwatchedEntries) {
            return;
        }
        hasUnwatchedEntries = false;
        long watchedIndex = lastIndex;
        long expectedTruncationCount = truncationCount;
        shard.durability.runAfterDeferredSync(() -> {
            if (truncationCount == expectedTruncationCount) {
                durableIndex = watchedIndex;
                onDurable.run();
            }
        });
    }

    void evictThrough(long index) {
        long limit = Math.min(index, durableIndex);
        while (evictedIndex < limit) {
            evictedIndex++;
            shard.payloads.releaseEntry(getCachedEntry(evictedIndex));
            removeCachedEntry(evictedIndex);
        }
        if (evictedIndex == lastIndex && cache.length > MAX_IDLE_CACHE_CAPACITY) {
            cache = new LogEntry[MIN_CACHE_CAPACITY];
        }
    }

    void compactThrough(long index) {
        long limit = Math.min(index, durableIndex);
        if (limit > baseIndex) {
            store.compactLog(groupId, limit, getTerm(limit));
            shard.durability.recordWrite();
            evictThrough(limit);
            baseIndex = limit;
        }
    }

    /** Discards every entry, and continues after {@code base}. */
    void resetTo(LogPosition base) {
        truncateAfter(0);
        baseIndex = base.index();
        lastIndex = baseIndex;
        lastTerm = base.term();
        lastTermIndex = baseIndex;
        durableIndex = baseIndex;
        evictedIndex = baseIndex;
        store.resetLog(groupId, baseIndex, lastTerm);
        shard.durability.recordWrite();
    }

    private long getTerm(long index) {
        if (index >= Math.max(lastTermIndex, baseIndex) && index <= lastIndex) {
            return lastTerm;
        }
        return isCached(index) ? getCachedEntry(index).term() : store.getTerm(groupId, index);
    }

    private void truncateAfter(long index) {
        for (long removedIndex = lastIndex; removedIndex > Math.max(index, evictedIndex); removedIndex--) {
            removeCachedEntry(removedIndex);
        }
        evictedIndex = Math.min(evictedIndex, index);
        durableIndex = Math.min(durableIndex, index);
        recoveredIndex = Math.min(recoveredIndex, index);
        lostIndex = Math.min(lostIndex, index);
        unreadableIndex = Math.min(unreadableIndex, index);
        truncationCount++;
    }

    private LogEntry getCachedEntry(long index) {
        return Objects.requireNonNull(cache[getSlot(index, cache.length)]);
    }

    private void removeCachedEntry(long index) {
        shard.cacheBytes.release(getChargedBytes(getCachedEntry(index)));
        cache[getSlot(index, cache.length)] = null;
    }

    private void growCache() {
        var grownCache = new LogEntry[cache.length * 2];
        for (long index = evictedIndex + 1; index <= lastIndex; index++) {
            grownCache[getSlot(index, grownCache.length)] = getCachedEntry(index);
        }
        cache = grownCache;
    }

    private static int getSlot(long index, int capacity) {
        return (int) index & (capacity - 1);
    }
}
