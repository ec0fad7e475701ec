package io.twinsite.replicator.sender;

import io.twinsite.model.MutationViews;
import io.twinsite.model.Site;
import io.twinsite.scheduler.MemoryBudget;
import org.jspecify.annotations.Nullable;

/** The accounting that all of a shard's outbound sessions share. */
final class SenderContext {
    private static final int MAX_MEDIUM_MESSAGE_BYTES = 2 << 20;

    final Site localSite;
    final DrainMonitor drainMonitor;
    final BandwidthLimiter limiter = new BandwidthLimiter();

    /** Views the batch that a session is encoding, and is otherwise empty. */
    final MutationViews page = new MutationViews();

    /** Measures the streams' work in log entries. Unlike {@link #sentCount}, it also advances within a range. */
    long progressCount;

    long sentCount;
    long elidedCount;
    long tickCount;

    /** The only session that may keep a large range between its turns. */
    @Nullable
    OutboundSession largeRangeOwner;

    // Each size class has its own budget, so that a message never waits for the transfer of much larger ones.
    private final MemoryBudget[] budgets;

    /** Takes effect at the next tick, or a session with a backlog would always reserve its own bytes again. */
    private final long[] releasedBytes;

    SenderContext(Site localSite, MemoryBudget memory, DrainMonitor drainMonitor) {
        this.localSite = localSite;
        this.drainMonitor = drainMonitor;
        this.budgets = new MemoryBudget[] {
            memory.createChild("unacknowledged_small", 4),
            memory.createChild("unacknowledged_medium", 8),
            memory.createChild("unacknowledged_large", 8)
        };
        this.releasedBytes = new long[budgets.length];
    }

    static boolean isLarge(long messageBytes) {
        return messageBytes > MAX_MEDIUM_MESSAGE_BYTES;
    }

    boolean hasCapacity(long messageBytes) {
        return budgets[getSizeClass(messageBytes)].hasCapacity();
    }

    void reserveMessage(long messageBytes) {
        budgets[getSizeClass(messageBytes)].reserveBytes(messageBytes);
    }

    void releaseMessage(long messageBytes) {
        releasedBytes[getSizeClass(messageBytes)] += messageBytes;
    }

    /** Call it once per tick. */
    void reclaimBytes() {
        tickCount++;
        for (int sizeClass = 0; sizeClass < budgets.length; sizeClass++) {
            budgets[sizeClass].releaseBytes(releasedBytes[sizeClass]);
            releasedBytes[sizeClass] = 0;
        }
    }

    private static int getSizeClass(long messageBytes) {
        if (messageBytes <= FragmentedMessage.FRAGMENT_BYTES) {
            return 0;
        }
        return isLarge(messageBytes) ? 2 : 1;
    }
}
