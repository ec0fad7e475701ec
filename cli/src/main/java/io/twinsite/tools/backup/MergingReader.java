package io.twinsite.tools.backup;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import io.twinsite.model.ByteReader;
import io.twinsite.protocol.scan.ScanKey;
import io.twinsite.protocol.scan.ScannedDocument;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Merges document files into their live documents in scan order. Holds one key per file, and one body. */
final class MergingReader implements Closeable {
    private final List<DataInputStream> inputs = new ArrayList<>();
    private final PriorityQueue<NextRecord> nextRecords = new PriorityQueue<>(
            Comparator.comparing(NextRecord::scanKey).thenComparingInt(record -> -record.fileIndex()));

    private record NextRecord(ScanKey scanKey, int fileIndex) {}

    /** A later one of {@code files} overrides an earlier one. The caller has verified their checksums. */
    MergingReader(BackupDirectory directory, List<BackupFile> files) throws IOException {
        try {
            for (BackupFile file : files) {
                inputs.add(new DataInputStream(new BufferedInputStream(
                        new ZstdInputStreamNoFinalizer(new ReopeningInputStream(directory.getPath(file))))));
                readNextKey(inputs.size() - 1);
            }
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    /** Returns null after the last document. */
    @Nullable
    ScannedDocument readDocument() throws IOException {
        while (!nextRecords.isEmpty()) {
            ScannedDocument newest = readRecord();
            while (!nextRecords.isEmpty() && nextRecords.element().scanKey().equals(newest.scanKey())) {
                var _ = readRecord();
            }
            if (newest.content() != null) {
                return newest;
            }
        }
        return null;
    }

    @Override
    public void close() throws IOException {
        for (DataInputStream input : inputs) {
            input.close();
        }
    }

    private ScannedDocument readRecord() throws IOException {
        NextRecord record = nextRecords.remove();
        var document = ScannedDocument.readState(record.scanKey(), readField(record.fileIndex()));
        readNextKey(record.fileIndex());
        return document;
    }

    private void readNextKey(int fileIndex) throws IOException {
        ByteReader field = readField(fileIndex);
        if (field.hasRemaining()) {
            nextRecords.add(new NextRecord(ScanKey.readFrom(field), fileIndex));
        }
    }

    private ByteReader readField(int fileIndex) throws IOException {
        DataInputStream input = inputs.get(fileIndex);
        byte[] bytes = new byte[input.readInt()];
        input.readFully(bytes);
        return new ByteReader(bytes);
    }
}
