package io.twinsite.tools.backup;

import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import io.twinsite.model.ByteWriter;
import io.twinsite.protocol.scan.ScanKey;
import io.twinsite.protocol.scan.ScannedDocument;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Writes a document file: one Zstandard frame of records in scan order, followed by a zero length. A record is a
 * {@link ScanKey} and the document's state, each after its 32-bit length.
 */
final class DocumentFileWriter implements Closeable {
    private static final int COMPRESSION_LEVEL = 1;
    private static final int BUFFER_BYTES = 64 << 10;

    private final DataOutputStream output;
    private final ByteWriter field = new ByteWriter();
    private @Nullable ScanKey lastKey;

    DocumentFileWriter(Path path) throws IOException {
        this.output = new DataOutputStream(openCompressedFile(path));
    }

    static OutputStream openCompressedFile(Path path) throws IOException {
        return new BufferedOutputStream(
                new ZstdOutputStreamNoFinalizer(Files.newOutputStream(path), COMPRESSION_LEVEL).setChecksum(true),
                BUFFER_BYTES);
    }

    void writeDocument(ScannedDocument document) throws IOException {
        if (lastKey != null && lastKey.compareTo(document.scanKey()) >= 0) {
            throw new IllegalStateException(
                    "documents must be in scan order: key=%s, lastKey=%s".formatted(document.scanKey(), lastKey));
        }
        lastKey = document.scanKey();
        document.scanKey().writeTo(field);
        flushField();
        document.writeState(field);
        flushField();
    }

    @Override
    public void close() throws IOException {
        try (output) {
            output.writeInt(0);
        }
    }

    private void flushField() throws IOException {
        output.writeInt(field.getSize());
        output.write(field.getBuffer(), 0, field.getSize());
        field.clear();
    }
}
