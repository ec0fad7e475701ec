package io.twinsite.tools.importer;

import io.twinsite.model.Key;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The newest unprocessed change of each key, in the order in which the keys first changed. Any thread may add changes and
 * read the size, and one thread takes them. There is no lock, so a preempted producer never stops the imports.
 */
final class ChangeQueue {
    private static final class Entry {
        final long dueNanos;
        PendingImport change;

        Entry(long dueNanos, PendingImport change) {
            this.dueNanos = dueNanos;
            this.change = change;
        }
    }

    private final LinkedHashMap<Key, Entry> entries = new LinkedHashMap<>();
    private final Queue<Entry> arrivals = new ConcurrentLinkedQueue<>();
    private final AtomicInteger size = new AtomicInteger();
    private final long delayNanos;

    ChangeQueue(Duration delay) {
        this.delayNanos = delay.toNanos();
    }

    void addChange(PendingImport change, long nowNanos) {
        size.incrementAndGet();
        arrivals.add(new Entry(nowNanos + delayNanos, change));
    }

    /** Makes the added changes available to {@link #pollDueChange}, and merges those that have the same key. */
    void mergeArrivals() {
        // The bound keeps fast producers from holding the consumer here.
        for (int remainingCount = size.get(); remainingCount > 0 && !arrivals.isEmpty(); remainingCount--) {
            Entry arrival = arrivals.remove();
            Entry entry = entries.putIfAbsent(arrival.change.key(), arrival);
            if (entry != null) {
                entry.change = entry.change.mergeWith(arrival.change);
                size.decrementAndGet();
            }
        }
    }

    @Nullable
    PendingImport pollDueChange(long nowNanos) {
        Map.Entry<Key, Entry> first = entries.firstEntry();
        if (first == null || first.getValue().dueNanos > nowNanos) {
            return null;
        }
        size.decrementAndGet();
        return entries.pollFirstEntry().getValue().change;
    }

    /** Returns the changes whose {@link PendingImport#round} is below {@code round}. */
    List<PendingImport> listChangesBefore(long round) {
        mergeArrivals();
        return entries.values().stream()
                .map(entry -> entry.change)
                .filter(change -> change.round() < round)
                .toList();
    }

    int getSize() {
        return size.get();
    }
}
