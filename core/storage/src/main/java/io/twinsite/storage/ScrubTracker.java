package io.twinsite.storage;

import io.twinsite.files.ChecksummedFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts the steps of one scrub, and keeps its position and its unverified time across restarts. Thread-safe. */
public final class ScrubTracker {
    /** The time from one pass of the engine's files to the next: one day at the default flush interval. */
    public static final int FLUSH_INTERVALS_PER_PASS = 8640;

    private static final long BYTES_PER_SECOND = 16 << 20;
    private static final Logger LOGGER = LoggerFactory.getLogger(ScrubTracker.class);
    private static final Pattern FILE_CONTENT =
            Pattern.compile("version=1 position=([0-9]{1,18}) unverified_seconds=([0-9]{1,9})");
    private static final long SAVE_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

    private final EngineClock clock;
    private final @Nullable Path file;
    private long savedPosition;
    private long nextSaveNanos;
    private long completedPassCount;
    private double passFraction;
    private long checkedBytes;
    private long lastPassEndNanos;

    public ScrubTracker(EngineClock clock) {
        this(clock, null);
    }

    /** Continues from {@code file}, unless that is null, missing or damaged. */
    public ScrubTracker(EngineClock clock, @Nullable Path file) {
        this.clock = clock;
        this.file = file;
        this.lastPassEndNanos = clock.getNanos();
        this.nextSaveNanos = lastPassEndNanos;
        var content = FILE_CONTENT.matcher(
                file == null ? "" : ChecksummedFiles.readText(file).orElse(""));
        if (content.matches()) {
            savedPosition = Long.parseLong(content.group(1));
            lastPassEndNanos -=
                    Duration.ofSeconds(Long.parseLong(content.group(2))).toNanos();
        }
    }

    /** Returns the time for which a scrub of the engine's files waits after reading {@code byteCount} bytes. */
    public static long getReadNanos(long byteCount) {
        return Duration.ofSeconds(byteCount).dividedBy(BYTES_PER_SECOND).toNanos();
    }

    /** Returns the file number at which the last run's pass stopped, or 0. Later calls return 0. */
    public synchronized long takeSavedPosition() {
        long position = savedPosition;
        savedPosition = 0;
        return position;
    }

    /** Records that the pass has checked the files with numbers below {@code position}. Only the scrub's thread may call it. */
    public void recordPosition(long position) {
        if (file != null && clock.getNanos() - nextSaveNanos >= 0) {
            saveProgress(position);
        }
    }

    public synchronized void recordStep(long stepBytes, double newPassFraction) {
        checkedBytes += stepBytes;
        passFraction = Math.clamp(newPassFraction, 0, 1);
    }

    public void completePass() {
        synchronized (this) {
            completedPassCount++;
            passFraction = 1;
            lastPassEndNanos = clock.getNanos();
        }
        saveProgress(0);
    }

    public synchronized ScrubProgress getProgress() {
        return new ScrubProgress(
                completedPassCount, passFraction, checkedBytes, Duration.ofNanos(clock.getNanos() - lastPassEndNanos));
    }

    // It holds no lock, because a status request must not wait for the disk.
    private void saveProgress(long position) {
        if (file == null) {
            return;
        }
        nextSaveNanos = clock.getNanos() + SAVE_INTERVAL_NANOS;
        try {
            ChecksummedFiles.writeText(
                    file,
                    "version=1 position=" + position + " unverified_seconds="
                            + getProgress().unverifiedTime().toSeconds());
        } catch (IOException exception) {
            LOGGER.warn("cannot save the progress of a scrub: file={}, cause={}", file, exception.toString());
        }
    }
}
