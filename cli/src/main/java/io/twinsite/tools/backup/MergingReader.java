package io.twinsite.tools.backup;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.protocol.scan.ScanEntry;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Merges document files into their live documents in scan order. Holds one head per file, and one body. */
final class MergingReader implements Closeable {
    private final List<DocumentFileReader> readers = new ArrayList<>();
    private final PriorityQueue<Input> inputs = new PriorityQueue<>();
    private final ByteWriter entryBytes = new ByteWriter();
    private final ByteReader entryReader = new ByteReader(new byte[0]);
    private final ScanEntry entry = new ScanEntry();

    private record Input(DocumentFileReader reader, int fileIndex) implements Comparable<Input> {
        @Override
        public int compareTo(Input other) {
            int order = reader.getHead().compareTo(other.reader.getHead());
            return order != 0 ? order : Integer.compare(other.fileIndex, fileIndex);
        }
    }

    /** A later one of {@code files} overrides an earlier one. The caller has verified their checksums. */
    MergingReader(BackupDirectory directory, List<BackupFile> files) throws IOException {
        try {
            for (BackupFile file : files) {
                readers.add(new DocumentFileReader(directory.getPath(file)));
                advanceInput(new Input(readers.getLast(), readers.size()));
            }
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    /** Returns null after the last document. The result is valid until the next call. */
    @Nullable
    ScanEntry readEntry() throws IOException {
        while (!inputs.isEmpty()) {
            Input newest = inputs.remove();
            entryBytes.clear();
            newest.reader().readEntry(entryBytes);
            entryReader.wrap(entryBytes.getBuffer(), 0, entryBytes.getSize());
            entry.wrap(entryReader);
            advanceInput(newest);
            while (!inputs.isEmpty() && inputs.element().reader().getHead().compareTo(entry) == 0) {
                Input older = inputs.remove();
                older.reader().skipEntry();
                advanceInput(older);
            }
            if (!entry.getRecord().isDeleted()) {
                return entry;
            }
        }
        return null;
    }

    @Override
    public void close() throws IOException {
        for (DocumentFileReader reader : readers) {
            reader.close();
        }
    }

    private void advanceInput(Input input) throws IOException {
        if (input.reader().readHead()) {
            inputs.add(input);
        }
    }
}
