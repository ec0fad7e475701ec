package io.twinsite.partition.shard;

import io.twinsite.model.ClusterVersion;
import io.twinsite.model.HybridClock;
import io.twinsite.model.LatencyHistogram;
import io.twinsite.model.NodeClock;
import io.twinsite.model.Site;
import io.twinsite.partition.compression.BodyCompressor;
import io.twinsite.partition.compression.DictionaryRegistry;
import io.twinsite.raft.flow.Budget;
import io.twinsite.scheduler.PressureSource;
import io.twinsite.scheduler.RoundSchedule;
import io.twinsite.scheduler.ShardScheduler;
import io.twinsite.storage.ShardStorage;
import java.util.ArrayDeque;
import java.util.function.BiPredicate;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;

/** The environment of one shard's partitions. Only the shard's thread may use it. */
public final class ShardContext {
    private static final long SCAN_NANOS_PER_DOCUMENT = 1_000_000;

    private final Site site;
    private final NodeClock clock;
    private SiteTime siteTime;
    private ClusterVersion clusterVersion = ClusterVersion.createLatest();
    private final RandomGenerator random;
    private final StoreSettings settings;
    private final ShardStorage storage;
    private final DictionaryRegistry dictionaries;
    private final BodyCompressor compressor;
    private final IntConsumer mutationListener;
    private final TimerQueue timers;
    private final ResourceLimits resourceLimits;
    private final DeferredReplies deferredReplies;
    private IntFunction<MergeSpace> mergeSpaceFinder = _ -> MergeSpace.AMPLE;
    private BiPredicate<Integer, Long> headroomTest = (_, _) -> true;
    private final FollowerPriority followerPriority;
    private final Budget salvageSlots = new Budget(1);
    private final RemoteClocks remoteClocks = new RemoteClocks();
    private long scanEndNanos = Long.MIN_VALUE;
    private boolean isInBatch;
    private long batchWallNanos;
    private long batchMonotonicNanos;
    private final BacklogBudget backlogBudget;
    private final StoreCounters counters = new StoreCounters();
    private final LatencyHistogram drainTimes = new LatencyHistogram();
    private final EntryViews entryViews = new EntryViews();
    private final SweepRate sweepRate = new SweepRate();
    private final ShardScheduler scheduler;
    private final EntryBuffers entryBuffers;
    private final ArrayDeque<Runnable> flushActions = new ArrayDeque<>();
    private final ArrayDeque<Runnable> roundActions = new ArrayDeque<>();
    private final ArrayDeque<Runnable> deferredActions = new ArrayDeque<>();

    /** {@code mutationListener} receives each led partition whose outbound stream has new committed mutations. */
    public ShardContext(
            Site site,
            NodeClock clock,
            RandomGenerator random,
            StoreSettings settings,
            ShardStorage storage,
            DictionaryRegistry dictionaries,
            IntConsumer mutationListener) {
        this.site = site;
        this.clock = clock;
        this.siteTime = clock::getWallNanos;
        this.random = random;
        this.settings = settings;
        this.storage = storage;
        this.dictionaries = dictionaries;
        this.compressor = dictionaries.createCompressor();
        this.mutationListener = mutationListener;
        this.scheduler = new ShardScheduler(clock::getMonotonicNanos);
        this.timers = new TimerQueue(clock);
        this.resourceLimits = new ResourceLimits(settings, storage);
        scheduler.getPressure().setSource(PressureSource.UNCOMMITTED, resourceLimits::getUncommittedPressure);
        scheduler.getPressure().setSource(PressureSource.UNFLUSHED, resourceLimits::getUnflushedPressure);
        this.entryBuffers = new EntryBuffers(resourceLimits.getMemory());
        this.deferredReplies = new DeferredReplies(resourceLimits, timers);
        this.backlogBudget = new BacklogBudget(settings.backlogBudgetBytes());
        this.followerPriority = new FollowerPriority(clock);
    }

    /** Expires locks and starts periodic work. Call it every few milliseconds. */
    public void tick() {
        resourceLimits.startTick();
        timers.runDueTimers();
        backlogBudget.checkIfDue(clock.getMonotonicNanos());
    }

    /** Ends a turn: runs the waiting tasks, then in a round lets partitions propose. Call it before Raft's flush. */
    public void flush() {
        scheduler.runTasks();
        RoundSchedule rounds = scheduler.getRounds();
        if (rounds.isRoundDue()) {
            runActions(roundActions);
        }
        if (rounds.isDeferredWorkDue() || !rounds.isBusy()) {
            runActions(deferredActions);
        }
        runActions(flushActions);
    }

    /** Call it after Raft's flush, which ends the round without the entries that were opened after {@link #flush}. */
    public void requestRoundForLateEntries() {
        if (!roundActions.isEmpty() && scheduler.getRounds().getNextRoundNanos() == RoundSchedule.NEVER) {
            scheduler.getRounds().requestRound();
        }
    }

    private static void runActions(ArrayDeque<Runnable> actions) {
        while (!actions.isEmpty()) {
            actions.remove().run();
        }
    }

    /** Runs {@code action} in the next round, which {@link RoundSchedule#requestRound} must request. */
    public void runInRound(Runnable action) {
        roundActions.add(action);
    }

    /** Runs {@code action} with the deferred work, or at the end of this turn if the shard is idle. */
    public void runDeferred(Runnable action) {
        deferredActions.add(action);
    }

    public FollowerPriority getFollowerPriority() {
        return followerPriority;
    }

    public void runAtFlush(Runnable action) {
        flushActions.add(action);
    }

    public EntryBuffers getEntryBuffers() {
        return entryBuffers;
    }

    public EntryViews getEntryViews() {
        return entryViews;
    }

    public void notifyMutationsCommitted(int partition) {
        mutationListener.accept(partition);
    }

    public void countEvent(StoreCounter counter) {
        counters.incrementCount(counter);
    }

    /** Replaces the raw wall clock as the source of the running time. Call it before opening a partition. */
    public void setSiteTime(SiteTime siteTime) {
        this.siteTime = siteTime;
    }

    public void setClusterVersion(ClusterVersion clusterVersion) {
        this.clusterVersion = clusterVersion;
    }

    public ClusterVersion getClusterVersion() {
        return clusterVersion;
    }

    public SiteTime getSiteTime() {
        return siteTime;
    }

    /** Makes both clocks keep their present reading until {@link #endBatch}. All input of the batch must have arrived. */
    public void beginBatch() {
        batchWallNanos = siteTime.getNanos();
        batchMonotonicNanos = clock.getMonotonicNanos();
        isInBatch = true;
    }

    public void endBatch() {
        isInBatch = false;
    }

    /** Returns the running time, which a wrong wall clock does not move. */
    public long getWallNanos() {
        return isInBatch ? batchWallNanos : siteTime.getNanos();
    }

    public long getWallMillis() {
        return HybridClock.toEpochMillis(getWallNanos());
    }

    public long getMonotonicNanos() {
        return isInBatch ? batchMonotonicNanos : clock.getMonotonicNanos();
    }

    public Site getSite() {
        return site;
    }

    public RandomGenerator getRandom() {
        return random;
    }

    public StoreSettings getSettings() {
        return settings;
    }

    public ShardStorage getStorage() {
        return storage;
    }

    public DictionaryRegistry getDictionaries() {
        return dictionaries;
    }

    public BodyCompressor getCompressor() {
        return compressor;
    }

    public StoreCounters getCounters() {
        return counters;
    }

    public TimerQueue getTimers() {
        return timers;
    }

    public ResourceLimits getResourceLimits() {
        return resourceLimits;
    }

    /** Returns the times from the end of a lock until its queue was drained. Thread-safe. */
    public LatencyHistogram getDrainTimes() {
        return drainTimes;
    }

    public SweepRate getSweepRate() {
        return sweepRate;
    }

    public ShardScheduler getScheduler() {
        return scheduler;
    }

    public DeferredReplies getDeferredReplies() {
        return deferredReplies;
    }

    public void setHeadroomTest(BiPredicate<Integer, Long> headroomTest) {
        this.headroomTest = headroomTest;
    }

    /** Returns whether the disks of {@code partition} have room if every shard's leaders log {@code sizeBytes} at once. */
    public boolean hasDiskHeadroom(int partition, long sizeBytes) {
        return headroomTest.test(partition, sizeBytes);
    }

    public void setMergeSpaceFinder(IntFunction<MergeSpace> mergeSpaceFinder) {
        this.mergeSpaceFinder = mergeSpaceFinder;
    }

    public MergeSpace getMergeSpace(int partition) {
        return mergeSpaceFinder.apply(partition);
    }

    /** Counts the salvages that hold fragments of a log entry. */
    public Budget getSalvageSlots() {
        return salvageSlots;
    }

    public BacklogBudget getBacklogBudget() {
        return backlogBudget;
    }

    /**
     * Charges {@code documentCount} to the shard's rate for scans that nobody waits for, and returns the delay until the
     * caller may continue. On cold data each document is a disk read, which the scheduler does not count.
     */
    public long reserveScanNanos(int documentCount) {
        long nowNanos = getMonotonicNanos();
        scanEndNanos = Math.max(scanEndNanos, nowNanos) + documentCount * SCAN_NANOS_PER_DOCUMENT;
        return scanEndNanos - nowNanos;
    }

    public RemoteClocks getRemoteClocks() {
        return remoteClocks;
    }

    public long getBootId() {
        return clock.getBootId();
    }

    public long getProcessStartNanos() {
        return clock.getProcessStartNanos();
    }
}
