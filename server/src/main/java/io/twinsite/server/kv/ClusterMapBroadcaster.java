package io.twinsite.server.kv;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Offers each change of the cluster map to the connections of one event loop, a few at a time, because that loop also
 * runs a shard. It repeats the offer, as an SDK that learns only a revision may ask a failed node for the map.
 */
final class ClusterMapBroadcaster {
    /** Collects the many leader changes of one failover into few notifications. */
    static final int COALESCING_MILLIS = 10;

    static final int REPEAT_INTERVAL_MILLIS = 100;
    static final int REPEAT_DURATION_MILLIS = 2000;
    static final int CONNECTIONS_PER_MILLI = 16;

    private final EventExecutor loop;
    private final AtomicBoolean isScheduled = new AtomicBoolean();
    private final AtomicBoolean hasChanged = new AtomicBoolean();

    // Only the loop's thread uses these.
    private final Set<Runnable> notifiers = new LinkedHashSet<>();
    private final ArrayDeque<Runnable> remainingNotifiers = new ArrayDeque<>();
    private int remainingRepeatMillis;

    ClusterMapBroadcaster(EventExecutor loop) {
        this.loop = loop;
    }

    void addNotifier(Runnable notifier) {
        notifiers.add(notifier);
    }

    void removeNotifier(Runnable notifier) {
        notifiers.remove(notifier);
    }

    /** May be called on any thread. */
    void onMapChanged() {
        hasChanged.set(true);
        if (isScheduled.compareAndSet(false, true)) {
            var _ = loop.schedule(this::startRound, COALESCING_MILLIS, MILLISECONDS);
        }
    }

    private void startRound() {
        if (hasChanged.getAndSet(false)) {
            remainingRepeatMillis = REPEAT_DURATION_MILLIS;
        }
        remainingNotifiers.addAll(notifiers);
        continueRound();
    }

    private void continueRound() {
        for (int count = 0; count < CONNECTIONS_PER_MILLI && !remainingNotifiers.isEmpty(); count++) {
            remainingNotifiers.remove().run();
        }
        if (!remainingNotifiers.isEmpty()) {
            scheduleStep(this::continueRound, 1);
        } else if (remainingRepeatMillis > REPEAT_INTERVAL_MILLIS) {
            scheduleStep(this::startRound, REPEAT_INTERVAL_MILLIS);
        } else {
            isScheduled.set(false);
            if (hasChanged.get()) {
                onMapChanged();
            }
        }
    }

    private void scheduleStep(Runnable step, int delayMillis) {
        remainingRepeatMillis -= delayMillis;
        var _ = loop.schedule(step, delayMillis, MILLISECONDS);
    }
}
