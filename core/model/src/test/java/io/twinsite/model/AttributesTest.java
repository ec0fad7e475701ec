package io.twinsite.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class AttributesTest {
    // The last two names have opposite orders as strings and as UTF-8 bytes.
    private static final List<String> NAMES = List.of("a", "ab", "b", "_import", "ü", "n".repeat(200), "😀", "\uFF5E");

    @Test
    void keepsCanonicalEncodingAcrossEdits() {
        var random = new Random(1);
        var expected = new TreeMap<String, String>();
        var attributes = Attributes.EMPTY;

        for (int editIndex = 0; editIndex < 2000; editIndex++) {
            String name = NAMES.get(random.nextInt(NAMES.size()));
            assertThat(attributes.findJson(name)).isEqualTo(expected.get(name));
            if (random.nextBoolean()) {
                String json = "\"" + "é".repeat(random.nextInt(100)) + "\"";
                expected.put(name, json);
                attributes = attributes.withAttribute(name, json);
            } else {
                expected.remove(name);
                attributes = attributes.withoutAttribute(name);
            }
            assertThat(attributes).isEqualTo(Attributes.fromMap(expected));
        }
    }
}
