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

    /** Returns true only if {@code text} is one JSON value without duplicate field names. */
    static boolean isSimpleValue(String text) {
        return text.length() <= MAX_LENGTH && skipValue(text, 0) == text.length();
    }

    private static int skipValue(String text, int startIndex) {
        return switch (getCharacter(text, startIndex)) {
            case '{' -> skipObject(text, startIndex);
            case '[' -> skipArray(text, startIndex);
            case '"' -> skipString(text, startIndex);
            case 't' -> skipLiteral(text, startIndex, "true");
            case 'f' -> skipLiteral(text, startIndex, "false");
            case 'n' -> skipLiteral(text, startIndex, "null");
            case '-' -> skipUnsignedNumber(text, startIndex + 1);
            default -> skipUnsignedNumber(text, startIndex);
        };
    }

    private static int skipObject(String text, int startIndex) {
        if (getCharacter(text, startIndex + 1) == '}') {
            return startIndex + 2;
        }
        // Equal names set the same bit. So do some unequal ones, which the parser then tells apart.
        long nameBits = 0;
        int index = startIndex;
        do {
            int colonIndex = skipString(text, index + 1);
            long nameBit = 1L << computeHash(text, index + 1, colonIndex);
            if (getCharacter(text, colonIndex) != ':' || (nameBits & nameBit) != 0) {
                return MISMATCH;
            }
            nameBits |= nameBit;
            index = skipValue(text, colonIndex + 1);
        } while (getCharacter(text, index) == ',');
        return skipLiteral(text, index, "}");
    }

    private static int skipArray(String text, int startIndex) {
        if (getCharacter(text, startIndex + 1) == ']') {
            return startIndex + 2;
        }
        int index = startIndex;
        do {
            index = skipValue(text, index + 1);
        } while (getCharacter(text, index) == ',');
        return skipLiteral(text, index, "]");
    }

    private static int skipString(String text, int startIndex) {
        if (getCharacter(text, startIndex) != '"') {
            return MISMATCH;
        }
        for (int index = startIndex + 1; ; index++) {
            char character = getCharacter(text, index);
            if (character == '"') {
                return index + 1;
            }
            if (character < ' ' || character == '\\') {
                return MISMATCH;
            }
        }
    }

    private static int skipUnsignedNumber(String text, int startIndex) {
        int index = getCharacter(text, startIndex) == '0' ? startIndex + 1 : skipDigits(text, startIndex);
        return getCharacter(text, index) == '.' ? skipDigits(text, index + 1) : index;
    }

    private static int skipDigits(String text, int startIndex) {
        int index = startIndex;
        while (getCharacter(text, index) >= '0' && getCharacter(text, index) <= '9') {
            index++;
        }
        return index == startIndex ? MISMATCH : index;
    }

    private static int skipLiteral(String text, int startIndex, String literal) {
        return text.startsWith(literal, startIndex) ? startIndex + literal.length() : MISMATCH;
    }

    private static int computeHash(String text, int startIndex, int endIndex) {
        int hash = 0;
        for (int index = startIndex; index < endIndex; index++) {
            hash = 31 * hash + text.charAt(index);
        }
        return hash;
    }

    /** {@code index} may be {@link #MISMATCH}. */
    private static char getCharacter(String text, int index) {
        return index >= 0 && index < text.length() ? text.charAt(index) : END_OF_TEXT;
    }
}
