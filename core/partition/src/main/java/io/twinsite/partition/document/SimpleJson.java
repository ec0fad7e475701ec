package io.twinsite.partition.document;

/**
 * Recognizes, without allocating, a subset of valid JSON that covers typical attribute values: short text without
 * whitespace between tokens, escapes or exponents. Any other text needs a parser.
 *
 * <p>Each {@code skip} method returns the index after its token, or {@link #MISMATCH}.
 */
final class SimpleJson {
    /** No text of this length exceeds the parser's limits on numbers, names or nesting. */
    private static final int MAX_LENGTH = 512;

    private static final int MISMATCH = -1;
    private static final char END_OF_TEXT = 0;

    private SimpleJson() {}

    /** Returns true only if the valid UTF-8 in the range is one JSON value without duplicate field names. */
    static boolean isSimpleValue(byte[] text, int offset, int length) {
        return length <= MAX_LENGTH && skipValue(text, offset + length, offset) == offset + length;
    }

    private static int skipValue(byte[] text, int endIndex, int startIndex) {
        return switch (getCharacter(text, endIndex, startIndex)) {
            case '{' -> skipObject(text, endIndex, startIndex);
            case '[' -> skipArray(text, endIndex, startIndex);
            case '"' -> skipString(text, endIndex, startIndex);
            case 't' -> skipLiteral(text, endIndex, startIndex, "true");
            case 'f' -> skipLiteral(text, endIndex, startIndex, "false");
            case 'n' -> skipLiteral(text, endIndex, startIndex, "null");
            case '-' -> skipUnsignedNumber(text, endIndex, startIndex + 1);
            default -> skipUnsignedNumber(text, endIndex, startIndex);
        };
    }

    private static int skipObject(byte[] text, int endIndex, int startIndex) {
        if (getCharacter(text, endIndex, startIndex + 1) == '}') {
            return startIndex + 2;
        }
        // Equal names set the same bit. So do some unequal ones, which the parser then tells apart.
        long nameBits = 0;
        int index = startIndex;
        do {
            int colonIndex = skipString(text, endIndex, index + 1);
            long nameBit = 1L << computeHash(text, index + 1, colonIndex);
            if (getCharacter(text, endIndex, colonIndex) != ':' || (nameBits & nameBit) != 0) {
                return MISMATCH;
            }
            nameBits |= nameBit;
            index = skipValue(text, endIndex, colonIndex + 1);
        } while (getCharacter(text, endIndex, index) == ',');
        return skipLiteral(text, endIndex, index, "}");
    }

    private static int skipArray(byte[] text, int endIndex, int startIndex) {
        if (getCharacter(text, endIndex, startIndex + 1) == ']') {
            return startIndex + 2;
        }
        int index = startIndex;
        do {
            index = skipValue(text, endIndex, index + 1);
        } while (getCharacter(text, endIndex, index) == ',');
        return skipLiteral(text, endIndex, index, "]");
    }

    private static int skipString(byte[] text, int endIndex, int startIndex) {
        if (getCharacter(text, endIndex, startIndex) != '"') {
            return MISMATCH;
        }
        for (int index = startIndex + 1; ; index++) {
            char character = getCharacter(text, endIndex, index);
            if (character == '"') {
                return index + 1;
            }
            if (character < ' ' || character == '\\') {
                return MISMATCH;
            }
        }
    }

    private static int skipUnsignedNumber(byte[] text, int endIndex, int startIndex) {
        int index = getCharacter(text, endIndex, startIndex) == '0'
                ? startIndex + 1
                : skipDigits(text, endIndex, startIndex);
        return getCharacter(text, endIndex, index) == '.' ? skipDigits(text, endIndex, index + 1) : index;
    }

    private static int skipDigits(byte[] text, int endIndex, int startIndex) {
        int index = startIndex;
        while (getCharacter(text, endIndex, index) >= '0' && getCharacter(text, endIndex, index) <= '9') {
            index++;
        }
        return index == startIndex ? MISMATCH : index;
    }

    private static int skipLiteral(byte[] text, int endIndex, int startIndex, String literal) {
        for (int index = 0; index < literal.length(); index++) {
            if (getCharacter(text, endIndex, startIndex + index) != literal.charAt(index)) {
                return MISMATCH;
            }
        }
        return startIndex + literal.length();
    }

    private static int computeHash(byte[] text, int startIndex, int endIndex) {
        int hash = 0;
        for (int index = startIndex; index < endIndex; index++) {
            hash = 31 * hash + text[index];
        }
        return hash;
    }

    /** {@code index} may be {@link #MISMATCH}. */
    private static char getCharacter(byte[] text, int endIndex, int index) {
        return index >= 0 && index < endIndex ? (char) (text[index] & 0xFF) : END_OF_TEXT;
    }
}
