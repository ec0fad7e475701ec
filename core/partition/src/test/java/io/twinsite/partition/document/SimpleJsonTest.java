package io.twinsite.partition.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SimpleJsonTest {
    private static final List<String> SIMPLE_VALUES = List.of(
            "{\"timestamp\":\"1799474045000000000\",\"site\":\"east\"}",
            "{\"a\":1,\"b\":{\"a\":[]},\"\":{}}",
            "[true,false,null,-0.50,10,\"Zürich\"]",
            "0");
    private static final String ALPHABET = "{}[]\",:\\-+.019eEab \n\0\uD800";

    @Test
    void recognizesTypicalAttributeValues() {
        assertThat(SIMPLE_VALUES).allMatch(SimpleJsonTest::isSimpleValue);
    }

    @Test
    void acceptsOnlyTextThatParserAccepts() {
        var random = new Random(1);
        int acceptedCount = 0;

        for (int iteration = 0; iteration < 200_000; iteration++) {
            String text = mutateText(SIMPLE_VALUES.get(iteration % SIMPLE_VALUES.size()), random);
            if (isSimpleValue(text)) {
                acceptedCount++;
                // Leading whitespace makes isJson use the parser.
                assertThat(AttributeEditor.isJson(" " + text)).as(text).isTrue();
            }
        }

        assertThat(acceptedCount).isGreaterThan(10_000);
    }

    @Test
    void leavesDuplicateNamesAndLimitsToParser() {
        assertThat(List.of("{\"a\":1,\"a\":2}", "{\"a\":1,\"\\u0061\":2}", "1".repeat(1001), ""))
                .noneMatch(AttributeEditor::isJson);
    }

    private static String mutateText(String original, Random random) {
        var text = new StringBuilder(original);
        for (int remainingCount = 1 + random.nextInt(3); remainingCount > 0; remainingCount--) {
            int index = random.nextInt(text.length() + 1);
            int characterIndex = random.nextInt(ALPHABET.length());
            text.replace(
                    index,
                    index + random.nextInt(2),
                    ALPHABET.substring(characterIndex, characterIndex + random.nextInt(2)));
        }
        return text.toString();
    }

    // The surrounding bytes would complete many truncated values.
    private static boolean isSimpleValue(String text) {
        byte[] bytes = ("1" + text + "\"}]").getBytes(UTF_8);
        return SimpleJson.isSimpleValue(bytes, 1, bytes.length - 4);
    }
}
