package io.twinsite.server.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.twinsite.model.CollectionName;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.partition.api.Change;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.ChangePage;
import io.twinsite.partition.api.ChangeRun;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.ChangeJson;
import io.twinsite.protocol.http.VersionJson;
import io.twinsite.storage.changes.ChangeView;
import io.twinsite.storage.changes.ChangeWriter;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChangeEncoderTest {
    private static final List<Key> KEYS = List.of(
            Key.of(CollectionName.of("s".repeat(251), "c".repeat(251)), "\0".repeat(250)),
            Key.of("pallet-7"),
            Key.of("\177"),
            Key.of("\"\\/\n\0\177"),
            Key.of("Zürich😀"),
            Key.of("\t".repeat(250)),
            new Key(new byte[] {'a', (byte) 0xff}));

    private static final long TIMESTAMP = 1_799_474_045_000_000_000L;

    @ParameterizedTest
    @CsvSource({
        "0, PUT, EAST, false, 0, 1",
        "2, IMPORT, WEST, false, 9_1f, 10_1f",
        "2, PUT, WEST, true, 7-9_1f, 8-9_1f",
        "1, DELETE, EAST, false, 8-9, 9",
        "3, DELETE, EAST, false, 0, 1",
        "1, DELETE, WEST, true, 999999999999999999-999999999999999999-0000abcd_fffffffffffffff,"
                + " 999999999999999999-999999999999999999-0000abcd_fffffffffffffff"
    })
    void writesSameBytesAsChangeJson(
            int storedKind, ChangeJson.Kind kind, Site site, boolean coalesced, String start, String cursor) {
        for (Key key : KEYS) {
            for (long cas : new long[] {TIMESTAMP, Long.MAX_VALUE}) {
                var writer = new ChangeWriter();
                writer.writeChange(
                        storedKind,
                        key.getCollection(),
                        key.getBytes(),
                        0,
                        key.getBytes().length,
                        TIMESTAMP,
                        site,
                        cas);
                var run = new ChangeRun(ChangeCursor.parse(start), 1, writer.toByteArray());

                List<String> lines = encodeLines(EnumSet.allOf(Change.Kind.class), List.of(run, run));

                var expected = new ChangeJson(
                        1023,
                        "1023." + cursor,
                        key.getCollection().formatUnlessDefault(),
                        key.decodeText(),
                        key.equals(KEYS.getLast()) ? "Yf8=" : null,
                        kind,
                        storedKind == ChangeView.EXPIRE,
                        VersionJson.fromVersion(new Version(TIMESTAMP, site)),
                        cas,
                        coalesced);
                assertThat(lines).hasSize(2).first().isEqualTo(new String(ApiJson.toBytes(expected), UTF_8));
            }
        }
    }

    @Test
    void givesCursorOfPageToLastRequestedChange() {
        var writer = new ChangeWriter();
        for (int kind : new int[] {ChangeView.IMPORT, ChangeView.PUT, ChangeView.PUT, ChangeView.IMPORT}) {
            writer.writeChange(kind, CollectionName.DEFAULT, new byte[] {'a'}, 0, 1, TIMESTAMP, Site.EAST, TIMESTAMP);
        }
        var run = new ChangeRun(ChangeCursor.ofSequence(73), 4, writer.toByteArray());

        assertThat(encodeLines(Set.of(Change.Kind.PUT), List.of(run)))
                .map(line -> ApiJson.fromString(line, ChangeJson.class).cursor())
                .containsExactly("1023.75", "1023.77");
    }

    private static List<String> encodeLines(Set<Change.Kind> kinds, List<ChangeRun> runs) {
        ByteBuf output = Unpooled.buffer();
        var page = new ChangePage(runs, ChangeCursor.ofSequence(77), false);
        new ChangeEncoder(kinds, Set.of()).writePage(output, 1023, ChangeCursor.START, page);
        return output.toString(UTF_8).lines().toList();
    }
}
