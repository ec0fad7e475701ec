package io.twinsite.server.kv;

import static io.twinsite.server.kv.EmbeddedClient.assertError;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.twinsite.model.Attributes;
import io.twinsite.model.Content;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.api.Response;
import io.twinsite.protocol.config.Role;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvHeader;
import io.twinsite.protocol.kv.KvOpcode;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.protocol.kv.PathSpec;
import io.twinsite.server.buffer.BufferBudget;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class KvIsolationTest {
    private static final int POOL_BYTES = 1 << 20;
    private static final Duration STALL_DURATION =
            StallDetector.TIMEOUT.plus(StallDetector.SAMPLE_INTERVAL.multipliedBy(2));

    private final FakeBackend backend = new FakeBackend();
    private final BufferBudget budget = KvLimits.createBudget(POOL_BYTES);
    private final EmbeddedClient client = connectClient();

    @Test
    void servesSmallRequestsWhileIncompleteRequestHoldsThePool() {
        EmbeddedClient otherClient = connectClient();
        client.sendPrefix(client.createUpsert(POOL_BYTES), KvHeader.SIZE_BYTES);

        KvFrame refusal = otherClient.callServer(otherClient.createUpsert(POOL_BYTES));
        otherClient.sendFrame(otherClient.createUpsert(1000));

        assertError(refusal, KvStatus.TEMPORARY_FAILURE, "node_limit=" + POOL_BYTES);
        assertThat(backend.requests).hasSize(1);
    }

    @Test
    void admitsWritesWhileVerdictsWaitForOtherSite() {
        var spec = new PathSpec(PathSpec.GET, PathSpec.FLAG_ATTRIBUTE, "$verdict.7", new byte[0]);
        byte[] value = PathSpec.encodeSpecs(KvOpcode.LOOKUP_IN, List.of(spec));
        for (int index = 0; index < 4096; index++) {
            client.sendFrame(client.createRequest(KvOpcode.LOOKUP_IN, new byte[0], "key", value));
        }

        client.sendFrame(client.createUpsert(20_000));

        assertThat(backend.requests).hasSize(1);
    }

    @Test
    void closesConnectionWithIncompleteRequest() {
        client.sendPrefix(client.createUpsert(POOL_BYTES), 1000);

        client.advanceTime(STALL_DURATION);

        assertClosedAndReleased();
    }

    @Test
    void doesNotChargeTheBodiesOfDeferredWrites() {
        for (int index = 0; index < 100; index++) {
            client.sendFrame(client.createUpsert(POOL_BYTES / 10));
        }

        assertThat(backend.requests).hasSize(100);
    }

    @Test
    void boundsUnreadResponsesAndRecovers() {
        requestUnreadDocuments(100);

        assertThat(budget.getUsedPoolBytes()).isLessThan(POOL_BYTES + KvLimits.PRIVATE_BYTES);
        assertThat(client.channel.config().isAutoRead()).isFalse();

        client.resumeReading();

        assertThat(client.receiveFrames())
                .hasSize(100)
                .extracting(KvFrame::partitionOrStatus)
                .containsOnly(KvStatus.SUCCESS, KvStatus.TEMPORARY_FAILURE);
        assertThat(client.channel.config().isAutoRead()).isTrue();
        assertThat(budget.getUsedPoolBytes()).isZero();
    }

    @Test
    void closesConnectionThatDoesNotRead() {
        requestUnreadDocuments(10);

        client.advanceTime(STALL_DURATION);

        assertClosedAndReleased();
    }

    @Test
    void closesIdleConnectionOnlyIfUnauthenticated() {
        var unauthenticatedClient = new EmbeddedClient(backend, budget);

        unauthenticatedClient.advanceTime(STALL_DURATION);
        client.advanceTime(STALL_DURATION);

        assertThat(unauthenticatedClient.channel.isOpen()).isFalse();
        assertThat(client.channel.isOpen()).isTrue();
    }

    @Test
    void reportsCorruptStreamAndExecutesNothingAfterIt() {
        client.channel.writeInbound(Unpooled.copiedBuffer("GET / HTTP/1.1\r\n", UTF_8));
        client.sendFrame(client.createUpsert(10));

        assertError(client.receiveFrame(), KvStatus.INVALID, "magic=0x47");
        client.advanceTime(KvConnection.CLOSE_DELAY);
        assertClosedAndReleased();
        assertThat(backend.requests).isEmpty();
    }

    private EmbeddedClient connectClient() {
        return new EmbeddedClient(backend, budget).performHandshake(Role.APPLICATION);
    }

    private void requestUnreadDocuments(int requestCount) {
        var metadata = new DocumentMetadata(Version.NONE, VersionVector.EMPTY, false, 1, 1, Attributes.EMPTY);
        var document = new Document(Key.of("key"), metadata, Content.ofRaw(0, new byte[POOL_BYTES / 4]));
        client.stopReading();
        for (int index = 0; index < requestCount; index++) {
            client.sendFrame(client.createGet());
        }
        for (int index = 0; index < requestCount; index++) {
            backend.answerRequest(index, new Response.Found(document, false, 0));
        }
        client.channel.runPendingTasks();
    }

    private void assertClosedAndReleased() {
        client.channel.runPendingTasks();
        assertThat(client.channel.isOpen()).isFalse();
        assertThat(budget.getUsedPoolBytes()).isZero();
    }
}
