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
import io.twinsite.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** Spring Data inserts an entity whose version is not positive, which undoes a delete by the lock's holder. */
class LockedCasTest {
    private static final String ENTITY = "{\"_class\":\"Pallet\",\"dock\":7}";

    @Test
    void reportsPositiveCasOfLockedEntityToJavaSdk() {
        assertThat(readLockedCas("java", ENTITY)).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void findsTypeKeyWhereverAnotherProgramHasPutIt() {
        String body = "{\"manifest\": \"%s\", \"_class\" : \"Pallet\"}".formatted("x".repeat(100_000));

        assertThat(readLockedCas("java", body)).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void reportsSentinelForOtherDocumentsAndClients() {
        assertThat(readLockedCas("java", "")).isEqualTo(KvFrame.LOCKED_CAS);
        assertThat(readLockedCas("java", "{\"dock\":7}")).isEqualTo(KvFrame.LOCKED_CAS);
        assertThat(readLockedCas("couchnode", ENTITY)).isEqualTo(KvFrame.LOCKED_CAS);
    }

    @Test
    @ExpectedFailure(messagePattern = "signed CAS of a locked document")
    void reportsCasThatSpringDataTakesForExistingDocument() {
        assertThat(readLockedCas("java", "{\"dock\":7,\"type\":\"Pallet\"}"))
                .as("signed CAS of a locked document")
                .isPositive();
    }

    private static long readLockedCas(String sdkName, String body) {
        var backend = new FakeBackend();
        var client = new EmbeddedClient(backend, KvLimits.createBudget(KvLimits.MAX_CONNECTION_BYTES));
        client.helloKey = "{\"a\":\"%s/3.13.1\",\"i\":\"1/1\"}".formatted(sdkName);
        client.performHandshake(Role.APPLICATION, KvFeature.MUTATION_TOKENS);
        var version = new Version(7, Site.EAST);
        var metadata = new DocumentMetadata(version, VersionVector.EMPTY, false, 7, 1, Attributes.EMPTY);
        var content = Content.ofRaw(0, body.getBytes(UTF_8));
        client.sendFrame(client.createRequest(KvOpcode.GET, new byte[0], "key", new byte[0]));

        backend.answerRequest(
                0, new Response.Found(new Document(Key.of("key"), metadata, content), /* locked= */ true, 0));

        return client.receiveFrame().cas();
    }
}
