package io.twinsite.server.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.SerializedString;
import io.twinsite.model.Key;
import io.twinsite.partition.api.Change;
import io.twinsite.partition.api.ChangeCursor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Writes a change in the format of {@link io.twinsite.protocol.http.ChangeJson}, without objects or strings. */
final class ChangeEncoder {
    private static final SerializableString PARTITION = new SerializedString("partition");
    private static final SerializableString CURSOR = new SerializedString("cursor");
    private static final SerializableString KEY = new SerializedString("key");
    private static final SerializableString KEY_BASE64 = new SerializedString("key_base64");
    private static final SerializableString KIND = new SerializedString("kind");
    private static final SerializableString VERSION = new SerializedString("version");
    private static final SerializableString TIMESTAMP = new SerializedString("timestamp");
    private static final SerializableString SITE = new SerializedString("site");
    private static final SerializableString CAS = new SerializedString("cas");
    private static final SerializableString COALESCED = new SerializedString("coalesced");

    /** Exceeds the longest cursor. */
    private static final int MAX_TEXT_LENGTH = 128;

    private final StringBuilder text = new StringBuilder(MAX_TEXT_LENGTH);
    private final char[] characters = new char[MAX_TEXT_LENGTH];

    /** {@code cursor} replaces that of {@code change}. */
    void writeChange(JsonGenerator generator, int partition, ChangeCursor cursor, Change change) {
        try {
            writeObject(generator, partition, cursor, change);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Writes the line that names a document whose metadata is lost. */
    void writeLoss(JsonGenerator generator, int partition, ChangeCursor cursor, @Nullable Key key) {
        writeLineWithoutVersion(generator, partition, cursor, key, "lost");
    }

    /** Writes the line with the cursor of a partition that starts at its end. */
    void writeStart(JsonGenerator generator, int partition, ChangeCursor cursor) {
        writeLineWithoutVersion(generator, partition, cursor, null, "start");
    }

    private void writeLineWithoutVersion(
            JsonGenerator generator, int partition, ChangeCursor cursor, @Nullable Key key, String kind) {
        try {
            startObject(generator, partition, cursor, key);
            generator.writeFieldName(KIND);
            generator.writeString(kind);
            generator.writeEndObject();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void startObject(JsonGenerator generator, int partition, ChangeCursor cursor, @Nullable Key key)
            throws IOException {
        generator.writeStartObject();
        generator.writeFieldName(PARTITION);
        generator.writeNumber(partition);
        generator.writeFieldName(CURSOR);
        FeedRequest.appendCursor(text, partition, cursor);
        flushText(generator);
        generator.writeFieldName(KEY);
        if (key == null) {
            generator.writeNull();
        } else {
            writeKey(generator, key);
        }
    }

    private void writeObject(JsonGenerator generator, int partition, ChangeCursor cursor, Change change)
            throws IOException {
        startObject(generator, partition, cursor, change.key());
        generator.writeFieldName(KIND);
        generator.writeString(getKindName(change.kind()));
        generator.writeFieldName(VERSION);
        generator.writeStartObject();
        writeDecimalField(generator, TIMESTAMP, change.version().timestamp());
        generator.writeFieldName(SITE);
        generator.writeString(change.version().site().getName());
        generator.writeEndObject();
        writeDecimalField(generator, CAS, change.cas());
        generator.writeFieldName(COALESCED);
        generator.writeBoolean(change.coalesced());
        generator.writeEndObject();
    }

    private void writeDecimalField(JsonGenerator generator, SerializableString name, long value) throws IOException {
        generator.writeFieldName(name);
        text.append(value);
        flushText(generator);
    }

    private void flushText(JsonGenerator generator) throws IOException {
        int length = text.length();
        text.getChars(0, length, characters, 0);
        text.setLength(0);
        generator.writeString(characters, 0, length);
    }

    // A key may be invalid UTF-8, which only decoding replaces.
    private static void writeKey(JsonGenerator generator, Key key) throws IOException {
        byte[] bytes = key.getBytes();
        for (byte value : bytes) {
            if (value < 0) {
                String keyText = key.toString();
                generator.writeString(keyText);
                if (!Arrays.equals(keyText.getBytes(UTF_8), bytes)) {
                    generator.writeFieldName(KEY_BASE64);
                    generator.writeBinary(bytes);
                }
                return;
            }
        }
        generator.writeUTF8String(bytes, 0, bytes.length);
    }

    private static String getKindName(Change.Kind kind) {
        return switch (kind) {
            case PUT -> "put";
            case DELETE -> "delete";
            case IMPORT -> "import";
        };
    }
}
