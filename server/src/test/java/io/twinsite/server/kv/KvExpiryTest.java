package io.twinsite.server.kv;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.partition.api.Expiry;
import io.twinsite.partition.api.Request;
import io.twinsite.protocol.config.Role;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvMagic;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KvExpiryTest {
    private static final HexFormat HEX = HexFormat.of();

    private final FakeBackend backend = new FakeBackend();
    private final EmbeddedClient client =
            new EmbeddedClient(backend, KvLimits.createDefaultBudget()).performHandshake(Role.APPLICATION);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # opcode | framing | extras                              | value                | seconds    | relative | preserving
            0x01 | ''     | 0000000000000000                         | 7b7d                 | 0          | false | false
            0x01 | ''     | 0000000000278d00                         | 7b7d                 | 2592000    | true  | false
            0x01 | ''     | 0000000000278d01                         | 7b7d                 | 2592001    | false | false
            0x02 | 1101   | 00000000fffffffe                         | 7b7d                 | 4294967294 | false | false
            0x03 | 50     | 0000000000000000                         | 7b7d                 | 0          | false | true
            0x01 | 110150 | 000000000000003c                         | 7b7d                 | 60         | true  | true
            0x1c | ''     | 00000000                                 | ''                   | 0          | false | false
            0x1d | ''     | 0000003c                                 | ''                   | 60         | true  | false
            0x05 | ''     | 000000000000000100000000000000000000003c | ''                   | 60         | true  | true
            0x05 | ''     | 00000000000000010000000000000000ffffffff | ''                   | 0          | false | true
            0xd1 | ''     | ''                                       | c8000001000000016131 | 0          | false | false
            0xd1 | 501101 | 0000003c01                               | c8000001000000016131 | 60         | true  | true
            """)
    void decodesExpiry(
            int opcode,
            String framing,
            String extras,
            String value,
            long seconds,
            boolean relative,
            boolean preserving) {
        KvFrame upsert = client.createUpsert(0);

        client.sendFrame(new KvFrame(
                KvMagic.FRAMED_REQUEST,
                opcode,
                KvFrame.DATATYPE_RAW,
                upsert.partitionOrStatus(),
                upsert.opaque(),
                0,
                HEX.parseHex(framing),
                HEX.parseHex(extras),
                upsert.key(),
                HEX.parseHex(value)));

        assertThat(client.receiveFrames()).isEmpty();
        assertThat(backend.requests)
                .map(request -> ((Request.Write) request).expiry())
                .containsExactly(new Expiry(1000 * seconds, relative, preserving));
    }
}
