package io.twinsite.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/**
 * Counts the markers of an export's first and last line. They are JSON whitespace, so other programs see one plain
 * object per document. The count is independent of the lines' order, so exports may be sorted and concatenated.
 */
final class ExportMarkers {
    /** Follows the first line's opening brace, and precedes the last line's closing brace. Alone, it is an export of no documents. */
    static final String MARKER = "\t \t";

    private static final byte[] FIRST_LINE_PREFIX = ("{" + MARKER + "\"").getBytes(UTF_8);
    private static final byte[] LAST_LINE_SUFFIX = (MARKER + "}").getBytes(UTF_8);

    private long openExportCount;

    /** The JSON object occupies {@code line} from {@code startOffset} up to {@code endOffset}. */
    void countMarkers(byte[] line, int startOffset, int endOffset) {
        if (matchesAt(line, startOffset, FIRST_LINE_PREFIX)) {
            openExportCount++;
        }
        if (matchesAt(line, endOffset - LAST_LINE_SUFFIX.length, LAST_LINE_SUFFIX)) {
            openExportCount--;
        }
    }

    boolean isLastLineMissing() {
        return openExportCount > 0;
    }

    private static boolean matchesAt(byte[] line, int offset, byte[] expected) {
        return offset >= 0
                && offset + expected.length <= line.length
                && Arrays.equals(line, offset, offset + expected.length, expected, 0, expected.length);
    }
}
