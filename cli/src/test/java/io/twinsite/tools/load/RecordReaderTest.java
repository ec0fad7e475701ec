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
    private static final DocumentFields CBEXPORT_FIELDS = new DocumentFields("id", true, "s", "c");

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
            {"key":"b","deleted":1}             | must be true or false: value=1
            {"key":"b","deleted":true,"body":1} | a delete has no body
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

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        {"s":"fleet","c":"trucks","id":"a","x":1.10}        | {"x":1.10}
        {"x":1.10,"s":"fleet","c":"trucks","id":"a"}        | {"x":1.10}
        {"c":"trucks","x":",","id":"a","y":{"s":2},"s":"fleet"} | {"x":",","y":{"s":2}}
        { "id" : "a" , "x" : "ä" , "s" : "fleet" , "c" : "trucks" } | { "x" : "ä"   }
        {"id":"a","s":"fleet","c":"trucks"}                 | {}
        """)
    void removesFieldsThatCbexportAdded(String record, String expectedBody) throws IOException {
        assertThat(readDocuments(record, CBEXPORT_FIELDS))
                .containsExactly("1 a (collection fleet.trucks) " + expectedBody);
    }

    @Test
    void keepsOneKeyOfTwoCollectionsApart() throws IOException {
        String input = "{'s':'_default','c':'_default','id':7,'x':1}\n{'s':'fleet','c':'trucks','x':2,'id':7}";

        assertThat(readDocuments(input.replace('\'', '"'), CBEXPORT_FIELDS))
                .containsExactly("1 7 {\"x\":1}", "2 7 (collection fleet.trucks) {\"x\":2}");
        assertThatThrownBy(() -> readDocuments("{\"id\":7,\"s\":\"fleet\"}", CBEXPORT_FIELDS))
                .hasMessage("line 1: field \"c\" is missing");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 1 << 20})
    void readsList(int bytesPerRead) throws IOException {
        String list = "\uFEFF\r\n[{'id':'a','x':'],\\'\\\\'},\r\n\r\n  {'id':'b',\n'x':[{}]}\n,{'id':'c'}]\n"
                .replace('\'', '"');
        var input = new ByteArrayInputStream(list.getBytes(UTF_8)) {
            @Override
            public synchronized int read(byte[] bytes, int offset, int length) {
                return super.read(bytes, offset, Math.min(length, bytesPerRead));
            }
        };

        assertThat(readRecords(new RecordReader(input, DocumentFields.ofKey("id"))).stream()
                        .map(text -> text.replace('"', '\'')))
                .containsExactly("2 a {'id':'a','x':'],\\'\\\\'}", "4 b {'id':'b',\n'x':[{}]}", "6 c {'id':'c'}");
        assertThat(readRecords("[\n]".getBytes(UTF_8), "id")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        [{"id":1},{"id":2}    | the list is truncated
        [{"id":1},            | the list is truncated
        [{"id":1}][{"id":2}]  | text follows the list
        [{"id":1}{"id":2}]    | exactly one JSON object
        [{"id":1},2]          | exactly one JSON object
        """)
    void rejectsBadList(String input, String expectedMessage) {
        assertThatThrownBy(() -> readRecords(input.getBytes(UTF_8), "id"))
                .hasMessageContainingAll("line 1:", expectedMessage);
    }

    private static List<String> readDocuments(String input, DocumentFields fields) throws IOException {
        return readRecords(new RecordReader(new ByteArrayInputStream(input.getBytes(UTF_8)), fields));
    }

    private static List<String> readRecords(byte[] input, String keyField) throws IOException {
        return readRecords(new RecordReader(
                new ByteArrayInputStream(input), keyField == null ? null : DocumentFields.ofKey(keyField)));
    }

    private static List<String> readRecords(RecordReader reader) throws IOException {
        var records = new ArrayList<String>();
        for (LoadRecord record = reader.readRecord(); record != null; record = reader.readRecord()) {
            records.add(record.lineNumber() + " " + record.key() + " "
                    + new String(record.content().body(), UTF_8));
        }
        return records;
    }
}
