package io.twinsite.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.twinsite.model.Attributes;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Content;
import io.twinsite.model.ContentView;
import io.twinsite.model.Key;
import io.twinsite.protocol.http.ExpiryTimes;
import io.twinsite.tools.terminal.Terminal;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;

/** Formats documents as the lines that {@link RecordReader} parses. Bytes that a line cannot hold exactly become base64. */
final class RecordWriter {
    /** A value is nested up to two levels deep in its line. */
    private static final JsonFactory JSON_FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(StreamReadConstraints.DEFAULT_MAX_DEPTH - 2)
                    .build())
            .build();

    private static final long EACH_BYTE = 0x0101_0101_0101_0101L;

    private RecordWriter() {}

    /** Appends the line with its line feed. {@code content} is raw. */
    static void writeLine(ByteWriter line, Key key, ContentView content) {
        writeText(line, key.getCollection().isDefault() ? "{" : "{\"collection\":\"" + key.getCollection() + "\",");
        writeKey(line, key);
        byte[] buffer = content.getBodyBuffer();
        boolean isEmbeddable = isEmbeddableJson(buffer, content.getBodyOffset(), content.getBodyBytes());
        if (!isEmbeddable || content.getFlags() != Content.JSON_FLAGS) {
            writeText(line, ",\"flags\":" + Integer.toUnsignedString(content.getFlags()));
        }
        if (content.getExpiryMillis() != Content.NO_EXPIRY || content.getUserAttributeBytes() > 0) {
            Content fields = content.decodeWithBody(Content.EMPTY.body());
            if (fields.hasExpiry()) {
                writeText(line, ",\"expires_at\":\"" + ExpiryTimes.formatTime(fields) + '"');
            }
            writeAttributes(line, fields.userAttributes());
        }
        if (isEmbeddable) {
            writeText(line, ",\"body\":");
            line.writeRaw(buffer, content.getBodyOffset(), content.getBodyBytes());
        } else {
            writeText(
                    line,
                    ",\"body_base64\":" + formatBase64(content.decodeContent().body()));
        }
        writeText(line, "}\n");
    }

    private static void writeKey(ByteWriter line, Key key) {
        byte[] bytes = key.getBytes();
        String text = key.decodeText();
        if (isPrintableAscii(bytes, 0, bytes.length) && text.indexOf('"') < 0 && text.indexOf('\\') < 0) {
            writeText(line, "\"key\":\"" + text + '"');
        } else if (Arrays.equals(text.getBytes(UTF_8), bytes)) {
            writeText(line, "\"key\":" + Terminal.formatJson(text));
        } else {
            writeText(line, "\"key_base64\":" + formatBase64(bytes));
        }
    }

    private static void writeAttributes(ByteWriter line, Attributes attributes) {
        var plainFields = new ArrayList<String>();
        var encodedFields = new ArrayList<String>();
        attributes.toMap().forEach((name, json) -> {
            byte[] bytes = json.getBytes(UTF_8);
            if (isEmbeddableJson(bytes, 0, bytes.length)) {
                plainFields.add(Terminal.formatJson(name) + ":" + json);
            } else {
                encodedFields.add(Terminal.formatJson(name) + ":" + formatBase64(bytes));
            }
        });
        if (!plainFields.isEmpty()) {
            writeText(line, ",\"attributes\":{" + String.join(",", plainFields) + "}");
        }
        if (!encodedFields.isEmpty()) {
            writeText(line, ",\"attributes_base64\":{" + String.join(",", encodedFields) + "}");
        }
    }

    /** Returns whether the range is one UTF-8 JSON value without control characters or surrounding spaces. */
    private static boolean isEmbeddableJson(byte[] buffer, int offset, int length) {
        try (JsonParser parser = JSON_FACTORY.createParser(buffer, offset, length)) {
            if (parser.nextToken() == null) {
                return false;
            }
            parser.skipChildren().finishToken();
            if (parser.nextToken() != null || buffer[offset] == ' ' || buffer[offset + length - 1] == ' ') {
                return false;
            }
        } catch (IOException _) {
            return false;
        }
        if (isPrintableAscii(buffer, offset, length)) {
            return true;
        }
        byte[] escaped =
                Terminal.escapeText(new String(buffer, offset, length, UTF_8)).getBytes(UTF_8);
        return Arrays.equals(escaped, 0, escaped.length, buffer, offset, offset + length);
    }

    // Tests eight bytes at once. A byte below a space borrows into its high bit, and one above a tilde has it or
    // carries into it.
    private static boolean isPrintableAscii(byte[] buffer, int offset, int length) {
        var bytes = ByteBuffer.wrap(buffer, offset, length);
        long highBits = 0;
        while (bytes.hasRemaining()) {
            long word =
                    bytes.remaining() >= Long.BYTES ? bytes.getLong() : EACH_BYTE * Byte.toUnsignedLong(bytes.get());
            highBits |= word | (word - EACH_BYTE * ' ') | (word + EACH_BYTE);
        }
        return (highBits & EACH_BYTE << (Byte.SIZE - 1)) == 0;
    }

    private static void writeText(ByteWriter line, String text) {
        byte[] bytes = text.getBytes(UTF_8);
        line.writeRaw(bytes, 0, bytes.length);
    }

    private static String formatBase64(byte[] bytes) {
        return '"' + Base64.getEncoder().encodeToString(bytes) + '"';
    }
}
