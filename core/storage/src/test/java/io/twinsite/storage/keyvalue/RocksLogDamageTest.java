package io.twinsite.storage.keyvalue;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.files.Directories;
import io.twinsite.storage.BitErrors;
import io.twinsite.storage.CorruptionException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Damages each record of the logs and the manifest of a closed database. */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RocksLogDamageTest {
    private static final String FILE_NAME_PATTERN = "[0-9]+\\.log|MANIFEST-[0-9]+";
    private static final int HEADER_BYTES = 7;

    private final List<byte[]> keys = new ArrayList<>();

    @TempDir
    private Path root;

    private enum History {
        SEVERAL_LOGS,
        FLUSH_BEFORE_LAST_COMMIT,
        FLUSH_AFTER_LAST_COMMIT,
        FLUSH_DURING_LAST_START
    }

    private enum Outcome {
        INTACT,
        DAMAGE_REPORTED,
        SILENT_LOSS
    }

    @Test
    void correctsEveryBitOfEveryRecordHeader() throws IOException {
        writeHistory(History.FLUSH_BEFORE_LAST_COMMIT);
        for (Path file : RocksFiles.listFiles(getOriginal(), FILE_NAME_PATTERN)) {
            byte[] intactContent = Files.readAllBytes(file);
            for (int offset : listRecordOffsets(intactContent)) {
                for (int bitIndex = 0; bitIndex < HEADER_BYTES * Byte.SIZE; bitIndex++) {
                    byte[] content = intactContent.clone();
                    BitErrors.flipBit(ByteBuffer.wrap(content), offset * Byte.SIZE + bitIndex);

                    assertThat(openCopy(file, content))
                            .as("file=%s, offset=%d, bitIndex=%d", file.getFileName(), offset, bitIndex)
                            .isEqualTo(Outcome.INTACT);
                }
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void correctsRecordLengthsInDatabaseOfEarlierRelease(History history) throws IOException {
        writeHistory(history);
        Path marker = getOriginal().resolve("COMMIT_MARKER");
        Files.write(marker, Arrays.copyOf(Files.readAllBytes(marker), Long.BYTES));
        for (Path file : RocksFiles.listFiles(getOriginal(), FILE_NAME_PATTERN)) {
            for (int offset : listRecordOffsets(Files.readAllBytes(file))) {
                byte[] content = Files.readAllBytes(file);
                content[offset + 5] ^= 0x20;

                assertThat(openCopy(file, content))
                        .as("file=%s, offset=%d", file.getFileName(), offset)
                        .isEqualTo(Outcome.INTACT);
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void neverLosesCommitSilentlyToTruncatedZeroedOrMissingFile(History history) throws IOException {
        writeHistory(history);
        for (Path file : RocksFiles.listFiles(getOriginal(), FILE_NAME_PATTERN)) {
            byte[] content = Files.readAllBytes(file);
            assertThat(openCopy(file, content)).isEqualTo(Outcome.INTACT);
            assertThat(openCopy(file, null)).as("file=%s", file.getFileName()).isNotEqualTo(Outcome.SILENT_LOSS);
            for (int offset : listRecordOffsets(content)) {
                byte[] prefix = Arrays.copyOf(content, offset);

                assertThat(List.of(
                                openCopy(file, prefix),
                                openCopy(file, Arrays.copyOf(prefix, content.length)),
                                openCopy(file, Arrays.copyOf(content, offset + HEADER_BYTES + 1))))
                        .as("file=%s, offset=%d", file.getFileName(), offset)
                        .doesNotContain(Outcome.SILENT_LOSS);
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void continuesAfterTornWrites(History history) throws IOException {
        writeHistory(history);
        for (int runCount = 0; runCount < 3; runCount++) {
            for (String namePattern : List.of("[0-9]+\\.log", "MANIFEST-[0-9]+")) {
                Path file = RocksFiles.listFiles(getOriginal(), namePattern).getLast();
                // An incomplete record, and invalid ones of the usual type and of a recycled log's type.
                byte[] tornRecord = {1, 2, 3, 4, (byte) (runCount == 0 ? 100 : 1), 0, (byte) (runCount < 2 ? 1 : 5)};
                Files.write(file, Arrays.copyOf(tornRecord, 20), StandardOpenOption.APPEND);
            }
            try (var store = openStore(getOriginal())) {
                assertThat(readOutcome(store)).isEqualTo(Outcome.INTACT);
                commitRecord(store, KeySpace.MUTATIONS);
            }
        }
    }

    private void writeHistory(History history) {
        for (int runCount = 0; runCount < 3; runCount++) {
            try (var store = openStore(getOriginal())) {
                commitRecord(store, KeySpace.MUTATIONS);
                boolean isLastRun = runCount == 2;
                if (isLastRun && history == History.FLUSH_BEFORE_LAST_COMMIT) {
                    store.flushMemtables();
                }
                commitRecord(store, 0);
                if (isLastRun && history == History.FLUSH_AFTER_LAST_COMMIT) {
                    store.flushMemtables();
                }
            }
        }
        if (history == History.FLUSH_DURING_LAST_START) {
            var configuration = RocksFiles.createConfiguration().disableCompactions();
            configuration.getDatabaseOptions().setAvoidFlushDuringRecovery(false);
            new RocksStore(getOriginal(), configuration).close();
        }
    }

    private void commitRecord(RocksStore store, int spaceId) {
        byte[] key = new KeySpace(0, spaceId).createKey(keys.size());
        store.commitBatch(batch -> batch.putValue(key, key));
        keys.add(key);
    }

    /** Opens a copy of the database in which {@code file} holds {@code content}, or is missing if that is null. */
    private Outcome openCopy(Path file, byte @Nullable [] content) throws IOException {
        Directories.deleteRecursively(root.resolve("copy"));
        Path directory = Files.createDirectories(root.resolve("copy/rocksdb"));
        for (Path source : RocksFiles.listFiles(getOriginal(), ".*(?<!trash)")) {
            if (!source.equals(file)) {
                Files.copy(source, directory.resolve(source.getFileName()));
            } else if (content != null) {
                Files.write(directory.resolve(source.getFileName()), content);
            }
        }
        try (var store = openStore(directory)) {
            return readOutcome(store);
        } catch (CorruptionException _) {
            return Outcome.DAMAGE_REPORTED;
        }
    }

    private Outcome readOutcome(RocksStore store) {
        return keys.stream().allMatch(key -> store.getValue(key) != null) ? Outcome.INTACT : Outcome.SILENT_LOSS;
    }

    private Path getOriginal() {
        return root.resolve("rocksdb");
    }

    private static RocksStore openStore(Path directory) {
        return new RocksOpener(new RocksDirectories(directory), 1, RocksFiles::createConfiguration).openAfterStart();
    }

    /** Requires a file of one block. */
    private static List<Integer> listRecordOffsets(byte[] content) {
        var block = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
        var offsets = new ArrayList<Integer>();
        for (int offset = 0; offset < content.length; offset += HEADER_BYTES + block.getShort(offset + Integer.BYTES)) {
            offsets.add(offset);
        }
        return offsets;
    }
}
