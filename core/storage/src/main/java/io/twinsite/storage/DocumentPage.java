package io.twinsite.storage;

import io.twinsite.model.Document;
import java.util.List;

/**
 * One page of a document scan.
 *
 * @param documents all documents from the requested position up to {@code nextPosition}, in {@link ScanOrder}
 * @param nextPosition where the scan resumes, on this or any other replica; {@link ScanOrder#END} after the last page
 */
public record DocumentPage(List<Document> documents, long nextPosition) {
    public boolean isLast() {
        return nextPosition == ScanOrder.END;
    }
}
