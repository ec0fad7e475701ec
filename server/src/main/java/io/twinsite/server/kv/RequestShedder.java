package io.twinsite.server.kv;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.twinsite.partition.api.Condition;
import io.twinsite.protocol.kv.KvHeader;
import io.twinsite.protocol.kv.KvMagic;
import io.twinsite.protocol.kv.KvOpcode;
import io.twinsite.server.buffer.BufferBudget;
import io.twinsite.shard.admission.FairShare;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Refuses, by their headers alone, one connection's requests beyond their shard's {@link FairShare}.
 *
 * <p>The SDKs retry a refusal 12 times within their timeout, and reading all those attempts would take most of the CPU.
 * A client cannot retry before it has the response, so the responses beyond a fixed ratio to the admitted requests are
 * delayed (journal/overload.md). Confined to the connection's event loop.
 */
final class RequestShedder {
    /** A client that offers up to five times its share, and does not retry, gets every refusal at once. */
    static final int REFUSALS_PER_ADMISSION = 4;

    /** The longest wait in a shard's queue is the same. */
    static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(1000);

    /** The refusals of a burst that are answered at once. */
    static final int MAX_CREDIT_COUNT = 4096;

    private final Channel channel;
    private final FairShare[] shares;
    private final BufferBudget.Account account;
    private final ResponseWriter writer;
    private final ArrayDeque<RefusalBatch> delayedBatches = new ArrayDeque<>(0);

    /** For each shard, the time from which it takes the next request. Null until the first overload. */
    private long @Nullable [] dueNanos;

    private @Nullable RefusalBatch openBatch;
    private int creditCount = MAX_CREDIT_COUNT;
    private long readNanos;
    private boolean isReadTimed;
    private boolean isTimerScheduled;
    private volatile boolean hasDelayedResponses;

    RequestShedder(Channel channel, List<FairShare> shares, BufferBudget.Account account, ResponseWriter writer) {
        this.channel = channel;
        this.shares = shares.toArray(FairShare[]::new);
        this.account = account;
        this.writer = writer;
    }

    /** Returns true if the request whose header is next in {@code input} is refused. The caller then skips its frame. */
    boolean tryShedRequest(ByteBuf input) {
        var header = KvHeader.peekFrom(input);
        int shardIndex = header.partitionOrStatus() % shares.length;
        long intervalNanos = shares[shardIndex].getIntervalNanos();
        if (intervalNanos == FairShare.UNLIMITED
                || !isSheddable(header.magic(), header.opcode(), header.cas())
                || tryAdmitRequest(shardIndex, intervalNanos)) {
            creditCount = Math.min(MAX_CREDIT_COUNT, creditCount + REFUSALS_PER_ADMISSION);
            return false;
        }
        if (openBatch == null) {
            openBatch = new RefusalBatch(intervalNanos, readNanos);
        }
        openBatch.addRequest(header.opcode(), header.opaque());
        if (openBatch.isFull()) {
            closeBatch();
        }
        return true;
    }

    /** Call it after the last frame of each read. */
    void endRead() {
        isReadTimed = false;
        closeBatch();
        if (!delayedBatches.isEmpty()) {
            sendDueBatches();
        }
    }

    /** May be called from any thread. */
    boolean hasDelayedResponses() {
        return hasDelayedResponses;
    }

    void discardResponses() {
        account.releaseBytes((long) delayedBatches.size() * RefusalBatch.HEAP_BYTES);
        delayedBatches.clear();
    }

    // A late release would delay the writes in the lock's queue, and could let the holder's token expire.
    private static boolean isSheddable(int magic, int opcode, long cas) {
        return (magic == KvMagic.REQUEST || magic == KvMagic.FRAMED_REQUEST)
                && RequestDecoder.isDocumentCommand(opcode)
                && opcode != KvOpcode.UNLOCK
                && !Condition.isLockToken(SpringDataCas.decodeCas(cas));
    }

    private boolean tryAdmitRequest(int shardIndex, long intervalNanos) {
        if (!isReadTimed) {
            isReadTimed = true;
            readNanos = getNowNanos();
        }
        if (dueNanos == null) {
            dueNanos = new long[shares.length];
            Arrays.fill(dueNanos, Long.MIN_VALUE);
        }
        if (dueNanos[shardIndex] > readNanos) {
            return false;
        }
        dueNanos[shardIndex] = FairShare.computeNextDueNanos(dueNanos[shardIndex], readNanos, intervalNanos);
        return true;
    }

    private void closeBatch() {
        RefusalBatch batch = openBatch;
        if (batch == null) {
            return;
        }
        openBatch = null;
        // The metric is the sum over the shards.
        shares[0].addRefusals(batch.getCount());
        if (account.reserveIfAvailable(RefusalBatch.HEAP_BYTES)) {
            delayedBatches.add(batch);
        } else {
            writer.sendFrame(batch);
        }
    }

    private void sendDueBatches() {
        long nowNanos = getNowNanos();
        while (!delayedBatches.isEmpty()
                && (creditCount > 0 || nowNanos - delayedBatches.element().creationNanos >= MAX_DELAY_NANOS)) {
            RefusalBatch batch = delayedBatches.remove();
            creditCount -= creditCount > 0 ? batch.getCount() : 0;
            account.releaseBytes(RefusalBatch.HEAP_BYTES);
            writer.sendFrame(batch);
        }
        hasDelayedResponses = !delayedBatches.isEmpty();
        if (!delayedBatches.isEmpty() && !isTimerScheduled) {
            isTimerScheduled = true;
            long delayNanos = delayedBatches.element().creationNanos + MAX_DELAY_NANOS - nowNanos;
            var _ = channel.eventLoop().schedule(this::onTimerExpired, delayNanos, NANOSECONDS);
        }
    }

    private void onTimerExpired() {
        isTimerScheduled = false;
        sendDueBatches();
    }

    private long getNowNanos() {
        return channel.eventLoop().ticker().nanoTime();
    }
}
