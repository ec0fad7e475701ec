package io.twinsite.server.kv;

import static io.twinsite.protocol.kv.KvFrame.NO_BYTES;
import static io.twinsite.server.kv.EmbeddedClient.assertError;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.twinsite.model.Limits;
import io.twinsite.protocol.config.Role;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvOpcode;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.server.buffer.BufferBudget;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RequestShedderTest {
    private static final Duration INTERVAL = Duration.ofMillis(100);

    private final FakeBackend backend = new FakeBackend();
    private final BufferBudget budget = KvLimits.createBudget(KvLimits.MAX_CONNECTION_BYTES);
    private final EmbeddedClient client = new EmbeddedClient(backend, budget).performHandshake(Role.APPLICATION);

    @BeforeEach
    void useUpShare() {
        backend.fairShare.setIntervalNanos((double) INTERVAL.toNanos());
        client.sendFrame(client.createGet());
    }

    @Test
    void refusesOnlyTheConnectionThatExceedsItsShare() {
        var otherClient = new EmbeddedClient(backend, budget).performHandshake(Role.APPLICATION);

        KvFrame refusal = client.callServer(client.createUpsert(1000));
        otherClient.sendFrame(otherClient.createUpsert(1000));

        assertError(refusal, KvStatus.TEMPORARY_FAILURE, "connection_requests_per_second exceeds limit=10");
        assertThat(refusal.opcode()).isEqualTo(KvOpcode.UPSERT);
        assertThat(backend.requests).hasSize(2);
        assertThat(backend.fairShare.takeRefusalCount()).isEqualTo(1);
    }

    @Test
    void skipsRefusedBodyThatSpansReads() {
        ByteBuf bytes = encodeFrames(List.of(client.createUpsert(100_000)));

        client.channel.writeInbound(bytes.readRetainedSlice(1000));
        client.channel.writeInbound(bytes);
        client.advanceTime(INTERVAL);
        client.sendFrame(client.createGet());

        assertThat(client.receiveFrame().partitionOrStatus()).isEqualTo(KvStatus.TEMPORARY_FAILURE);
        assertThat(backend.requests).hasSize(2);
    }

    @Test
    void admitsReleasesOfLocksAndControlCommands() {
        byte[] key = "key".getBytes(UTF_8);

        client.sendFrame(KvFrame.createRequest(KvOpcode.UNLOCK, 0, 1, Limits.MIN_LOCK_TOKEN, NO_BYTES, key, NO_BYTES));
        client.sendFrame(KvFrame.createRequest(KvOpcode.REPLACE, 0, 2, Limits.MIN_LOCK_TOKEN, new byte[8], key, key));

        assertThat(client.callServer(KvOpcode.NOOP, "", NO_BYTES).partitionOrStatus())
                .isEqualTo(KvStatus.SUCCESS);
        assertThat(backend.requests).hasSize(3);
    }

    @Test
    void delaysRefusalsBeyondTheCreditUntilAnAdmissionOrTheTimeout() {
        sendGets(RequestShedder.MAX_CREDIT_COUNT);
        assertThat(client.receiveFrames()).hasSize(RequestShedder.MAX_CREDIT_COUNT);
        sendGets(RequestShedder.REFUSALS_PER_ADMISSION);
        List<KvFrame> lastRequests = sendGets(100);
        assertThat(client.receiveFrames()).isEmpty();

        client.advanceTime(INTERVAL);
        sendGets(1);
        assertThat(client.receiveFrames()).hasSize(RequestShedder.REFUSALS_PER_ADMISSION);

        client.advanceTime(Duration.ofNanos(RequestShedder.MAX_DELAY_NANOS).minus(INTERVAL));
        assertThat(client.receiveFrames().stream().map(KvFrame::opaque))
                .containsExactlyElementsOf(
                        lastRequests.stream().map(KvFrame::opaque).toList());
    }

    @Test
    void releasesDelayedRefusalsOfClosedConnection() {
        sendGets(2 * RequestShedder.MAX_CREDIT_COUNT);
        client.receiveFrames();
        assertThat(budget.getUsedPoolBytes()).isPositive();

        client.channel.close().syncUninterruptibly();

        assertThat(budget.getUsedPoolBytes()).isZero();
    }

    private List<KvFrame> sendGets(int count) {
        List<KvFrame> requests = Stream.generate(client::createGet).limit(count).toList();
        client.channel.writeInbound(encodeFrames(requests));
        return requests;
    }

    private static ByteBuf encodeFrames(List<KvFrame> frames) {
        ByteBuf bytes = Unpooled.buffer();
        frames.forEach(frame -> frame.writeTo(bytes));
        return bytes;
    }
}
