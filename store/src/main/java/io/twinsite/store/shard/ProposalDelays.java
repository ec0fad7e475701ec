package io.twinsite.store.shard;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Lets a busy shard delay the small entries that no client awaits, which are mostly replicated writes, so that they share
 * an entry with the partition's next write. This trades replication lag for CPU time (journal/hot-path.md).
 */
public final class ProposalDelays {
    static final long DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A larger entry gains little, and may belong to a catch-up, which is paced by its commit latency. */
    private static final int MAX_ENTRY_BYTES = 4 << 10;

    private static final int WINDOWS_PER_SECOND = 4;

    private record DelayedProposal(long dueNanos, Runnable action) {}

    private final int minEffectsPerWindow;
    private final ArrayDeque<DelayedProposal> proposals = new ArrayDeque<>();
    private long nowNanos;
    private long windowEndNanos = Long.MIN_VALUE;
    private long windowEffectCount;
    private boolean isBusy;

    ProposalDelays(int busyEffectsPerSecond) {
        minEffectsPerWindow = busyEffectsPerSecond / WINDOWS_PER_SECOND;
    }

    public void countEffects(int effectCount) {
        windowEffectCount += effectCount;
    }

    public boolean allowsDelay(long entryBytes) {
        return isBusy && entryBytes < MAX_ENTRY_BYTES;
    }

    /** Runs {@code action} in the first flush after the delay. */
    public void runAfterDelay(Runnable action) {
        proposals.add(new DelayedProposal(nowNanos + DELAY_NANOS, action));
    }

    void runDueActions(long turnNanos) {
        nowNanos = turnNanos;
        if (nowNanos >= windowEndNanos) {
            isBusy = windowEffectCount >= minEffectsPerWindow;
            windowEffectCount = 0;
            windowEndNanos = nowNanos + TimeUnit.SECONDS.toNanos(1) / WINDOWS_PER_SECOND;
        }
        while (!proposals.isEmpty() && proposals.getFirst().dueNanos() <= nowNanos) {
            proposals.removeFirst().action().run();
        }
    }
}
