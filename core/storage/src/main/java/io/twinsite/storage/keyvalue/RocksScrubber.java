package io.twinsite.storage.keyvalue;

import io.twinsite.storage.EngineClock;
import io.twinsite.storage.ScrubProgress;
import io.twinsite.storage.ScrubTracker;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** Verifies a database's files in passes, one file per step, and maintains their parity. One thread may run the steps. */
final class RocksScrubber {
    private static final long BYTES_PER_SECOND = 8 << 20;
    private static final long PASS_INTERVAL_NANOS = Duration.ofHours(6).toNanos();

    private final Path directory;
    private final Supplier<List<Path>> immutableFileLister;
    private final Consumer<String> damageListener;
    private final ScrubTracker tracker;
    private final Queue<File> remainingFiles = new ArrayDeque<>();
    private final Set<Path> protectedFiles = new HashSet<>();
    private long passBytes;
    private long checkedPassBytes;
    private boolean isPassResumed;

    RocksScrubber(Path directory, Supplier<List<Path>> immutableFileLister, Consumer<String> damageListener) {
        this.immutableFileLister = immutableFileLister;
        this.directory = directory;
        this.tracker =
                new ScrubTracker(EngineClock.SYSTEM, directory.resolveSibling(directory.getFileName() + ".scrub"));
        this.damageListener = damageListener;
    }

    ScrubProgress getProgress() {
        return tracker.getProgress();
    }

    /** Makes the next step begin a pass. */
    void abandonPass() {
        remainingFiles.clear();
        protectedFiles.clear();
    }

    /** Verifies one table or blob file that lacks parity, and writes that. Returns false if there is none. */
    boolean protectNextFile() {
        List<Path> liveFiles = immutableFileLister.get();
        if (protectedFiles.retainAll(Set.copyOf(liveFiles))) {
            ProtectedFile.deleteObsoleteParity(directory, protectedFiles);
        }
        for (Path file : liveFiles) {
            if (protectedFiles.add(file) && !new ProtectedFile(file).hasCompleteParity()) {
                verifyFile(file);
                ProtectedFile.deleteObsoleteParity(directory, protectedFiles);
                return true;
            }
        }
        return false;
    }

    /** Verifies one file, and returns the nanoseconds to wait before the next. */
    long verifyNextFile() {
        if (remainingFiles.isEmpty()) {
            startPass();
        }
        File file = remainingFiles.poll();
        long sizeBytes = file == null ? 0 : file.length();
        if (file != null) {
            verifyFile(file.toPath());
        }
        checkedPassBytes += sizeBytes;
        tracker.recordStep(sizeBytes, (double) checkedPassBytes / Math.max(1, passBytes));
        if (remainingFiles.isEmpty()) {
            tracker.completePass();
            // A whole pass follows one that a restart interrupted.
            return isPassResumed ? 0 : PASS_INTERVAL_NANOS;
        }
        tracker.recordPosition(getFileNumber(remainingFiles.element()));
        return TimeUnit.SECONDS.toNanos(sizeBytes) / BYTES_PER_SECOND;
    }

    private void startPass() {
        ProtectedFile.deleteObsoleteParity(directory, protectedFiles);
        Stream.concat(
                        RocksLogFile.listFiles(directory).stream().map(RocksLogFile::file),
                        immutableFileLister.get().stream())
                .map(Path::toFile)
                .sorted(Comparator.comparingLong(RocksScrubber::getFileNumber))
                .forEach(remainingFiles::add);
        passBytes = remainingFiles.stream().mapToLong(File::length).sum();
        long firstNumber = tracker.takeSavedPosition();
        isPassResumed = remainingFiles.removeIf(file -> getFileNumber(file) < firstNumber);
        checkedPassBytes =
                passBytes - remainingFiles.stream().mapToLong(File::length).sum();
    }

    // All kinds of file share one counter.
    private static long getFileNumber(File file) {
        return new RocksLogFile(file.toPath()).getNumber();
    }

    private void verifyFile(Path file) {
        var protectedFile = new ProtectedFile(file);
        protectedFile.repairFile();
        boolean isIntact = Files.exists(file) && isIntact(file);
        if (isIntact && protectedFiles.contains(file)) {
            protectedFile.renewParity();
        }
        // An obsolete file is renamed and then truncated, which may happen during the read.
        if (!isIntact && (Files.exists(file) || immutableFileLister.get().contains(file))) {
            damageListener.accept("the scrub found a damaged file: file=" + file);
        }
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
