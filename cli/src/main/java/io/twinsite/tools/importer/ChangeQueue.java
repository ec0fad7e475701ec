package io.twinsite.tools.importer;

import io.twinsite.model.Key;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The newest unprocessed change of each key, in the order in which the keys first changed. Thread-safe. */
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
    private final long delayNanos;

    ChangeQueue(Duration delay) {
        this.delayNanos = delay.toNanos();
    }

    /** Returns the number of queued keys. */
    synchronized int addChange(PendingImport change, long nowNanos) {
        Entry entry = entries.computeIfAbsent(change.key(), _ -> new Entry(nowNanos + delayNanos, change));
        entry.change = entry.change.mergeWith(change);
        return entries.size();
    }

    synchronized @Nullable PendingImport pollDueChange(long nowNanos) {
        Map.Entry<Key, Entry> first = entries.firstEntry();
        return first == null || first.getValue().dueNanos > nowNanos
                ? null
                : entries.pollFirstEntry().getValue().change;
    }

    /** Returns the changes whose {@link PendingImport#round} is below {@code round}. */
    synchronized List<PendingImport> listChangesBefore(long round) {
        return entries.values().stream()
                .map(entry -> entry.change)
                .filter(change -> change.round() < round)
                .toList();
    }

    synchronized int getSize() {
        return entries.size();
    }
}
