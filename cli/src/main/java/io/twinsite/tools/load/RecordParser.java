package io.twinsite.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonEOFException;
import io.twinsite.model.AttributeRules;
import io.twinsite.model.Attributes;
import io.twinsite.model.CollectionName;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.protocol.config.Validation;
import io.twinsite.protocol.http.ExpiryTimes;
import java.io.IOException;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the fields of one line's JSON object. A bad field throws {@link IllegalArgumentException}. */
final class RecordParser {
    private static final String FORMAT_HINT =
            "write {\"key\": ..., \"body\": ...}, or pass --key-field NAME to store whole lines";

    /** Data frame libraries write an integer column that has gaps with a decimal point, and some tools quote numbers. */
    private static final Pattern FLAGS_SYNTAX = Pattern.compile("([0-9]{1,10})(?:\\.0+)?");

    /** Excludes times in seconds, milliseconds or microseconds. */
    private static final Pattern TIMESTAMP_SYNTAX = Pattern.compile("[1-9][0-9]{17}|[1-8][0-9]{18}");

    private final JsonParser parser;
    private final byte[] line;

    private final SortedMap<String, String> attributes = new TreeMap<>();
    private @Nullable Key key;
    private byte @Nullable [] body;
    private @Nullable Integer flags;
    private @Nullable CollectionName collection;
    private @Nullable Boolean isDeleted;
    private long expiryMillis = Content.NO_EXPIRY;
    private long sourceTimestamp;
    private int defaultFlags = Content.JSON_FLAGS;

    /** {@code parser} is at the start of the object. */
    RecordParser(JsonParser parser, byte[] line) {
        this.parser = parser;
        this.line = line;
    }

    LoadRecord parseRecord(long lineNumber, CollectionName defaultCollection) throws IOException {
        for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
            parser.nextToken();
            parseField(field);
        }
        if (key == null) {
            throw new IllegalArgumentException("field \"key\" is missing");
        }
        CollectionName recordCollection = requireNonNullElse(collection, defaultCollection);
        Key recordKey = recordCollection.isDefault() ? key : new Key(recordCollection, key.getBytes());
        return new LoadRecord(lineNumber, recordKey, createContent(), sourceTimestamp);
    }

    /** Returns null for a delete. */
    private @Nullable Content createContent() {
        if (Boolean.TRUE.equals(isDeleted)) {
            // Data frame libraries write null for a field that only other lines have.
            if ((body != null && !Arrays.equals(body, "null".getBytes(UTF_8))) || !attributes.isEmpty()) {
                throw new IllegalArgumentException("a delete has no body and no attributes: key=" + key);
            }
            return null;
        }
        if (body == null) {
            throw new IllegalArgumentException("field \"body\" is missing");
        }
        Validation.requireInRange("body_bytes", body.length, 0, Limits.MAX_BODY_BYTES);
        Attributes userAttributes = attributes.isEmpty() ? Attributes.EMPTY : Attributes.fromMap(attributes);
        Validation.requireInRange("attribute_bytes", userAttributes.getSizeBytes(), 0, Limits.MAX_ATTRIBUTE_BYTES);
        return new Content(requireNonNullElse(flags, defaultFlags), Content.RAW, body, userAttributes, expiryMillis);
    }

    private void parseField(String field) throws IOException {
        switch (field) {
            case "key" -> {
                requireField(key == null, field);
                key = parseKey(parser, field);
            }
            case "deleted" -> {
                requireField(isDeleted == null, field);
                if (!parser.currentToken().isBoolean() && !parser.hasToken(JsonToken.VALUE_NULL)) {
                    throw new IllegalArgumentException(
                            "field \"deleted\" must be true or false: value=%.40s".formatted(parser.getText()));
                }
                isDeleted = parser.hasToken(JsonToken.VALUE_TRUE);
            }
            case "key_base64" -> {
                requireField(key == null, field);
                key = new Key(parseBase64(field));
            }
            case "body" -> {
                requireField(body == null, field);
                body = copyValue();
            }
            case "body_base64" -> {
                requireField(body == null, field);
                body = parseBase64(field);
                defaultFlags = Content.BINARY_FLAGS;
            }
            case "collection" -> {
                requireField(collection == null, field);
                String text = parseOptionalText(field);
                collection = text == null ? null : CollectionName.parse(text);
            }
            case "expires_at" -> {
                requireField(expiryMillis == Content.NO_EXPIRY, field);
                expiryMillis = ExpiryTimes.parseTime(parseOptionalText(field));
            }
            case "source_timestamp" -> {
                requireField(sourceTimestamp == 0, field);
                sourceTimestamp = parseSourceTimestamp();
            }
            case "flags" -> {
                requireField(flags == null, field);
                flags = parseFlags();
            }
            case "attributes" -> parseAttributes(field, /* isBase64= */ false);
            case "attributes_base64" -> parseAttributes(field, /* isBase64= */ true);
            default -> requireField(false, field);
        }
    }

    /** Data frame libraries write null for a field that only other lines have. */
    private @Nullable String parseOptionalText(String field) throws IOException {
        if (!parser.hasToken(JsonToken.VALUE_STRING) && !parser.hasToken(JsonToken.VALUE_NULL)) {
            throw new IllegalArgumentException(
                    "field \"%s\" must be a string: value=%.40s".formatted(field, parser.getText()));
        }
        return parser.getValueAsString();
    }

    // A number with a fraction or an exponent has lost its last digits. Null must not turn a copy into a new write.
    private long parseSourceTimestamp() throws IOException {
        String text = parser.getText();
        if (!TIMESTAMP_SYNTAX.matcher(text).matches()) {
            throw new IllegalArgumentException(
                    "field \"source_timestamp\" must be whole nanoseconds since 1970, with 18 or 19 digits: value=%.40s"
                            .formatted(text));
        }
        return Long.parseLong(text);
    }

    private int parseFlags() throws IOException {
        var matcher = FLAGS_SYNTAX.matcher(parser.getText());
        if (!matcher.matches() || Long.parseLong(matcher.group(1)) >= 1L << Integer.SIZE) {
            throw new IllegalArgumentException(
                    "field \"flags\" must be an integer in [0, 2^32): value=%.40s".formatted(parser.getText()));
        }
        return Integer.parseUnsignedInt(matcher.group(1));
    }

    private void parseAttributes(String field, boolean isBase64) throws IOException {
        if (!parser.isExpectedStartObjectToken()) {
            throw new IllegalArgumentException("field \"%s\" must be an object".formatted(field));
        }
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            parser.nextToken();
            byte[] value = isBase64 ? parseBase64(name) : copyValue();
            var json = new String(value, UTF_8);
            if (!Arrays.equals(json.getBytes(UTF_8), value)
                    || !UTF_8.newEncoder().canEncode(name)) {
                throw new IllegalArgumentException("attribute is not valid UTF-8: name=" + name);
            }
            if (Attributes.isLocalName(name) || attributes.put(name, json) != null) {
                throw new IllegalArgumentException("attribute is site-local or repeated: name=" + name);
            }
            validateAttribute(name, json);
        }
    }

    /** A node's refusal would arrive only after later lines have been sent. */
    private static void validateAttribute(String name, String json) {
        Validation.requireInRange(
                "attribute_path_length", AttributeRules.quoteName(name).length(), 1, AttributeRules.MAX_PATH_LENGTH);
        if (AttributeRules.isReadOnlyName(name)) {
            throw new IllegalArgumentException("attribute is read-only: name=" + name);
        }
        if (!AttributeRules.isValidJson(json)) {
            throw new IllegalArgumentException("attribute value must be JSON without repeated fields: name=" + name);
        }
    }

    private byte[] parseBase64(String field) throws IOException {
        try {
            return parser.getBinaryValue();
        } catch (JsonEOFException e) {
            throw e;
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException("field \"%s\" must be a padded base64 string".formatted(field), e);
        }
    }

    private byte[] copyValue() throws IOException {
        int valueOffset = getTokenOffset();
        parser.skipChildren().finishToken();
        return copyParsedBytes(valueOffset);
    }

    static Key parseKey(JsonParser parser, String keyField) throws IOException {
        String text = parser.getText();
        if (!parser.hasToken(JsonToken.VALUE_STRING) && !parser.hasToken(JsonToken.VALUE_NUMBER_INT)) {
            throw new IllegalArgumentException(
                    "field \"%s\" must be a string or an integer: value=%s".formatted(keyField, text));
        }
        Key key = Key.of(text);
        if (!key.decodeText().equals(text)) {
            throw new IllegalArgumentException("key has an unpaired surrogate: key=" + key);
        }
        return key;
    }

    private int getTokenOffset() {
        return (int) parser.currentTokenLocation().getByteOffset();
    }

    private byte[] copyParsedBytes(int startOffset) {
        return Arrays.copyOfRange(
                line, startOffset, (int) parser.currentLocation().getByteOffset());
    }

    private static void requireField(boolean isAllowed, String field) {
        if (!isAllowed) {
            throw new IllegalArgumentException("unknown or repeated field \"%s\"; %s".formatted(field, FORMAT_HINT));
        }
    }
}
