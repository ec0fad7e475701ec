package io.twinsite.server.kv;

import io.netty.channel.Channel;
import io.netty.util.concurrent.EventExecutor;
import io.twinsite.model.MalformedDataException;
import io.twinsite.partition.api.BodyScan;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.server.buffer.BufferBudget;
import io.twinsite.server.shard.TimedCallback;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Carries one connection's document commands to their shards, and the responses back. */
final class RequestDispatcher {
    /** What a request holds while it waits for its response. By then the store accounts for its body. */
    private static final int PENDING_REQUEST_BYTES = 128;

    private final KvBackend backend;
    private final Channel channel;
    private final BufferBudget.Account account;
    private final ResponseWriter writer;
    private final ClusterMapNotifier notifier;

    RequestDispatcher(
            KvBackend backend,
            Channel channel,
            BufferBudget.Account account,
            ResponseWriter writer,
            ClusterMapNotifier notifier) {
        this.backend = backend;
        this.channel = channel;
        this.account = account;
        this.writer = writer;
        this.notifier = notifier;
    }

    void dispatchRequest(KvFrame frame, Request request, ResponseEncoder encoder) {
        int partition = request.key().getPartition(backend.getPartitionCount());
        if (frame.partitionOrStatus() != partition) {
            throw new MalformedDataException("partition does not match the key: partition=%d, expected=%d"
                    .formatted(frame.partitionOrStatus(), partition));
        }
        Long verdictTimestamp =
                encoder.lookup() == null ? null : encoder.lookup().findVerdictTimestamp();
        if (verdictTimestamp != null) {
            ReplyFactory reply = encoder.reply();
            sendWhenComplete(
                    reply,
                    PENDING_REQUEST_BYTES,
                    () -> backend.findVerdict(request.key(), verdictTimestamp)
                            .thenApply(verdict -> PathLookup.createVerdictResponse(reply, verdict)));
            return;
        }
        int pendingBytes = PENDING_REQUEST_BYTES + (encoder.lookup() == null ? 0 : frame.value().length);
        account.reserveBytes(pendingBytes);
        var callback = new TimedCallback(request) {
            @Override
            public boolean isAbandoned() {
                return !channel.isActive();
            }

            @Override
            protected void handleResponse(Response response) {
                account.releaseBytes(pendingBytes);
                try {
                    sendResponse(encoder, response);
                } catch (RuntimeException e) {
                    // The caller is the partition's state machine, which one client's response must not interrupt.
                    channel.pipeline().fireExceptionCaught(e);
                }
            }
        };

        EventExecutor shardExecutor = backend.getShardExecutor(partition);
        if (shardExecutor.inEventLoop()) {
            backend.submitRequest(request, callback);
            return;
        }
        int queuedBytes = frame.getSizeBytes();
        account.reserveBytes(queuedBytes);
        shardExecutor.execute(() -> {
            account.releaseBytes(queuedBytes);
            backend.submitRequest(request, callback);
        });
    }

    /** Runs on the shard's thread. */
    private void sendResponse(ResponseEncoder encoder, Response response) {
        ReplyFactory reply = encoder.reply();
        if (response instanceof Response.Failure failure && failure.code() == ErrorCode.NOT_LEADER) {
            account.reserveBytes(PENDING_REQUEST_BYTES);
            channel.eventLoop().execute(() -> {
                account.releaseBytes(PENDING_REQUEST_BYTES);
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
