package io.twinsite.storage.logstructured;

import io.twinsite.model.Document;
import io.twinsite.model.MetadataView;
import io.twinsite.storage.ReadScope;
import io.twinsite.storage.RecordVisitor;
import io.twinsite.storage.ScanOrder;
import io.twinsite.storage.index.IndexEntry;
import io.twinsite.storage.index.PartitionIndex;
import io.twinsite.storage.segment.SegmentTable;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Passes one partition's documents to a {@link RecordVisitor} in scan order, as views of their verified records. */
final class RecordScanner {
    private static final int ENTRIES_PER_STEP = 128;
    private static final int LOOKAHEAD_ENTRY_COUNT = 2048;

    private final PartitionIndex index;
    private final DocumentReader reader;
    private final DocumentLoader loader;
    private final Readahead readahead;
    private final MetadataView cached = new MetadataView();
    private final MetadataView metadata = new MetadataView();

    RecordScanner(PartitionIndex index, DocumentReader reader, DocumentLoader loader, SegmentTable segments) {
        this.index = index;
        this.reader = reader;
        this.loader = loader;
        this.readahead = new Readahead(index, segments);
    }

    /** See {@link io.twinsite.storage.DocumentTable#visitRecords}. */
    long visitRecords(long fromPosition, RecordVisitor visitor) {
        List<IndexEntry> entries = index.listEntries(fromPosition, ENTRIES_PER_STEP);
        boolean hasProgressed = false;
        while (!entries.isEmpty()) {
            for (int start = 0, end; start < entries.size(); start = end) {
                IndexEntry first = entries.get(start);
                end = start + 1;
                while (end < entries.size() && entries.get(end).position() == first.position()) {
                    end++;
                }
                if (visitor.endsBefore(first.position())) {
                    return first.position();
                }
                if (end > start + 1) {
                    visitCollidingEntries(entries.subList(start, end), visitor);
                } else if (canSkip(first, visitor)) {
                    visitor.skipDocument(first.position(), cached);
                } else {
                    if (loader.needsLoad(first, /* includesContent= */ true)) {
                        CompletableFuture<?> load = loadWindow(first, visitor);
                        if (hasProgressed) {
                            return first.position();
                        }
                        ReadScope.throwIfRunning(load);
                    }
                    reader.visitRecord(first, metadata, visitor);
                }
                hasProgressed = true;
            }
            entries = index.listEntries(entries.getLast().position() + 1, ENTRIES_PER_STEP);
        }
        return ScanOrder.END;
    }

    // A readahead window would also read the documents that the visitor skips.
    private CompletableFuture<?> loadWindow(IndexEntry first, RecordVisitor visitor) {
        if (!visitor.isIncremental()) {
            return loader.loadWindow(first, /* includesContent= */ true, readahead);
        }
        return loader.loadEntries(
                first,
                () -> index.listEntries(first.position(), LOOKAHEAD_ENTRY_COUNT).stream()
                        .takeWhile(entry -> !visitor.endsBefore(entry.position()))
                        .filter(entry -> !canSkip(entry, visitor))
                        .toList());
    }

    private boolean canSkip(IndexEntry entry, RecordVisitor visitor) {
        return index.tryReadVersionState(entry.position(), entry.fingerprint(), cached)
                && visitor.canSkipDocument(
                        entry.position(), cached, index.getExpiryMillis(entry.position(), entry.fingerprint()));
    }

    private void visitCollidingEntries(List<IndexEntry> entries, RecordVisitor visitor) {
        entries.forEach(entry -> loader.requireEntry(entry, /* includesContent= */ true));
        entries.stream()
                .map(entry -> reader.readDocument(reader.readKey(entry), entry, /* includesContent= */ true))
                .sorted(Comparator.comparing(Document::key))
                .forEach(visitor::visitDocument);
    }
}
