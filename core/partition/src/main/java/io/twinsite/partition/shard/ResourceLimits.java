package io.twinsite.partition.shard;

import io.twinsite.model.Limits;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Response.Failure;
import io.twinsite.scheduler.MemoryBudget;
import io.twinsite.scheduler.PressureLevel;
import io.twinsite.storage.ShardStorage;
import org.jspecify.annotations.Nullable;

/** Tracks a shard's memory use, and refuses local requests beyond their limits. A check returns null to admit. */
public final class ResourceLimits {
    /** Bounds the time for which pipelined reads of large documents occupy the shard. */
    private static final long MAX_READ_BYTES_PER_TICK = 32 << 20;

    /** A saturated shard answers this many in about 0.2 s. A longer queue adds latency and no throughput. */
    private static final int MAX_ACTIVE_REQUESTS = 5120;

    /** A partition that is flooded or does not commit leaves the rest to the others. */
    public static final int MAX_ACTIVE_REQUESTS_PER_PARTITION = 4096;

    /** Each document that is locked or has a queue takes about 1 KB of its leader's heap. */
    public static final int MAX_LOCK_COUNT = 200_000;

    /** A loser of a few bytes may copy a winner of 20 MiB, which no limit on requests or frames accounts for. */
    private static final long MAX_PENDING_WINNER_BYTES = 8 << 20;

    /** A holder's write of up to this size has a higher limit, which large ones cannot use up. */
    private static final int MAX_SMALL_RELEASE_BYTES = 64 << 10;

    private final StoreSettings settings;
    private final ShardStorage storage;
    private final DrainBudget drainBudget = new DrainBudget();
    private final MemoryBudget memory;
    private final MemoryBudget uncommitted;

    private final MemoryBudget drains;
    private final MemoryBudget mergeScans;
    private final MemoryBudget fragments;
    private final MemoryBudget winnerCopies;
    private long tickReadBytes;
    private int activeRequestCount;
    private int deferredReplyCount;
    private int lockCount;

    ResourceLimits(StoreSettings settings, ShardStorage storage) {
        this.settings = settings;
        this.storage = storage;
        memory = MemoryBudget.createRoot("shard", settings.memoryBytes());
        uncommitted = memory.createChildWithLimit("uncommitted", settings.maxPendingBytes());
        drains = uncommitted.createChild("lock_drains", 4);
        mergeScans = uncommitted.createChild("merge_scans", 8);
        winnerCopies = memory.createChildWithLimit("winner_copies", MAX_PENDING_WINNER_BYTES);
        fragments = memory.createChildWithLimit("entry_fragments", settings.maxPendingBytes() / 4);
    }

    /** Returns the root of the shard's budgets. */
    public MemoryBudget getMemory() {
        return memory;
    }

    /** Returns the memory for the documents of merge scans, until their commit or trim. */
    public MemoryBudget getMergeScans() {
        return mergeScans;
    }

    /** Returns the memory for the fragments that followers have applied, and whose entries are incomplete. */
    public MemoryBudget getFragments() {
        return fragments;
    }

    public DrainBudget getDrainBudget() {
        return drainBudget;
    }

    public long getPendingBytes() {
        return uncommitted.getUsedBytes();
    }

    /** Returns the level of {@link io.twinsite.scheduler.PressureSource#UNCOMMITTED}. */
    PressureLevel getUncommittedPressure() {
        if (!uncommitted.hasCapacity()) {
            return PressureLevel.HIGH;
        }
        return hasSpareMemory() ? PressureLevel.NORMAL : PressureLevel.ELEVATED;
    }

    /** Returns the level of {@link io.twinsite.scheduler.PressureSource#UNFLUSHED}. */
    PressureLevel getUnflushedPressure() {
        if (storage.isUnderPressure()) {
            return PressureLevel.CRITICAL;
        }
        return storage.isNearPressure() ? PressureLevel.ELEVATED : PressureLevel.NORMAL;
    }

    /** Returns whether background work may add uncommitted entries without causing refusals. */
    public boolean hasSpareMemory() {
        return getPendingBytes() < settings.maxPendingBytes() / 4;
    }

    public void addPendingBytes(long deltaBytes) {
        uncommitted.reserveBytes(deltaBytes);
    }

    /** Returns whether another conflict winner's content may be copied into an uncommitted entry. */
    public boolean hasWinnerCapacity() {
        return winnerCopies.hasCapacity();
    }

    /** Returns whether the other site's writes may take more of the engine's room. */
    public boolean hasRoomForReplication() {
        return storage.hasRoomForReplication(winnerCopies.getUsedBytes());
    }

    public void addPendingWinnerBytes(long deltaBytes) {
        winnerCopies.reserveBytes(deltaBytes);
    }

    /** Returns whether the queue of a large document may add another batch to the uncommitted entries. */
    public boolean hasDrainCapacity() {
        return drains.hasCapacity();
    }

    public void addPendingDrainBytes(long deltaBytes) {
        drains.reserveBytes(deltaBytes);
    }

    /** Counts the requests that wait for a commit or a read-index. Those from a lock's queue do not count. */
    public void addActiveRequests(int deltaCount) {
        activeRequestCount += deltaCount;
    }

    public boolean hasActiveRequests() {
        return activeRequestCount > 0;
    }

    public void addDeferredReplies(int deltaCount) {
        deferredReplyCount += deltaCount;
    }

    /** Counts the led documents that are locked or have a queue. */
    public void addLocks(int deltaCount) {
        lockCount += deltaCount;
    }

    /** Returns whether another request may start now. */
    public boolean hasCapacity() {
        return activeRequestCount < MAX_ACTIVE_REQUESTS && uncommitted.hasCapacity();
    }

    public @Nullable Failure checkRead() {
        return uncommitted.hasCapacity()
                ? null
                : refuseOverload("too many requests are in progress: pending_bytes=%d, limit=%d"
                        .formatted(getPendingBytes(), settings.maxPendingBytes()));
    }

    public void addReadBytes(long byteCount) {
        tickReadBytes += byteCount;
    }

    void startTick() {
        tickReadBytes = 0;
    }

    /** Checks an admitted read again, immediately before it loads its document. */
    public @Nullable Failure checkDocumentLoad() {
        return tickReadBytes < MAX_READ_BYTES_PER_TICK
                ? null
                : refuseOverload("too many large documents are being read: read_bytes_per_tick=%d, limit=%d"
                        .formatted(tickReadBytes, MAX_READ_BYTES_PER_TICK));
    }

    public @Nullable Failure checkWrite() {
        return storage.isUnderPressure()
                ? refuseOverload("writes arrive faster than the storage engine flushes them")
                : checkRead();
    }

    /** Checks a holder's write or unlock that logs about {@code sizeBytes}. Other requests cannot use up its limit. */
    public @Nullable Failure checkRelease(int sizeBytes) {
        boolean hasCapacity = sizeBytes <= MAX_SMALL_RELEASE_BYTES
                ? getPendingBytes() < 3 * settings.maxPendingBytes()
                : getPendingBytes() + sizeBytes < 2 * settings.maxPendingBytes() && !storage.isUnderPressure();
        return sizeBytes == 0 || hasCapacity ? null : checkWrite();
    }

    /** Checks a local write for a queue that holds {@code queuedWriteCount} others. See {@link DrainBudget#findRefusalReason}. */
    public @Nullable Failure checkDeferral(long queuedWriteCount, long queueNanos, long localNanos, int sizeBytes) {
        if (queuedWriteCount >= Limits.MAX_DEFERRED_LOCAL_WRITES) {
            return refuseOverload("the document's queue is full: deferred_local_writes=%d, limit=%d"
                    .formatted(queuedWriteCount, Limits.MAX_DEFERRED_LOCAL_WRITES));
        }
        String reason = drainBudget.findRefusalReason(queueNanos, localNanos, sizeBytes);
        return reason == null ? checkDeferredReply() : refuseOverload(reason);
    }

    /** Checks a write whose answer would wait for a lock. */
    public @Nullable Failure checkDeferredReply() {
        return deferredReplyCount < settings.maxDeferredReplies()
                ? null
                : refuseOverload("too many writes wait for locks: deferred_replies=%d, limit=%d"
                        .formatted(deferredReplyCount, settings.maxDeferredReplies()));
    }

    /** Checks a lock request for a document that has neither a lock nor a queue. */
    public @Nullable Failure checkLock() {
        return lockCount < MAX_LOCK_COUNT
                ? null
                : refuseOverload(
                        "too many documents are locked: lock_count=%d, limit=%d".formatted(lockCount, MAX_LOCK_COUNT));
    }

    private static Failure refuseOverload(String message) {
        return new Failure(ErrorCode.OVERLOADED, message);
    }
}
