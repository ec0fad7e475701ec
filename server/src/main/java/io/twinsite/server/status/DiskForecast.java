package io.twinsite.server.status;

import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Extrapolates a disk's free space, whatever consumes it. Thread-safe. */
final class DiskForecast {
    /** The short windows notice a burst, and the longest one a slow growth such as the conflict log's. */
    private static final List<Duration> WINDOWS =
            List.of(Duration.ofSeconds(30), Duration.ofMinutes(5), Duration.ofHours(1));

    /** A short window predicts at most this multiple of its length, because compaction makes the free space fluctuate. */
    private static final int HORIZON_PER_WINDOW = 24;

    private final NavigableMap<Long, Long> freeBytesByNanos = new TreeMap<>();

    /** {@code freeBytes} is the space that remains until writes are refused. */
    synchronized void recordSample(long nowNanos, long freeBytes) {
        freeBytesByNanos.put(nowNanos, freeBytes);
        Long oldestNanos =
                freeBytesByNanos.floorKey(nowNanos - WINDOWS.getLast().toNanos());
        if (oldestNanos != null) {
            freeBytesByNanos.headMap(oldestNanos).clear();
        }
    }

    /** Returns the shortest estimate of any window, or null if none has one. */
    synchronized @Nullable Long estimateSecondsUntilFull() {
        return WINDOWS.stream()
                .flatMap(window -> extrapolateWindow(window).stream())
                .min(Long::compare)
                .orElse(null);
    }

    private Optional<Long> extrapolateWindow(Duration window) {
        var last = freeBytesByNanos.lastEntry();
        var first = last == null ? null : freeBytesByNanos.floorEntry(last.getKey() - window.toNanos());
        if (last == null || first == null || first.getValue() <= last.getValue()) {
            return Optional.empty();
        }
        double bytesPerSecond = (first.getValue() - last.getValue()) * 1e9 / (last.getKey() - first.getKey());
        long seconds = Math.round(Math.max(0, last.getValue()) / bytesPerSecond);
        boolean isWithinHorizon =
                window.equals(WINDOWS.getLast()) || seconds <= window.toSeconds() * HORIZON_PER_WINDOW;
        return isWithinHorizon ? Optional.of(seconds) : Optional.empty();
    }
}
