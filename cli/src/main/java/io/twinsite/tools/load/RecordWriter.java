package io.twinsite.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.twinsite.model.Attributes;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.protocol.http.ExpiryTimes;
import io.twinsite.tools.terminal.Terminal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Formats documents as the lines that {@link RecordReader} parses. Bytes that a line cannot hold exactly become base64. */
final class RecordWriter {
    /** A value is nested up to two levels deep in its line. */
    private static final JsonFactory JSON_FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(StreamReadConstraints.DEFAULT_MAX_DEPTH - 2)
                    .build())
            .build();

    private RecordWriter() {}

    /** Returns the line with its line feed. */
    static String formatLine(Key key, Content content) {
        var line = new StringJoiner(",", "{", "}\n");
        if (!key.getCollection().isDefault()) {
            line.add("\"collection\":\"" + key.getCollection() + '"');
        }
        String keyText = key.decodeText();
        line.add(
                Arrays.equals(keyText.getBytes(UTF_8), key.getBytes())
                        ? "\"key\":" + Terminal.formatJson(keyText)
                        : "\"key_base64\":" + formatBase64(key.getBytes()));
        String body = toEmbeddableJson(content.body());
        if (body == null || content.flags() != Content.JSON_FLAGS) {
            line.add("\"flags\":" + Integer.toUnsignedString(content.flags()));
        }
        if (content.hasExpiry()) {
            line.add("\"expires_at\":\"" + ExpiryTimes.formatTime(content) + '"');
        }
        addAttributes(line, content.userAttributes());
        return line.add(body == null ? "\"body_base64\":" + formatBase64(content.body()) : "\"body\":" + body)
                .toString();
    }

    private static void addAttributes(StringJoiner line, Attributes attributes) {
        var plainFields = new ArrayList<String>();
        var encodedFields = new ArrayList<String>();
        attributes.toMap().forEach((name, json) -> {
            byte[] bytes = json.getBytes(UTF_8);
            if (toEmbeddableJson(bytes) == null) {
                encodedFields.add(Terminal.formatJson(name) + ":" + formatBase64(bytes));
            } else {
                plainFields.add(Terminal.formatJson(name) + ":" + json);
            }
        });
        if (!plainFields.isEmpty()) {
            line.add("\"attributes\":{" + String.join(",", plainFields) + "}");
        }
        if (!encodedFields.isEmpty()) {
            line.add("\"attributes_base64\":{" + String.join(",", encodedFields) + "}");
        }
    }

    /** Returns null unless {@code bytes} are one UTF-8 JSON value without control characters or surrounding spaces. */
    private static @Nullable String toEmbeddableJson(byte[] bytes) {
        try (JsonParser parser = JSON_FACTORY.createParser(bytes)) {
            if (parser.nextToken() == null) {
                return null;
            }
            parser.skipChildren().finishToken();
            if (parser.nextToken() != null || bytes[0] == ' ' || bytes[bytes.length - 1] == ' ') {
                return null;
            }
        } catch (IOException _) {
            return null;
        }
        var text = new String(bytes, UTF_8);
        return Arrays.equals(Terminal.escapeText(text).getBytes(UTF_8), bytes) ? text : null;
    }

    private static String formatBase64(byte[] bytes) {
        return '"' + Base64.getEncoder().encodeToString(bytes) + '"';
    }
}
