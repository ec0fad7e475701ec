package io.twinsite.server.buffer;

import io.twinsite.scheduler.MemoryBudget;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * Bounds the memory that a node's connections hold in requests and unsent responses. Thread-safe.
 *
 * <p>Each connection has a small private allowance and draws the rest from a shared pool. So clients that exhaust the
 * pool cannot stop another client's small requests, and a lightly loaded connection touches no shared counter.
 */
public final class BufferBudget {
    private static final int HEAP_DIVISOR = 16;

    /** A pool takes twice its share of the heap until it has this size. */
    private static final long SMALL_POOL_BYTES = 128 << 20;

    private static final LongAdder REFUSAL_COUNT = new LongAdder();

    private final long poolBytes;
    private final long privateBytes;
    private final long maxConnectionBytes;
    private final AtomicLong usedPoolBytes = new AtomicLong();

    public BufferBudget(long poolBytes, long privateBytes, long maxConnectionBytes) {
        this.poolBytes = poolBytes;
        this.privateBytes = privateBytes;
        this.maxConnectionBytes = maxConnectionBytes;
    }

    /** Returns one port's share of the heap, or {@code minPoolBytes} if that is more. */
    public static long computePoolBytes(long minPoolBytes) {
        long shareBytes = Runtime.getRuntime().maxMemory() / HEAP_DIVISOR;
        return Math.max(Math.clamp(SMALL_POOL_BYTES, shareBytes, 2 * shareBytes), minPoolBytes);
    }

    /** Returns the number of failed reservations in all budgets of the process. */
    public static long getRefusalCount() {
        return REFUSAL_COUNT.sum();
    }

    /** Makes the pool the child {@code name} of {@code parent}. */
    public void registerPool(MemoryBudget parent, String name) {
        parent.addSharedChild(name, poolBytes, usedPoolBytes::get);
    }

    public Account openAccount() {
        return new Account();
    }

    public long getUsedPoolBytes() {
        return usedPoolBytes.get();
    }

    /** One connection's share. */
    public final class Account {
        private final AtomicLong usedBytes = new AtomicLong();

        /** Reserves {@code byteCount} bytes unless that exceeds a limit, and returns whether it did. */
        public boolean tryReserve(long byteCount) {
            if (reserveIfAvailable(byteCount)) {
                return true;
            }
            REFUSAL_COUNT.increment();
            return false;
        }

        /** Like {@link #tryReserve}, but a failure does not count as a refusal. */
        public boolean reserveIfAvailable(long byteCount) {
            if (addUsage(byteCount)) {
                return true;
            }
            releaseBytes(byteCount);
            return false;
        }

        /** Reserves {@code byteCount} bytes even beyond the limits. */
        public void reserveBytes(long byteCount) {
            addUsage(byteCount);
        }

        public void releaseBytes(long byteCount) {
            addUsage(-byteCount);
        }

        public long getUsedBytes() {
            return usedBytes.get();
        }

        public String describeExhaustion(long requestedBytes) {
            return "buffers are full: requested_bytes=" + requestedBytes + ", connection_bytes=" + usedBytes
                    + ", connection_limit=" + maxConnectionBytes + ", node_bytes=" + usedPoolBytes + ", node_limit="
                    + poolBytes;
        }

        /** Returns whether the resulting usage is within the limits. */
        private boolean addUsage(long byteCount) {
            long total = usedBytes.addAndGet(byteCount);
            long poolDelta = Math.max(total, privateBytes) - Math.max(total - byteCount, privateBytes);
            boolean withinPool = poolDelta == 0 || usedPoolBytes.addAndGet(poolDelta) <= poolBytes;
            return withinPool && total <= maxConnectionBytes;
        }
    }
}
