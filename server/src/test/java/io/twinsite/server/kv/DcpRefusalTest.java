package io.twinsite.server.kv;

import static io.twinsite.protocol.kv.KvFrame.NO_BYTES;
import static io.twinsite.server.kv.EmbeddedClient.assertError;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.config.Role;
import io.twinsite.protocol.kv.KvFeature;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvOpcode;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.server.collection.CollectionManifest;
import io.twinsite.server.security.Authenticator;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DcpRefusalTest {
    private static final int PRODUCER_FLAG = 1;

    private final EmbeddedClient client = new EmbeddedClient(new FakeBackend(), KvLimits.createDefaultBudget());

    @Test
    void refusesOpenWithoutAuthentication() {
        assertError(client.callServer(createOpen(PRODUCER_FLAG)), KvStatus.NO_ACCESS, "not authenticated");
    }

    @Test
    void refusesOpenToRoleThatReadsNoDocuments() {
        client.performHandshake(Role.MONITOR);

        assertError(client.callServer(createOpen(PRODUCER_FLAG)), KvStatus.NO_ACCESS, "permission=read");
    }

    @Test
    void refusesConsumerConnection() {
        client.performHandshake(Role.ADMIN);

        assertError(client.callServer(createOpen(0)), KvStatus.NOT_SUPPORTED, "read-only");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0 | 5 | 4 |                                 | start must be in the snapshot
            1 | 0 | 9 |                                 | flags=0x1
            0 | 0 | 9 | [1                              | must be a JSON object
            0 | 0 | 9 | {"sid":7}                       | sid=7
            0 | 0 | 9 | {"collections":["9"]}           | collection_id=0x9
            0 | 0 | 9 | {"collections":[null]}          | id=null
            0 | 0 | 9 | {"scope":"9"}                   | scope_id=0x9
            0 | 0 | 9 | {"scope":"0","collections":[]}  | either collections or scope
            """)
    void refusesStreamRequest(int flags, long start, long end, String options, String expectedText) {
        var session = new KvSession(new Authenticator(EmbeddedClient.CREDENTIALS), false, ClusterFile.DEFAULT_BUCKET);
        session.answerCommand(
                client.createRequest(KvOpcode.HELLO, NO_BYTES, "", new byte[] {0, KvFeature.COLLECTIONS}),
                new ReplyFactory(KvOpcode.HELLO, 0));
        var settings = DcpSettings.fromOpenRequest(createOpen(PRODUCER_FLAG), session);
        byte[] extras = ByteBuffer.allocate(48)
                .putInt(flags)
                .putInt(0)
                .putLong(start)
                .putLong(end)
                .array();
        byte[] value = options == null ? NO_BYTES : options.getBytes(UTF_8);
        KvFrame request = client.createRequest(DcpOpcode.REQUEST_STREAM, extras, "", value);

        assertThatThrownBy(() -> DcpStreamRequest.fromFrame(request, settings, CollectionManifest.EMPTY))
                .hasMessageContaining(expectedText);
    }

    private KvFrame createOpen(int flags) {
        return client.createRequest(
                DcpOpcode.OPEN, ByteBuffer.allocate(8).putLong(flags).array(), "test", NO_BYTES);
    }
}
