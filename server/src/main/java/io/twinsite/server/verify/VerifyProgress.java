package io.twinsite.server.verify;

import io.twinsite.model.Site;
import io.twinsite.partition.api.LostRecord;
import io.twinsite.protocol.http.VerifyReport;
import io.twinsite.storage.ScanOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Accumulates one verification's findings, and paces its scans. Thread-safe. */
final class VerifyProgress {
    private static final int MAX_NOTE_COUNT = 20;

    private final int partitionCount;
    private final int keysPerSecond;
    private final long startNanos = System.nanoTime();
    private final List<VerifyReport.Difference> differences = new ArrayList<>();
    private final Set<String> notes = new LinkedHashSet<>();
    private long nextScanNanos = startNanos;
    private int verifiedPartitionCount;
    private int replicaCount;
    private long scannedPositionCount;
    private long keyCount;
    private long differenceCount;
    private boolean hasFailed;

    VerifyProgress(int partitionCount, int keysPerSecond) {
        this.partitionCount = partitionCount;
        this.keysPerSecond = keysPerSecond;
    }

    /** Counts a compared range of {@code positionCount} scan positions. */
    synchronized void recordRange(long positionCount, long rangeKeyCount) {
        scannedPositionCount += positionCount;
        keyCount += rangeKeyCount;
    }

    /** Returns how long a thread that has read {@code rangeKeyCount} keys must sleep to stay within the rate limit. */
    synchronized Duration reserveScanTime(long rangeKeyCount) {
        long nowNanos = System.nanoTime();
        long delayNanos =
                Math.max(0, nextScanNanos - nowNanos) + TimeUnit.SECONDS.toNanos(rangeKeyCount) / keysPerSecond;
        nextScanNanos = nowNanos + delayNanos;
        return Duration.ofNanos(delayNanos);
    }

    synchronized void recordPartition(int partitionReplicaCount) {
        verifiedPartitionCount++;
        replicaCount += partitionReplicaCount;
    }

    synchronized void recordDifference(VerifyReport.Difference difference) {
        if (differenceCount++ < VerifyReport.MAX_DIFFERENCES) {
            differences.add(difference);
        }
    }

    /** Records why the verification is incomplete. */
    synchronized void recordFailure(String note) {
        hasFailed = true;
        addNote(note);
    }

    /** Records a document that cannot be compared. The verification continues, but cannot end as identical. */
    synchronized void recordLoss(Site site, int partition, LostRecord lost) {
        addNote("a document at %s is lost: partition=%d, %s"
                .formatted(
                        site.getName(),
                        partition,
                        lost.key() == null ? "position=" + lost.position() : "key=" + lost.key()));
    }

    synchronized boolean hasFailed() {
        return hasFailed;
    }

    private void addNote(String note) {
        if (notes.size() < MAX_NOTE_COUNT) {
            notes.add(note);
        }
    }

    synchronized VerifyReport createFinalReport() {
        if (differenceCount > 0) {
            return createReport(VerifyReport.State.DIFFERENT, 0L);
        }
        return createReport(
                verifiedPartitionCount == partitionCount && notes.isEmpty()
                        ? VerifyReport.State.IDENTICAL
                        : VerifyReport.State.INCOMPLETE,
                0L);
    }

    synchronized VerifyReport createReport(VerifyReport.State state, @Nullable Long backlogCount) {
        return new VerifyReport(
                state,
                backlogCount,
                verifiedPartitionCount,
                partitionCount,
                (double) scannedPositionCount / ScanOrder.END / partitionCount,
                keyCount,
                replicaCount,
                differenceCount,
                state == VerifyReport.State.DIFFERENT ? List.copyOf(differences) : List.of(),
                List.copyOf(notes),
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    }
}
