package io.twinsite.partition.recovery;

import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.shard.BackgroundQueue;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.storage.DocumentPage;
import io.twinsite.storage.PendingLoads;
import io.twinsite.storage.ScanOrder;
import java.util.function.BiConsumer;

/** Visits a partition's keys page by page. The position is replicated, so the next leader continues the scan. */
final class DocumentScan {
    private static final int PAGE_DOCUMENTS = 128;
    private static final int PAGE_BYTES = 256 << 10;

    private final LeaderState state;
    private final PendingLoads loads = new PendingLoads();

    DocumentScan(LeaderState state) {
        this.state = state;
    }

    void restart() {
        state.setValue(HeaderField.MERGE_SCAN_POSITION, ScanOrder.START);
    }

    /** Passes the next page's keys, with their newest metadata, to {@code visitor}; returns whether more follow. */
    boolean visitPage(BackgroundQueue queue, BiConsumer<Key, DocumentMetadata> visitor) {
        long position = state.getValue(HeaderField.MERGE_SCAN_POSITION);
        var documents = state.getCommitted().getStorage().getDocuments();
        DocumentPage page = loads.tryRead(
                state.getContext().getStorage(), () -> documents.scanDocuments(position, PAGE_DOCUMENTS, PAGE_BYTES));
        if (page == null) {
            return true;
        }
        queue.consumeScanBudget();
        for (Document document : page.documents()) {
            queue.consumeBudget(document.content().getSizeBytes());
            DocumentMetadata metadata = state.getMetadata(document.key());
            if (metadata != null) {
                visitor.accept(document.key(), metadata);
            }
        }
        state.setValue(HeaderField.MERGE_SCAN_POSITION, page.isLast() ? ScanOrder.START : page.nextPosition());
        return !page.isLast();
    }
}
