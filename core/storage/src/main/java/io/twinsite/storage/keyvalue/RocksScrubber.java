package io.twinsite.storage.keyvalue;

import io.twinsite.storage.EngineClock;
import io.twinsite.storage.ScrubProgress;
import io.twinsite.storage.ScrubTracker;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** Verifies the checksums of a database's files in passes, one file per step. One thread may run the steps. */
final class RocksScrubber {
    private static final long BYTES_PER_SECOND = 8 << 20;
    private static final long PASS_INTERVAL_NANOS = Duration.ofHours(6).toNanos();
    private static final String FILE_NAME_PATTERN = "[0-9]+\\.(blob|log)|MANIFEST-[0-9]+";

    private final Path directory;
    private final Supplier<List<File>> tableFileLister;
    private final Consumer<String> damageListener;
    private final ScrubTracker tracker = new ScrubTracker(EngineClock.SYSTEM);
    private final Queue<File> remainingFiles = new ArrayDeque<>();
    private long passBytes;
    private long checkedPassBytes;

    /** {@code tableFileLister} omits the table files that are being written, which look damaged. */
    RocksScrubber(Path directory, Supplier<List<File>> tableFileLister, Consumer<String> damageListener) {
        this.tableFileLister = tableFileLister;
        this.directory = directory;
        this.damageListener = damageListener;
    }

    ScrubProgress getProgress() {
        return tracker.getProgress();
    }

    /** Makes the next step begin a pass. */
    void abandonPass() {
        remainingFiles.clear();
    }

    /** Verifies one file, and returns the nanoseconds to wait before the next. */
    long verifyNextFile() {
        if (remainingFiles.isEmpty()) {
            File[] files = directory.toFile().listFiles((_, name) -> name.matches(FILE_NAME_PATTERN));
            remainingFiles.addAll(Arrays.asList(Objects.requireNonNullElse(files, new File[0])));
            remainingFiles.addAll(tableFileLister.get());
            passBytes = remainingFiles.stream().mapToLong(File::length).sum();
            checkedPassBytes = 0;
        }
        File file = remainingFiles.poll();
        long sizeBytes = file == null ? 0 : file.length();
        // An obsolete file is renamed and then truncated, which may happen during the read.
        if (file != null && !isIntact(file.toPath()) && file.exists()) {
            damageListener.accept("the scrub found a damaged file: file=" + file);
        }
        checkedPassBytes += sizeBytes;
        tracker.recordStep(sizeBytes, (double) checkedPassBytes / Math.max(1, passBytes));
        if (remainingFiles.isEmpty()) {
            tracker.completePass();
            return PASS_INTERVAL_NANOS;
        }
        return TimeUnit.SECONDS.toNanos(sizeBytes) / BYTES_PER_SECOND;
    }

    private boolean isIntact(Path file) {
        try {
            if (file.toString().endsWith(".sst")) {
                return TableBlocks.readCorrected(directory, () -> {
                    verifyTableFile(file);
                    return true;
                });
            }
            return file.toString().endsWith(".blob")
                    ? new RocksBlobFile(file).tryCorrectRecords()
                    : new RocksLogFile(file).isIntact(true);
        } catch (RocksDBException | IOException exception) {
            return !RocksStore.isDamage(exception);
        }
    }

    private static void verifyTableFile(Path file) throws RocksDBException {
        try (var options = new Options();
                var reader = new SstFileReader(options)) {
            reader.open(file.toString());
            reader.verifyChecksum();
        }
    }
}
