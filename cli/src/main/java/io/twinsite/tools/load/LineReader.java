package io.twinsite.tools.load;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** Splits a stream at line feeds. Unlike {@code BufferedReader}, it keeps the bytes and bounds a line's length. */
final class LineReader {
    private static final int BUFFER_BYTES = 64 << 10;

    private final InputStream input;
    private final int maxLineBytes;
    private final byte[] buffer = new byte[BUFFER_BYTES];
    private final ByteArrayOutputStream line = new ByteArrayOutputStream();
    private int position;
    private int limit;
    private long readByteCount;

    LineReader(InputStream input, int maxLineBytes) {
        this.input = input;
        this.maxLineBytes = maxLineBytes;
    }

    long getReadByteCount() {
        return readByteCount;
    }

    /** Returns the next line without its line feed, or null at the end of the stream. */
    byte @Nullable [] readLine() throws IOException {
        line.reset();
        while (position < limit || fillBuffer()) {
            int end = position;
            while (end < limit && buffer[end] != '\n') {
                end++;
            }
            line.write(buffer, position, end - position);
            if (line.size() > maxLineBytes) {
                throw new IllegalArgumentException(
                        "line is too long: line_bytes>=%d, limit=%d".formatted(line.size(), maxLineBytes));
            }
            position = end + 1;
            if (end < limit) {
                return line.toByteArray();
            }
        }
        return line.size() == 0 ? null : line.toByteArray();
    }

    private boolean fillBuffer() throws IOException {
        position = 0;
        limit = Math.max(0, input.read(buffer));
        readByteCount += limit;
        return limit > 0;
    }
}
