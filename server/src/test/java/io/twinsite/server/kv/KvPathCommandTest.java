package io.twinsite.server.kv;

import static io.twinsite.protocol.kv.KvFrame.NO_BYTES;
import static io.twinsite.server.kv.EmbeddedClient.assertError;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Attributes;
import io.twinsite.model.Content;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.api.Response;
import io.twinsite.protocol.config.Role;
import io.twinsite.protocol.kv.KvFeature;
import io.twinsite.protocol.kv.KvOpcode;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.protocol.kv.PathSpec;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KvPathCommandTest {
    private static final Version VERSION = new Version(7, Site.EAST);

    private final FakeBackend backend = new FakeBackend();
    private final EmbeddedClient client = new EmbeddedClient(
                    backend, KvLimits.createBudget(KvLimits.MAX_CONNECTION_BYTES))
            .performHandshake(Role.APPLICATION, KvFeature.MUTATION_TOKENS);

    @ParameterizedTest
    @ValueSource(longs = {7, 9})
    void sendsTimestampInMutationTokenWhateverTheCas(long cas) {
        client.sendFrame(client.createUpsert(1));

        backend.answerRequest(0, new Response.Written(VERSION, cas, VersionVector.EMPTY));

        assertThat(ByteBuffer.wrap(client.receiveFrame().extras()).getLong(Long.BYTES))
                .isEqualTo(VERSION.timestamp());
    }

    @Test
    void acceptsRestoreOfTransactionRecord() {
        byte[] mutation = PathSpec.encodeSpecs(
                KvOpcode.MUTATE_IN,
                List.of(new PathSpec(PathSpec.UPSERT, PathSpec.FLAG_ATTRIBUTE, "attempts", new byte[] {'1'})));

        client.sendFrame(client.createRequest(KvOpcode.MUTATE_IN, NO_BYTES, "_txn:atr-1-#a", mutation));
        assertThat(client.receiveFrames()).isEmpty();
        backend.answerRequest(0, new Response.Written(VERSION, 7, VersionVector.EMPTY));

        assertThat(client.receiveFrame().partitionOrStatus()).isEqualTo(KvStatus.SUCCESS);
    }

    @Test
    void refusesFirstCommandsOfTransaction() {
        byte[] lookup = PathSpec.encodeSpecs(
                KvOpcode.LOOKUP_IN,
                List.of(
                        new PathSpec(PathSpec.GET, PathSpec.FLAG_ATTRIBUTE, "txn.id", NO_BYTES),
                        new PathSpec(PathSpec.GET, PathSpec.FLAG_ATTRIBUTE, "$document", NO_BYTES)));
        byte[] mutation = PathSpec.encodeSpecs(
                KvOpcode.MUTATE_IN,
                List.of(new PathSpec(PathSpec.INSERT, PathSpec.FLAG_ATTRIBUTE, "attempts.a.ts", new byte[] {'1'})));

        client.sendFrame(
                client.createRequest(KvOpcode.LOOKUP_IN, new byte[] {PathOptions.ACCESS_DELETED}, "key", lookup));
        client.sendFrame(client.createRequest(KvOpcode.MUTATE_IN, NO_BYTES, "_txn:atr-1-#a", mutation));

        assertThat(client.receiveFrames())
                .hasSize(2)
                .allSatisfy(frame -> assertError(frame, KvStatus.NOT_SUPPORTED, "transactions"));
    }

    @Test
    void parsesLargeBodiesOutsideTheShardWithinTheBufferBudget() {
        for (int index = 0; index < 3; index++) {
            sendLookup(new PathSpec(PathSpec.EXISTS, 0, "[0]", NO_BYTES), 1);
            backend.answerRequest(index, createLargestDocument());
        }
        assertThat(client.receiveFrame().partitionOrStatus()).isEqualTo(KvStatus.TEMPORARY_FAILURE);

        backend.lookupTasks.forEach(Runnable::run);

        assertThat(client.receiveFrames()).hasSize(2).allMatch(frame -> frame.partitionOrStatus() == KvStatus.SUCCESS);
    }

    @Test
    void refusesLookupThatReturnsLargeBodyManyTimes() {
        sendLookup(new PathSpec(PathSpec.GET_BODY, 0, "", NO_BYTES), PathSpec.MAX_SPEC_COUNT);

        backend.answerRequest(0, createLargestDocument());

        assertError(client.receiveFrame(), KvStatus.TOO_LARGE, "limit=41943040");
    }

    @Test
    void answersUnavailableVerdictWithItsRefusal() {
        sendLookup(new PathSpec(PathSpec.GET, PathSpec.FLAG_ATTRIBUTE, "$verdict.7", NO_BYTES), 1);

        backend.verdict.completeExceptionally(new RefusedException(KvStatus.TEMPORARY_FAILURE, "no leader"));

        assertError(client.receiveFrame(), KvStatus.TEMPORARY_FAILURE, "no leader");
    }

    private void sendLookup(PathSpec spec, int specCount) {
        byte[] value = PathSpec.encodeSpecs(KvOpcode.LOOKUP_IN, Collections.nCopies(specCount, spec));
        client.sendFrame(client.createRequest(KvOpcode.LOOKUP_IN, NO_BYTES, "key", value));
    }

    private static Response createLargestDocument() {
        byte[] body = ("[\"" + "x".repeat(Limits.MAX_BODY_BYTES - 4) + "\"]").getBytes(UTF_8);
        var metadata = new DocumentMetadata(VERSION, VersionVector.EMPTY, false, 7, 1, Attributes.EMPTY);
        return new Response.Found(new Document(Key.of("key"), metadata, Content.ofRaw(0, body)), false, 0);
    }
}
