package io.twinsite.tools.backup;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Version;
import io.twinsite.protocol.scan.ScanEntry;
import io.twinsite.protocol.scan.ScanKey;
import io.twinsite.protocol.scan.ScannedDocument;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Reads the file of a {@link DocumentFileWriter}, or of release 0.3.0: a {@link ScanKey} and the state of a {@link
 * ScannedDocument}, each after its length. Holds only the next document's head.
 */
final class DocumentFileReader implements Closeable {
    private static final int BUFFER_BYTES = 32 << 10;

    private final DataInputStream input;
    private final boolean isReleasedFormat;
    private final ByteWriter headBytes = new ByteWriter();
    private final ScanEntry head = new ScanEntry();

    DocumentFileReader(Path path) throws IOException {
        this.input = new DataInputStream(
                new BufferedInputStream(new ZstdInputStreamNoFinalizer(new ReopeningInputStream(path)), BUFFER_BYTES));
        try {
            input.mark(Integer.BYTES);
            this.isReleasedFormat = input.readInt() != DocumentFileWriter.FORMAT_MARKER;
        } catch (IOException e) {
            input.close();
            throw e;
        }
        if (isReleasedFormat) {
            input.reset();
        }
    }

    /** Reads the next document's head, or returns false at the end of the file. */
    boolean readHead() throws IOException {
        int length = input.readInt();
        if (length == 0) {
            return false;
        }
        headBytes.clear();
        appendInput(headBytes, length);
        if (isReleasedFormat) {
            ScanKey key = ScanKey.readFrom(new ByteReader(headBytes.getBuffer(), 0, length));
            headBytes.clear();
            ScanEntry.writeDocument(headBytes, 0, new ScannedDocument(key, Version.NONE, 0, 0, null));
        }
        head.wrapHead(headBytes.getBuffer(), headBytes.getSize());
        return true;
    }

    /** Only its position and key are meaningful. */
    ScanEntry getHead() {
        return head;
    }

    /** Appends the {@link ScanEntry} whose head was read last. */
    void readEntry(ByteWriter output) throws IOException {
        if (isReleasedFormat) {
            var key = new ScanKey(head.getPosition(), head.getRecord().getKey());
            var state = new ByteWriter();
            appendInput(state, input.readInt());
            ScanEntry.writeDocument(
                    output, 0, ScannedDocument.readState(key, new ByteReader(state.getBuffer(), 0, state.getSize())));
        } else {
            output.writeRaw(headBytes.getBuffer(), 0, headBytes.getSize());
            appendInput(output, head.getRecord().getBodyBytes());
        }
    }

    /** Passes the document whose head was read last. */
    void skipEntry() throws IOException {
        input.skipNBytes(isReleasedFormat ? input.readInt() : head.getRecord().getBodyBytes());
    }

    @Override
    public void close() throws IOException {
        input.close();
    }

    private void appendInput(ByteWriter output, int length) throws IOException {
        int offset = output.skipBytes(length);
        input.readFully(output.getBuffer(), offset, length);
    }
}
