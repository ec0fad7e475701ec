package io.twinsite.partition.shard;

import java.util.concurrent.TimeUnit;

/**
 * Limits how fast a shard's leaders expire documents in the background and purge their tombstones. The scheduler bounds
 * only this thread's time, and gives a backlog all that is idle; the followers and the disks would get that load too.
 */
public final class SweepRate {
    public static final int BASE_ITEMS_PER_SECOND = 4000;

    private static final long ITEM_NANOS = TimeUnit.SECONDS.toNanos(1) / BASE_ITEMS_PER_SECOND;

    /** Its expiry and its purge. */
    private static final int ITEMS_PER_DOCUMENT = 2;

    private long debtNanos;
    private long lastChargeNanos;

    /** Charges {@code itemCount} items that are done, and returns the time for which the caller's next ones must wait. */
    public long chargeItems(int itemCount, long nowNanos) {
        long delayNanos = debtNanos <= 0 ? 0 : Math.max(0, debtNanos - (nowNanos - lastChargeNanos));
        debtNanos = delayNanos + itemCount * ITEM_NANOS;
        lastChargeNanos = nowNanos;
        return itemCount == 0 ? 0 : delayNanos;
    }

    /** Raises the rate for a document that has got an expiry time, so that the sweeps keep up with any rate of writes. */
    public void creditDocument() {
        debtNanos = Math.max(0, debtNanos - ITEMS_PER_DOCUMENT * ITEM_NANOS);
    }
}
