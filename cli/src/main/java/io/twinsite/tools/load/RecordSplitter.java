package io.twinsite.tools.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinsite.model.ByteWriter;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Splits a stream into lines, or into the elements of a JSON array if it starts with one. Keeps the bytes, and bounds a record's length. */
final class RecordSplitter {
    private static final int BUFFER_BYTES = 256 << 10;
    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

    private final InputStream input;
    private final int maxRecordBytes;
    private final byte[] buffer = new byte[BUFFER_BYTES];
    private final ByteWriter record = new ByteWriter();

    /** The buffer as Latin-1 text, in which the JDK searches with vector instructions. */
    private String text = "";

    private Format format = Format.UNKNOWN;
    private int position;
    private long readByteCount;
    private long nextLineNumber = 1;
    private long lineNumber = 1;

    private enum Format {
        UNKNOWN,
        LINES,
        LIST,
        CLOSED_LIST
    }

    RecordSplitter(InputStream input, int maxRecordBytes) {
        this.input = input;
        this.maxRecordBytes = maxRecordBytes;
    }

    long getReadByteCount() {
        return readByteCount;
    }

    /** Returns the line, counted from 1, at which the last record or the end of the input starts. */
    long getLineNumber() {
        return lineNumber;
    }

    /** Returns the next record, which may be blank, or null at the end of the stream. */
    byte @Nullable [] readRecord() throws IOException {
        record.clear();
        if (format == Format.UNKNOWN) {
            detectFormat();
        }
        lineNumber = nextLineNumber;
        return switch (format) {
            case UNKNOWN, LINES -> readLine();
            case LIST -> readElement();
            case CLOSED_LIST -> requireEnd();
        };
    }

    private void detectFormat() throws IOException {
        while (hasInput()
                && record.getSize() < BYTE_ORDER_MARK.length
                && buffer[position] == BYTE_ORDER_MARK[record.getSize()]) {
            record.writeByte(buffer[position++]);
        }
        if (record.getSize() == BYTE_ORDER_MARK.length) {
            record.clear();
        }
        format = record.getSize() == 0 && skipWhitespace() && buffer[position] == '[' ? Format.LIST : Format.LINES;
        position += format == Format.LIST ? 1 : 0;
    }

    private byte @Nullable [] readLine() throws IOException {
        nextLineNumber++;
        while (hasInput()) {
            int end = text.indexOf('\n', position);
            if (end >= 0 && record.getSize() == 0) {
                byte[] line = Arrays.copyOfRange(buffer, position, end);
                position = end + 1;
                return removeByteOrderMark(line);
            }
            appendBytes(end < 0 ? text.length() : end, "line");
            if (end >= 0) {
                position++;
                return removeByteOrderMark(record.toByteArray());
            }
        }
        return record.getSize() == 0 ? null : removeByteOrderMark(record.toByteArray());
    }

    // Finds only where the element ends; the caller validates it.
    private byte[] readElement() throws IOException {
        var _ = skipWhitespace();
        lineNumber = nextLineNumber;
        int depth = 0;
        boolean isInString = false;
        boolean isEscaped = false;
        while (hasInput()) {
            for (int index = position; index < text.length(); index++) {
                byte value = buffer[index];
                if (isInString) {
                    isInString = isEscaped || value != '"';
                    isEscaped = !isEscaped && value == '\\';
                } else if (depth == 0 && (value == ',' || value == ']')) {
                    appendBytes(index, "list element");
                    position++;
                    format = value == ']' ? Format.CLOSED_LIST : Format.LIST;
                    return record.toByteArray();
                } else if (value == '{' || value == '[') {
                    depth++;
                } else if (value == '}' || value == ']') {
                    depth = Math.max(0, depth - 1);
                } else {
                    isInString = value == '"';
                    nextLineNumber += value == '\n' ? 1 : 0;
                }
            }
            appendBytes(text.length(), "list element");
        }
        throw new IllegalArgumentException("the list is truncated: its closing bracket is missing");
    }

    private byte @Nullable [] requireEnd() throws IOException {
        if (skipWhitespace()) {
            lineNumber = nextLineNumber;
            throw new IllegalArgumentException("text follows the list's closing bracket; load each list by itself");
        }
        return null;
    }

    /** Returns false at the end of the stream. */
    private boolean skipWhitespace() throws IOException {
        while (hasInput() && " \t\r\n".indexOf(buffer[position]) >= 0) {
            nextLineNumber += buffer[position++] == '\n' ? 1 : 0;
        }
        return hasInput();
    }

    private void appendBytes(int endPosition, String recordName) {
        record.writeRaw(buffer, position, endPosition - position);
        position = endPosition;
        if (record.getSize() > maxRecordBytes) {
            throw new IllegalArgumentException(
                    "%s is too long: bytes>=%d, limit=%d".formatted(recordName, record.getSize(), maxRecordBytes));
        }
    }

    private boolean hasInput() throws IOException {
        if (position == text.length()) {
            position = 0;
            text = new String(buffer, 0, Math.max(0, input.read(buffer)), ISO_8859_1);
            readByteCount += text.length();
        }
        return position < text.length();
    }

    /** Applies to every line, because concatenated files each keep their mark. */
    private static byte[] removeByteOrderMark(byte[] line) {
        int length = BYTE_ORDER_MARK.length;
        boolean hasMark = line.length >= length && Arrays.equals(line, 0, length, BYTE_ORDER_MARK, 0, length);
        return hasMark ? Arrays.copyOfRange(line, length, line.length) : line;
    }
}
