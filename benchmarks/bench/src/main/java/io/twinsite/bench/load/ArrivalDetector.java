package io.twinsite.bench.load;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.twinsite.bench.history.Operation;
import io.twinsite.model.Site;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;

/**
 * Detects when writes from one site have reached the other, although a lock there hides them.
 *
 * <p>After a write is acknowledged, the detector writes a marker: an unlocked key in the same partition. A partition's
 * mutations commit in order (rule 4), so once the marker is readable at the other site, the write has arrived too.
 */
final class ArrivalDetector {
    private static final long FIRST_READ_DELAY_NANOS = MILLISECONDS.toNanos(200);

    private final Warehouse warehouse;
    private final Worker worker;
    private final Site source;
    private final Map<Integer, Integer> markerIndexByPartition;

    /** For each partition with a marker in flight, the callbacks that wait for the next marker. */
    private final Map<Integer, List<Runnable>> waitingCallbacks = new HashMap<>();

    ArrivalDetector(Warehouse warehouse, Worker worker, Site source) {
        this.warehouse = warehouse;
        this.worker = worker;
        this.source = source;
        this.markerIndexByPartition = worker.findMarkerIndexes(source);
    }

    /** Runs {@code onArrival} once {@code write} has arrived, unless the load stops first. */
    void watchWrite(Operation write, Runnable onArrival) {
        int partition = worker.computePartition(source, write.keyIndex());
        List<Runnable> callbacks = waitingCallbacks.get(partition);
        if (callbacks == null) {
            sendMarker(partition, List.of(onArrival));
        } else {
            callbacks.add(onArrival);
        }
    }

    private void sendMarker(int partition, List<Runnable> callbacks) {
        warehouse.beginTask();
        waitingCallbacks.put(partition, new ArrayList<>());
        worker.upsertDocument(source, requireNonNull(markerIndexByPartition.get(partition)), marker -> {
            warehouse.countWrite(marker);
            if (marker.isSuccessful()) {
                new ReplicationProbe(
                                worker,
                                marker,
                                marker.endNanos(),
                                LongUnaryOperator.identity(),
                                _ -> warehouse.isStopped(),
                                result -> finishMarker(partition, callbacks, result.isResolved()))
                        .start(FIRST_READ_DELAY_NANOS);
            } else {
                finishMarker(partition, callbacks, false);
            }
        });
    }

    private void finishMarker(int partition, List<Runnable> callbacks, boolean hasArrived) {
        List<Runnable> nextCallbacks = requireNonNull(waitingCallbacks.remove(partition));
        if (hasArrived) {
            callbacks.forEach(Runnable::run);
        } else {
            nextCallbacks.addAll(0, callbacks);
        }
        if (!nextCallbacks.isEmpty() && !warehouse.isStopped()) {
            sendMarker(partition, nextCallbacks);
        }
        warehouse.endTask();
    }
}
