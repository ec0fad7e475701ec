package io.twinsite.partition.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

/** The range {@code [startOffset, endOffset)} of {@code bytes}. */
record Slice(byte[] bytes, int startOffset, int endOffset) {
    static final Slice EMPTY = ofText("");

    static Slice ofBytes(byte[] bytes) {
        return new Slice(bytes, 0, bytes.length);
    }

    static Slice ofText(String text) {
        return ofBytes(text.getBytes(UTF_8));
    }

    int getLength() {
        return endOffset - startOffset;
    }

    byte getFirstByte() {
        return bytes[startOffset];
    }

    /** Returns one character for each byte. */
    String toLatin1() {
        return new String(bytes, startOffset, getLength(), ISO_8859_1);
    }

    /** Returns a copy between the brackets of an array or an object. */
    byte[] encloseInBrackets(boolean isArray) {
        byte[] enclosed = new byte[getLength() + 2];
        enclosed[0] = (byte) (isArray ? '[' : '{');
        System.arraycopy(bytes, startOffset, enclosed, 1, getLength());
        enclosed[enclosed.length - 1] = (byte) (isArray ? ']' : '}');
        return enclosed;
    }
}
