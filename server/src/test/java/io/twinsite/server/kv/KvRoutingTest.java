package io.twinsite.server.kv;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.MapRevision;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Response;
import io.twinsite.protocol.config.Role;
import io.twinsite.protocol.kv.ClusterMap;
import io.twinsite.protocol.kv.KvFeature;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvMagic;
import io.twinsite.protocol.kv.KvOpcode;
import io.twinsite.protocol.kv.KvStatus;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KvRoutingTest {
    private final FakeBackend backend = new FakeBackend();
    private final EmbeddedClient client = new EmbeddedClient(backend, KvLimits.createBudget(0));

    @Test
    void answersLaterRequestWhileWriteIsDeferred() {
        client.performHandshake(Role.APPLICATION);
        KvFrame write = client.createUpsert(10);
        KvFrame read = client.createGet();
        client.sendFrame(write);
        client.sendFrame(read);

        backend.answerRequest(1, new Response.Failure(ErrorCode.NOT_FOUND, ""));
        client.advanceTime(StallDetector.TIMEOUT.multipliedBy(2));
        backend.answerRequest(0, new Response.Failure(ErrorCode.LOST_TO_HOLDER, ""));

        assertThat(client.receiveFrames()).extracting(KvFrame::opaque).containsExactly(read.opaque(), write.opaque());
    }

    @ParameterizedTest
    @CsvSource({"AMBIGUOUS, 0xa3", "OVERLOADED, 0x86", "DISK_FULL, 0x86", "NOT_LEADER, 0x07", "LOST_TO_HOLDER, 0x02"})
    void reportsOnlyFailuresWithoutEffectAsRetryable(ErrorCode code, int expectedStatus) {
        client.performHandshake(Role.APPLICATION).sendFrame(client.createUpsert(10));

        backend.answerRequest(0, new Response.Failure(code, ""));

        assertThat(client.receiveFrame().partitionOrStatus()).isEqualTo(expectedStatus);
    }

    @ParameterizedTest
    @CsvSource({"true, 0x7e84", "false, 0x84"})
    void reportsLostDocumentToSdksWithStatusOfErrorMap(boolean hasExtendedErrors, int expectedStatus) {
        client.performHandshake(Role.APPLICATION, hasExtendedErrors ? KvFeature.EXTENDED_ERRORS : KvFeature.JSON)
                .sendFrame(client.createGet());

        backend.answerRequest(0, new Response.Failure(ErrorCode.DATA_LOST, ""));

        assertThat(client.receiveFrame().partitionOrStatus()).isEqualTo(expectedStatus);
    }

    @Test
    void sendsEachRevisionInOnlyOneRedirect() {
        client.performHandshake(Role.APPLICATION);
        client.sendFrame(client.createGet());
        client.sendFrame(client.createGet());

        backend.advanceRevision();
        backend.answerRequest(0, new Response.Failure(ErrorCode.NOT_LEADER, ""));
        backend.answerRequest(1, new Response.Failure(ErrorCode.NOT_LEADER, ""));

        List<KvFrame> responses = client.receiveFrames();
        assertThat(ClusterMap.parseJson(responses.get(0).value()))
                .usingRecursiveComparison()
                .isEqualTo(backend.createClusterMap());
        assertThat(responses.get(1).value()).isEmpty();
    }

    @Test
    void repeatsRevisionPushAndRedirectsOneRequestAfterFailover() {
        client.performHandshake(Role.APPLICATION, KvFeature.REVISION_PUSH);

        backend.failOverNode();
        client.advanceTime(Duration.ofSeconds(10));

        assertThat(client.receiveFrames())
                .hasSize(ClusterMapBroadcaster.REPEAT_DURATION_MILLIS / ClusterMapBroadcaster.REPEAT_INTERVAL_MILLIS)
                .allMatch(frame -> frame.magic() == KvMagic.SERVER_PUSH);
        assertThat(client.callServer(client.createGet()).partitionOrStatus()).isEqualTo(KvStatus.NOT_MY_PARTITION);
        client.sendFrame(client.createGet());
        assertThat(backend.requests).hasSize(1);
    }

    @Test
    void redirectsNoRequestAfterHandover() {
        client.performHandshake(Role.APPLICATION, KvFeature.REVISION_PUSH);

        backend.advanceRevision();
        client.advanceTime(Duration.ofSeconds(1));
        client.sendFrame(client.createGet());

        assertThat(backend.requests).hasSize(1);
    }

    @Test
    void sendsNoMapPushOrRedirectToClientThatNamesCurrentRevision() {
        client.performHandshake(Role.APPLICATION, KvFeature.REVISION_PUSH, KvFeature.KNOWN_REVISION);
        backend.failOverNode();

        KvFrame response = requestMap(backend.getMapRevision());
        client.advanceTime(Duration.ofSeconds(1));
        client.sendFrame(client.createGet());

        assertThat(response.partitionOrStatus()).isEqualTo(KvStatus.SUCCESS);
        assertThat(response.value()).isEmpty();
        assertThat(client.receiveFrames()).isEmpty();
        assertThat(backend.requests).hasSize(1);
    }

    @Test
    void sendsMapToClientThatNamesOlderEpoch() {
        client.performHandshake(Role.APPLICATION, KvFeature.KNOWN_REVISION);
        backend.setRevision(new MapRevision(7, 0));

        KvFrame response = requestMap(new MapRevision(6, 100));

        assertThat(ClusterMap.parseJson(response.value()).revision()).isEqualTo(backend.getMapRevision());
    }

    @Test
    void refusesIncompleteKnownRevision() {
        client.performHandshake(Role.APPLICATION, KvFeature.KNOWN_REVISION);

        KvFrame request = client.createRequest(KvOpcode.GET_CLUSTER_CONFIG, new byte[8], "", KvFrame.NO_BYTES);

        EmbeddedClient.assertError(client.callServer(request), KvStatus.INVALID, "extras_bytes=8");
    }

    @Test
    void pushesNewEpochWhoseCounterIsLower() {
        client.performHandshake(Role.APPLICATION, KvFeature.REVISION_PUSH);

        backend.setRevision(new MapRevision(7, 0));
        client.advanceTime(Duration.ofSeconds(1));

        assertThat(client.receiveFrames().getFirst().extras())
                .isEqualTo(ByteBuffer.allocate(16).putLong(7).putLong(0).array());
    }

    @Test
    void pushesOneWholeMapForConsecutiveChanges() {
        client.performHandshake(Role.APPLICATION, KvFeature.CONFIG_PUSH);

        backend.advanceRevision();
        backend.advanceRevision();
        client.advanceTime(Duration.ofSeconds(10));
        client.sendFrame(client.createGet());

        assertThat(ClusterMap.parseJson(client.receiveFrame().value()).revision())
                .isEqualTo(backend.getMapRevision());
        assertThat(backend.requests).hasSize(1);
    }

    private KvFrame requestMap(MapRevision knownRevision) {
        byte[] extras = ByteBuffer.allocate(16)
                .putLong(knownRevision.epoch())
                .putLong(knownRevision.counter())
                .array();
        return client.callServer(client.createRequest(KvOpcode.GET_CLUSTER_CONFIG, extras, "", KvFrame.NO_BYTES));
    }
}
