package io.twinsite.tools.backup;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.RecordView;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.protocol.scan.KnownVersions;
import io.twinsite.protocol.scan.PartitionPage;
import io.twinsite.protocol.scan.RecordPage;
import io.twinsite.protocol.scan.RecordQuery;
import io.twinsite.protocol.scan.ScanEntry;
import io.twinsite.protocol.scan.ScanKey;
import io.twinsite.protocol.scan.ScannedDocument;
import io.twinsite.tools.scan.PartitionScan;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes how a partition differs from a base, which may be empty. The site gets the base's versions, and reads only the
 * documents whose versions differ. So an increment depends neither on tombstones nor on the change feed.
 */
final class IncrementWriter {
    /** The number of versions that go to the site with each request. */
    private static final int WINDOW_COUNT = 8192;

    private final MergingReader base;
    private final DocumentFileWriter output;
    private final ArrayDeque<BaseDocument> window = new ArrayDeque<>();
    private long documentCount;
    private long deletedCount;

    private record BaseDocument(ScanKey scanKey, long timestamp, Site site) {}

    IncrementWriter(MergingReader base, DocumentFileWriter output) {
        this.base = base;
        this.output = output;
    }

    /** Returns the number of live documents that the base and the increment yield together. */
    long getDocumentCount() {
        return documentCount;
    }

    long getDeletedCount() {
        return deletedCount;
    }

    /** Passes the number of documents in each page's range to {@code progressListener}. */
    void writeChanges(PartitionScan scan, LongConsumer progressListener) throws IOException {
        while (scan.hasNextPage()) {
            long previousCount = documentCount;
            RecordQuery query = createQuery();
            RecordPage page = scan.fetchNextPage(query);
            for (ScanEntry entry = scan.readPageEntry(); entry != null; entry = scan.readPageEntry()) {
                while (hasBaseDocument() && compareKeys(window.element(), entry) < 0) {
                    passAbsentDocument(query, page);
                }
                boolean isInBase = !window.isEmpty() && compareKeys(window.element(), entry) == 0;
                writeIfChanged(entry, isInBase ? window.remove() : null);
            }
            while (hasBaseDocument() && window.element().scanKey().position() < page.nextPosition()) {
                passAbsentDocument(query, page);
            }
            progressListener.accept(documentCount - previousCount);
        }
    }

    // A position identifies only a document that does not share it, so the site sends all others.
    private RecordQuery createQuery() throws IOException {
        boolean hasMore = true;
        while (hasMore
                && (window.size() < WINDOW_COUNT || getPosition(window.getFirst()) == getPosition(window.getLast()))) {
            hasMore = readBaseDocument();
        }
        long endPosition = hasMore ? getPosition(window.getLast()) : PartitionPage.END_POSITION;
        var known = new KnownVersions();
        BaseDocument[] documents = window.toArray(BaseDocument[]::new);
        for (int index = 0; index < documents.length; index++) {
            long position = getPosition(documents[index]);
            if (position < endPosition
                    && (index == 0 || getPosition(documents[index - 1]) < position)
                    && (index == documents.length - 1 || getPosition(documents[index + 1]) > position)) {
                known.addVersion(position, documents[index].timestamp(), documents[index].site());
            }
        }
        return new RecordQuery(/* includesTombstones= */ false, known, endPosition, List.of());
    }

    private void writeIfChanged(ScanEntry entry, @Nullable BaseDocument previous) throws IOException {
        RecordView record = entry.getRecord();
        if (record.isDeleted()) {
            if (previous != null) {
                writeTombstone(previous);
            }
            return;
        }
        documentCount++;
        if (previous == null || previous.timestamp() != record.getTimestamp() || previous.site() != record.getSite()) {
            output.writeEntry(entry);
        }
    }

    /** Removes the window's first document, for which {@code page} has no entry. */
    private void passAbsentDocument(RecordQuery query, RecordPage page) throws IOException {
        BaseDocument document = window.remove();
        int index = query.known().findIndex(getPosition(document));
        if (index >= 0 && page.unchangedIndexes().get(index)) {
            documentCount++;
        } else {
            writeTombstone(document);
        }
    }

    private void writeTombstone(BaseDocument document) throws IOException {
        var version = new Version(document.timestamp(), document.site());
        var bytes = new ByteWriter();
        ScanEntry.writeDocument(
                bytes, 0, new ScannedDocument(document.scanKey(), version, version.timestamp(), 0, null));
        output.writeEntry(new ScanEntry().wrap(new ByteReader(bytes.getBuffer(), 0, bytes.getSize())));
        deletedCount++;
    }

    private boolean hasBaseDocument() throws IOException {
        return !window.isEmpty() || readBaseDocument();
    }

    private boolean readBaseDocument() throws IOException {
        ScanEntry entry = base.readEntry();
        if (entry != null) {
            RecordView record = entry.getRecord();
            window.add(new BaseDocument(
                    new ScanKey(entry.getPosition(), record.getKey()), record.getTimestamp(), record.getSite()));
        }
        return entry != null;
    }

    private static long getPosition(BaseDocument document) {
        return document.scanKey().position();
    }

    private static int compareKeys(BaseDocument document, ScanEntry entry) {
        return getPosition(document) == entry.getPosition()
                ? document.scanKey().key().compareTo(entry.getRecord().getKey())
                : Long.compare(getPosition(document), entry.getPosition());
    }
}
