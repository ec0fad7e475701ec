package io.twinsite.storage.logstructured;

import static io.twinsite.storage.PartitionModel.createDocument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.files.Directories;
import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.DamagedDocumentException;
import io.twinsite.storage.DocumentTable;
import io.twinsite.storage.EngineContract;
import io.twinsite.storage.EngineOptions;
import io.twinsite.storage.ScanOrder;
import io.twinsite.storage.ShardStorage;
import io.twinsite.storage.StorageEngine;
import io.twinsite.storage.StorageException;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogStructuredEngineTest extends EngineContract {
    /** Small enough that garbage collection runs throughout the contract's tests. */
    private static final int SEGMENT_BYTES = 16 << 10;

    private static final Document DOCUMENT = createDocument(Key.of("pallet-7"), 1, 20);

    @TempDir
    Path directory;

    @Override
    protected StorageEngine openEngine(EngineOptions options) {
        return new LogStructuredEngine(directory, options, SEGMENT_BYTES);
    }

    @Test
    void reclaimsGarbageIncludingSegmentWithTornTail() throws IOException {
        Path firstFile = storeDocumentAndClose();
        Files.write(firstFile, new byte[] {1, 2, 3}, StandardOpenOption.APPEND);
        // Spare files are deleted after a few flush intervals.
        restartEngine(OPTIONS.withFlushPolicy(OPTIONS.flushBytes(), Duration.ofMillis(100)));

        for (int timestamp = 1; timestamp <= 2000; timestamp++) {
            var key = Key.of(timestamp % 20 == 0 ? "cold-" + timestamp : "hot");
            storage.getDocuments().putDocument(createDocument(key, timestamp, 500));
            storage.markApplied(timestamp);
        }
        flushShard();
        tickUntil(() -> {
            engine.getShard(1).getPartition(1).requestFlush(() -> {});
            flushShard();
            return getSegmentBytes() < 12 * SEGMENT_BYTES;
        });
        restartEngine();

        assertThat(storage.getDocuments().getDocument(DOCUMENT.key())).isEqualTo(DOCUMENT);
        for (int timestamp = 20; timestamp <= 2000; timestamp += 20) {
            Document expected = createDocument(Key.of("cold-" + timestamp), timestamp, 500);
            assertThat(storage.getDocuments().getDocument(expected.key())).isEqualTo(expected);
        }
    }

    @Test
    void rewritesOldSegmentInPartitionAndScanOrder() throws IOException {
        var documents = IntStream.range(0, 6)
                .mapToObj(index -> createDocument(Key.of("item-" + index), 1, 20))
                .toList();
        for (int index = 0; index < documents.size(); index++) {
            getAlternatingTable(index).putDocument(documents.get(index));
        }
        Path unsortedFile = storeDocumentAndClose();

        restartEngine(OPTIONS.withFlushPolicy(OPTIONS.flushBytes(), Duration.ZERO));
        tickUntil(() -> !Files.exists(unsortedFile));
        restartEngine();

        assertThat(Files.readString(unsortedFile.resolveSibling("000002.segment"), ISO_8859_1))
                .containsSubsequence(IntStream.range(0, documents.size())
                        .boxed()
                        .sorted(Comparator.comparing((Integer index) -> index % 2)
                                .thenComparing(index -> documents.get(index).key(), ScanOrder.KEY_COMPARATOR))
                        .map(index -> "item-" + index)
                        .toList());
        for (int index = 0; index < documents.size(); index++) {
            assertThat(getAlternatingTable(index)
                            .getDocument(documents.get(index).key()))
                    .isEqualTo(documents.get(index));
        }
    }

    @Test
    void recoversWritesMadeWhileFlushFreezesOtherPartitions(@TempDir Path wideDirectory) {
        int partitionCount = 256;
        var options = EngineOptions.createDefault(partitionCount, 1);
        try (var wideEngine = new LogStructuredEngine(wideDirectory, options)) {
            ShardStorage shard = wideEngine.getShard(0);
            var isFlushed = new AtomicBoolean();
            shard.getPartition(0).requestFlush(() -> isFlushed.set(true));
            for (int index = 1; !isFlushed.get(); index++) {
                for (int partition = 0; partition < partitionCount && index <= 10; partition++) {
                    shard.getPartition(partition).getDocuments().putDocument(createDocument(DOCUMENT.key(), index, 20));
                    shard.getPartition(partition).markApplied(index);
                }
                shard.tick(0, _ -> {});
                LockSupport.parkNanos(1_000_000);
            }
        }

        try (var wideEngine = new LogStructuredEngine(wideDirectory, options)) {
            for (int partition = 0; partition < partitionCount; partition++) {
                int expectedIndex = 1 + partition / (partitionCount / 8);
                var recovered = wideEngine.getShard(0).getPartition(partition);
                assertThat(recovered.getAppliedIndex()).isEqualTo(expectedIndex);
                assertThat(recovered.getDocuments().getDocument(DOCUMENT.key()))
                        .isEqualTo(createDocument(DOCUMENT.key(), expectedIndex, 20));
            }
        }
    }

    @Test
    void countsCachedWritesTowardFlushPressure() {
        for (int version = 1; version <= 1000; version++) {
            storage.getDocuments().putDocument(createDocument(DOCUMENT.key(), version, 500));
        }

        assertThat(shard.isUnderPressure()).isTrue();
    }

    @Test
    void writesNoBodyForMetadataChange() {
        Document large = createDocument(DOCUMENT.key(), 1, 100_000);
        storage.getDocuments().putDocument(large);

        storage.getDocuments().putMetadata(large.key(), DOCUMENT.metadata());
        flushShard();

        assertThat(getSegmentBytes()).isBetween(100_000L, 101_000L);
    }

    @Test
    void reportsDamageToAnyByteOfRecord() throws IOException {
        Path file = storeDocumentAndClose();
        restartEngine();

        for (long offset = 0; offset < Files.size(file); offset++) {
            flipBit(file, offset);
            assertThatThrownBy(() -> storage.getDocuments().getDocument(DOCUMENT.key()))
                    .isInstanceOf(CorruptionException.class)
                    .hasMessageContaining(file.toString());
            flipBit(file, offset);
        }

        assertThat(storage.getDocuments().getDocument(DOCUMENT.key())).isEqualTo(DOCUMENT);
    }

    @Test
    void reportsDocumentsOfMissingSegmentUntilReplaced() throws IOException {
        Files.delete(storeDocumentAndClose());

        restartEngine();

        assertThatThrownBy(() -> storage.getDocuments().getDocument(DOCUMENT.key()))
                .isInstanceOf(DamagedDocumentException.class);
        assertThatThrownBy(() -> storage.getDocuments().scanMetadata(ScanOrder.START, 1))
                .isInstanceOf(DamagedDocumentException.class);
        assertThat(storage.getDocuments().pollDamagedPosition()).hasValue(ScanOrder.getPosition(DOCUMENT.key()));
        storage.getDocuments().putDocument(DOCUMENT);
        assertThat(storage.getDocuments().getDocument(DOCUMENT.key())).isEqualTo(DOCUMENT);
    }

    @Test
    void reportsDamagedCommitWithoutParityAtStartup() throws IOException {
        storeDocumentAndClose();
        Directories.deleteRecursively(directory.resolve("rocksdb/parity"));

        try (var logFiles = Files.newDirectoryStream(directory.resolve("rocksdb"), "*.log")) {
            for (Path logFile : logFiles) {
                flipBit(logFile, Files.size(logFile) - 1);
                flipBit(logFile, Files.size(logFile) - 2);
            }
        }

        assertThatThrownBy(this::restartEngine).isInstanceOf(CorruptionException.class);
    }

    @Test
    void keepsFailingAfterFailedFlush() throws IOException {
        Files.delete(directory.resolve("segments"));

        assertThatThrownBy(this::storeDocumentAndClose).isExactlyInstanceOf(StorageException.class);

        Files.createDirectory(directory.resolve("segments"));
        assertThatThrownBy(this::flushShard).hasMessageContaining("cannot write a file");
        assertThat(storage.getDurableIndex()).isZero();
    }

    private DocumentTable getAlternatingTable(int index) {
        var partition = engine.getShard(0).getPartition(index % 2 * 2);
        partition.markApplied(1);
        return partition.getDocuments();
    }

    private Path storeDocumentAndClose() {
        storage.getDocuments().putDocument(DOCUMENT);
        storage.markApplied(1);
        flushShard();
        closeEngine();
        return directory.resolve("segments", "000001.segment");
    }

    private long getSegmentBytes() {
        return Arrays.stream(directory.resolve("segments").toFile().listFiles())
                .mapToLong(File::length)
                .sum();
    }

    private static void flipBit(Path path, long offset) throws IOException {
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(offset);
            int value = file.read();
            file.seek(offset);
            file.write(value ^ (1 << (offset % Byte.SIZE)));
        }
    }
}
