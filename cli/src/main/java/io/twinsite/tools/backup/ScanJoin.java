package io.twinsite.tools.backup;

import io.twinsite.model.RecordView;
import io.twinsite.protocol.scan.RecordQuery;
import io.twinsite.protocol.scan.ScanEntry;
import io.twinsite.tools.scan.PartitionScan;
import org.jspecify.annotations.Nullable;

/** Looks up ascending keys in a scan of a partition's documents and tombstones. */
final class ScanJoin {
    private static final RecordQuery QUERY = RecordQuery.ofAllDocuments(/* includesTombstones= */ true);

    private final PartitionScan scan;
    private @Nullable ScanEntry current;
    private boolean isCurrentMatched;
    private long extraCount;

    ScanJoin(PartitionScan scan) {
        this.scan = scan;
        this.current = scan.readEntry(QUERY);
    }

    /** Returns the number of passed live documents that matched no key. */
    long getExtraCount() {
        return extraCount;
    }

    /**
     * Passes the site's documents before {@code target}, or all if it is null, and returns the one with that key. The result
     * is valid until the next call.
     */
    @Nullable
    RecordView advanceScan(@Nullable ScanEntry target) {
        while (current != null) {
            int order = target == null ? -1 : current.compareTo(target);
            if (order >= 0) {
                isCurrentMatched = order == 0;
                return isCurrentMatched ? current.getRecord() : null;
            }
            if (!isCurrentMatched && !current.getRecord().isDeleted()) {
                extraCount++;
            }
            isCurrentMatched = false;
            current = scan.readEntry(QUERY);
        }
        return null;
    }
}
