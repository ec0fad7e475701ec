package io.twinsite.storage.keyvalue;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConflictPurgeSpaceTest {
    private static final KeySpace CONFLICTS = new KeySpace(0, 0);
    private static final int RECORD_COUNT = 32;
    private static final int PARTITION_COUNT = 16;
    private static final int SMALL_RECORD_BYTES = 300;
    private static final int RECORD_BYTES = 1 << 20;
    private static final long MAX_REMAINING_BYTES = (long) RECORD_COUNT * RECORD_BYTES / 4;

    @Test
    void freesSpaceOfPurgedRecordsBeforeDiskIsFull(@TempDir Path directory) {
        try (var store = new RocksStore(directory, new RocksConfiguration(1 << 20), Duration.ofMillis(100))) {
            var random = new SplittableRandom(1);
            for (int index = 0; index < RECORD_COUNT; index++) {
                byte[] key = CONFLICTS.createKey(index);
                byte[] value = new byte[RECORD_BYTES];
                random.nextBytes(value);
                store.commitBatch(batch -> batch.putValue(key, value));
            }
            assertThat(sumFileSizes(directory)).isGreaterThan(MAX_REMAINING_BYTES);

            store.commitBatch(batch -> {
                for (int index = 0; index < RECORD_COUNT; index++) {
                    batch.deleteValue(CONFLICTS.createKey(index));
                }
            });

            RocksFiles.waitUntil(() -> sumFileSizes(directory) <= MAX_REMAINING_BYTES);
        }
    }

    @Test
    void deletesFilesOfOldestRecordsAndCopiesNoOther(@TempDir Path directory) {
        try (var store = new RocksStore(directory, new RocksConfiguration(64 << 20), Duration.ofMillis(100))) {
            Set<Path> oldFiles = appendRecords(store, 0);
            Set<Path> newFiles = appendRecords(store, RECORD_COUNT);
            appendRecords(store, 2 * RECORD_COUNT);
            Set<Path> expectedFiles = listBlobFiles(store);
            expectedFiles.removeAll(oldFiles);

            store.commitBatch(batch -> {
                for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                    var records = new KeySpace(partition, KeySpace.CONFLICT_RECORDS);
                    batch.deleteRange(records.createKey(0), records.createKey(RECORD_COUNT));
                    for (int index = 0; index < RECORD_COUNT; index++) {
                        batch.deleteValue(new KeySpace(partition, KeySpace.CONFLICT_IDS).createKey(index));
                    }
                }
            });

            RocksFiles.waitUntil(() -> oldFiles.stream().noneMatch(Files::exists));
            assertThat(listBlobFiles(store)).isEqualTo(expectedFiles).containsAll(newFiles);
        }
    }

    @Test
    void copiesRemainingRecordsAfterPurgeOfMostOfEachFile(@TempDir Path directory) {
        try (var store = new RocksStore(directory, new RocksConfiguration(64 << 20), Duration.ofMillis(100))) {
            Set<Path> oldFiles = appendRecords(store, 0);

            store.commitBatch(batch -> {
                for (int partition = 1; partition < PARTITION_COUNT; partition++) {
                    for (int index = 0; index < RECORD_COUNT; index++) {
                        batch.deleteValue(new KeySpace(partition, KeySpace.CONFLICT_RECORDS).createKey(index));
                        batch.deleteValue(new KeySpace(partition, KeySpace.CONFLICT_IDS).createKey(index));
                    }
                }
            });

            RocksFiles.waitUntil(() -> oldFiles.stream().noneMatch(Files::exists));
            assertThat(store.getValue(new KeySpace(0, KeySpace.CONFLICT_RECORDS).createKey(0)))
                    .hasSize(SMALL_RECORD_BYTES);
        }
    }

    /** Returns the blob files that it added. */
    private static Set<Path> appendRecords(RocksStore store, int firstSequence) {
        Set<Path> earlierFiles = listBlobFiles(store);
        var random = new SplittableRandom(firstSequence);
        store.commitBatch(batch -> {
            for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                for (int sequence = firstSequence; sequence < firstSequence + RECORD_COUNT; sequence++) {
                    byte[] value = new byte[SMALL_RECORD_BYTES];
                    random.nextBytes(value);
                    batch.putValue(new KeySpace(partition, KeySpace.CONFLICT_RECORDS).createKey(sequence), value);
                    batch.putValue(new KeySpace(partition, KeySpace.CONFLICT_IDS).createKey(sequence), new byte[8]);
                }
            }
        });
        store.flushMemtables();
        Set<Path> files = listBlobFiles(store);
        files.removeAll(earlierFiles);
        assertThat(files).isNotEmpty();
        return files;
    }

    private static Set<Path> listBlobFiles(RocksStore store) {
        return store.listImmutableFiles().stream()
                .filter(file -> file.toString().endsWith(".blob"))
                .collect(Collectors.toCollection(HashSet::new));
    }

    /** Omits the parity directory, whose copy of RocksDB's log is reused. */
    private static long sumFileSizes(Path directory) {
        return Stream.of(directory.toFile().listFiles()).mapToLong(File::length).sum();
    }
}
