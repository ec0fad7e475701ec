package io.twinsite.recovery.resync;

import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.partition.api.LostRecord;
import io.twinsite.partition.api.ScanPage;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.scheduler.WorkQueue;
import io.twinsite.storage.PendingLoads;
import io.twinsite.storage.ScanOrder;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Visits a partition's keys page by page. The position is replicated, so the next leader continues the scan. */
final class DocumentScan {
    private static final int PAGE_DOCUMENTS = 128;
    private static final int PAGE_BYTES = 256 << 10;

    private final LeaderState state;
    private final PendingLoads loads = new PendingLoads();

    /** The position after a page that {@link #visitUnconfirmedPage} has visited. */
    private @Nullable Long unconfirmedPosition;

    DocumentScan(LeaderState state) {
        this.state = state;
    }

    void restart() {
        unconfirmedPosition = null;
        state.setValue(HeaderField.MERGE_SCAN_POSITION, ScanOrder.START);
    }

    /** Passes the next page's keys, with their newest metadata, to {@code visitor}; returns whether more follow. */
    boolean visitPage(WorkQueue queue, BiConsumer<Key, DocumentMetadata> visitor) {
        visitUnconfirmedPage(queue, visitor);
        return confirmPage();
    }

    /** As {@link #visitPage}, but the next leader repeats the page until {@link #confirmPage}. */
    void visitUnconfirmedPage(WorkQueue queue, BiConsumer<Key, DocumentMetadata> visitor) {
        long position = state.getValue(HeaderField.MERGE_SCAN_POSITION);
        var documents = state.getCommitted().getStorage().getDocuments();
        ScanPage page = loads.tryRead(
                state.getContext().getStorage(),
                () -> state.getCommitted()
                        .getLostDocuments()
                        .readPage(
                                PAGE_DOCUMENTS,
                                /* awaitsPossibleCopy= */ true,
                                count -> documents.scanDocuments(position, count, PAGE_BYTES)));
        if (page == null) {
            return;
        }
        queue.consumeScanBudget();
        for (Document document : page.documents()) {
            queue.consumeBudget(document.content().getSizeBytes());
            visitKey(document.key(), visitor);
        }
        // Only a write can end the loss of metadata, and the stream delivers that.
        for (LostRecord lost : page.lostRecords()) {
            if (lost.hasMetadata() && lost.key() != null) {
                visitKey(lost.key(), visitor);
            }
        }
        unconfirmedPosition = page.nextPosition();
    }

    boolean hasUnconfirmedPage() {
        return unconfirmedPosition != null;
    }

    /** Advances the replicated position past the unconfirmed page, if there is one; returns whether more pages follow. */
    boolean confirmPage() {
        if (unconfirmedPosition == null) {
            return true;
        }
        boolean hasMore = unconfirmedPosition != ScanOrder.END;
        state.setValue(HeaderField.MERGE_SCAN_POSITION, hasMore ? unconfirmedPosition : ScanOrder.START);
        unconfirmedPosition = null;
        return hasMore;
    }

    private void visitKey(Key key, BiConsumer<Key, DocumentMetadata> visitor) {
        DocumentMetadata metadata = state.getMetadata(key);
        if (metadata != null) {
            visitor.accept(key, metadata);
        }
    }
}
