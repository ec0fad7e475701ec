package io.twinsite.partition.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Handles the escapes of JSON strings. RFC 8259 allows the escape of an unpaired surrogate, and clients send it. */
final class JsonStrings {
    private static final JsonFactory JSON = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(Integer.MAX_VALUE)
                    .build())
            .build();

    private JsonStrings() {}

    /** Returns null unless {@code json} is exactly one JSON string. */
    static @Nullable String decodeString(String json) {
        try (JsonParser parser = JSON.createParser(json)) {
            String value = parser.nextTextValue();
            return value != null && parser.nextToken() == null ? value : null;
        } catch (IOException _) {
            return null;
        }
    }

    /** Decodes the validated string whose opening quotation mark is at {@code startOffset}. */
    static String decodeStringAt(byte[] text, int startOffset) {
        int offset = startOffset + 1;
        while (text[offset] != '"') {
            offset += text[offset] == '\\' ? 2 : 1;
        }
        return Objects.requireNonNull(decodeString(new String(text, startOffset, offset + 1 - startOffset, UTF_8)));
    }

    /**
     * Returns {@code text} itself, or an equally long and equally valid copy in which no escape denotes a surrogate.
     * Jackson's byte parser rejects an unpaired one in a field name.
     */
    static byte[] maskSurrogateEscapes(byte[] text) {
        byte[] masked = text;
        for (int offset = 0; offset < text.length - 2; offset++) {
            if (text[offset] == '\\'
                    && text[offset + 1] == 'u'
                    && (text[offset + 2] == 'd' || text[offset + 2] == 'D')) {
                masked = masked == text ? text.clone() : masked;
                masked[offset + 2] = '0';
            }
        }
        return masked;
    }
}
