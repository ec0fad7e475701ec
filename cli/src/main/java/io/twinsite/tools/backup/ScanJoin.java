package io.twinsite.tools.backup;

import io.twinsite.protocol.scan.ScanKey;
import io.twinsite.protocol.scan.ScannedDocument;
import io.twinsite.tools.scan.PartitionScan;
import org.jspecify.annotations.Nullable;

/** Looks up ascending keys in a scan. */
final class ScanJoin {
    private final PartitionScan scan;
    private @Nullable ScannedDocument nextCurrent;
    private long extraCount;

    ScanJoin(PartitionScan scan) {
        this.scan = scan;
        this.nextCurrent = scan.readDocument();
    }

    /** Returns the number of passed live documents that matched no key. */
    long getExtraCount() {
        return extraCount;
    }

    /** Passes the site's documents up to {@code scanKey}, or all if it is null, and returns the one with that key. */
    @Nullable
    ScannedDocument advanceScan(@Nullable ScanKey scanKey) {
        while (nextCurrent != null && (scanKey == null || nextCurrent.scanKey().compareTo(scanKey) <= 0)) {
            ScannedDocument current = nextCurrent;
            nextCurrent = scan.readDocument();
            if (current.scanKey().equals(scanKey)) {
                return current;
            }
            if (current.content() != null) {
                extraCount++;
            }
        }
        return null;
    }
}
