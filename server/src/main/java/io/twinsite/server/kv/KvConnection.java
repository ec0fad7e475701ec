package io.twinsite.server.kv;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.twinsite.model.Limits;
import io.twinsite.model.MalformedDataException;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvFrameParser;
import io.twinsite.protocol.kv.KvHeader;
import io.twinsite.protocol.kv.KvMagic;
import io.twinsite.protocol.kv.KvOpcode;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.server.buffer.BufferBudget;
import io.twinsite.server.peer.ReadSlice;
import io.twinsite.server.security.ConnectionLimiter;
import io.twinsite.server.security.Permission;
import io.twinsite.server.security.Principal;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Admits and routes the frames of one client, and closes the connection if it is corrupt or stalled. */
final class KvConnection extends SimpleChannelInboundHandler<ByteBuf> implements KvFrameParser.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(KvConnection.class);

    /** The limit for every frame of an unauthenticated client, and for commands that address no document. */
    private static final int MAX_CONTROL_BODY_BYTES = 8 << 10;

    /** Lets the client receive its last responses; closing a socket that has unread input discards them. */
    static final Duration CLOSE_DELAY = Duration.ofSeconds(1);

    private final Channel channel;
    private final KvSession session;
    private final KvBackend backend;
    private final BufferBudget.Account account;
    private final ConnectionLimiter.Permit permit;
    private final ResponseWriter writer;
    private final ClusterMapNotifier notifier;
    private final RequestDispatcher dispatcher;
    private final RequestShedder shedder;
    private final KeyDecoder keyDecoder;
    private final SmallWriteDecoder smallWriteDecoder;
    private final KvFrameParser parser = new KvFrameParser(this);
    private final StallDetector handshakeDetector = new StallDetector();
    private final StallDetector inputDetector = new StallDetector();
    private final StallDetector outputDetector = new StallDetector();
    private long partialFrameBytes;
    private long frameCount;
    private boolean corrupt;
    private boolean isNextFrameShed;
    private boolean isAnonymous = true;
    private volatile @Nullable DcpProducer dcpProducer;

    KvConnection(
            Channel channel,
            KvSession session,
            KvBackend backend,
            ClusterMapCache maps,
            KvLoop loop,
            BufferBudget budget,
            ConnectionLimiter.Permit permit) {
        this.permit = permit;
        this.channel = channel;
        this.session = session;
        this.backend = backend;
        account = budget.openAccount();
        writer = new ResponseWriter(channel, account, loop.flusher());
        notifier = new ClusterMapNotifier(channel, session, maps, writer);
        dispatcher = new RequestDispatcher(backend, channel, account, writer, notifier, session, loop);
        shedder = new RequestShedder(channel, loop.fairShares(), account, writer);
        keyDecoder = new KeyDecoder(session, backend.getManifests());
        smallWriteDecoder = new SmallWriteDecoder(dispatcher, keyDecoder, backend.getPartitionCount());
    }

    boolean hasUnsentResponses() {
        return dcpProducer == null && (writer.hasUnsentBytes() || shedder.hasDelayedResponses());
    }

    ClusterMapNotifier getNotifier() {
        return notifier;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        context.pipeline().addFirst(new ReadSlice(writer::updateAutoRead));
        long intervalMillis = StallDetector.SAMPLE_INTERVAL.toMillis();
        var timer = channel.eventLoop()
                .scheduleWithFixedDelay(this::detectStall, intervalMillis, intervalMillis, MILLISECONDS);
        channel.closeFuture().addListener(_ -> timer.cancel(false));
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        releasePartialFrame();
        shedder.discardResponses();
        dispatcher.releaseIdleCalls();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
        if (corrupt) {
            return;
        }
        dispatcher.recordRead();
        try {
            parser.parseBytes(input);
        } catch (MalformedDataException e) {
            corrupt = true;
            sendError(new ReplyFactory(KvOpcode.NOOP, 0), KvStatus.INVALID, e);
            closeAfterDelay();
        }
        shedder.endRead();
        if (!permit.trySetUsedBytes(isAnonymous ? account.getUsedBytes() : 0)) {
            closeChannel();
        }
        writer.pauseReadingIfBacklogged();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ConnectionLimiter.Revocation && permit.isRevoked()) {
            session.clearPrincipal();
            if (dcpProducer != null) {
                dcpProducer.stopProducer();
            }
            closeAfterDelay();
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (channel.isWritable()) {
            writer.updateAutoRead();
            if (dcpProducer != null) {
                // A push is skipped while the socket is full, and a DCP client does not poll.
                notifier.notifyClient();
            }
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // A reset connection or a failed TLS handshake is the client's to report.
        if (cause instanceof IOException || cause instanceof DecoderException) {
            LOGGER.debug("KV connection failed: client={}", channel.remoteAddress(), cause);
        } else {
            LOGGER.error("KV connection failed: client={}", channel.remoteAddress(), cause);
        }
        closeChannel();
    }

    @Override
    public boolean tryConsumeFrame(ByteBuf input) {
        if (!session.isAuthenticated()
                || !session.isBucketSelected()
                || !session.isUnordered()
                || dcpProducer != null
                || notifier.isRedirectDue()
                || !channel.isOpen()) {
            return false;
        }
        isNextFrameShed = shedder.tryShedRequest(input);
        return !isNextFrameShed && smallWriteDecoder.tryConsumeFrame(input, session.requirePrincipal());
    }

    @Override
    public boolean admitFrame(KvHeader header) {
        if (dcpProducer != null && header.magic() == KvMagic.RESPONSE) {
            // The answer to a DCP no-op.
            return false;
        }
        if (header.magic() != KvMagic.REQUEST && header.magic() != KvMagic.FRAMED_REQUEST) {
            throw new MalformedDataException("frame is not a request: magic=0x%02x".formatted(header.magic()));
        }
        if (isNextFrameShed) {
            isNextFrameShed = false;
            return false;
        }
        // A handshake needs a few kilobytes, and the pool is for clients with credentials.
        if (isAnonymous && account.getUsedBytes() > KvLimits.PRIVATE_BYTES / 2) {
            closeChannel();
        }
        if (!channel.isOpen()) {
            return false;
        }
        try {
            validateSize(header);
            reserveFrame(KvHeader.SIZE_BYTES + header.getBodyLength());
            return true;
        } catch (RefusedException e) {
            sendError(new ReplyFactory(header.opcode(), header.opaque()), e.getStatus(), e);
            return false;
        }
    }

    @Override
    public void onFrame(KvFrame frame) {
        releasePartialFrame();
        var reply = new ReplyFactory(frame.opcode(), frame.opaque());
        try {
            routeFrame(frame, reply);
        } catch (RefusedException e) {
            sendError(reply, e.getStatus(), e);
        } catch (MalformedDataException e) {
            sendError(reply, KvStatus.INVALID, e);
        }
    }

    private void validateSize(KvHeader header) {
        if (header.getBodyLength() <= MAX_CONTROL_BODY_BYTES) {
            return;
        }
        session.requirePrincipal();
        if (!RequestDecoder.isDocumentCommand(header.opcode())) {
            throw new RefusedException(
                    KvStatus.UNKNOWN_COMMAND,
                    "command is not supported with a large body: opcode=0x%02x, body_bytes=%d, limit=%d"
                            .formatted(header.opcode(), header.getBodyLength(), MAX_CONTROL_BODY_BYTES));
        }
        int limit = header.opcode() == KvOpcode.MUTATE_IN || header.opcode() == KvOpcode.MIGRATE
                ? KvFrameParser.MAX_VALUE_BYTES
                : Limits.MAX_BODY_BYTES;
        if (header.valueLength() > limit) {
            throw new RefusedException(
                    KvStatus.TOO_LARGE,
                    "body is too large: body_bytes=%d, limit=%d".formatted(header.valueLength(), limit));
        }
    }

    private void reserveFrame(long sizeBytes) {
        if (!account.tryReserve(sizeBytes)) {
            throw new RefusedException(KvStatus.TEMPORARY_FAILURE, account.describeExhaustion(sizeBytes));
        }
        partialFrameBytes = sizeBytes;
        frameCount++;
    }

    private void releasePartialFrame() {
        account.releaseBytes(partialFrameBytes);
        partialFrameBytes = 0;
    }

    private void routeFrame(KvFrame frame, ReplyFactory reply) {
        if (dcpProducer != null && frame.opcode() != KvOpcode.GET_CLUSTER_CONFIG) {
            dcpProducer.acceptFrame(frame);
        } else if (frame.opcode() == DcpOpcode.OPEN) {
            RequestDecoder.requirePermission(session.requirePrincipal(), Permission.READ);
            session.requireBucket();
            var settings = DcpSettings.fromOpenRequest(frame, session);
            dcpProducer = DcpProducer.startProducer(backend, channel, account, writer, notifier, settings);
            writer.sendFrame(reply.createResponse(KvStatus.SUCCESS));
        } else if (RequestDecoder.isDocumentCommand(frame.opcode())) {
            handleDocumentCommand(frame, reply);
        } else if (CollectionCommands.isCollectionCommand(frame.opcode())) {
            RequestDecoder.requirePermission(session.requirePrincipal(), Permission.READ);
            session.requireBucket();
            dispatcher.dispatchCollectionCommand(frame, reply);
        } else if (frame.opcode() == KvOpcode.GET_CLUSTER_CONFIG) {
            session.requirePrincipal();
            writer.sendFrame(notifier.answerMapRequest(frame, reply));
        } else {
            writer.sendFrame(session.answerCommand(frame, reply));
            if (session.isAuthenticated()) {
                isAnonymous = false;
                permit.setPrincipal(session.requirePrincipal());
            }
        }
    }

    private void handleDocumentCommand(KvFrame frame, ReplyFactory reply) {
        Principal principal = session.requirePrincipal();
        session.requireBucket();
        session.requireUnordered();
        if (notifier.isRedirectDue()) {
            writer.sendFrame(notifier.createRedirect(reply));
            return;
        }
        RequestDecoder.Command command = RequestDecoder.decodeCommand(frame, principal, keyDecoder);
        dispatcher.dispatchRequest(frame, command.request(), command.lookup());
    }

    private void sendError(ReplyFactory reply, int status, RuntimeException cause) {
        writer.sendFrame(reply.createError(status, requireNonNull(cause.getMessage())));
    }

    private void detectStall() {
        dispatcher.releaseIdleCalls();
        if (handshakeDetector.recordSample(session.isAuthenticated() ? StallDetector.IDLE : 0)) {
            closeChannel();
        } else if (outputDetector.recordSample(writer.getBlockedBatchNumber())) {
            closeStalledConnection("read a response");
        } else if (inputDetector.recordSample(partialFrameBytes > 0 ? frameCount : StallDetector.IDLE)) {
            closeStalledConnection("complete a request");
        }
    }

    private void closeAfterDelay() {
        var _ = channel.eventLoop().schedule(this::closeChannel, CLOSE_DELAY.toMillis(), MILLISECONDS);
    }

    private void closeChannel() {
        var _ = channel.close();
    }

    private void closeStalledConnection(String activity) {
        LOGGER.warn(
                "closing a KV connection that did not {}: client={}, timeout_seconds={}",
                activity,
                channel.remoteAddress(),
                StallDetector.TIMEOUT.toSeconds());
        closeChannel();
    }
}
