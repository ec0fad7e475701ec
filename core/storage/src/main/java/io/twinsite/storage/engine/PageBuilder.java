package io.twinsite.storage.engine;

import io.twinsite.model.Document;
import io.twinsite.storage.DocumentPage;
import io.twinsite.storage.ScanOrder;
import java.util.ArrayList;
import java.util.List;

/** Collects one page of a scan, and ends it only between two positions. */
public final class PageBuilder {
    private static final int FIXED_METADATA_BYTES = 32;

    private final List<Document> documents = new ArrayList<>();
    private int maxCount;
    private final int maxBytes;
    private long byteCount;
    private long lastPosition;

    public PageBuilder(int maxCount, int maxBytes) {
        this.maxCount = maxCount;
        this.maxBytes = maxBytes;
    }

    /** Returns whether a document at {@code position} belongs to the next page. */
    public boolean isFullBefore(long position) {
        return canEndBefore(position) && (documents.size() >= maxCount || byteCount >= maxBytes);
    }

    /** Returns whether the page is not empty and holds no document at {@code position}. */
    public boolean canEndBefore(long position) {
        return !documents.isEmpty() && position != lastPosition;
    }

    /** Adds a document. Positions must not decrease; documents that share one may come in any order. */
    public void addDocument(long position, Document document) {
        int index = documents.size();
        while (position == lastPosition
                && index > 0
                && ScanOrder.KEY_COMPARATOR.compare(documents.get(index - 1).key(), document.key()) > 0) {
            index--;
        }
        documents.add(index, document);
        lastPosition = position;
        byteCount += FIXED_METADATA_BYTES
                + document.key().getBytes().length
                + document.metadata().localAttributes().getSizeBytes()
                + document.content().getSizeBytes();
    }

    public DocumentPage buildPage(long nextPosition) {
        return new DocumentPage(documents, nextPosition);
    }
}
