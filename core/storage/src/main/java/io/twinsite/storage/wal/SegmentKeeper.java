package io.twinsite.storage.wal;

import java.io.IOException;

/** Refers to bytes in the log's files, and keeps a file for as long as it does. Any thread may call it. */
public interface SegmentKeeper {
    /** Returns a positive ID that no reference has. */
    int allocateSegmentId();

    /** Announces a file that has its full size, before its first entry is written. */
    void addFile(LogFile file) throws IOException;

    /** Ends the log's use of {@code file}. The keeper calls {@link SharedFiles#releaseFile}, now or later. */
    void retireFile(LogFile file);

    void onFileDamaged(LogFile file);

    /** Returns the size of what the keeper refers to in {@code file}. */
    long getLiveBytes(LogFile file);
}
