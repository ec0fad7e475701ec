package io.twinsite.storage.logstructured;

import io.twinsite.storage.DocumentPage;
import io.twinsite.storage.ScanOrder;
import io.twinsite.storage.engine.PageBuilder;
import io.twinsite.storage.index.IndexEntry;
import io.twinsite.storage.index.IndexView;
import io.twinsite.storage.segment.Location;
import io.twinsite.storage.segment.Prefetcher;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Reads pages of documents. Scan order is random on disk, so a page ends early once it has waited for a few reads, and
 * the records that follow are loaded in the background.
 */
final class DocumentScanner {
    private static final int ENTRIES_PER_STEP = 64;
    private static final int MAX_COLD_READS_PER_PAGE = 4;
    private static final int READAHEAD_ENTRY_COUNT = 256;

    private final IndexView index;
    private final DocumentReader reader;
    private final Prefetcher prefetcher;
    private final Set<Long> excludedFingerprints = new HashSet<>();
    private long readaheadStartPosition;
    private long readaheadEndPosition;

    DocumentScanner(IndexView index, DocumentReader reader, Prefetcher prefetcher) {
        this.index = index;
        this.reader = reader;
        this.prefetcher = prefetcher;
    }

    void excludeDocument(long fingerprint) {
        excludedFingerprints.add(fingerprint);
    }

    DocumentPage scanPage(long fromPosition, PageBuilder page, boolean includesContent) {
        int coldReadCount = 0;
        List<IndexEntry> entries = index.listEntries(fromPosition, ENTRIES_PER_STEP);
        while (!entries.isEmpty()) {
            for (IndexEntry entry : entries) {
                if (!excludedFingerprints.isEmpty() && excludedFingerprints.contains(entry.fingerprint())) {
                    continue;
                }
                if (page.isFullBefore(entry.position())) {
                    if (coldReadCount > 0 || wasReadAhead(entry)) {
                        readAhead(entry.position(), includesContent);
                    }
                    return page.buildPage(entry.position());
                }
                if (prefetcher.loadRecords(entry.metadataLocation(), getContentLocation(entry, includesContent))
                        && ++coldReadCount == MAX_COLD_READS_PER_PAGE) {
                    page.markFull();
                }
                page.addDocument(entry.position(), reader.readDocument(reader.readKey(entry), entry, includesContent));
            }
            entries = index.listEntries(entries.getLast().position() + 1, ENTRIES_PER_STEP);
        }
        return page.buildPage(ScanOrder.END);
    }

    private void readAhead(long fromPosition, boolean includesContent) {
        List<IndexEntry> entries = index.listEntries(fromPosition, READAHEAD_ENTRY_COUNT);
        for (IndexEntry entry : entries) {
            if (!wasReadAhead(entry)) {
                prefetcher.prefetchRecords(
                        entry.metadataLocation(), getContentLocation(entry, includesContent), () -> {});
            }
        }
        readaheadStartPosition = fromPosition;
        readaheadEndPosition = entries.getLast().position() + 1;
    }

    private boolean wasReadAhead(IndexEntry entry) {
        return entry.position() >= readaheadStartPosition && entry.position() < readaheadEndPosition;
    }

    private static long getContentLocation(IndexEntry entry, boolean includesContent) {
        return includesContent ? entry.contentLocation() : Location.NONE;
    }
}
