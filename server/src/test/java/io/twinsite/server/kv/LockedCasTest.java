package io.twinsite.server.kv;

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
import io.twinsite.protocol.kv.KvOpcode;
import io.twinsite.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

class LockedCasTest {
    /** Spring Data inserts an entity whose version is not positive, which undoes a delete by the lock's holder. */
    @Test
    @ExpectedFailure(messagePattern = "signed CAS of a locked document")
    void reportsCasThatSpringDataTakesForExistingDocument() {
        var backend = new FakeBackend();
        var client = new EmbeddedClient(backend, KvLimits.createBudget(KvLimits.MAX_CONNECTION_BYTES))
                .performHandshake(Role.APPLICATION, KvFeature.MUTATION_TOKENS);
        var version = new Version(7, Site.EAST);
        var metadata = new DocumentMetadata(version, VersionVector.EMPTY, false, 7, 1, Attributes.EMPTY);
        client.sendFrame(client.createRequest(KvOpcode.GET, new byte[0], "key", new byte[0]));

        backend.answerRequest(
                0, new Response.Found(new Document(Key.of("key"), metadata, Content.EMPTY), /* locked= */ true, 0));

        assertThat(client.receiveFrame().cas())
                .as("signed CAS of a locked document")
                .isPositive();
    }
}
