package io.twinsite.tools.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Attributes;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.CollectionName;
import io.twinsite.model.Content;
import io.twinsite.model.ContentView;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RecordWriterTest {
    /** Each character is one byte. */
    static Stream<String> listBodies() {
        return Stream.of(
                "",
                " ",
                "{}",
                " {}",
                "{} ",
                "{\n}",
                "{}\r",
                "1 2",
                "1,\"flags\":3",
                "{\"a\":",
                "-1e400",
                "1.10",
                "null",
                "truex",
                "\"\"",
                "\"\u00ff\"",
                "\"\u00c0\u0080\"",
                "\u00ef\u00bb\u00bf{}",
                "\"\u00c2\u009b\"",
                "{\"a\":1,\"a\":2}",
                "{\"\\ud800\":1}",
                "\0",
                "9".repeat(2000),
                "[".repeat(998) + "]".repeat(998),
                "[".repeat(1000) + "]".repeat(1000));
    }

    @ParameterizedTest(name = "body {index}")
    @MethodSource("listBodies")
    void roundTripsBodyBytes(String body) throws IOException {
        assertRoundTrip(Key.of("a\"\n\u00e4"), Content.ofRaw(Content.JSON_FLAGS, body.getBytes(ISO_8859_1)));
        assertRoundTrip(new Key(new byte[] {-1, 0}), Content.ofRaw(-1, body.getBytes(ISO_8859_1)));
    }

    @Test
    void embedsOnlyPrintableBytes() {
        for (int value = 0; value < 256; value++) {
            for (int offset = 1; offset < 20; offset++) {
                byte[] body = ('"' + "x".repeat(19) + '"').getBytes(UTF_8);
                body[offset] = (byte) value;

                assertThat(formatLine(Key.of("a"), Content.ofRaw(0, body)).contains("body_base64"))
                        .as("value=%d, offset=%d", value, offset)
                        .isEqualTo(value < ' ' || value > '~' || value == '"' || value == '\\');
            }
        }
    }

    @Test
    void keepsCollectionAndExpiry() throws IOException {
        assertRoundTrip(
                Key.of(CollectionName.parse("fleet.pallets"), "a"),
                Content.ofRaw(0, new byte[1]).withExpiry(1_800_000_000_000L));
    }

    @Test
    void roundTripsLargestBodiesWithAttributes() throws IOException {
        var attributes = Attributes.fromMap(new TreeMap<>(Map.of("a.b", "{ \"x\": 1.10 }", "multi\nline", " [\n1]")));
        byte[] jsonString = ('"' + "x".repeat(Limits.MAX_BODY_BYTES - 2) + '"').getBytes(UTF_8);

        assertRoundTrip(Key.of("a"), new Content(0, Content.RAW, new byte[Limits.MAX_BODY_BYTES], attributes));
        assertRoundTrip(Key.of("a"), new Content(0, Content.RAW, jsonString, attributes));
    }

    @Test
    void writesJsonDocumentAsPlainRecord() {
        var content = Content.ofRaw(Content.JSON_FLAGS, "{\"city\": \"Köln\"}".getBytes(UTF_8));

        assertThat(formatLine(Key.of("pallet-7"), content))
                .isEqualTo("{\"key\":\"pallet-7\",\"body\":{\"city\": \"Köln\"}}\n");
    }

    private static void assertRoundTrip(Key key, Content content) throws IOException {
        var reader = new RecordReader(
                new ByteArrayInputStream(formatLine(key, content).getBytes(UTF_8)), null);

        assertThat(reader.readRecord()).isEqualTo(new LoadRecord(1, key, content));
        assertThat(reader.readRecord()).isNull();
    }

    private static String formatLine(Key key, Content content) {
        var line = new ByteWriter();
        RecordWriter.writeLine(line, key, new ContentView().wrap(content));
        return new String(line.toByteArray(), UTF_8);
    }
}
