package io.twinsite.server.conflict;

import io.twinsite.scheduler.MemoryBudget;
import io.twinsite.server.gateway.ReadBudget;
import io.twinsite.server.gateway.ReadBudget.Reservation;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/**
 * Divides a budget among a node's exports. Thread-safe.
 *
 * <p>One half serves any number of an export's threads. In the other half each export holds at most one reservation, so
 * an export with a slow client leaves memory for the others.
 */
final class ExportBudget {
    private final ReadBudget concurrentShare;
    private final ReadBudget serialShare;
    private final Duration timeout;

    ExportBudget(ReadBudget budget, Duration timeout) {
        this.concurrentShare = budget.createHalfShare("concurrent reads of conflict exports");
        this.serialShare = budget.createHalfShare("conflict exports");
        this.timeout = timeout;
    }

    /** Makes this budget the child {@code name} of {@code parent}. */
    void registerPool(MemoryBudget parent, String name) {
        MemoryBudget pool = parent.createChildWithLimit(
                name, (long) concurrentShare.getCapacityBytes() + serialShare.getCapacityBytes());
        concurrentShare.registerPool(pool, "concurrent");
        serialShare.registerPool(pool, "serial");
    }

    Quota createQuota() {
        return new Quota();
    }

    /** The bytes that one thread holds. */
    record Lease(Reservation reservation, Runnable closeListener) implements AutoCloseable {
        void shrinkTo(long byteCount) {
            reservation.shrinkTo(byteCount);
        }

        @Override
        public void close() {
            reservation.close();
            closeListener.run();
        }
    }

    /** One export's access to the budget. */
    final class Quota {
        private final Semaphore serialPermit = new Semaphore(1, true);

        /** Waits for {@code byteCount} bytes, and throws as {@link Reservation#growTo} does. */
        Lease reserveBytes(long byteCount) {
            boolean retainsPermit = false;
            serialPermit.acquireUninterruptibly();
            try {
                // A reservation above the capacity is only partly counted, so only the serial share admits one.
                Reservation concurrentReservation = concurrentShare.openReservation(timeout);
                if (byteCount <= concurrentShare.getCapacityBytes() && concurrentReservation.tryGrowTo(byteCount)) {
                    return new Lease(concurrentReservation, () -> {});
                }
                Reservation serialReservation = serialShare.openReservation(timeout);
                serialReservation.growTo(byteCount);
                retainsPermit = true;
                return new Lease(serialReservation, serialPermit::release);
            } finally {
                if (!retainsPermit) {
                    serialPermit.release();
                }
            }
        }
    }
}
