package io.twinsite.tools.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.model.Limits;
import io.twinsite.tools.ToolException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecordReaderTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "{ \"dock\" : 1.10, \"city\": \"Köln\" }",
                "[1, {}]",
                "\"a\\\"b\"",
                "\"\"",
                "-1e400",
                "7",
                "true",
                "null"
            })
    void keepsBodyBytes(String body) throws IOException {
        String input = "{\"key\":\"a\",\"body\":%1$s}\n{ \"body\" : %1$s , \"key\": 12}".formatted(body);

        assertThat(readRecords(input.getBytes(UTF_8), null)).containsExactly("1 a " + body, "2 12 " + body);
    }

    @Test
    void acceptsByteOrderMarkCrlfAndBlankLines() throws IOException {
        String input = "\uFEFF{\"id\":\"ä\"}\r\n\r\n \t\n  {\"x\":{\"id\":0},\"id\":\"b\"} \r\n\r\n";

        assertThat(readRecords(input.getBytes(UTF_8), "id"))
                .containsExactly("1 ä {\"id\":\"ä\"}", "4 b {\"x\":{\"id\":0},\"id\":\"b\"}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"key":"b","body":{                 | incomplete
            {"key":"b"}                         | field "body" is missing
            {"body":1}                          | field "key" is missing
            {"key":null,"body":1}               | must be a string or an integer: value=null
            {"key":"","body":1}                 | key_bytes=0
            {"key":"\\ud800","body":1}          | unpaired surrogate
            {"key":"b","key":"c","body":1}      | repeated field "key"
            {"key":"b","body":1,"expiry":5}     | field "expiry"
            {"key":"b","body":1}{"key":"c"}     | exactly one JSON object
            {"key":"b","body_base64":"a*"}      | "body_base64" must be a padded base64 string
            {"body":1,"body_base64":""}         | repeated field "body_base64"
            {"key":"b","body":1,"flags":-1}     | value=-1
            {"key":"b","flags":4294967296}      | value=4294967296
            {"key":"b","attributes":[]}         | must be an object
            {"attributes":{"_import":1}}        | site-local or repeated: name=_import
            {"attributes_base64":{"a":"/w=="}}  | not valid UTF-8: name=a
            [1]                                 | exactly one JSON object
            {key:"b"}                           | not valid UTF-8 JSON
            """)
    void namesLineOfBadRecord(String line, String expectedMessage) {
        byte[] input = ("{\"key\":\"a\",\"body\":1}\n\n" + line).getBytes(UTF_8);

        assertThatThrownBy(() -> readRecords(input, null))
                .isInstanceOf(ToolException.class)
                .hasMessageContainingAll("line 3:", expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(strings = {"4294967295", "4294967295.0", "\"4294967295\""})
    void acceptsFlagsAsOtherToolsWriteThem(String flags) throws IOException {
        byte[] input =
                "{\"key\":\"a\",\"body\":1,\"flags\":%s}".formatted(flags).getBytes(UTF_8);

        assertThat(new RecordReader(new ByteArrayInputStream(input), null)
                        .readRecord()
                        .content()
                        .flags())
                .isEqualTo(-1);
    }

    @Test
    void rejectsOtherEncodings() {
        for (var charset : List.of(ISO_8859_1, UTF_16)) {
            assertThatThrownBy(() -> readRecords("{\"id\":1,\"city\":\"Köln\"}".getBytes(charset), "id"))
                    .hasMessageContainingAll("line 1:", "UTF-8");
        }
    }

    @Test
    void rejectsOversizedLine() {
        assertThatThrownBy(() -> readRecords(new byte[2 * Limits.MAX_BODY_BYTES], null))
                .hasMessageContaining("line 1: line is too long");
    }

    private static List<String> readRecords(byte[] input, String keyField) throws IOException {
        var reader = new RecordReader(new ByteArrayInputStream(input), keyField);
        var records = new ArrayList<String>();
        for (LoadRecord record = reader.readRecord(); record != null; record = reader.readRecord()) {
            records.add(record.lineNumber() + " " + record.key() + " "
                    + new String(record.content().body(), UTF_8));
        }
        return records;
    }
}
