package io.twinsite.server.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.partition.api.Change;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.ChangeJson;
import io.twinsite.protocol.http.VersionJson;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChangeEncoderTest {
    private static final List<Key> KEYS = List.of(
            Key.of("pallet-7"),
            Key.of("\"\\/\n\0\177"),
            Key.of("Zürich😀"),
            Key.of("\t".repeat(250)),
            new Key(new byte[] {'a', (byte) 0xff}));

    private final ChangeEncoder encoder = new ChangeEncoder();

    @ParameterizedTest
    @CsvSource({
        "PUT, EAST, false, 0",
        "IMPORT, WEST, false, 7-9_1f",
        "DELETE, WEST, true, 999999999999999999-999999999999999999-0000abcd_fffffffffffffff"
    })
    void writesSameBytesAsChangeJson(Change.Kind kind, Site site, boolean coalesced, String cursor) throws IOException {
        var version = new Version(1_799_474_045_000_000_000L, site);
        for (Key key : KEYS) {
            var change = new Change(ChangeCursor.START, key, kind, version, Long.MAX_VALUE, coalesced);
            var output = new ByteArrayOutputStream();

            try (var generator = ApiJson.MAPPER.createGenerator(output)) {
                encoder.writeChange(generator, 1023, ChangeCursor.parse(cursor), change);
            }

            var expected = new ChangeJson(
                    1023,
                    "1023." + cursor,
                    key.toString(),
                    key.equals(KEYS.getLast()) ? "Yf8=" : null,
                    ChangeJson.Kind.valueOf(kind.name()),
                    VersionJson.fromVersion(version),
                    Long.MAX_VALUE,
                    coalesced);
            assertThat(output.toByteArray()).isEqualTo(ApiJson.toBytes(expected));
        }
    }
}
