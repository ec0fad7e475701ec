package io.twinsite.server.kv;

import static io.twinsite.protocol.kv.KvFrame.NO_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.config.Credentials;
import io.twinsite.protocol.config.Role;
import io.twinsite.protocol.kv.KvFeature;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvFrameParser;
import io.twinsite.protocol.kv.KvOpcode;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.protocol.kv.ScramClient;
import io.twinsite.protocol.kv.ScramKeys;
import io.twinsite.server.buffer.BufferBudget;
import io.twinsite.server.security.Authenticator;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The client's end of an in-memory KV connection with a simulated clock. */
final class EmbeddedClient {
    static final Credentials CREDENTIALS = Credentials.generate();
    private static final Authenticator AUTHENTICATOR = new Authenticator(CREDENTIALS);
    private static final int CLOCK_STEP_MILLIS = 10;

    final EmbeddedChannel channel;

    String helloKey = "test";

    private int nextOpaque = 1;

    EmbeddedClient(KvBackend backend, BufferBudget budget) {
        this(backend, budget, AUTHENTICATOR);
    }

    EmbeddedClient(KvBackend backend, BufferBudget budget, Authenticator authenticator) {
        channel = new EmbeddedChannel(new KvChannelInitializer(backend, authenticator, null, budget));
        channel.freezeTime();
    }

    static void assertError(KvFrame response, int expectedStatus, String expectedText) {
        assertThat(new String(response.value(), UTF_8)).contains(expectedText);
        assertThat(response.partitionOrStatus()).isEqualTo(expectedStatus);
    }

    EmbeddedClient performHandshake(Role role, int... extraFeatures) {
        var features = ByteBuffer.allocate(Short.BYTES * (extraFeatures.length + 1));
        features.putShort((short) KvFeature.UNORDERED_EXECUTION);
        for (int feature : extraFeatures) {
            features.putShort((short) feature);
        }
        callServer(KvOpcode.HELLO, helloKey, features.array());
        var scram = new ScramClient(role.getName(), CREDENTIALS.getUser(role).password());
        KvFrame challenge = callServer(KvOpcode.SASL_AUTH, ScramKeys.MECHANISM, scram.createFirstMessage());
        callServer(KvOpcode.SASL_STEP, ScramKeys.MECHANISM, scram.createFinalMessage(challenge.value()));
        assertThat(callServer(KvOpcode.SELECT_BUCKET, ClusterFile.DEFAULT_BUCKET, NO_BYTES)
                        .partitionOrStatus())
                .isEqualTo(KvStatus.SUCCESS);
        callServer(KvOpcode.GET_CLUSTER_CONFIG, "", NO_BYTES);
        return this;
    }

    KvFrame createRequest(int opcode, byte[] extras, String key, byte[] value) {
        return KvFrame.createRequest(opcode, 0, nextOpaque++, 0, extras, key.getBytes(UTF_8), value);
    }

    KvFrame createUpsert(int bodyBytes) {
        return createRequest(KvOpcode.UPSERT, new byte[8], "key", new byte[bodyBytes]);
    }

    KvFrame createGet() {
        return createRequest(KvOpcode.GET, NO_BYTES, "key", NO_BYTES);
    }

    void sendFrame(KvFrame frame) {
        sendPrefix(frame, frame.getSizeBytes());
    }

    void sendPrefix(KvFrame frame, int byteCount) {
        ByteBuf buffer = Unpooled.buffer(frame.getSizeBytes());
        frame.writeTo(buffer);
        channel.writeInbound(buffer.writerIndex(byteCount));
    }

    KvFrame callServer(int opcode, String key, byte[] value) {
        return callServer(createRequest(opcode, NO_BYTES, key, value));
    }

    KvFrame callServer(KvFrame request) {
        sendFrame(request);
        KvFrame response = receiveFrame();
        assertThat(response.opaque()).isEqualTo(request.opaque());
        return response;
    }

    KvFrame receiveFrame() {
        List<KvFrame> frames = receiveFrames();
        assertThat(frames).hasSize(1);
        return frames.getFirst();
    }

    List<KvFrame> receiveFrames() {
        channel.runPendingTasks();
        var frames = new ArrayList<KvFrame>();
        var parser = new KvFrameParser(frames::add);
        for (ByteBuf bytes = channel.readOutbound(); bytes != null; bytes = channel.readOutbound()) {
            parser.parseBytes(bytes);
            bytes.release();
        }
        return frames;
    }

    /** Simulates a full socket buffer: the server's writes stay incomplete. */
    void stopReading() {
        channel.pipeline().addFirst(new ChannelOutboundHandlerAdapter() {
            @Override
            public void flush(ChannelHandlerContext context) {}
        });
    }

    void resumeReading() {
        channel.pipeline().removeFirst();
        channel.flush();
    }

    void advanceTime(Duration duration) {
        for (long millis = 0; millis < duration.toMillis(); millis += CLOCK_STEP_MILLIS) {
            channel.advanceTimeBy(CLOCK_STEP_MILLIS, MILLISECONDS);
            channel.runPendingTasks();
        }
    }
}
