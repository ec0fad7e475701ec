package io.twinsite.storage.keyvalue;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Damages the files of a database. */
public final class RocksFiles {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private RocksFiles() {}

    static RocksConfiguration createConfiguration() {
        var configuration = new RocksConfiguration(1 << 20);
        configuration.addTieredFamily("index", KeySpace.INDEX_BLOCKS, KeySpace.INDEX_SLICES, KeySpace.INDEX_JOURNAL);
        return configuration;
    }

    /** Moves a closed database's log into table files, and returns the newest one of {@code family}. */
    public static Path flushFamily(Path directory, String family) {
        var handles = new ArrayList<ColumnFamilyHandle>();
        try (var configuration = createConfiguration().disableCompactions();
                var options = new FlushOptions();
                var database = RocksDB.open(
                        configuration.getDatabaseOptions(),
                        directory.toString(),
                        configuration.getFamilies(),
                        handles)) {
            database.flush(options, handles);
            return database.getLiveFilesMetaData().stream()
                    .filter(file -> Arrays.equals(file.columnFamilyName(), family.getBytes(UTF_8)))
                    .map(file -> Path.of(file.path() + file.fileName()))
                    .max(Path::compareTo)
                    .orElseThrow();
        } catch (RocksDBException exception) {
            throw new AssertionError(exception);
        }
    }

    static List<Path> listFiles(Path directory, String namePattern) {
        return Arrays.stream(directory.toFile().list((_, name) -> name.matches(namePattern)))
                .sorted()
                .map(directory::resolve)
                .toList();
    }

    static void flipBit(Path path, long offset) throws IOException {
        invertBits(path, offset, 1 << (offset % Byte.SIZE));
    }

    /** Changes more bits than a checksum can correct. */
    public static void overwriteBytes(Path path, long offset) throws IOException {
        invertBits(path, offset, 0xFF);
        invertBits(path, offset + 1, 0xFF);
    }

    /** Zeroes up to {@code byteCount} bytes, without extending the file. */
    static void zeroBytes(Path path, long offset, int byteCount) throws IOException {
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(offset);
            file.write(new byte[(int) Math.min(byteCount, file.length() - offset)]);
        }
    }

    static void runScrubPass(RebuildingStore store) {
        long passCount = store.getScrubProgress().completedPassCount();
        waitUntil(() -> {
            var _ = store.runRound();
            return store.getScrubProgress().completedPassCount() > passCount;
        });
    }

    public static void waitUntil(BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(deadlineNanos - System.nanoTime())
                    .as("condition timed out: timeout=%s", TIMEOUT)
                    .isPositive();
            LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
        }
    }

    private static void invertBits(Path path, long offset, int mask) throws IOException {
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(offset);
            int value = file.read();
            file.seek(offset);
            file.write(value ^ mask);
        }
    }
}
