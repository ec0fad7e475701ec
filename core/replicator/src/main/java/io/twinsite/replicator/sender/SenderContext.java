package io.twinsite.replicator.sender;

import io.twinsite.model.MutationViews;
import io.twinsite.model.Site;
import org.jspecify.annotations.Nullable;

/** The accounting that all of a shard's outbound sessions share. */
final class SenderContext {
    private static final int MAX_MEDIUM_MESSAGE_BYTES = 2 << 20;

    final Site localSite;
    final DrainMonitor drainMonitor;

    /** Views the batch that a session is encoding, and is otherwise empty. */
    final MutationViews page = new MutationViews();

    /** Measures the streams' work in log entries. Unlike {@link #sentCount}, it also advances within a range. */
    long progressCount;

    long sentCount;
    long elidedCount;
    long tickCount;

    /** The only session that may keep a range with large bodies between its turns. */
    @Nullable
    OutboundSession largeRangeOwner;

    // Each size class has its own budget, so that a message never waits for the transfer of much larger ones.
    private final SendBudget smallBudget = new SendBudget(64 << 20);
    private final SendBudget mediumBudget = new SendBudget(16 << 20);
    private final SendBudget largeBudget = new SendBudget(24 << 20);

    SenderContext(Site localSite, DrainMonitor drainMonitor) {
        this.localSite = localSite;
        this.drainMonitor = drainMonitor;
    }

    SendBudget getBudget(long messageBytes) {
        if (messageBytes <= FragmentedMessage.FRAGMENT_BYTES) {
            return smallBudget;
        }
        return isLarge(messageBytes) ? largeBudget : mediumBudget;
    }

    static boolean isLarge(long messageBytes) {
        return messageBytes > MAX_MEDIUM_MESSAGE_BYTES;
    }

    boolean hasCapacity(long messageBytes) {
        return getBudget(messageBytes).hasCapacity();
    }

    void releaseMessage(long messageBytes) {
        getBudget(messageBytes).releaseBytes(messageBytes);
    }

    /** Call it once per tick. */
    void reclaimBytes() {
        tickCount++;
        smallBudget.reclaimBytes();
        mediumBudget.reclaimBytes();
        largeBudget.reclaimBytes();
    }
}
