package io.twinsite.server.kv;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Response;
import io.twinsite.protocol.config.Role;
import io.twinsite.protocol.kv.KvFeature;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvOpcode;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class ServerTimesTest {
    private static final Response RESULT = new Response.Failure(ErrorCode.CAS_MISMATCH, "the CAS has changed");

    private final FakeBackend backend = new FakeBackend();
    private final EmbeddedClient client = new EmbeddedClient(
                    backend, KvLimits.createBudget(KvLimits.MAX_CONNECTION_BYTES))
            .performHandshake(Role.APPLICATION, KvFeature.SERVER_TIMES);

    @Test
    void reportsArrivalAndCompletionBeforeResponse() {
        KvFrame request = client.createUpsert(10).withTiming();
        long sendNanos = System.nanoTime();
        client.sendFrame(request);
        long answerNanos = System.nanoTime();
        backend.answerRequest(0, RESULT);

        List<KvFrame> frames = client.receiveFrames();

        assertThat(frames).extracting(KvFrame::opcode).containsExactly(KvOpcode.SERVER_TIMES, KvOpcode.UPSERT);
        assertThat(frames).extracting(KvFrame::opaque).containsOnly(request.opaque());
        var times = ByteBuffer.wrap(frames.getFirst().extras());
        assertThat(times.getLong()).isBetween(sendNanos, answerNanos);
        assertThat(times.getLong()).isBetween(answerNanos, System.nanoTime());
    }

    @Test
    void reportsNoTimesWithoutFramingItem() {
        client.sendFrame(client.createUpsert(10));

        backend.answerRequest(0, RESULT);

        assertThat(client.receiveFrame().opcode()).isEqualTo(KvOpcode.UPSERT);
    }
}
