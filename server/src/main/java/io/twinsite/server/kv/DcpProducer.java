package io.twinsite.server.kv;

import static io.twinsite.protocol.kv.KvFrame.NO_BYTES;

import io.netty.channel.Channel;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.feed.ChangePusher;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.server.buffer.BufferBudget;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.gateway.Deadline;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Serves one DCP connection on a virtual thread. It reads documents only when the consumer's window and the socket have
 * room for them, so a slow consumer holds at most one batch besides {@link #MAX_UNSENT_BYTES}.
 */
final class DcpProducer implements ChangePusher.Subscription {
    private static final long MAX_BATCH_BYTES = 256 << 10;
    private static final long MAX_UNSENT_BYTES = 512 << 10;
    private static final int REQUEST_OVERHEAD_BYTES = 128;
    private static final Duration MEMORY_POLL_INTERVAL = Duration.ofMillis(4);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);

    /** A consumer that takes nothing for this long leaves its backfill's memory to others. */
    private static final Duration BACKFILL_IDLE_TIMEOUT = Duration.ofMinutes(1);

    private final Channel channel;
    private final BufferBudget.Account account;
    private final ResponseWriter writer;
    private final DcpSettings settings;
    private final DcpStreams streams;
    private final DcpCommands commands;
    private final Queue<KvFrame> requests = new ConcurrentLinkedQueue<>();
    private final AtomicLong requestBytes = new AtomicLong();
    private final AtomicLong unacknowledgedBytes = new AtomicLong();
    private final Semaphore signal = new Semaphore(0);

    /** For each partition with a push, whether it is still subscribed. */
    private final Map<Integer, Boolean> pushedPartitions = new ConcurrentHashMap<>();

    private volatile boolean isStopped;
    private long lastFrameNanos = System.nanoTime();
    private long lastBatchNanos = System.nanoTime();

    private DcpProducer(
            KvBackend backend,
            Channel channel,
            BufferBudget.Account account,
            ResponseWriter writer,
            ClusterMapNotifier notifier,
            DcpSettings settings) {
        this.channel = channel;
        this.account = account;
        this.writer = writer;
        this.settings = settings;
        streams = new DcpStreams(backend, settings, this, frame -> {
            unacknowledgedBytes.addAndGet(frame.getSizeBytes());
            sendFrame(frame);
        });
        commands = new DcpCommands(
                backend,
                settings,
                streams,
                this::sendFrame,
                reply -> Blocking.awaitResult(
                        CompletableFuture.supplyAsync(() -> notifier.createRedirect(reply), channel.eventLoop())));
    }

    /** Must be called on the event loop of {@code channel}. */
    static DcpProducer startProducer(
            KvBackend backend,
            Channel channel,
            BufferBudget.Account account,
            ResponseWriter writer,
            ClusterMapNotifier notifier,
            DcpSettings settings) {
        Semaphore permits = backend.getDcpBackend().connectionPermits();
        if (!permits.tryAcquire()) {
            throw new RefusedException(
                    KvStatus.TEMPORARY_FAILURE,
                    "the node has too many DCP connections: limit=" + DcpBackend.MAX_CONNECTION_COUNT);
        }
        var producer = new DcpProducer(backend, channel, account, writer, notifier, settings);
        channel.closeFuture().addListener(_ -> producer.stopProducer());
        Thread.ofVirtual().name("dcp").start(() -> {
            try {
                producer.runLoop();
            } catch (RuntimeException | Error failure) {
                channel.pipeline().fireExceptionCaught(failure);
            } finally {
                producer.streams.dropBackfills();
                permits.release();
            }
        });
        return producer;
    }

    /** Runs on the event loop. */
    void acceptFrame(KvFrame frame) {
        if (isStopped) {
            return;
        }
        if (frame.opcode() == DcpOpcode.ACKNOWLEDGE_BUFFER) {
            long byteCount = Integer.toUnsignedLong(
                    DcpSettings.requireExtras(frame, Integer.BYTES).getInt());
            unacknowledgedBytes.updateAndGet(bytes -> Math.max(0, bytes - byteCount));
        } else if (account.tryReserve(frame.getSizeBytes() + REQUEST_OVERHEAD_BYTES)) {
            requestBytes.addAndGet(frame.getSizeBytes() + REQUEST_OVERHEAD_BYTES);
            requests.add(frame);
        } else {
            // A refusal would overtake the responses to the queued requests.
            var _ = channel.close();
        }
        signal.release();
    }

    /** Runs on the event loop. */
    void stopProducer() {
        isStopped = true;
        while (pollRequest() != null) {}
        signal.release();
    }

    @Override
    public boolean isClosed() {
        return isStopped;
    }

    /** Only wakes the streams: each reads its changes in the same turn of the shard as their documents. */
    @Override
    public CompletableFuture<?> deliverPages(
            List<ChangePusher.PushedPage> pages, Map<Integer, ChangeCursor> returnedCursors) {
        pages.forEach(page -> pushedPartitions.putIfAbsent(page.partition(), true));
        returnedCursors.keySet().forEach(partition -> pushedPartitions.put(partition, false));
        signal.release();
        return CompletableFuture.completedFuture(null);
    }

    private void runLoop() {
        var nextRetry = Deadline.fromNow(RETRY_INTERVAL);
        while (!isStopped) {
            signal.drainPermits();
            answerRequests();
            for (int partition : List.copyOf(pushedPartitions.keySet())) {
                streams.wakeStream(partition, Boolean.TRUE.equals(pushedPartitions.remove(partition)));
            }
            if (nextRetry.hasExpired()) {
                nextRetry = Deadline.fromNow(RETRY_INTERVAL);
                runPeriodicTasks();
            }
            long windowBytes = settings.getBufferBytes() - unacknowledgedBytes.get();
            boolean canSend = streams.hasWork() && windowBytes > 0;
            if (!canSend || !trySendBatch(windowBytes)) {
                boolean needsMemory = canSend || !requests.isEmpty();
                Blocking.acquirePermits(signal, 1, needsMemory ? MEMORY_POLL_INTERVAL : RETRY_INTERVAL);
            }
        }
    }

    private void answerRequests() {
        for (int count = requests.size(); count > 0 && getUnsentBytes() < 2 * MAX_UNSENT_BYTES; count--) {
            KvFrame request = pollRequest();
            if (request != null) {
                commands.answerRequest(request);
            }
        }
    }

    private @Nullable KvFrame pollRequest() {
        KvFrame request = requests.poll();
        if (request != null) {
            requestBytes.addAndGet(-request.getSizeBytes() - REQUEST_OVERHEAD_BYTES);
            account.releaseBytes(request.getSizeBytes() + REQUEST_OVERHEAD_BYTES);
        }
        return request;
    }

    private void runPeriodicTasks() {
        streams.retryBlockedStreams();
        if (settings.isNoopDue(System.nanoTime() - lastFrameNanos)) {
            sendFrame(KvFrame.createRequest(DcpOpcode.NOOP, 0, 0, 0, NO_BYTES, NO_BYTES, NO_BYTES));
        }
        if (System.nanoTime() - lastBatchNanos > BACKFILL_IDLE_TIMEOUT.toNanos()) {
            streams.dropBackfills();
        }
    }

    // As in Couchbase, the last message may exceed the window.
    private boolean trySendBatch(long windowBytes) {
        long batchBytes = Math.max(streams.getLargeItemBytes(), Math.min(windowBytes, MAX_BATCH_BYTES));
        if (getUnsentBytes() >= MAX_UNSENT_BYTES || !account.reserveIfAvailable(batchBytes)) {
            return false;
        }
        try {
            streams.sendBatch(batchBytes);
        } finally {
            account.releaseBytes(batchBytes);
        }
        lastBatchNanos = System.nanoTime();
        return true;
    }

    private long getUnsentBytes() {
        return account.getUsedBytes() - requestBytes.get();
    }

    private void sendFrame(KvFrame frame) {
        if (!isStopped) {
            writer.sendFrame(frame);
            lastFrameNanos = System.nanoTime();
        }
    }
}
