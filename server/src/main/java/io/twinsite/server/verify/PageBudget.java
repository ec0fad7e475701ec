package io.twinsite.server.verify;

import io.twinsite.partition.api.ScanPage;
import io.twinsite.server.gateway.Blocking;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Bounds the pages that a node's shards have read for verifications and that are not yet hashed. A page's size is known
 * only after its read, so each shard may overdraw the budget by one page. Thread-safe.
 */
final class PageBudget {
    private static final long MAX_BYTES = 32 << 20;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

    private final AtomicLong usedBytes = new AtomicLong();

    Lease openLease() {
        return new Lease();
    }

    /** One scan's share of the budget, which is the size of its latest page. */
    final class Lease implements AutoCloseable {
        private long pageBytes;
        private boolean isClosed;

        /** Releases the latest page, and repeats {@code attempt} until its {@link #tryReadPage} has a result. */
        <T> T awaitPage(Supplier<Optional<T>> attempt) {
            setPageBytes(0);
            while (true) {
                Optional<T> result = usedBytes.get() < MAX_BYTES ? attempt.get() : Optional.empty();
                if (result.isPresent()) {
                    return result.get();
                }
                Blocking.sleepFor(POLL_INTERVAL);
            }
        }

        /** Returns the page of {@code reader} unless the budget is exhausted. Call it on the shard's thread. */
        Optional<ScanPage> tryReadPage(Supplier<ScanPage> reader) {
            // A query is repeated if one of its later reads needs a load, and must not wait for its own page.
            setPageBytes(0);
            if (usedBytes.get() >= MAX_BYTES) {
                return Optional.empty();
            }
            ScanPage page = reader.get();
            setPageBytes(page.documents().stream()
                    .mapToLong(document -> document.content().getSizeBytes())
                    .sum());
            return Optional.of(page);
        }

        @Override
        public synchronized void close() {
            setPageBytes(0);
            isClosed = true;
        }

        // A shard may still read for a scan that has timed out.
        private synchronized void setPageBytes(long newBytes) {
            if (!isClosed) {
                usedBytes.addAndGet(newBytes - pageBytes);
                pageBytes = newBytes;
            }
        }
    }
}
