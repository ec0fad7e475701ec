package io.twinsite.partition.json;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.partition.api.BodyEdit;
import io.twinsite.partition.api.BodyEdit.Operation;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonPatchTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # body                 | operation        | path | value               | expected
            { "a" : 1.50, "b":1e3 } | UPSERT          | c    | [ 1.0 ]             | { "a" : 1.50, "b":1e3 ,"c":[ 1.0 ]}
            {"\\u0061":1, "b":2}    | COUNTER          | a    | 2                   | {"\\u0061":3, "b":2}
            {"a":1,"a":2}          | REMOVE           | a    | ''                  | {"a":2}
            [1.0]                  | ARRAY_ADD_UNIQUE | ''   | 1                   | [1.0,1]
            {}                     | UPSERT           | \\ud800 | 1                | {"\\ud800":1}
            {"\\ud83d":1}          | UPSERT           | a    | 2                   | {"\\ud83d":1,"a":2}
            {"\\u083d":1,"\\uD83D":2} | COUNTER       | \\ud83d | 1                | {"\\u083d":1,"\\uD83D":3}
            {"\\\\ud8\\"":1}       | REMOVE           | \\\\ud8\\" | ''            | {}
            {}                     | UPSERT           | a    | {"\\udc00":1}       | {"a":{"\\udc00":1}}
            ["K\\u00f6ln"]         | ARRAY_ADD_UNIQUE | ''   | "Köln"              | PATH_EXISTS
            ["🚚/"]                | ARRAY_ADD_UNIQUE | ''   | "\\ud83d\\ude9a\\/" | PATH_EXISTS
            ["\\ud83d","?"]        | ARRAY_ADD_UNIQUE | ''   | "\\ud83e"           | ["\\ud83d","?","\\ud83e"]
            []                     | ARRAY_ADD_UNIQUE | ''   | "\\x"               | VALUE_INVALID
            []                     | ARRAY_ADD_UNIQUE | ''   | ''                  | VALUE_INVALID
            {}                     | UPSERT           | a    | 1,"b":2             | VALUE_INVALID
            {}                     | UPSERT           | a    | 1,2                 | VALUE_INVALID
            []                     | ARRAY_APPEND     | ''   | 1],[2               | VALUE_INVALID
            []                     | ARRAY_APPEND     | ''   | 1] [2               | VALUE_INVALID
            [1]                    | ARRAY_APPEND     | ''   | ' '                 | VALUE_INVALID
            {}                     | COUNTER          | a    | 0                   | DELTA_INVALID
            {}                     | COUNTER          | a    | 1.0                 | DELTA_INVALID
            {}                     | COUNTER          | a    | 9223372036854775808 | DELTA_INVALID
            ''                     | UPSERT           | a    | 1                   | BODY_NOT_JSON
            {"a":1                 | UPSERT           | a    | 1                   | BODY_NOT_JSON
            {"a":1} {}             | UPSERT           | a    | 1                   | BODY_NOT_JSON
            "a                     | UPSERT           | a    | 1                   | BODY_NOT_JSON
            """)
    void appliesEditToOriginalText(String body, Operation operation, String path, String value, String expected) {
        assertThat(applyEdit(body.getBytes(UTF_8), operation, path, value)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "", ".", "a.", ".a", "a..b", "a.[0]", "a[", "a[]", "a[x]", "a[-2]", "a[0]b", "a]", "`a", "a\"b",
                "a\" \"b", "a\\"
            })
    void refusesInvalidPath(String path) {
        assertThat(applyEdit("{}".getBytes(UTF_8), Operation.REMOVE, path, "")).isEqualTo("PATH_INVALID");
    }

    @Test
    void refusesBodyThatIsNotUtf8() {
        assertThat(List.of("{}".getBytes(UTF_16), "\uFEFF{}".getBytes(UTF_8), new byte[] {'[', '"', -1, '"', ']'}))
                .map(body -> applyEdit(body, Operation.UPSERT, "a", "1"))
                .containsOnly("BODY_NOT_JSON");
    }

    @Test
    void limitsNestingOfBodyPathAndValue() {
        assertThat(upsertValue("{\"b\":" + nestArrays(31) + "}", "a", "1")).endsWith("\"a\":1}");
        assertThat(upsertValue("{\"b\":" + nestArrays(32) + "}", "a", "1")).isEqualTo("BODY_TOO_DEEP");
        assertThat(upsertValue(nestArrays(10 << 20), "a", "1")).isEqualTo("BODY_TOO_DEEP");
        assertThat(upsertValue("{}", "a", nestArrays(31))).contains(nestArrays(31));
        assertThat(upsertValue("{}", "a", nestArrays(32))).isEqualTo("VALUE_TOO_DEEP");
        assertThat(upsertValue("{}", "a.".repeat(31) + "a", "1")).endsWith("1" + "}".repeat(32));
        assertThat(upsertValue("{}", "a.".repeat(31) + "a", "[]")).isEqualTo("VALUE_TOO_DEEP");
        assertThat(upsertValue("{}", "a.".repeat(32) + "a", "1")).isEqualTo("PATH_TOO_DEEP");
    }

    @Test
    void createsRootOfTheTypeThatTheEditNeeds() {
        assertThat(applyEdit(null, Operation.ARRAY_APPEND, "", "1")).isEqualTo("[1]");
        assertThat(applyEdit(null, Operation.ARRAY_APPEND, "a", "1")).isEqualTo("{\"a\":[1]}");
    }

    @Test
    void scansBodyAndValueInStepsOfTheRequestedSize() {
        byte[] array = ("[" + "1,".repeat(50_000) + "1]").getBytes(UTF_8);
        var patch = new JsonPatch(array, List.of(new BodyEdit(Operation.REPLACE, "[-1]", array, false)));

        int stepCount = 0;
        while (!patch.scanBytes(1000)) {
            stepCount++;
        }

        assertThat(stepCount).isBetween(199, 201);
    }

    private static String nestArrays(int depth) {
        return "[".repeat(depth) + "]".repeat(depth);
    }

    private static String upsertValue(String body, String path, String value) {
        return applyEdit(body.getBytes(UTF_8), Operation.UPSERT, path, value);
    }

    /** Returns the new body, or the name of the error code. */
    private static String applyEdit(byte[] body, Operation operation, String path, String value) {
        var patch = new JsonPatch(body, List.of(new BodyEdit(operation, path, value.getBytes(UTF_8), true)));
        try {
            patch.applyEdit(0);
            return new String(patch.toBytes(), UTF_8);
        } catch (PathException exception) {
            return exception.getCode().name();
        }
    }
}
