package io.twinsite.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonEOFException;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.protocol.config.Validation;
import io.twinsite.tools.ToolException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses UTF-8 JSON Lines into documents whose bodies keep the input's exact bytes. */
public final class RecordReader {
    private static final String KEY_FIELD = "key";
    private static final String BODY_FIELD = "body";
    private static final String FORMAT_HINT =
            "write {\"key\": ..., \"body\": ...}, or pass --key-field NAME to store whole lines";
    private static final int MAX_LINE_BYTES = Limits.MAX_BODY_BYTES + 4096;
    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);
    private static final JsonFactory JSON_FACTORY =
            JsonFactory.builder().disable(JsonFactory.Feature.CHARSET_DETECTION).build();

    /** Jackson's messages end with advice about its own API, which a user cannot follow. */
    private static final Pattern JACKSON_ADVICE =
            Pattern.compile("(: enable `| \\(not recognized as| \\(for \\w+ starting).*");

    private final LineReader lines;
    private final String keyField;
    private final boolean storesWholeLine;
    private long lineNumber;

    /** With a {@code keyField}, each line is a document; otherwise it has the fields {@code key} and {@code body}. */
    public RecordReader(InputStream input, @Nullable String keyField) {
        this.lines = new LineReader(input, MAX_LINE_BYTES);
        this.keyField = requireNonNullElse(keyField, KEY_FIELD);
        this.storesWholeLine = keyField != null;
    }

    public long getReadByteCount() {
        return lines.getReadByteCount();
    }

    /** Returns null at the end of the input; a bad record throws a {@link ToolException} that names its line. */
    @Nullable
    LoadRecord readRecord() throws IOException {
        while (true) {
            lineNumber++;
            try {
                byte[] line = lines.readLine();
                if (line == null) {
                    return null;
                }
                LoadRecord record = parseLine(removeByteOrderMark(line));
                if (record != null) {
                    return record;
                }
            } catch (JsonEOFException e) {
                throw createLineException("the JSON value is incomplete; a record must fit on one line", e);
            } catch (JsonProcessingException e) {
                throw createLineException(
                        "not valid UTF-8 JSON: "
                                + JACKSON_ADVICE.matcher(e.getOriginalMessage()).replaceFirst(""),
                        e);
            } catch (IllegalArgumentException e) {
                throw createLineException(String.valueOf(e.getMessage()), e);
            }
        }
    }

    /** Returns null for a blank line. */
    private @Nullable LoadRecord parseLine(byte[] line) throws IOException {
        try (JsonParser parser = JSON_FACTORY.createParser(line)) {
            if (parser.nextToken() == null) {
                return null;
            }
            if (parser.isExpectedStartObjectToken()) {
                LoadRecord record = parseObject(parser, line);
                if (parser.nextToken() == null) {
                    return record;
                }
            }
            throw new IllegalArgumentException(
                    "each line must hold exactly one JSON object, not an array, and end with LF or CRLF");
        }
    }

    private LoadRecord parseObject(JsonParser parser, byte[] line) throws IOException {
        int objectOffset = getTokenOffset(parser);
        Key key = null;
        byte[] body = null;
        for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
            parser.nextToken();
            if (field.equals(keyField) && key == null) {
                key = parseKey(parser);
            } else if (storesWholeLine && !field.equals(keyField)) {
                parser.skipChildren();
            } else if (!storesWholeLine && field.equals(BODY_FIELD) && body == null) {
                int bodyOffset = getTokenOffset(parser);
                parser.skipChildren().finishToken();
                body = copyParsedBytes(parser, line, bodyOffset);
            } else {
                throw new IllegalArgumentException(
                        "unknown or repeated field \"%s\"; %s".formatted(field, FORMAT_HINT));
            }
        }
        body = storesWholeLine ? copyParsedBytes(parser, line, objectOffset) : body;
        if (key == null || body == null) {
            throw new IllegalArgumentException(
                    "field \"%s\" is missing".formatted(key == null ? keyField : BODY_FIELD));
        }
        Validation.requireInRange("body_bytes", body.length, 1, Limits.MAX_BODY_BYTES);
        return new LoadRecord(lineNumber, key, body);
    }

    private Key parseKey(JsonParser parser) throws IOException {
        String text = parser.getText();
        if (!parser.hasToken(JsonToken.VALUE_STRING) && !parser.hasToken(JsonToken.VALUE_NUMBER_INT)) {
            throw new IllegalArgumentException(
                    "field \"%s\" must be a string or an integer: value=%s".formatted(keyField, text));
        }
        Key key = Key.of(text);
        if (!key.toString().equals(text)) {
            throw new IllegalArgumentException("key has an unpaired surrogate: key=" + key);
        }
        return key;
    }

    private static int getTokenOffset(JsonParser parser) {
        return (int) parser.currentTokenLocation().getByteOffset();
    }

    private static byte[] copyParsedBytes(JsonParser parser, byte[] line, int startOffset) {
        return Arrays.copyOfRange(
                line, startOffset, (int) parser.currentLocation().getByteOffset());
    }

    /** Applies to every line, because concatenated files each keep their mark. */
    private static byte[] removeByteOrderMark(byte[] line) {
        int length = BYTE_ORDER_MARK.length;
        boolean hasMark = line.length >= length && Arrays.equals(line, 0, length, BYTE_ORDER_MARK, 0, length);
        return hasMark ? Arrays.copyOfRange(line, length, line.length) : line;
    }

    private ToolException createLineException(String message, Exception cause) {
        return new ToolException("line %d: %s".formatted(lineNumber, message), cause);
    }
}
