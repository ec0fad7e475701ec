package io.twinsite.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An immutable map from attribute name to JSON text, held in its canonical encoding. */
public final class Attributes {
    public static final Attributes EMPTY = new Attributes(new byte[0]);

    /** Stands for the unread local attributes that a write leaves unchanged. It cannot be queried, edited or written. */
    public static final Attributes INHERITED = new Attributes(new byte[0]);

    private static final int NOT_FOUND = -1;

    /** The two length prefixes of a name and a value of up to 127 bytes each. */
    private static final int MIN_PREFIX_BYTES = 2;

    /** Pairs of length-prefixed UTF-8 names and values, in the order of {@link String#compareTo} on the names. */
    private final byte[] encoded;

    private Attributes(byte[] encoded) {
        this.encoded = encoded;
    }

    /** Returns whether the attribute {@code name} is site-local, and therefore never replicated. */
    public static boolean isLocalName(String name) {
        return name.startsWith("_");
    }

    public static Attributes fromMap(SortedMap<String, String> jsonByName) {
        var writer = new ByteWriter();
        jsonByName.forEach((name, json) -> {
            writer.writeString(name);
            writer.writeString(json);
        });
        return new Attributes(writer.toByteArray());
    }

    public static Attributes readFrom(ByteReader reader) {
        byte[] encoded = reader.readBytes();
        return encoded.length == 0 ? EMPTY : new Attributes(encoded);
    }

    static Attributes copyOf(byte[] buffer, int offset, int length) {
        return length == 0 ? EMPTY : new Attributes(Arrays.copyOfRange(buffer, offset, offset + length));
    }

    public void writeTo(ByteWriter writer) {
        writer.writeBytes(getEncoding());
    }

    /** Returns a mutable copy. */
    public SortedMap<String, String> toMap() {
        var jsonByName = new TreeMap<String, String>();
        var reader = createReader(0);
        while (reader.hasRemaining()) {
            jsonByName.put(reader.readString(), reader.readString());
        }
        return jsonByName;
    }

    public @Nullable String findJson(String name) {
        var reader = findValue(name);
        return reader == null ? null : reader.readString();
    }

    public byte @Nullable [] findJsonBytes(String name) {
        var reader = findValue(name);
        return reader == null ? null : reader.readBytes();
    }

    /** Returns a copy in which {@code name} has the value {@code json}. The other attributes are not decoded. */
    public Attributes withAttribute(String name, String json) {
        return withAttributeBytes(name, json.getBytes(UTF_8));
    }

    /** Like {@link #withAttribute}, with {@code json} in UTF-8. */
    public Attributes withAttributeBytes(String name, byte[] json) {
        var writer = new ByteWriter(encoded.length + name.length() + json.length + MIN_PREFIX_BYTES);
        writeWithAttribute(name, json, 0, json.length, writer);
        // A typical new attribute fills the initial capacity exactly, and needs no second copy.
        return new Attributes(
                writer.getBuffer().length == writer.getSize() ? writer.getBuffer() : writer.toByteArray());
    }

    /** Writes the encoding of a result of {@link #withAttributeBytes}, without its length. */
    public void writeWithAttribute(String name, byte[] jsonBuffer, int jsonOffset, int jsonBytes, ByteWriter writer) {
        int offset = findEntryOffset(name);
        int startOffset = offset == NOT_FOUND ? findInsertionOffset(name) : offset;
        int endOffset = offset == NOT_FOUND ? startOffset : getEndOffset(offset);
        writer.writeRaw(encoded, 0, startOffset);
        writer.writeString(name);
        writer.writeBytes(jsonBuffer, jsonOffset, jsonBytes);
        writer.writeRaw(encoded, endOffset, encoded.length - endOffset);
    }

    public Attributes withoutAttribute(String name) {
        int offset = findEntryOffset(name);
        if (offset == NOT_FOUND) {
            return this;
        }
        int endOffset = getEndOffset(offset);
        byte[] remainder = Arrays.copyOf(encoded, encoded.length - (endOffset - offset));
        System.arraycopy(encoded, endOffset, remainder, offset, encoded.length - endOffset);
        return new Attributes(remainder);
    }

    @SuppressWarnings("ReferenceEquality")
    public boolean isInherited() {
        return this == INHERITED;
    }

    public int getSizeBytes() {
        return encoded.length;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Attributes attributes
                && isInherited() == attributes.isInherited()
                && Arrays.equals(encoded, attributes.encoded);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(encoded);
    }

    @Override
    public String toString() {
        return isInherited() ? "INHERITED" : toMap().toString();
    }

    private @Nullable ByteReader findValue(String name) {
        int offset = findEntryOffset(name);
        if (offset == NOT_FOUND) {
            return null;
        }
        var reader = createReader(offset);
        skipString(reader);
        return reader;
    }

    private int findEntryOffset(String name) {
        if (getEncoding().length == 0) {
            return NOT_FOUND;
        }
        byte[] nameBytes = name.getBytes(UTF_8);
        var reader = createReader(0);
        while (reader.hasRemaining()) {
            int entryOffset = reader.getPosition();
            int nameOffset = skipString(reader);
            if (Arrays.equals(encoded, nameOffset, reader.getPosition(), nameBytes, 0, nameBytes.length)) {
                return entryOffset;
            }
            skipString(reader);
        }
        return NOT_FOUND;
    }

    // The names are decoded, because the order of UTF-8 bytes differs from that of strings beyond U+D7FF.
    private int findInsertionOffset(String name) {
        var reader = createReader(0);
        while (reader.hasRemaining()) {
            int entryOffset = reader.getPosition();
            if (reader.readString().compareTo(name) > 0) {
                return entryOffset;
            }
            skipString(reader);
        }
        return encoded.length;
    }

    private int getEndOffset(int entryOffset) {
        var reader = createReader(entryOffset);
        skipString(reader);
        skipString(reader);
        return reader.getPosition();
    }

    byte[] getEncoding() {
        if (isInherited()) {
            throw new IllegalStateException("inherited attributes must be read from storage before their use");
        }
        return encoded;
    }

    private ByteReader createReader(int offset) {
        return new ByteReader(getEncoding(), offset, encoded.length - offset);
    }

    /** Returns the offset of the skipped string's first byte. */
    private static int skipString(ByteReader reader) {
        return reader.skipBytes(reader.readVarInt());
    }
}
