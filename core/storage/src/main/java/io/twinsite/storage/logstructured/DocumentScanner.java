package io.twinsite.storage.logstructured;

import io.twinsite.storage.DocumentPage;
import io.twinsite.storage.ReadScope;
import io.twinsite.storage.ScanOrder;
import io.twinsite.storage.engine.PageBuilder;
import io.twinsite.storage.index.IndexEntry;
import io.twinsite.storage.index.PartitionIndex;
import io.twinsite.storage.segment.SegmentTable;
import java.util.List;

/** Reads pages of documents. A non-blocking read ends its page at a record that is not in memory, and loads from there. */
final class DocumentScanner {
    private static final int ENTRIES_PER_STEP = 64;

    private final PartitionIndex index;
    private final DocumentReader reader;
    private final DocumentLoader loader;
    private final Readahead readahead;

    DocumentScanner(PartitionIndex index, DocumentReader reader, DocumentLoader loader, SegmentTable segments) {
        this.index = index;
        this.reader = reader;
        this.loader = loader;
        this.readahead = new Readahead(index, segments);
    }

    DocumentPage scanPage(long fromPosition, int maxCount, int maxBytes, boolean includesContent) {
        var page = new PageBuilder(maxCount, maxBytes);
        List<IndexEntry> entries = index.listEntries(fromPosition, ENTRIES_PER_STEP);
        while (!entries.isEmpty()) {
            for (IndexEntry entry : entries) {

                if (page.isFullBefore(entry.position())) {

                    return page.buildPage(entry.position());
                }
                if (maxCount == 1) {
                    // This is a lookup, which no further page follows.
                    loader.requireEntry(entry, includesContent);
                } else if (loader.needsLoad(entry, includesContent)) {
                    var load = loader.loadWindow(entry, includesContent, readahead);
                    if (page.canEndBefore(entry.position())) {
                        return page.buildPage(entry.position());
                    }
                    ReadScope.throwIfRunning(load);
                }
                page.addDocument(entry.position(), reader.readDocument(reader.readKey(entry), entry, includesContent));
            }
            entries = index.listEntries(entries.getLast().position() + 1, ENTRIES_PER_STEP);
        }
        return page.buildPage(ScanOrder.END);
    }
}
