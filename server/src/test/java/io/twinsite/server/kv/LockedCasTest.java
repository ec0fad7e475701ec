package io.twinsite.server.kv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Attributes;
import io.twinsite.model.Content;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.api.Response;
import io.twinsite.protocol.config.Role;
import io.twinsite.protocol.kv.KvFeature;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvOpcode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Spring Data inserts an entity whose version is not positive, which undoes a delete by the lock's holder. */
class LockedCasTest {
    private static final String ENTITY = "{\"_class\":\"Pallet\",\"dock\":7}";

    @ParameterizedTest
    @ValueSource(strings = {ENTITY, "{\"dock\":7,\"type\":\"Pallet\"}", "{}", ""})
    void reportsPositiveCasToJavaSdkForEveryBody(String body) {
        assertThat(readLockedCas("java", KvOpcode.GET, body)).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void reportsSentinelToOtherClients() {
        assertThat(readLockedCas("couchnode", KvOpcode.GET, ENTITY)).isEqualTo(KvFrame.LOCKED_CAS);
    }

    @Test
    void reportsSentinelToExistsOfJavaSdk() {
        assertThat(readLockedCas("java", KvOpcode.GET_METADATA, ENTITY)).isEqualTo(KvFrame.LOCKED_CAS);
    }

    private static long readLockedCas(String sdkName, int opcode, String body) {
        var backend = new FakeBackend();
        var client = new EmbeddedClient(backend, KvLimits.createBudget(KvLimits.MAX_CONNECTION_BYTES));
        client.helloKey = "{\"a\":\"%s/3.13.1\",\"i\":\"1/1\"}".formatted(sdkName);
        client.performHandshake(Role.APPLICATION, KvFeature.MUTATION_TOKENS);
        var version = new Version(7, Site.EAST);
        var metadata = new DocumentMetadata(version, VersionVector.EMPTY, false, 7, 1, Attributes.EMPTY);
        var content = Content.ofRaw(0, body.getBytes(UTF_8));
        client.sendFrame(client.createRequest(opcode, new byte[0], "key", new byte[0]));

        backend.answerRequest(
                0, new Response.Found(new Document(Key.of("key"), metadata, content), /* locked= */ true, 0));

        return client.receiveFrame().cas();
    }
}
