package io.twinsite.storage.keyvalue;

import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.DamagedPartitionException;
import io.twinsite.storage.StorageException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens a node's database and its copies, and repairs the damage that keeps it from opening. */
final class RocksOpener {
    private static final Logger LOGGER = LoggerFactory.getLogger(RocksOpener.class);

    private final RocksDirectories directories;
    private final int partitionCount;
    private final Supplier<RocksConfiguration> configurationFactory;
    private final SeedFile seedFile;
    private volatile byte @Nullable [] seed;

    RocksOpener(RocksDirectories directories, int partitionCount, Supplier<RocksConfiguration> configurationFactory) {
        this.directories = directories;
        this.partitionCount = partitionCount;
        this.configurationFactory = configurationFactory;
        this.seedFile = new SeedFile(directories.current().resolveSibling("seed"));
    }

    /** Throws {@link CorruptionException} if a log or the manifest has damage that cannot be repaired. */
    RocksStore openAfterStart() {
        directories.recoverFromCrash();
        CurrentFile.findManifest(directories.current())
                .map(ProtectedFile::new)
                .ifPresent(ProtectedFile::restoreIfMissing);
        // RocksDB parses the metadata at the end of a table file before it verifies it.
        ProtectedFile.listFiles(directories.current()).forEach(ProtectedFile::repairTail);
        CurrentFile.repairFile(directories.current());
        correctLogFiles();
        TableProperties.correctFiles(directories.current());
        try {
            return openAndReadSeed();
        } catch (CorruptionException _) {
            ProtectedFile.listFiles(directories.current()).forEach(ProtectedFile::restoreIfMissing);
            repairAllFiles();
        }
        try {
            return openAndReadSeed();
        } catch (CorruptionException damage) {
            LOGGER.error(
                    "RocksDB does not open, and its readable records will be copied: cause={}", damage.getMessage());
            if (seed == null) {
                seed = seedFile.readSeed();
            }
            copyWhileClosed();
            return installCopy();
        }
    }

    /** Reads every file, and restores what its parity can. */
    void repairAllFiles() {
        ProtectedFile.listFiles(directories.current()).forEach(ProtectedFile::repairFile);
    }

    RocksStore openWithoutCompactions() {
        correctLogFiles();
        return new RocksStore(directories.current(), configurationFactory.get().disableCompactions());
    }

    StoreCopy startCopy() {
        directories.recoverFromCrash();
        byte[] knownSeed = seed;
        var target = new RocksStore(directories.getCopy(), configurationFactory.get());
        if (knownSeed != null) {
            target.commitBatch(batch -> batch.putValue(SeedFile.KEY, knownSeed));
        }
        return new StoreCopy(target, partitionCount);
    }

    /** Requires a complete copy, and both databases closed. */
    RocksStore installCopy() {
        directories.installCopy();
        return openAndReadSeed();
    }

    /** Keeps the fingerprint seed outside the database, once that holds one. */
    void backUpSeed(RocksStore store) {
        if (seed == null) {
            byte[] storedSeed = store.getValue(SeedFile.KEY);
            if (storedSeed != null && !Arrays.equals(storedSeed, seedFile.readSeed())) {
                seedFile.writeSeed(storedSeed);
            }
            seed = storedSeed;
        }
    }

    private RocksStore openAndReadSeed() {
        var store = new RocksStore(directories.current(), configurationFactory.get());
        try {
            backUpSeed(store);
            return store;
        } catch (StorageException exception) {
            store.close();
            throw exception;
        }
    }

    private void copyWhileClosed() {
        try (var source = openReadOnly()) {
            try {
                backUpSeed(source);
            } catch (DamagedPartitionException _) {
                // The engine notices a lost seed, and has none yet if it is new.
            }
            StoreCopy copy = startCopy();
            try (var _ = copy.getTarget()) {
                while (!copy.isComplete()) {
                    copy.copyNextRecords(source);
                }
            }
        }
    }

    // A torn last record is normal after a crash, and a correction could turn a long one into a wrong one. A log is
    // therefore corrected only if the database may have lost a commit. A manifest's records are short.
    private void correctLogFiles() {
        RocksLogFile.listFiles(directories.current()).forEach(log -> new ProtectedFile(log.file()).repairFile());
        List<RocksLogFile> invalidFiles = RocksLogFile.listFiles(directories.current()).stream()
                .filter(file -> !isIntact(file))
                .toList();
        invalidFiles.stream().filter(RocksLogFile::isManifest).forEach(RocksOpener::correctFile);
        if (!invalidFiles.isEmpty() && !holdsAllCommits()) {
            invalidFiles.forEach(RocksOpener::correctFile);
        }
        // RocksDB's reader never returns from an invalid record that has the type of a recycled log.
        if (!invalidFiles.isEmpty() && holdsAllCommits()) {
            invalidFiles.forEach(RocksLogFile::truncateInvalidRecords);
        }
    }

    private boolean holdsAllCommits() {
        try {
            var marker = new CommitMarker(directories.current());
            marker.verifyFiles();
            return marker.describesFiles();
        } catch (CorruptionException _) {
            return false;
        }
    }

    private static void correctFile(RocksLogFile file) {
        int correctedCount = file.correctFlippedBits();
        if (correctedCount > 0) {
            LOGGER.error("a RocksDB log is damaged: file={}, corrected_bit_count={}", file.file(), correctedCount);
        }
    }

    private RocksStore openReadOnly() {
        return new RocksStore(directories.current(), configurationFactory.get().tolerateDamagedFiles());
    }

    private static boolean isIntact(RocksLogFile file) {
        try {
            return file.isIntact(false);
        } catch (IOException exception) {
            throw RocksStore.translateFileException("cannot read a RocksDB log: file=" + file.file(), exception);
        }
    }
}
