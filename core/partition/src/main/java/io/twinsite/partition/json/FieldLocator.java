package io.twinsite.partition.json;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Divides a validated object into {@link Segment}s: one for each field that {@link SearchKeys} names, and one run for
 * the fields in between. It validates and allocates nothing for those, and is several times faster than {@link JsonScanner}.
 */
final class FieldLocator {
    private static final int HASH_BITS = 14;
    private static final int HASH_MULTIPLIER = 0x9E3779B1;
    private static final int CONTINUATION_BITS = 6;
    private static final String ESCAPE_LETTERS = "bfnrt";
    private static final String ESCAPED_CHARACTERS = "\b\f\n\r\t";

    private final byte[] text;
    private final SearchKeys keys;
    private final BitSet keyHashes = new BitSet(1 << HASH_BITS);
    private int offset;

    private FieldLocator(byte[] text, SearchKeys keys) {
        this.text = text;
        this.keys = keys;
        for (int depth = 0; !keys.getBitsByKey(depth, /* isArray= */ false).isEmpty(); depth++) {
            for (String key : keys.getBitsByKey(depth, /* isArray= */ false).keySet()) {
                keyHashes.set(reduceHash(key.codePoints().reduce(0, FieldLocator::extendHash)));
            }
        }
    }

    /** Returns the root of {@code text}, or null if it is truncated. Every path must consist of field names. */
    static @Nullable JsonValue locateFields(byte[] text, SearchKeys keys) {
        var locator = new FieldLocator(text, keys);
        try {
            return locator.skipWhitespace() == '{'
                    ? locator.readValue(0)
                    : new JsonValue(new Slice(text, locator.offset, text.length), null);
        } catch (IndexOutOfBoundsException | IllegalArgumentException _) {
            // The text is not JSON after all, which the scanner reports.
            return null;
        }
    }

    private JsonValue readValue(int depth) {
        int startOffset = offset;
        List<Segment> segments = null;
        if (text[offset] == '{'
                && !keys.getBitsByKey(depth, /* isArray= */ false).isEmpty()) {
            segments = readFields(depth);
        } else {
            skipValue();
        }
        return new JsonValue(new Slice(text, startOffset, offset), segments);
    }

    private List<Segment> readFields(int depth) {
        var segments = new ArrayList<Segment>();
        int memberOffset = ++offset;
        int runOffset = memberOffset;
        int runMemberCount = 0;
        while (skipWhitespace() != '}') {
            String name = readNameIfSearched(depth);
            skipWhitespace();
            offset++;
            skipWhitespace();
            if (name == null) {
                skipValue();
                skipWhitespace();
                runMemberCount++;
            } else {
                addRun(segments, runOffset, memberOffset - 1, runMemberCount);
                segments.add(readMember(name, memberOffset, depth));
                runOffset = offset + 1;
                runMemberCount = 0;
            }
            if (text[offset] == ',') {
                memberOffset = ++offset;
            }
        }
        addRun(segments, runOffset, offset++, runMemberCount);
        return segments;
    }

    private Segment readMember(String name, int memberOffset, int depth) {
        var prefix = new Slice(text, memberOffset, offset);
        JsonValue value = readValue(depth + 1);
        int valueEndOffset = offset;
        skipWhitespace();
        return new Segment.Member(prefix, name, value, new Slice(text, valueEndOffset, offset));
    }

    private void addRun(List<Segment> segments, int startOffset, int endOffset, int memberCount) {
        if (memberCount > 0) {
            segments.add(new Segment.Run(new Slice(text, startOffset, endOffset), memberCount, 0));
        }
    }

    /** Skips a field's name, and returns it only if it is one of the keys at {@code depth}. */
    private @Nullable String readNameIfSearched(int depth) {
        int startOffset = ++offset;
        int hash = 0;
        while (text[offset] != '"') {
            hash = extendHash(hash, readCodePoint());
        }
        String name = keyHashes.get(reduceHash(hash)) ? decodeName(startOffset) : null;
        offset++;
        return name != null && keys.getBitsByKey(depth, /* isArray= */ false).containsKey(name) ? name : null;
    }

    private String decodeName(int startOffset) {
        var name = new StringBuilder();
        for (offset = startOffset; text[offset] != '"'; ) {
            name.appendCodePoint(readCodePoint());
        }
        return name.toString();
    }

    /** Decodes a UTF-8 sequence or an escape, which may denote a surrogate. */
    private int readCodePoint() {
        int leadByte = text[offset++];
        if (leadByte >= 0) {
            return leadByte == '\\' ? readEscape() : leadByte;
        }
        int sequenceBytes = Integer.numberOfLeadingZeros(~leadByte << (Integer.SIZE - Byte.SIZE));
        int codePoint = leadByte & (Byte.MAX_VALUE >> sequenceBytes);
        for (int index = 1; index < sequenceBytes; index++) {
            codePoint = codePoint << CONTINUATION_BITS | (text[offset++] & ((1 << CONTINUATION_BITS) - 1));
        }
        return codePoint;
    }

    private char readEscape() {
        int letter = text[offset++];
        if (letter == 'u') {
            int unit = 0;
            for (int endOffset = offset + 4; offset < endOffset; offset++) {
                unit = unit << 4 | HexFormat.fromHexDigit(text[offset]);
            }
            return (char) unit;
        }
        int index = ESCAPE_LETTERS.indexOf(letter);
        return index < 0 ? (char) letter : ESCAPED_CHARACTERS.charAt(index);
    }

    /** Advances to the end of a field's value. */
    private void skipValue() {
        int index = offset;
        for (int openCount = 0; ; index++) {
            byte unit = text[index];
            if (unit == '"') {
                for (index++; text[index] != '"'; index++) {
                    if (text[index] == '\\') {
                        index++;
                    }
                }
            } else if (unit == '{' || unit == '[') {
                openCount++;
            } else if (openCount == 0 && (unit == ',' || unit == '}' || unit <= ' ')) {
                offset = index;
                return;
            } else if (unit == '}' || unit == ']') {
                openCount--;
            }
        }
    }

    /** Returns the byte at which it stops. */
    private byte skipWhitespace() {
        while (text[offset] <= ' ') {
            offset++;
        }
        return text[offset];
    }

    // Hashes UTF-16 units, so that a code point equals its two escaped surrogates.
    private static int extendHash(int hash, int codePoint) {
        return Character.isBmpCodePoint(codePoint)
                ? (hash + codePoint + 1) * HASH_MULTIPLIER
                : extendHash(extendHash(hash, Character.highSurrogate(codePoint)), Character.lowSurrogate(codePoint));
    }

    private static int reduceHash(int hash) {
        return hash >>> (Integer.SIZE - HASH_BITS);
    }
}
