package io.twinsite.partition.feed;

import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.ChangePage;
import io.twinsite.partition.api.PartitionQueries;
import io.twinsite.partition.shard.ShardContext;
import io.twinsite.partition.shard.TimerQueue;
import io.twinsite.storage.NotResidentException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Pushes one shard's new changes to the responses that have caught up. A change starts a round, which serves every
 * subscription. Whatever needs more than a copy of recent records goes back to the response's own thread.
 *
 * <p>Only the shard's thread may use it.
 */
public final class ChangePusher {
    /** The first change after a pause leaves with the next tick. Later ones wait at least this long, and share a write. */
    private static final long MIN_ROUND_INTERVAL_NANOS = Duration.ofMillis(15).toNanos();

    /** A lost leadership or a replaced history comes without a change, so idle partitions are checked at this interval. */
    private static final long CHECK_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

    /** Limits what a subscription gets in one round, and so what a stalled client holds. */
    private static final int MAX_CHANGES_PER_ROUND = 8192;

    private final ShardContext context;
    private final IntFunction<@Nullable PartitionQueries> leaderFinder;
    private final Map<Subscription, Subscriber> subscribers = new LinkedHashMap<>();
    private final Runnable changeListener = this::scheduleNextRound;
    private TimerQueue.@Nullable Timer timer;
    private long lastRoundNanos;
    private long nextRoundNanos;
    private long lastCheckNanos;

    /** The receiver of pushed changes. Its methods must not block. */
    public interface Subscription {
        boolean isClosed();

        /**
         * Starts to write {@code pages}, after which the response reads the partitions of {@code returnedCursors} itself.
         *
         * @return null if there is no memory for the pages; never if there are none
         */
        @Nullable
        CompletableFuture<?> deliverPages(List<PushedPage> pages, Map<Integer, ChangeCursor> returnedCursors);
    }

    public record PushedPage(int partition, ChangeCursor previousCursor, ChangePage page) {
        public int getChangeCount() {
            return (int) (page.nextCursor().sequence() - previousCursor.sequence());
        }
    }

    private static final class Subscriber {
        final Map<Integer, ChangeCursor> cursors = new LinkedHashMap<>();

        @Nullable
        CompletableFuture<?> delivery;
    }

    /** {@code leaderFinder} returns null for a partition that this shard does not lead. */
    public ChangePusher(ShardContext context, IntFunction<@Nullable PartitionQueries> leaderFinder) {
        this.context = context;
        this.leaderFinder = leaderFinder;
        this.lastRoundNanos = context.getMonotonicNanos() - MIN_ROUND_INTERVAL_NANOS;
        this.lastCheckNanos = lastRoundNanos;
    }

    /** Pushes the changes after {@code cursors}, until it returns their partitions or the subscription is closed. */
    public void addPartitions(Subscription subscription, Map<Integer, ChangeCursor> cursors) {
        subscribers.computeIfAbsent(subscription, _ -> new Subscriber()).cursors.putAll(cursors);
        scheduleNextRound();
    }

    private void scheduleNextRound() {
        scheduleRound(MIN_ROUND_INTERVAL_NANOS);
    }

    private void scheduleRound(long intervalNanos) {
        long deadlineNanos = lastRoundNanos + intervalNanos;
        if (timer == null || deadlineNanos < nextRoundNanos) {
            nextRoundNanos = deadlineNanos;
            context.getTimers().cancelTimer(timer);
            timer = context.getTimers().startTimer(deadlineNanos - context.getMonotonicNanos(), this::runRound);
        }
    }

    private void runRound() {
        timer = null;
        long nowNanos = context.getMonotonicNanos();
        boolean checksIdlePartitions = nowNanos - lastCheckNanos >= CHECK_INTERVAL_NANOS;
        if (checksIdlePartitions) {
            lastCheckNanos = nowNanos;
        }
        lastRoundNanos = nowNanos;
        subscribers.keySet().removeIf(Subscription::isClosed);
        subscribers.forEach((subscription, subscriber) -> {
            if (subscriber.delivery == null || subscriber.delivery.isDone()) {
                pushChanges(subscription, subscriber, checksIdlePartitions);
            } else {
                scheduleNextRound();
            }
        });
        if (!subscribers.isEmpty()) {
            scheduleRound(CHECK_INTERVAL_NANOS);
        }
    }

    private void pushChanges(Subscription subscription, Subscriber subscriber, boolean checksIdlePartitions) {
        var pages = new ArrayList<PushedPage>();
        var returnedCursors = new HashMap<Integer, ChangeCursor>();
        int remainingCount = MAX_CHANGES_PER_ROUND;
        for (var entry : subscriber.cursors.entrySet()) {
            ChangeCursor cursor = entry.getValue();
            PartitionQueries leader = leaderFinder.apply(entry.getKey());
            if (leader != null && leader.watchChanges(changeListener) == cursor.sequence() && !checksIdlePartitions) {
                continue;
            }
            ChangePage page = leader == null || remainingCount == 0 ? null : readPage(leader, cursor, remainingCount);
            if (page == null || page.hasMore()) {
                returnedCursors.put(entry.getKey(), page == null ? cursor : page.nextCursor());
            }
            if (page != null && !page.runs().isEmpty()) {
                pages.add(new PushedPage(entry.getKey(), cursor, page));
                remainingCount -= pages.getLast().getChangeCount();
                entry.setValue(page.nextCursor());
            }
        }
        if (pages.isEmpty() && returnedCursors.isEmpty()) {
            return;
        }
        subscriber.delivery = subscription.deliverPages(pages, returnedCursors);
        if (subscriber.delivery == null) {
            pages.forEach(pushed -> returnedCursors.put(pushed.partition(), pushed.previousCursor()));
            subscriber.delivery = subscription.deliverPages(List.of(), returnedCursors);
        }
        subscriber.cursors.keySet().removeAll(returnedCursors.keySet());
    }

    private @Nullable ChangePage readPage(PartitionQueries leader, ChangeCursor cursor, int limit) {
        try {
            return context.getStorage().readResident(() -> leader.readRetainedChanges(cursor, limit));
        } catch (NotResidentException _) {
            return null;
        }
    }
}
