package io.twinsite.server.kv;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.twinsite.model.ContentView;
import io.twinsite.model.MalformedDataException;
import io.twinsite.partition.api.BodyScan;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.scheduler.MemoryBudget;
import io.twinsite.server.buffer.BufferBudget;
import io.twinsite.server.shard.ShardLatencies.Stage;
import io.twinsite.server.shard.TimedCallback;
import io.twinsite.shard.admission.RequestBatch;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Carries one connection's document commands to their shards, and the responses back. */
final class RequestDispatcher {
    private final KvBackend backend;
    private final Channel channel;
    private final BufferBudget.Account account;
    private final ResponseWriter writer;
    private final ClusterMapNotifier notifier;
    private final KvSession session;
    private final RequestBatcher batcher;
    private final MemoryBudget idleCallMemory;
    private ArrayDeque<KvCall> idleCalls = new ArrayDeque<>(0);
    private long readNanos;

    RequestDispatcher(
            KvBackend backend,
            Channel channel,
            BufferBudget.Account account,
            ResponseWriter writer,
            ClusterMapNotifier notifier,
            KvSession session,
            KvLoop loop) {
        this.backend = backend;
        this.channel = channel;
        this.account = account;
        this.writer = writer;
        this.notifier = notifier;
        this.session = session;
        batcher = loop.batcher();
        idleCallMemory = loop.idleCalls();
    }

    /** Starts the timing of the commands in the bytes that were just read. */
    void recordRead() {
        readNanos = System.nanoTime();
    }

    /** Returns a call for a command in the bytes that were just read. */
    KvCall startCall(@Nullable Stage stage, int opcode, int opaque, int frameBytes) {
        KvCall call = idleCalls.pollLast();
        if (call == null) {
            call = new KvCall(this);
        } else {
            idleCallMemory.releaseBytes(KvCall.PENDING_BYTES);
        }
        call.startCommand(stage, readNanos, session.getResponseOptions(), opcode, opaque, frameBytes);
        return call;
    }

    /** Keeps {@code call} for a later command. Nothing else may refer to it. */
    void recycleCall(KvCall call) {
        if (idleCallMemory.hasCapacity() && channel.isOpen()) {
            idleCallMemory.reserveBytes(KvCall.PENDING_BYTES);
            idleCalls.addLast(call);
        }
    }

    /** Leaves the memory for idle calls to the connections that are busy now. */
    void releaseIdleCalls() {
        if (!idleCalls.isEmpty()) {
            idleCallMemory.releaseBytes((long) idleCalls.size() * KvCall.PENDING_BYTES);
            idleCalls = new ArrayDeque<>(0);
        }
    }

    BufferBudget.Account getAccount() {
        return account;
    }

    /** See {@link RequestBatcher#getOpenBatch}. */
    RequestBatch getOpenBatch(int partition) {
        return batcher.getOpenBatch(partition);
    }

    /** May be called from any thread. */
    boolean isClosed() {
        return !channel.isActive();
    }

    void dispatchRequest(KvFrame frame, Request request, @Nullable PathLookup lookup) {
        int partition = request.key().getPartition(backend.getPartitionCount());
        if (frame.partitionOrStatus() != partition) {
            throw new MalformedDataException("partition does not match the key: partition=%d, expected=%d"
                    .formatted(frame.partitionOrStatus(), partition));
        }
        Long verdictTimestamp = lookup == null ? null : lookup.findVerdictTimestamp();
        if (verdictTimestamp != null) {
            var reply = new ReplyFactory(frame.opcode(), frame.opaque());
            sendWhenComplete(
                    reply,
                    KvCall.PENDING_BYTES,
                    () -> backend.findVerdict(request.key(), verdictTimestamp)
                            .thenApply(verdict -> PathLookup.createVerdictResponse(reply, verdict)));
            return;
        }
        KvCall call =
                startCall(TimedCallback.selectStage(request), frame.opcode(), frame.opaque(), frame.getSizeBytes());
        call.setLookup(lookup);
        call.setReportsTimes(FramingItems.hasTimingItem(frame.framing()));
        call.setHasZeroToken(ResponseEncoder.namesOnlyLocalAttributes(request));
        account.reserveBytes((long) frame.getSizeBytes() + call.getPendingBytes());
        getOpenBatch(partition).addRequest(request, call);
    }

    void dispatchCollectionCommand(KvFrame frame, ReplyFactory reply) {
        Supplier<CompletableFuture<KvFrame>> read =
                CollectionCommands.decodeCommand(frame, reply, backend.getManifests());
        sendWhenComplete(reply, KvCall.PENDING_BYTES, read);
    }

    /** Runs on the shard's thread. */
    void completeCall(KvCall call, Response response) {
        try {
            call.sendTimes(writer);
            if (response instanceof Response.Written) {
                writer.sendCall(call);
            } else {
                account.releaseBytes(call.getPendingBytes());
                sendResponse(call.createEncoder(), response);
            }
        } catch (RuntimeException e) {
            // The caller is the partition's state machine, which one client's response must not interrupt.
            channel.pipeline().fireExceptionCaught(e);
        }
    }

    /** Returns a pooled copy of the body, which the account then holds, or null if that exceeds the buffer budget. */
    @Nullable
    ByteBuf tryCopyBody(ContentView content) {
        return account.reserveIfAvailable(content.getBodyBytes())
                ? channel.alloc()
                        .ioBuffer(content.getBodyBytes())
                        .writeBytes(content.getBodyBuffer(), content.getBodyOffset(), content.getBodyBytes())
                : null;
    }

    /** Like {@link #completeCall}, for a call that is its own response. */
    void sendCall(KvCall call) {
        try {
            call.sendTimes(writer);
            writer.sendCall(call);
        } catch (RuntimeException e) {
            channel.pipeline().fireExceptionCaught(e);
        }
    }

    private void sendResponse(ResponseEncoder encoder, Response response) {
        ReplyFactory reply = encoder.reply();
        if (response instanceof Response.Failure failure && failure.code() == ErrorCode.NOT_LEADER) {
            account.reserveBytes(KvCall.PENDING_BYTES);
            channel.eventLoop().execute(() -> {
                account.releaseBytes(KvCall.PENDING_BYTES);
                writer.sendFrame(notifier.createRedirect(reply));
            });
            return;
        }
        if (encoder.lookup() != null && response instanceof Response.Found found) {
            int bodyBytes = found.document().content().body().length;
            if (bodyBytes > BodyScan.STEP_BYTES && encoder.lookup().parsesBody()) {
                sendWhenComplete(
                        reply,
                        bodyBytes,
                        () -> CompletableFuture.supplyAsync(
                                () -> encoder.encodeResponse(found), backend.getLookupExecutor()));
                return;
            }
        }
        KvFrame frame = encoder.encodeResponse(response);
        switch (response) {
            case Response.Found _ -> sendDocument(reply, frame, KvStatus.TEMPORARY_FAILURE);
            // The lock is held even if its token cannot be sent, so the request is not reported as retryable.
            case Response.LockGranted _ -> sendDocument(reply, frame, KvStatus.AMBIGUOUS);
            default -> writer.sendFrame(frame);
        }
    }

    /** Starts a read that holds {@code sizeBytes} outside the shard's thread, unless that exceeds the buffer budget. */
    private void sendWhenComplete(ReplyFactory reply, int sizeBytes, Supplier<CompletableFuture<KvFrame>> read) {
        if (!account.tryReserve(sizeBytes)) {
            writer.sendFrame(reply.createError(KvStatus.TEMPORARY_FAILURE, account.describeExhaustion(sizeBytes)));
            return;
        }
        var _ = read.get().whenComplete((frame, failure) -> {
            account.releaseBytes(sizeBytes);
            if (failure == null) {
                sendDocument(reply, frame, KvStatus.TEMPORARY_FAILURE);
            } else if (failure.getCause() instanceof RefusedException refusal) {
                writer.sendFrame(reply.createError(refusal.getStatus(), String.valueOf(refusal.getMessage())));
            } else {
                channel.pipeline().fireExceptionCaught(failure);
            }
        });
    }

    private void sendDocument(ReplyFactory reply, KvFrame frame, int overloadStatus) {
        if (!writer.trySendFrame(frame)) {
            writer.sendFrame(reply.createError(overloadStatus, account.describeExhaustion(frame.getSizeBytes())));
        }
    }
}
