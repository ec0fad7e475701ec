package io.twinsite.storage.engine;

import io.twinsite.storage.ChangeLog;
import io.twinsite.storage.EngineOptions;
import io.twinsite.storage.PartitionStorage;
import io.twinsite.storage.ReadScope;
import io.twinsite.storage.RecordScan;
import io.twinsite.storage.ShardStorage;
import io.twinsite.storage.StagedSnapshot;
import io.twinsite.storage.StorageException;
import io.twinsite.storage.changes.ChangeFiles;
import io.twinsite.storage.changes.ChangeStore;
import io.twinsite.storage.keyvalue.FrozenChanges;
import io.twinsite.storage.keyvalue.KeyValueStore;
import io.twinsite.storage.segment.SnapshotFiles;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Schedules a shard's flushes. At most one is in progress. It freezes a few partitions per tick, so that no request waits
 * for all of them, and then commits them atomically.
 */
public final class BufferedShard implements ShardStorage {
    private static final int PRESSURE_FLUSH_MULTIPLE = 3;
    private static final int FREEZE_TICK_COUNT = 32;
    private static final int URGENT_FREEZE_TICK_COUNT = 8;

    /** The disk is idle during a freeze, so a snapshot that waits for the disk loses that time. */
    private static final int IMPORT_FREEZE_TICK_COUNT = 2;

    /** A flush becomes urgent when the next one is this fraction full. */
    private static final int URGENT_FLUSH_DIVISOR = 2;

    /** Followers' large entries leave this fraction of a flush to clients. */
    private static final int CLIENT_ROOM_DIVISOR = 4;

    private final int shardIndex;
    private final EngineOptions options;
    private final KeyValueStore store;
    private final DocumentBackend backend;
    private final Executor flushExecutor;
    private final ReadScope readScope;
    private final SnapshotInstaller installer;
    private final List<BufferedPartition> partitions = new ArrayList<>();
    private final UnflushedBytes unflushedBytes = new UnflushedBytes();
    private final List<Runnable> nextFlushCallbacks = new ArrayList<>();
    private final ChangeStore changeStore;
    private final AtomicLong readaheadBytes = new AtomicLong();

    private final SortedMap<Integer, String> damageByPartition = new TreeMap<>();
    private @Nullable Flush runningFlush;
    private boolean isDirty;
    private boolean isImportWaiting;
    private boolean isFlushRequested;
    private long flushDeadlineNanos = Long.MAX_VALUE;
    private long totalFlushBytes;
    private volatile long publishedUnflushedBytes;

    private static final class Flush {
        final List<FrozenChanges> changes = new ArrayList<>();
        final List<Integer> changedPartitions = new ArrayList<>();
        final List<Runnable> callbacks = new ArrayList<>();
        long sizeBytes;
        int frozenPartitionCount;
        boolean isAwaitedByImport;
        volatile boolean isUrgent;

        /** Null until every partition is frozen. */
        @Nullable
        CompletableFuture<Void> commit;
    }

    /** Like the next constructor, but loads records on the shard's thread. */
    public BufferedShard(
            int shardIndex,
            EngineOptions options,
            KeyValueStore store,
            DocumentBackend backend,
            Executor flushExecutor,
            SnapshotFiles files,
            ChangeFiles changeFiles) {
        this(shardIndex, options, store, backend, flushExecutor, files, changeFiles, new ReadScope(), Runnable::run);
    }

    /** Opens the shard's partitions as of the last commit to {@code store}. */
    public BufferedShard(
            int shardIndex,
            EngineOptions options,
            KeyValueStore store,
            DocumentBackend backend,
            Executor flushExecutor,
            SnapshotFiles snapshotFiles,
            ChangeFiles changeFiles,
            ReadScope readScope,
            Executor loadExecutor) {
        this.shardIndex = shardIndex;
        this.options = options;
        this.store = store;
        this.backend = backend;
        this.flushExecutor = flushExecutor;
        this.readScope = readScope;
        var loader = new StoreLoader(store, readScope, loadExecutor);
        this.changeStore = new ChangeStore(shardIndex, changeFiles, readScope, loadExecutor, unflushedBytes::addBytes);
        this.installer = new SnapshotInstaller(snapshotFiles);
        for (int partition = shardIndex; partition < options.partitionCount(); partition += options.shardCount()) {
            partitions.add(new BufferedPartition(partition, this, store, loader, backend, unflushedBytes));
        }
        // Damage that is already known must not make a partition dirty, which would overwrite its stored state.
        store.getDamage().drainDamage(this::hasPartition, (cause, partition) -> addDamage(partition, cause));
        partitions.forEach(BufferedPartition::loadState);
    }

    @Override
    public ChangeLog openChangeLog(int partition, int maxBytes) {
        return changeStore.openLog(partition, maxBytes);
    }

    @Override
    public PartitionStorage getPartition(int partition) {
        if (!hasPartition(partition)) {
            throw new IllegalArgumentException(
                    "partition is not in this shard: partition=%d, partitionCount=%d, shardIndex=%d, shardCount=%d"
                            .formatted(partition, options.partitionCount(), shardIndex, options.shardCount()));
        }
        return partitions.get(partition / options.shardCount());
    }

    @Override
    public void tick(long monotonicNanos, IntConsumer flushListener) {
        store.throwIfFailed();
        backend.tick();
        readScope.expireLoads(monotonicNanos);
        changeStore.tick(monotonicNanos);
        store.getDamage()
                .drainDamage(
                        this::hasPartition,
                        (cause, partition) ->
                                partitions.get(partition / options.shardCount()).onStoreDamaged(cause));
        if (runningFlush != null && runningFlush.commit != null && runningFlush.commit.isDone()) {
            throwIfFailed(runningFlush.commit);
            completeFlush(runningFlush, flushListener);
        }
        installer.tick(!isNearPressure());
        if ((backend.isFlushAwaited() || isDirty) && flushDeadlineNanos == Long.MAX_VALUE) {
            flushDeadlineNanos = monotonicNanos + options.flushInterval().toNanos();
        }
        if (runningFlush == null && isFlushDue(monotonicNanos)) {
            runningFlush = startFlush();
        }
        if (runningFlush != null) {
            runningFlush.isUrgent = runningFlush.isAwaitedByImport
                    || !runningFlush.callbacks.isEmpty()
                    || !nextFlushCallbacks.isEmpty()
                    || backend.isSpaceScarce()
                    || unflushedBytes.getByteCount() >= options.flushBytes() / URGENT_FLUSH_DIVISOR;
        }
        if (runningFlush != null && runningFlush.commit == null) {
            freezeNextPartitions(runningFlush);
        }
        publishedUnflushedBytes = unflushedBytes.getByteCount() + (runningFlush == null ? 0 : runningFlush.sizeBytes);
    }

    /** Returns the size of the running and the next flush at the last tick. Thread-safe. */
    public long getUnflushedBytes() {
        return Math.max(0, publishedUnflushedBytes);
    }

    @Override
    public <T> T readResident(Supplier<T> read) {
        return readScope.runRead(/* isReadNonBlocking= */ true, read);
    }

    @Override
    public void requestFlush() {
        isFlushRequested |= isDirty;
    }

    void requestFlush(Runnable onDurable) {
        nextFlushCallbacks.add(onDurable);
        isFlushRequested = true;
    }

    @Override
    public boolean isUnderPressure() {
        return unflushedBytes.getPressureByteCount() / PRESSURE_FLUSH_MULTIPLE > options.flushBytes();
    }

    @Override
    public boolean hasRoomFor(long pendingBytes, long sizeBytes) {
        long byteCount = unflushedBytes.getPressureByteCount() + pendingBytes;
        return byteCount < options.flushBytes()
                || (byteCount + sizeBytes) / (PRESSURE_FLUSH_MULTIPLE - 1) <= options.flushBytes();
    }

    @Override
    public boolean hasRoomForCommitted(long pendingBytes, long sizeBytes) {
        long clientBytes = options.flushBytes() / CLIENT_ROOM_DIVISOR;
        long byteCount = unflushedBytes.getPressureByteCount() + pendingBytes + sizeBytes + clientBytes;
        return hasRoomFor(pendingBytes, sizeBytes)
                || (!isNearPressure() && byteCount / PRESSURE_FLUSH_MULTIPLE <= options.flushBytes());
    }

    @Override
    public boolean isNearPressure() {
        return unflushedBytes.getPressureByteCount() / (PRESSURE_FLUSH_MULTIPLE - 1) > options.flushBytes();
    }

    @Override
    public void countReplicatedBytes(long byteCount) {
        unflushedBytes.countReplicatedBytes(byteCount);
    }

    @Override
    public boolean hasRoomForReplication(long pendingConflictBytes) {
        return unflushedBytes.getReplicationCost(pendingConflictBytes) / (PRESSURE_FLUSH_MULTIPLE - 1)
                        < options.flushBytes()
                && !store.isConflictLogBehind();
    }

    @Override
    public int getCleanerDebtSegmentCount() {
        return backend.getCleanerDebtSegmentCount();
    }

    @Override
    public long getTotalChangeBytes() {
        return totalFlushBytes + unflushedBytes.getByteCount();
    }

    @Override
    public @Nullable StagedSnapshot stageSnapshot(int partition) {
        return installer.stageSnapshot(partition, getPartition(partition));
    }

    @Override
    public boolean hasSpaceForSnapshot(int partition, int runningCount) {
        int otherCount = runningCount + installer.countInstalls();
        if (otherCount == 0 || getPartition(partition).getAppliedIndex() == 0) {
            return true;
        }
        long replicaCount = partitions.stream()
                .filter(replica -> replica.getAppliedIndex() > 0)
                .count();
        // The other shards are assumed to receive the same share of their partitions.
        return installer.hasSpaceForShare((otherCount + 1.0) / (double) replicaCount);
    }

    @Override
    public boolean resumeInstall(int partition, StagedSnapshot.InstallListener listener) {
        return installer.resumeInstall(partition, getPartition(partition), listener);
    }

    @Override
    public boolean canAcceptSnapshotChunk() {
        isImportWaiting |= isNearPressure();
        return !isNearPressure() && !installer.isQueueFull();
    }

    @Override
    public SortedMap<Integer, String> getDamagedPartitions() {
        return damageByPartition.isEmpty() ? Collections.emptySortedMap() : new TreeMap<>(damageByPartition);
    }

    @Override
    public int estimateUnreportedDamageCount() {
        return Math.ceilDiv(
                backend.estimateUnreportedDamageCount() + (store.hasUnlocatedDamage() ? 1 : 0), options.shardCount());
    }

    ScanReadahead createReadahead(RecordScan scan) {
        return new ScanReadahead(scan, backend.getScanExecutor(), readaheadBytes);
    }

    boolean isReadNonBlocking() {
        return readScope.isNonBlocking();
    }

    boolean isDamaged(int partition) {
        return damageByPartition.containsKey(partition);
    }

    void addDamage(int partition, String cause) {
        damageByPartition.putIfAbsent(partition, cause);
    }

    void removeDamage(int partition) {
        damageByPartition.remove(partition);
    }

    private boolean hasPartition(int partition) {
        return partition % options.shardCount() == shardIndex && partition < options.partitionCount();
    }

    void markDirty() {
        isDirty = true;
    }

    private boolean isFlushDue(long monotonicNanos) {
        return isFlushRequested
                || monotonicNanos >= flushDeadlineNanos
                || unflushedBytes.getByteCount() >= options.flushBytes();
    }

    private Flush startFlush() {
        var flush = new Flush();
        backend.beginFlush(flush.changes);
        flush.callbacks.addAll(nextFlushCallbacks);
        nextFlushCallbacks.clear();
        flush.isAwaitedByImport = isImportWaiting;
        isImportWaiting = false;
        flush.sizeBytes = unflushedBytes.getByteCount();
        totalFlushBytes += flush.sizeBytes;
        unflushedBytes.reset();
        isDirty = false;
        isFlushRequested = false;
        flushDeadlineNanos = Long.MAX_VALUE;
        return flush;
    }

    private void freezeNextPartitions(Flush flush) {
        int urgentTickCount = flush.isAwaitedByImport ? IMPORT_FREEZE_TICK_COUNT : URGENT_FREEZE_TICK_COUNT;
        int partitionsPerTick = Math.ceilDiv(partitions.size(), flush.isUrgent ? urgentTickCount : FREEZE_TICK_COUNT);
        int endIndex = Math.min(partitions.size(), flush.frozenPartitionCount + partitionsPerTick);
        for (int index = flush.frozenPartitionCount; index < endIndex; index++) {
            if (partitions.get(index).freezeChanges(flush.changes)) {
                flush.changedPartitions.add(index * options.shardCount() + shardIndex);
            }
        }
        flush.frozenPartitionCount = endIndex;
        if (endIndex == partitions.size()) {
            backend.freezeChanges(flush.changes, () -> flush.isUrgent);
            changeStore.freezeChanges(flush.changes);
            flush.commit = CompletableFuture.runAsync(() -> commitChanges(flush.changes), flushExecutor);
        }
    }

    private void commitChanges(List<FrozenChanges> changes) {
        store.commitBatch(
                batch -> changes.forEach(change -> change.batchWriter().accept(batch)));
    }

    // A failed flush stays in runningFlush, so that every later tick fails and no later flush commits.
    private void throwIfFailed(CompletableFuture<Void> commit) {
        if (commit.isCompletedExceptionally()) {
            throw StorageException.wrapFailure("flush failed: shardIndex=" + shardIndex, commit.exceptionNow());
        }
    }

    private void completeFlush(Flush flush, IntConsumer flushListener) {
        runningFlush = null;
        flush.changes.forEach(change -> change.onDurable().run());
        flush.changedPartitions.forEach(flushListener::accept);
        flush.callbacks.forEach(Runnable::run);
    }
}
