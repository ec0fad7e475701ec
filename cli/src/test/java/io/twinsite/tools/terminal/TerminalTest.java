package io.twinsite.tools.terminal;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.protocol.http.ApiJson;
import org.junit.jupiter.api.Test;

class TerminalTest {
    private static final String KEY = "a\033[2J\n" + Character.toString(0x9B) + Character.toString(0x202E) + "Köln";

    @Test
    void escapesControlCharactersOnly() {
        assertThat(Terminal.escapeText(KEY)).isEqualTo("a\\u001b[2J\\u000a\\u009b\\u202eKöln");
    }

    @Test
    void escapedJsonDecodesToSameValue() {
        String json = Terminal.formatJson(KEY);

        assertThat(json).doesNotContainPattern("[\\p{Cc}\\p{Cf}]");
        assertThat(ApiJson.fromString(json, String.class)).isEqualTo(KEY);
    }
}
