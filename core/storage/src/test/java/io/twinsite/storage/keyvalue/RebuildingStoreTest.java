package io.twinsite.storage.keyvalue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.DamagedPartitionException;
import io.twinsite.storage.ExpiredSnapshotException;
import io.twinsite.storage.KeyRange;
import io.twinsite.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RebuildingStoreTest {
    private static final int PARTITION_COUNT = 16;
    private static final int RECORDS_PER_PARTITION = 64;
    private static final int TABLE_ID = 3;

    private final SplittableRandom random = new SplittableRandom(1);
    private final NavigableMap<byte[], byte[]> expectedValues = new TreeMap<>(Arrays::compareUnsigned);
    private RocksDirectories directories;
    private RebuildingStore store;

    @BeforeEach
    void createStore(@TempDir Path root) {
        directories = new RocksDirectories(root.resolve("rocksdb"));
        openStore();
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void failsOnlyReadsOfDamagedPartitionAndNeverReportsItsRecordsAsAbsent() throws IOException {
        int partition = damageMiddleOfTable();
        assertThat(findUnreadablePartitions()).containsExactly(partition);

        runUntilReplaced();
        restartStore();

        assertThat(drainDamage()).containsExactly(partition);
        assertThat(findUnreadablePartitions()).containsExactly(partition);
        assertThat(countUnreadableRecords()).isOne();
    }

    /** Such records could shrink the lost ranges, so that those of three replicas overlap less often. */
    @Test
    @ExpectedFailure(messagePattern = "unreadable records with an intact newer version")
    void keepsNewerVersionsOfRecordsInDamagedBlock() throws IOException {
        var _ = damageMiddleOfTable();
        writeRecords(TABLE_ID, RECORDS_PER_PARTITION, 100);

        runUntilReplaced();

        assertThat(countUnreadableRecords())
                .as("unreadable records with an intact newer version")
                .isZero();
    }

    @Test
    void keepsDamagedFilesUntilLostKeySpaceIsReplaced() throws IOException {
        int partition = damageMiddleOfTable();
        runUntilReplaced();
        RocksFiles.runScrubPass(store);
        assertThat(directories.getReplaced()).exists();

        var space = new KeySpace(partition, TABLE_ID);
        store.commitBatch(batch -> batch.deleteRange(space.getStartKey(), space.getEndKey()));
        expectedValues.subMap(space.getStartKey(), space.getEndKey()).clear();
        var _ = store.runRound();
        restartStore();

        assertThat(directories.getReplaced()).doesNotExist();
        assertThat(drainDamage()).isEmpty();
        assertThat(findUnreadablePartitions()).isEmpty();
    }

    @Test
    void keepsCommitsThatRunDuringCopy() throws IOException {
        int partition = damageMiddleOfTable();

        RocksFiles.waitUntil(() -> {
            var _ = store.runRound();
            for (int other = 0; other < PARTITION_COUNT; other++) {
                byte[] deletedKey = createKey(other, random.nextInt(RECORDS_PER_PARTITION));
                store.commitBatch(batch -> batch.deleteValue(deletedKey));
                expectedValues.remove(deletedKey);
            }
            writeRecords(TABLE_ID, 2, 100);
            return Files.exists(directories.getReplaced());
        });
        restartStore();

        assertThat(findUnreadablePartitions()).containsExactly(partition);
    }

    @Test
    void continuesCommitsAfterCompactionMeetsDamage() throws IOException {
        int partition = damageMiddleOfTable();
        for (int fileCount = 1; fileCount < 4; fileCount++) {
            writeRecords(TABLE_ID, 1, 100);
            store.close();
            var _ = RocksFiles.flushFamily(directories.current(), "default");
            store = new RebuildingStore(
                    directories.current(),
                    PARTITION_COUNT,
                    fileCount < 3
                            ? () -> RocksFiles.createConfiguration().disableCompactions()
                            : RocksFiles::createConfiguration);
        }

        // Opening the database again ends its snapshots.
        var snapshot = store.openSnapshot(0);
        RocksFiles.waitUntil(() -> {
            writeRecords(TABLE_ID, 1, 100);
            return isExpired(snapshot);
        });
        runUntilReplaced();

        assertThat(findUnreadablePartitions()).containsExactly(partition);
    }

    /** A negative size deletes the file. */
    @ParameterizedTest
    @ValueSource(ints = {-1, 0, 30, 200_000})
    void findsTruncatedOrMissingBlobFileWithoutRead(int remainingBytes) throws IOException {
        writeRecords(KeySpace.MUTATIONS, 20, 16 << 10);
        store.close();
        var _ = RocksFiles.flushFamily(directories.current(), "mutations");
        openStore();
        RocksFiles.runScrubPass(store);
        store.close();
        Path file = RocksFiles.listFiles(directories.current(), ".*blob").getFirst();
        try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.truncate(Math.max(0, remainingBytes));
        }
        if (remainingBytes < 0) {
            Files.delete(file);
        }

        openStore();
        RocksFiles.runScrubPass(store);

        assertThat(directories.getReplaced()).exists();
        assertThat(drainDamage()).hasSize(PARTITION_COUNT);
    }

    @Test
    void reclaimsBacklogThatDrainedBeforeRestart() {
        writeRecords(KeySpace.MUTATIONS, 20, 16 << 10);
        store.close();
        var _ = RocksFiles.flushFamily(directories.current(), "mutations");
        openStore();
        store.commitBatch(batch -> IntStream.range(0, PARTITION_COUNT)
                .mapToObj(partition -> new KeySpace(partition, KeySpace.MUTATIONS))
                .forEach(space -> batch.deleteRange(space.getStartKey(), space.getEndKey())));
        restartStore();
        assertThat(RocksFiles.listFiles(directories.current(), ".*blob")).isNotEmpty();

        store.setSpaceScarce(true);

        RocksFiles.waitUntil(
                () -> RocksFiles.listFiles(directories.current(), ".*blob").isEmpty());
    }

    @Test
    void failsCommitWhoseParityCannotBeSynced() throws IOException {
        failParitySyncs(
                RocksFiles.listFiles(directories.current(), "[0-9]+.log").getLast());

        assertThatThrownBy(() -> writeRecords(TABLE_ID, 1, 100)).hasMessageContaining("cannot write or sync");
    }

    @Test
    void failsAfterScrubCannotSyncParity() throws IOException {
        writeRecords(TABLE_ID, 1, 100);
        store.close();
        Path table = RocksFiles.flushFamily(directories.current(), "default");
        openStore();
        failParitySyncs(table);

        var _ = store.runRound();

        assertThatThrownBy(store::throwIfFailed).hasMessageContaining("cannot write or sync");
    }

    @Test
    void scrubFindsDamagedBlobOfBacklog() throws IOException {
        writeRecords(KeySpace.MUTATIONS, 4, 4000);
        store.close();
        var _ = RocksFiles.flushFamily(directories.current(), "mutations");
        Path blobFile = RocksFiles.listFiles(directories.current(), ".*blob").getFirst();
        openStore();
        RocksFiles.runScrubPass(store);
        assertThat(blobFile).exists();
        deleteParity();
        RocksFiles.overwriteBytes(blobFile, Files.size(blobFile) * 11 / 32 + 2000);
        restartStore();

        runUntilReplaced();

        assertThat(drainDamage()).containsExactly(5);
        assertThat(findUnreadablePartitions()).containsExactly(5);
        assertThat(countUnreadableRecords()).isOne();
    }

    @Test
    void keepsBlobsBetweenDamagedOnes() throws IOException {
        writeRecords(KeySpace.MUTATIONS, 8, 4000);
        store.close();
        var _ = RocksFiles.flushFamily(directories.current(), "mutations");
        Path blobFile = RocksFiles.listFiles(directories.current(), ".*blob").getFirst();
        for (int recordIndex : new int[] {1, 2, 4}) {
            RocksFiles.overwriteBytes(blobFile, recordIndex * 4000L + 2000);
        }
        openStore();

        runUntilReplaced();
        restartStore();

        var space = new KeySpace(0, KeySpace.MUTATIONS);
        assertThat(store.listLostRanges(0))
                .containsExactly(
                        new KeyRange(space.createKey(1), space.createKey(3)),
                        new KeyRange(space.createKey(4), space.createKey(5)));
        assertThat(countUnreadableRecords()).isEqualTo(3);
    }

    @Test
    void keepsLostRangeThroughSecondCopyUntilItsLossIsAccepted() throws IOException {
        int partition = damageMiddleOfTable();
        runUntilReplaced();
        var lostRanges = store.listLostRanges(partition);
        writeRecords(TABLE_ID + 1, 1, 1000);
        deleteParity();
        RocksFiles.overwriteBytes(
                RocksFiles.listFiles(directories.current(), ".*\\.log").getLast(), 1000);
        RocksFiles.waitUntil(() -> {
            var _ = store.runRound();
            return Files.exists(directories.getReplaced().resolve("2"));
        });
        assertThat(store.listLostRanges(partition)).hasSize(1).isEqualTo(lostRanges);

        store.commitBatch(batch -> batch.acceptLoss(lostRanges.getFirst()));
        restartStore();

        assertThat(expectedValues.keySet())
                .filteredOn(key -> store.getValue(key) == null)
                .hasSize(1);
    }

    @Test
    void scrubIgnoresTableFileThatIsStillBeingWritten() throws IOException {
        Path file = Files.write(directories.current().resolve("999999.sst"), new byte[1000]);

        RocksFiles.runScrubPass(store);
        var _ = store.runRound();

        assertThat(directories.getCopy()).doesNotExist();
        assertThat(file).exists();
    }

    @Test
    void scrubReplacesDamagedLogWithoutLoss() throws IOException {
        writeRecords(TABLE_ID, RECORDS_PER_PARTITION, 100);
        deleteParity();
        RocksFiles.overwriteBytes(
                RocksFiles.listFiles(directories.current(), ".*\\.log").getLast(), 1000);

        runUntilReplaced();
        restartStore();

        assertThat(drainDamage()).isEmpty();
        assertThat(findUnreadablePartitions()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void opensWithoutTableFileAndKeepsOtherFamilies(boolean isMissing) throws IOException {
        writeRecords(TABLE_ID, 1, 100);
        writeRecords(KeySpace.MUTATIONS, 1, 100);
        store.close();
        Path file = RocksFiles.flushFamily(directories.current(), "default");
        if (isMissing) {
            Files.delete(file);
        } else {
            RocksFiles.overwriteBytes(file, Files.size(file) - 4);
        }

        openStore();

        assertThat(drainDamage()).hasSize(PARTITION_COUNT);
        assertThat(findUnreadablePartitions()).hasSize(PARTITION_COUNT);
        byte[] key = new KeySpace(7, KeySpace.MUTATIONS).createKey(0);
        assertThat(store.getValue(key)).isEqualTo(expectedValues.get(key));
    }

    @Test
    void correctsFlippedBitsInBlocksOfTableFile() throws IOException {
        writeRecords(TABLE_ID, RECORDS_PER_PARTITION, 20);
        store.close();
        Path file = RocksFiles.flushFamily(directories.current(), "default");
        byte[] intactContent = Files.readAllBytes(file);

        // The last two are in the index and the properties, which RocksDB reads when it opens.
        for (long offset : new long[] {0, 5000, 20_000, intactContent.length - 1150, intactContent.length - 500}) {
            RocksFiles.flipBit(file, offset);
            openStore();
            assertThat(findUnreadablePartitions()).isEmpty();
            RocksFiles.runScrubPass(store);
            store.close();
            assertThat(file).hasBinaryContent(intactContent);
        }
    }

    @Test
    void correctsFlippedBitsInPropertiesOfTableFile() throws IOException {
        writeRecords(TABLE_ID, 1, 20);
        store.close();
        Path file = RocksFiles.flushFamily(directories.current(), "default");
        byte[] intactContent = Files.readAllBytes(file);

        for (int offset = intactContent.length - 900; offset < intactContent.length - 200; offset += 3) {
            RocksFiles.flipBit(file, offset);
            openStore();
            assertThat(directories.getReplaced()).doesNotExist();
            assertThat(findUnreadablePartitions()).isEmpty();
            store.close();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void correctsFlippedBitsInBlobsOfBacklog(boolean isScrubbedFirst) throws IOException {
        writeRecords(KeySpace.MUTATIONS, 1, 64 << 10);
        store.close();
        var _ = RocksFiles.flushFamily(directories.current(), "mutations");
        Path file = RocksFiles.listFiles(directories.current(), ".*blob").getFirst();
        byte[] intactContent = Files.readAllBytes(file);

        // The first record's key length, value length and key, and two values.
        for (long offset : new long[] {30, 39, 63, 1000, intactContent.length - 1000}) {
            RocksFiles.flipBit(file, offset);
            openStore();
            if (isScrubbedFirst) {
                RocksFiles.runScrubPass(store);
                assertThat(file).hasBinaryContent(intactContent);
            }
            assertThat(findUnreadablePartitions()).isEmpty();
            store.close();
            assertThat(file).hasBinaryContent(intactContent);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {".*\\.log", "MANIFEST-.*", "COMMIT_MARKER", "CURRENT", "OPTIONS-.*", "IDENTITY"})
    void losesNothingToFlippedBitInFileThatCoversAllPartitions(String namePattern) throws IOException {
        for (int offset = 0; offset < 10; offset++) {
            writeRecords(TABLE_ID, 4, 1000);
            store.close();
            Path file = RocksFiles.listFiles(directories.current(), namePattern).getLast();
            RocksFiles.flipBit(file, offset < 8 ? offset : random.nextLong(Files.size(file)));

            openStore();

            assertThat(drainDamage()).isEmpty();
            assertThat(findUnreadablePartitions()).isEmpty();
        }
    }

    @Test
    void refusesToOpenAfterLosingCommit() throws IOException {
        writeRecords(TABLE_ID, 4, 1000);
        store.close();
        deleteParity();
        RocksFiles.overwriteBytes(
                RocksFiles.listFiles(directories.current(), ".*\\.log").getLast(), 1000);

        assertThatThrownBy(this::openStore).isExactlyInstanceOf(CorruptionException.class);
    }

    @Test
    void completesReplacementThatCrashInterrupted() throws IOException {
        writeRecords(TABLE_ID, 4, 1000);
        store.close();
        Files.move(directories.current(), directories.getCompleteCopy());

        openStore();

        assertThat(findUnreadablePartitions()).isEmpty();
    }

    /** Returns the partition of the damaged block. */
    private int damageMiddleOfTable() throws IOException {
        writeRecords(TABLE_ID, RECORDS_PER_PARTITION, 8000);
        store.close();
        Path file = RocksFiles.flushFamily(directories.current(), "default");
        RocksFiles.overwriteBytes(file, Files.size(file) * 17 / 32);
        openStore();
        return PARTITION_COUNT / 2;
    }

    private void writeRecords(int spaceId, int recordCount, int valueBytes) {
        store.commitBatch(batch -> {
            for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                for (int number = 0; number < recordCount; number++) {
                    byte[] key = new KeySpace(partition, spaceId).createKey(number);
                    byte[] value = new byte[valueBytes];
                    random.nextBytes(value);
                    batch.putValue(key, value);
                    expectedValues.put(key, value);
                }
            }
        });
    }

    /** Also asserts that every readable key space holds exactly the expected records. */
    private Set<Integer> findUnreadablePartitions() {
        var partitions = new TreeSet<Integer>();
        for (KeySpace space :
                expectedValues.keySet().stream().map(KeySpace::ofKey).distinct().toList()) {
            try (var cursor = store.openCursor(space.getStartKey(), space.getEndKey())) {
                for (Map.Entry<byte[], byte[]> expected : expectedValues
                        .subMap(space.getStartKey(), space.getEndKey())
                        .entrySet()) {
                    var record = cursor.readNext();
                    assertThat(record.key()).isEqualTo(expected.getKey());
                    assertThat(record.value()).isEqualTo(expected.getValue());
                }
                assertThat(cursor.readNext()).isNull();
            } catch (DamagedPartitionException damage) {
                partitions.add(damage.getPartition());
            }
        }
        return partitions;
    }

    /** Also asserts the value of every readable record. */
    private int countUnreadableRecords() {
        int recordCount = 0;
        for (Map.Entry<byte[], byte[]> expected : expectedValues.entrySet()) {
            try {
                assertThat(store.getValue(expected.getKey())).isEqualTo(expected.getValue());
            } catch (DamagedPartitionException _) {
                recordCount++;
            }
        }
        return recordCount;
    }

    private Set<Integer> drainDamage() {
        var partitions = new TreeSet<Integer>();
        store.getDamage().drainDamage(_ -> true, (_, partition) -> partitions.add(partition));
        return partitions;
    }

    private void runUntilReplaced() {
        RocksFiles.waitUntil(() -> {
            var _ = store.runRound();
            return Files.exists(directories.getReplaced());
        });
    }

    private void deleteParity() {
        ProtectedFile.listFiles(directories.current()).forEach(ProtectedFile::deleteParity);
    }

    // The null device accepts writes, and fails a sync with EINVAL.
    private static void failParitySyncs(Path file) throws IOException {
        Path parityFile = new ProtectedFile(file).getParityFile();
        Files.deleteIfExists(parityFile);
        Files.createSymbolicLink(parityFile, Path.of("/dev/null"));
    }

    private void openStore() {
        store = new RebuildingStore(directories.current(), PARTITION_COUNT, RocksFiles::createConfiguration);
    }

    private void restartStore() {
        store.close();
        openStore();
    }

    private static boolean isExpired(KeyValueStore.Snapshot snapshot) {
        try {
            var _ = snapshot.getValue(createKey(0, 0));
            return false;
        } catch (ExpiredSnapshotException _) {
            return true;
        }
    }

    private static byte[] createKey(int partition, int number) {
        return new KeySpace(partition, TABLE_ID).createKey(number);
    }
}
