package io.twinsite.server.verify;

import io.twinsite.server.gateway.Blocking;
import io.twinsite.storage.ScanOrder;

/** Reports one partition's progress, and counts each key once although a comparison may read it again. Thread-safe. */
final class PartitionProgress {
    private final VerifyProgress progress;
    private long positionCount;
    private long keyCount;

    PartitionProgress(VerifyProgress progress) {
        this.progress = progress;
    }

    /** Reports that a scan has passed {@code scannedPositionCount} positions with {@code scannedKeyCount} keys. */
    synchronized void advanceTo(long scannedPositionCount, long scannedKeyCount) {
        if (scannedPositionCount > positionCount) {
            progress.recordRange(scannedPositionCount - positionCount, scannedKeyCount - keyCount);
            positionCount = scannedPositionCount;
            keyCount = scannedKeyCount;
        }
    }

    void finishScan(long scannedKeyCount) {
        advanceTo(ScanOrder.END, scannedKeyCount);
    }

    void waitForRateLimit(long readKeyCount) {
        Blocking.sleepFor(progress.reserveScanTime(readKeyCount));
    }
}
