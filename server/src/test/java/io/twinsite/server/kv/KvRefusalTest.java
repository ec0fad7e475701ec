package io.twinsite.server.kv;

import static io.twinsite.protocol.kv.KvFrame.NO_BYTES;
import static io.twinsite.server.kv.EmbeddedClient.assertError;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Limits;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.config.Role;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvMagic;
import io.twinsite.protocol.kv.KvOpcode;
import io.twinsite.protocol.kv.KvStatus;
import java.util.HexFormat;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KvRefusalTest {
    private static final HexFormat HEX = HexFormat.of();

    private final FakeBackend backend = new FakeBackend();
    private final EmbeddedClient client =
            new EmbeddedClient(backend, KvLimits.createBudget(KvLimits.MAX_CONNECTION_BYTES));

    @AfterEach
    void assertNoEffectAndUsableConnection() {
        assertThat(backend.requests).isEmpty();
        assertThat(client.callServer(KvOpcode.NOOP, "", NO_BYTES).partitionOrStatus())
                .isEqualTo(KvStatus.SUCCESS);
    }

    @ParameterizedTest
    @ValueSource(ints = {KvOpcode.GET, KvOpcode.MUTATE_IN, KvOpcode.GET_CLUSTER_CONFIG, KvOpcode.SELECT_BUCKET})
    void refusesUnauthenticatedCommand(int opcode) {
        assertError(
                client.callServer(opcode, ClusterFile.DEFAULT_BUCKET, NO_BYTES),
                KvStatus.NO_ACCESS,
                "not authenticated");
    }

    @Test
    void refusesLargeFrameBeforeAuthentication() {
        assertError(client.callServer(KvOpcode.HELLO, "", new byte[1 << 20]), KvStatus.NO_ACCESS, "not authenticated");
    }

    @Test
    void refusesPlainWithoutTlsAndDiscardsThePreviousUser() {
        client.performHandshake(Role.ADMIN);

        KvFrame response = client.callServer(KvOpcode.SASL_AUTH, "PLAIN", "\0admin\0password".getBytes(UTF_8));

        assertError(response, KvStatus.AUTH_ERROR, "supported=SCRAM-SHA512");
        assertError(client.callServer(client.createGet()), KvStatus.NO_ACCESS, "not authenticated");
    }

    @Test
    void refusesUnknownBucket() {
        client.performHandshake(Role.ADMIN);

        assertError(client.callServer(KvOpcode.SELECT_BUCKET, "orders", NO_BYTES), KvStatus.NO_ACCESS, "bucket=orders");
        assertError(client.callServer(client.createGet()), KvStatus.NO_BUCKET, "expected=shipments");
    }

    @Test
    void refusesClientThatExpectsOrderedResponses() {
        client.performHandshake(Role.ADMIN).callServer(KvOpcode.HELLO, "", NO_BYTES);

        assertError(client.callServer(client.createGet()), KvStatus.NOT_SUPPORTED, "feature=0x0e");
        assertError(client.callServer(client.createUpsert(1)), KvStatus.NOT_SUPPORTED, "feature=0x0e");
    }

    @Test
    void refusesOversizedKeyAndBody() {
        client.performHandshake(Role.APPLICATION);

        assertError(
                client.callServer(KvOpcode.GET, "k".repeat(251), NO_BYTES),
                KvStatus.INVALID,
                "key_bytes=251, limit=250");
        assertError(
                client.callServer(client.createUpsert(Limits.MAX_BODY_BYTES + 1)),
                KvStatus.TOO_LARGE,
                "body_bytes=20971521, limit=20971520");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # opcode | extras      | value                                | status | message
            0x0e | ''               | 7b7d                                 | 0x81 | opcode=0x0e
            0x1c | 00               | ''                                   | 0x04 | extras_bytes=1, expected=4
            0x01 | 00000000         | 7b7d                                 | 0x04 | extras_bytes=4, expected=8
            0x00 | ''               | 7b7d                                 | 0x04 | value_bytes=2, expected=0
            0xd1 | 08               | c8040001000000016131                 | 0x83 | document_flags=0x08
            0xd1 | 03               | c8040001000000016131                 | 0x04 | both insert and upsert
            0xd1 | ''               | c80000010000000161310100000000000000 | 0x83 | beside another path
            0xd1 | ''               | c80000010000000161310400000000000000 | 0x83 | beside another path
            0xd1 | ''               | c8100001000000016131                 | 0x83 | path_flags=0x10
            0xd1 | ''               | c90000010000000061c90400010000000061 | 0x04 | must precede
            0x05 | 00               | ''                                   | 0x04 | extras_bytes=1, expected=20
            0xd1 | ''               | cf040001000000016131                 | 0x83 | operation=0xcf, path=a
            0xd1 | ''               | c80400017fffffff6131                 | 0x04 | truncated
            0xd1 | ''               | c80400010000000161ff                 | 0x04 | not valid UTF-8
            0xd1 | ''               | 0100000000000000c8040001000000016131 | 0x04 | must be the last path
            0xd0 | ''               | c504000a24766572646963742e78         | 0x04 | path=$verdict.x
            0xd0 | ''               | c504000a24766572646963742e3100000000 | 0x04 | a single get
            0xd0 | ''               | c504000124                           | 0x83 | path=$
            """)
    void refusesInvalidCommand(int opcode, String extras, String value, int expectedStatus, String expectedText) {
        client.performHandshake(Role.APPLICATION);

        KvFrame request = client.createRequest(opcode, HEX.parseHex(extras), "key", HEX.parseHex(value));

        assertError(client.callServer(request), expectedStatus, expectedText);
    }

    @ParameterizedTest
    @CsvSource({
        "2, 0, '', 0x83, datatype=2",
        "0, 0, 50, 0x83, first_byte=0x50",
        "0, 0, 110150, 0x83, framing_bytes=3",
        "0, 7, '', 0x04, partition=7"
    })
    void refusesInvalidOption(int datatype, int partition, String framing, int expectedStatus, String expectedText) {
        client.performHandshake(Role.APPLICATION);

        var request = new KvFrame(
                KvMagic.FRAMED_REQUEST,
                KvOpcode.REMOVE,
                datatype,
                partition,
                0,
                0,
                HEX.parseHex(framing),
                NO_BYTES,
                new byte[1],
                NO_BYTES);

        assertError(client.callServer(request), expectedStatus, expectedText);
    }

    @ParameterizedTest
    @CsvSource({
        "READ_ONLY, 0x01",
        "READ_ONLY, 0xd1",
        "IMPORTER, 0x01",
        "IMPORTER, 0x02",
        "IMPORTER, 0x03",
        "IMPORTER, 0x04",
        "IMPORTER, 0x05",
        "IMPORTER, 0x06",
        "IMPORTER, 0x94",
        "IMPORTER, 0x95"
    })
    void refusesCommandOutsideRole(Role role, int opcode) {
        client.performHandshake(role);

        assertError(client.callServer(opcode, "key", NO_BYTES), KvStatus.NO_ACCESS, "role=" + role.getName());
    }
}
