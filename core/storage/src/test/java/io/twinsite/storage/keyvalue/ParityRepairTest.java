package io.twinsite.storage.keyvalue;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages whole sectors of each kind of file, which the database must restore without another replica. */
class ParityRepairTest {
    private static final int PARTITION_COUNT = 4;
    private static final int PAGE_BYTES = 4096;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<byte[], byte[]> expectedValues = new TreeMap<>(Arrays::compareUnsigned);
    private RocksDirectories directories;
    private RebuildingStore store;

    @BeforeEach
    void fillStore(@TempDir Path root) {
        directories = new RocksDirectories(root.resolve("rocksdb"));
        openStore();
        writeRecords(0, 500);
        writeRecords(KeySpace.MUTATIONS, 2100);
        store.close();
        var _ = RocksFiles.flushFamily(directories.current(), "default");
        openStore();
        RocksFiles.runScrubPass(store);
        for (int commitCount = 0; commitCount < 3; commitCount++) {
            writeRecords(1, 300);
        }
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {".*\\.sst", ".*\\.blob", ".*\\.log", "MANIFEST-.*"})
    void restoresEachZeroedPageOfClosedDatabase(String namePattern) throws IOException {
        for (int offset = 0; offset < Files.size(findLargestFile(namePattern)); offset += PAGE_BYTES) {
            store.close();
            RocksFiles.zeroBytes(findLargestFile(namePattern), offset, PAGE_BYTES);

            openStore();

            assertNothingLost();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {".*\\.sst", ".*\\.blob", ".*\\.log", "MANIFEST-.*"})
    void scrubRestoresZeroedSectorOfOpenDatabase(String namePattern) throws IOException {
        store.close();
        openStore();
        Path file = findLargestFile(namePattern);
        byte[] intactContent = Files.readAllBytes(file);
        RocksFiles.zeroBytes(file, 0, 512);

        RocksFiles.runScrubPass(store);

        assertThat(file).hasBinaryContent(intactContent);
        assertNothingLost();
    }

    @Test
    void restoresMissingManifest() throws IOException {
        store.close();
        Files.delete(findLargestFile("MANIFEST-.*"));

        openStore();

        assertNothingLost();
    }

    @Test
    void ignoresParityOfManifestThatEarlierReleaseReplaced() throws IOException {
        store.close();
        var _ = RocksFiles.flushFamily(directories.current(), "default");
        Files.writeString(directories.current().resolve("CURRENT"), "damaged");

        openStore();

        assertNothingLost();
    }

    @Test
    void restoresTruncatedLog() throws IOException {
        store.close();
        Path file = findLargestFile(".*\\.log");
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 1000));

        openStore();

        assertNothingLost();
    }

    @Test
    void restoresLargeLogThatIsZeroedEntirely() throws IOException {
        for (int commitCount = 0; commitCount < 10; commitCount++) {
            writeRecords(1, 2000);
        }
        store.close();
        Path file = findLargestFile(".*\\.log");
        RocksFiles.zeroBytes(file, 0, (int) Files.size(file));

        openStore();

        assertNothingLost();
    }

    private void assertNothingLost() {
        expectedValues.forEach((key, value) -> assertThat(store.getValue(key)).isEqualTo(value));
        assertThat(directories.getReplaced()).doesNotExist();
    }

    private Path findLargestFile(String namePattern) {
        return RocksFiles.listFiles(directories.current(), namePattern).stream()
                .max(Comparator.comparingLong(file -> file.toFile().length()))
                .orElseThrow();
    }

    private void writeRecords(int spaceId, int valueBytes) {
        store.commitBatch(batch -> {
            for (int count = 0; count < 4 * PARTITION_COUNT; count++) {
                byte[] key = new KeySpace(count % PARTITION_COUNT, spaceId).createKey(expectedValues.size());
                byte[] value = new byte[valueBytes];
                random.nextBytes(value);
                batch.putValue(key, value);
                expectedValues.put(key, value);
            }
        });
    }

    private void openStore() {
        store = new RebuildingStore(directories.current(), PARTITION_COUNT, RocksFiles::createConfiguration);
    }
}
