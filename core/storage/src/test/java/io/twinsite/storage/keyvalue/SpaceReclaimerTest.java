package io.twinsite.storage.keyvalue;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class SpaceReclaimerTest {
    private static final int FILE_COUNT = 4;
    private static final int CHUNKS_PER_FILE = 10;
    private static final int CHUNK_COUNT = FILE_COUNT * CHUNKS_PER_FILE;
    private static final int CHUNK_BYTES = 8 << 10;

    private final RocksConfiguration configuration = new RocksConfiguration(1 << 20);

    @TempDir
    private Path directory;

    private RocksDB database;
    private ColumnFamilyHandle family;
    private SpaceReclaimer reclaimer;

    @BeforeEach
    void storeBacklog() throws RocksDBException {
        var families = new ArrayList<ColumnFamilyHandle>();
        database = RocksDB.open(
                configuration.getDatabaseOptions(), directory.toString(), configuration.getFamilies(), families);
        family = families.get(configuration.getFamilyIndex(KeySpace.MUTATIONS));
        reclaimer = new SpaceReclaimer(database, SpaceReclaimer.DEFAULT_MIN_DELAY);
        try (var flushOptions = new FlushOptions()) {
            for (int index = 0; index < CHUNK_COUNT; index++) {
                database.put(family, createKey(index), new byte[CHUNK_BYTES]);
                if ((index + 1) % CHUNKS_PER_FILE == 0) {
                    database.flush(flushOptions, family);
                }
            }
        }
    }

    @AfterEach
    void closeDatabase() {
        reclaimer.close();
        database.close();
        configuration.close();
    }

    @Test
    void deletesDrainedFilesAndRewritesNoOthers() throws RocksDBException {
        List<File> initialFiles = listBlobFiles();
        database.deleteRange(family, createKey(0), createKey(CHUNKS_PER_FILE + 1));

        reclaimer.compactFamily(family);

        assertThat(initialFiles).hasSize(FILE_COUNT);
        assertThat(listBlobFiles()).isEqualTo(initialFiles.subList(1, FILE_COUNT));
    }

    @Test
    void rewritesFilesWhoseChunksWereMostlyReplaced() throws RocksDBException {
        for (int index = 0; index < CHUNK_COUNT; index++) {
            if (index % CHUNKS_PER_FILE != 0) {
                database.put(family, createKey(index), new byte[100]);
            }
        }

        reclaimer.compactFamily(family);

        assertThat(listBlobFiles().stream().mapToLong(File::length).sum()).isLessThan((FILE_COUNT + 1L) * CHUNK_BYTES);
        assertThat(database.get(family, createKey(0))).hasSize(CHUNK_BYTES);
        assertThat(database.getOptions(family).enableBlobGarbageCollection()).isFalse();
    }

    @Test
    void mergesSmallFilesOfSlowlyGrowingBacklog() throws RocksDBException {
        int finalChunkCount = CHUNK_COUNT + 80;

        for (int index = CHUNK_COUNT; index < finalChunkCount; index++) {
            database.put(family, createKey(index), new byte[CHUNK_BYTES]);
            reclaimer.compactFamily(family);
        }

        assertThat(listBlobFiles().size()).isLessThanOrEqualTo(32);
        for (int index = 0; index < finalChunkCount; index++) {
            assertThat(database.get(family, createKey(index))).hasSize(CHUNK_BYTES);
        }
    }

    private List<File> listBlobFiles() {
        return Arrays.stream(directory.toFile().listFiles((_, name) -> name.endsWith(".blob")))
                .sorted()
                .toList();
    }

    private static byte[] createKey(int index) {
        return new byte[] {(byte) index};
    }
}
