package io.twinsite.tools.backup;

import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import io.twinsite.model.BodyDecompressor;
import io.twinsite.model.Checksums;
import io.twinsite.model.Content;
import io.twinsite.model.ContentView;
import io.twinsite.protocol.scan.ScanEntry;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Writes a document file: one Zstandard frame that holds {@link #FORMAT_MARKER}, then each {@link ScanEntry} in scan order
 * after its 32-bit length without the body, and then a zero length.
 */
final class DocumentFileWriter implements Closeable {
    /** A file of release 0.3.0 starts with a length instead. */
    static final int FORMAT_MARKER = -2;

    private static final int COMPRESSION_LEVEL = 1;

    /** With compressed bodies, this level takes a third of the time for 3% more bytes. */
    private static final int FAST_COMPRESSION_LEVEL = -5;

    private static final int BUFFER_BYTES = 128 << 10;

    private final MessageDigest digest = Checksums.createSha256();
    private final OutputStream file;
    private @Nullable DataOutputStream stream;
    private final Set<Long> dictionaryIds = new TreeSet<>();
    private @Nullable Long lastDictionaryId;
    private long lastPosition;
    private long entryCount;

    DocumentFileWriter(Path path) throws IOException {
        this.file = new DigestOutputStream(Files.newOutputStream(path), digest);
    }

    static OutputStream compressStream(OutputStream target) throws IOException {
        return compressStream(target, COMPRESSION_LEVEL);
    }

    private static OutputStream compressStream(OutputStream target, int level) throws IOException {
        return new BufferedOutputStream(new ZstdOutputStreamNoFinalizer(target, level).setChecksum(true), BUFFER_BYTES);
    }

    void writeEntry(ScanEntry entry) throws IOException {
        if (entry.getPosition() < lastPosition) {
            throw new IllegalStateException("documents must be in scan order: position=%d, lastPosition=%d"
                    .formatted(entry.getPosition(), lastPosition));
        }
        lastPosition = entry.getPosition();
        ContentView content = entry.getRecord().getContent();
        if (BodyDecompressor.usesDictionary(content.getEncoding())) {
            long id = BodyDecompressor.readDictionaryId(content);
            if (lastDictionaryId == null || id != lastDictionaryId) {
                lastDictionaryId = id;
                dictionaryIds.add(id);
            }
        }
        DataOutputStream output =
                openStream(content.getEncoding() == Content.RAW ? COMPRESSION_LEVEL : FAST_COMPRESSION_LEVEL);
        output.writeInt(ScanEntry.POSITION_BYTES + entry.getRecord().getHeadBytes());
        entry.writeTo(output);
        entryCount++;
    }

    long getEntryCount() {
        return entryCount;
    }

    /** Returns the dictionaries that the written bodies need. */
    Set<Long> getDictionaryIds() {
        return dictionaryIds;
    }

    /** Call it once, after {@link #close}. */
    String computeSha256() {
        return HexFormat.of().formatHex(digest.digest());
    }

    @Override
    public void close() throws IOException {
        try (file;
                var output = openStream(COMPRESSION_LEVEL)) {
            output.writeInt(0);
        }
    }

    /** The first call selects the level. */
    private DataOutputStream openStream(int level) throws IOException {
        if (stream == null) {
            stream = new DataOutputStream(compressStream(file, level));
            stream.writeInt(FORMAT_MARKER);
        }
        return stream;
    }
}
