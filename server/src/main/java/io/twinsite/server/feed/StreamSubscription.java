package io.twinsite.server.feed;

import io.netty.buffer.ByteBuf;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.feed.ChangePusher;
import io.twinsite.partition.feed.ChangePusher.PushedPage;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.gateway.ReadBudget;
import io.twinsite.server.http.LineStream;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Writes pushed pages to one response, on its connection's event loop. The response's own thread stays parked. */
final class StreamSubscription implements ChangePusher.Subscription, AutoCloseable {
    /** Covers a reader of the puts among an equal number of imports, so that its buffer need not grow. */
    private static final int TYPICAL_BYTES_PER_CHANGE = 128;

    private final LineStream stream;
    private final ReadBudget budget;
    private final Map<Integer, ChangeCursor> returnedCursors = new ConcurrentHashMap<>();
    private final Semaphore returnSignal = new Semaphore(0);
    private volatile boolean isClosed;

    /** Only the event loop uses it. */
    private final ChangeEncoder encoder;

    StreamSubscription(LineStream stream, ChangeEncoder encoder, ReadBudget budget) {
        this.stream = stream;
        this.encoder = encoder;
        this.budget = budget;
    }

    @Override
    public boolean isClosed() {
        return isClosed;
    }

    @Override
    public @Nullable CompletableFuture<?> deliverPages(List<PushedPage> pages, Map<Integer, ChangeCursor> cursors) {
        int changeCount = pages.stream().mapToInt(PushedPage::getChangeCount).sum();
        var reservation = budget.openReservation(Duration.ZERO);
        if (!reservation.tryGrowTo(DocumentFeed.estimateLineBytes(changeCount))) {
            return null;
        }
        return stream.pushLines(
                        output -> encodePages(output.ensureWritable(TYPICAL_BYTES_PER_CHANGE * changeCount), pages))
                .whenComplete((_, _) -> {
                    reservation.close();
                    if (!cursors.isEmpty()) {
                        returnedCursors.putAll(cursors);
                        returnSignal.release();
                    }
                });
    }

    /** Waits up to {@code timeout} for partitions that are no longer pushed, and returns their cursors. */
    Map<Integer, ChangeCursor> awaitReturnedCursors(Duration timeout) {
        var cursors = new HashMap<Integer, ChangeCursor>();
        if (Blocking.acquirePermits(returnSignal, 1, timeout)) {
            returnSignal.drainPermits();
            returnedCursors.keySet().forEach(partition -> cursors.put(partition, returnedCursors.remove(partition)));
        }
        return cursors;
    }

    /** No pushed line follows whatever the caller writes next. */
    @Override
    public void close() {
        isClosed = true;
    }

    private void encodePages(ByteBuf output, List<PushedPage> pages) {
        if (!isClosed) {
            pages.forEach(
                    pushed -> encoder.writePage(output, pushed.partition(), pushed.previousCursor(), pushed.page()));
        }
    }
}
