package io.twinsite.server.gateway;

import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.scheduler.MemoryBudget;
import io.twinsite.server.http.ApiException;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/** Bounds the memory that one kind of read holds at a node. A read reserves its bytes before it loads them. Thread-safe. */
public final class ReadBudget {
    public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(20);

    private static final int HEAP_DIVISOR = 64;

    /** A reservation up to this size does not queue behind larger ones. */
    private static final int MAX_UNQUEUED_BYTES = 1 << 20;

    private final String name;
    private final int capacityBytes;
    private final Semaphore permits;

    ReadBudget(String name, int capacityBytes) {
        this.name = name;
        this.capacityBytes = capacityBytes;
        this.permits = new Semaphore(capacityBytes, true);
    }

    /** Creates a budget with a share of the heap, or with {@code minBytes} if that is more. */
    public static ReadBudget createHeapShare(String name, int minBytes) {
        return new ReadBudget(
                name, Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_DIVISOR, minBytes, Integer.MAX_VALUE));
    }

    /** Creates an independent budget of half this one's capacity. */
    public ReadBudget createHalfShare(String shareName) {
        return new ReadBudget(shareName, capacityBytes / 2);
    }

    /** Makes this budget the child {@code childName} of {@code parent}. */
    public void registerPool(MemoryBudget parent, String childName) {
        parent.addSharedChild(childName, capacityBytes, () -> capacityBytes - (long) getAvailableBytes());
    }

    public int getCapacityBytes() {
        return capacityBytes;
    }

    public int getAvailableBytes() {
        return permits.availablePermits();
    }

    /** Returns an empty reservation, each of whose waits lasts up to {@code timeout}. */
    public Reservation openReservation(Duration timeout) {
        return new Reservation(timeout);
    }

    /** The bytes that one thread holds. */
    public final class Reservation implements AutoCloseable {
        private final Duration timeout;
        private int reservedBytes;

        private Reservation(Duration timeout) {
            this.timeout = timeout;
        }

        /**
         * Raises the reservation to {@code byteCount}, or throws {@link ApiException}. It holds nothing while it waits,
         * so reservations cannot deadlock, and one above the capacity gets the whole budget.
         */
        public void growTo(long byteCount) {
            int requestedBytes = (int) Math.min(byteCount, capacityBytes);
            if (requestedBytes <= reservedBytes) {
                return;
            }
            shrinkTo(0);
            if (!(requestedBytes <= MAX_UNQUEUED_BYTES && permits.tryAcquire(requestedBytes))
                    && !Blocking.acquirePermits(permits, requestedBytes, timeout)) {
                throw new ApiException(
                        ProblemCode.OVERLOADED,
                        "other clients hold the memory for %s: requested_bytes=%d, node_limit=%d"
                                .formatted(name, byteCount, capacityBytes));
            }
            reservedBytes = requestedBytes;
        }

        /** Like {@link #growTo}, but returns false instead of waiting, and then keeps what it holds. */
        public boolean tryGrowTo(long byteCount) {
            int missingBytes = Math.max(0, (int) Math.min(byteCount, capacityBytes) - reservedBytes);
            if (!permits.tryAcquire(missingBytes)) {
                return false;
            }
            reservedBytes += missingBytes;
            return true;
        }

        /** Releases all but {@code byteCount} bytes. */
        public void shrinkTo(long byteCount) {
            if (byteCount < reservedBytes) {
                permits.release(reservedBytes - (int) byteCount);
                reservedBytes = (int) byteCount;
            }
        }

        @Override
        public void close() {
            shrinkTo(0);
        }
    }
}
