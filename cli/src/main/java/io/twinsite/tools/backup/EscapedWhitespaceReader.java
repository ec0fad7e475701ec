package io.twinsite.tools.backup;

import java.io.IOException;
import java.io.Reader;

/**
 * Replaces each Unicode escape between JSON tokens with spaces. Release 0.2.0 wrote the tabs between an attribute's
 * tokens to a backup in that form, which is not JSON. Valid JSON passes unchanged.
 */
final class EscapedWhitespaceReader extends Reader {
    private static final int ESCAPE_LENGTH = 6;

    private final Reader source;
    private boolean isInString;
    private boolean followsBackslash;
    private int remainingEscapeLength;

    EscapedWhitespaceReader(Reader source) {
        this.source = source;
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
        int count = source.read(buffer, offset, length);
        for (int index = offset; index < offset + count; index++) {
            buffer[index] = convertCharacter(buffer[index]);
        }
        return count;
    }

    private char convertCharacter(char character) {
        if (!isInString && character == '\\') {
            remainingEscapeLength = ESCAPE_LENGTH;
        }
        if (remainingEscapeLength > 0) {
            remainingEscapeLength--;
            return ' ';
        }
        if (character == '"' && !followsBackslash) {
            isInString = !isInString;
        }
        followsBackslash = character == '\\' && !followsBackslash;
        return character;
    }

    @Override
    public void close() throws IOException {
        source.close();
    }
}
