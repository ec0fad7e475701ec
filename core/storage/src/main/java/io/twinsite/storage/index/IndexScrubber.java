package io.twinsite.storage.index;

import static io.twinsite.storage.disk.ParityStripe.STRIPE_BYTES;

import io.twinsite.storage.ScrubTracker;
import java.time.Duration;

/** Compares every index file with its parity once per pass, at a limited rate. Flushes replace a damaged one. */
public final class IndexScrubber implements AutoCloseable {
    private final IndexFiles files;
    private final IndexFileReader reader;
    private final long passIntervalNanos;

    private long checkedFileNumber = IndexFiles.MIGRATION_FILE_NUMBER;
    private long lastFileNumberOfPass;
    private long nextStripeOffset;
    private long nextPassNanos;
    private long nextStepNanos;

    /** The first pass starts one {@code flushInterval} after {@code nowNanos}. */
    public IndexScrubber(IndexFiles files, Duration flushInterval, long nowNanos) {
        this.files = files;
        this.reader = files.openReader();
        this.passIntervalNanos = flushInterval.toNanos() * ScrubTracker.FLUSH_INTERVALS_PER_PASS;
        this.nextStepNanos = nowNanos + flushInterval.toNanos();
    }

    /** Checks at most one stripe, and returns its size. Call it on the thread that deletes the files. */
    public long scrubIfDue(long nowNanos) {
        if (nowNanos < nextStepNanos) {
            return 0;
        }
        if (checkedFileNumber == IndexFiles.MIGRATION_FILE_NUMBER && nextStripeOffset == 0) {
            lastFileNumberOfPass = files.getLastFileNumber();
            nextPassNanos = nowNanos + passIntervalNanos;
        }
        IndexFiles.FileExtent file = files.findNextFile(checkedFileNumber);
        if (file == null || file.fileNumber() > lastFileNumberOfPass) {
            checkedFileNumber = IndexFiles.MIGRATION_FILE_NUMBER;
            nextStripeOffset = 0;
            nextStepNanos = nextPassNanos;
            reader.close();
            return 0;
        }
        // The file of the previous step may have been deleted.
        long offset = file.fileNumber() == checkedFileNumber + 1 ? nextStripeOffset : 0;
        long endOffset = Math.min(file.sizeBytes(), offset + STRIPE_BYTES);
        reader.verifyStripe(file, offset);
        boolean isFileChecked = endOffset == file.sizeBytes();
        checkedFileNumber = isFileChecked ? file.fileNumber() : file.fileNumber() - 1;
        nextStripeOffset = isFileChecked ? 0 : endOffset;
        nextStepNanos = nowNanos + ScrubTracker.getReadNanos(endOffset - offset);
        return endOffset - offset;
    }

    @Override
    public void close() {
        reader.close();
    }
}
