package io.twinsite.partition.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.partition.api.BodyEdit;
import io.twinsite.partition.api.BodyEdit.Operation;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares patches on located fields with those on a full scan. */
class FieldLocatorTest {
    private static final List<String> NAMES = List.of(
            "a", "b", "A", "!", "é", "船荷", "🚢", "x🚢é", "\"", "\\", "/", "\n\t", "\b\f\r", "}", "a,b", "\ud83d",
            "\udea2z");
    private static final List<String> SCALARS = List.of(
            "1", "-1.5e3", "true", "null", "\"\"", "\"}],\\\"{\"", "\"\\\\\"", "\"é \"", "[]", "[1 , {\"a\":[]}]");
    private static final List<Operation> OPERATIONS =
            List.of(Operation.UPSERT, Operation.UPSERT, Operation.INSERT, Operation.REPLACE, Operation.REMOVE);

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void givesSameBytesAndFailuresAsScanner() {
        int successCount = 0;
        for (int caseIndex = 0; caseIndex < 10_000; caseIndex++) {
            String text = createWhitespace() + createObject(0) + createWhitespace();
            var edits = Stream.generate(this::createEdit)
                    .limit(random.nextInt(1, 4))
                    .toList();
            var patch = createPatch(text, edits);
            assertThat(patch.tryLocateFields()).as(text).isTrue();

            String result = applyEdits(patch, edits);

            assertThat(result)
                    .as("text=%s, edits=%s", text, edits)
                    .isEqualTo(applyEdits(createPatch(text, edits), edits));
            successCount += result.contains("{") ? 1 : 0;
        }
        assertThat(successCount).isGreaterThan(1000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"[{}]", " [] ", "1", "null", "\"{}\""})
    void failsLikeScannerOnValueThatIsNoObject(String text) {
        for (int caseIndex = 0; caseIndex < 100; caseIndex++) {
            var edits = List.of(createEdit());
            var patch = createPatch(text, edits);

            assertThat(patch.tryLocateFields()).isTrue();
            assertThat(applyEdits(patch, edits)).isEqualTo(applyEdits(createPatch(text, edits), edits));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "{", "{\"a", "{\"\\uZZZZ\":1}", "{\"a\":{\"b\":1}", "{\"b\":[}"})
    void leavesOtherTextToScanner(String text) {
        assertThat(createPatch(text, List.of(createEdit())).tryLocateFields()).isFalse();
    }

    private static JsonPatch createPatch(String text, List<BodyEdit> edits) {
        return new JsonPatch(
                text.getBytes(UTF_8), edits, path -> JsonPath.ofNames(List.of(path.split("\\."))), JsonPath.MAX_DEPTH);
    }

    private static String applyEdits(JsonPatch patch, List<BodyEdit> edits) {
        int index = 0;
        try {
            for (; index < edits.size(); index++) {
                var _ = patch.applyEdit(index);
            }
            return new String(patch.toBytes(), UTF_8);
        } catch (PathException exception) {
            return exception.getCode() + " at " + index;
        }
    }

    private BodyEdit createEdit() {
        String path = Stream.generate(() -> pickElement(NAMES))
                .limit(random.nextInt(1, 4))
                .collect(Collectors.joining("."));
        return new BodyEdit(pickElement(OPERATIONS), path, createValue(2).getBytes(UTF_8), random.nextInt(4) > 0);
    }

    private String createValue(int depth) {
        return depth < 3 && random.nextBoolean() ? createObject(depth) : pickElement(SCALARS);
    }

    private String createObject(int depth) {
        return Stream.generate(() -> createWhitespace() + encodeName(pickElement(NAMES)) + createWhitespace() + ":"
                        + createWhitespace() + createValue(depth + 1) + createWhitespace())
                .limit(random.nextInt(12))
                .collect(Collectors.joining(",", "{" + createWhitespace(), "}"));
    }

    /** Spells each code point raw, with a short escape or with UTF-16 escapes. */
    private String encodeName(String name) {
        var json = new StringBuilder("\"");
        name.codePoints().forEach(codePoint -> {
            int escapeIndex = "\"\\/\b\f\n\r\t".indexOf(codePoint);
            if (random.nextInt(3) == 0 || Character.getType(codePoint) == Character.SURROGATE) {
                Character.toString(codePoint).chars().forEach(unit -> json.append("\\u%04X".formatted(unit)));
            } else if (escapeIndex >= 0) {
                json.append('\\').append("\"\\/bfnrt".charAt(escapeIndex));
            } else {
                json.appendCodePoint(codePoint);
            }
        });
        return json.append('"').toString();
    }

    private String createWhitespace() {
        return pickElement(List.of("", "", "", " ", "\n\t"));
    }

    private <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
