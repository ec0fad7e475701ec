package io.twinsite.storage.logstructured;

import static io.twinsite.storage.PartitionModel.createDocument;
import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.twinsite.model.Key;
import io.twinsite.storage.ReadScope;
import io.twinsite.storage.ScanOrder;
import io.twinsite.storage.ScrubTracker;
import io.twinsite.storage.disk.DiskScheduler;
import io.twinsite.storage.engine.UnflushedBytes;
import io.twinsite.storage.index.IndexFiles;
import io.twinsite.storage.index.IndexFlusher;
import io.twinsite.storage.index.IndexScrubber;
import io.twinsite.storage.index.PartitionIndex;
import io.twinsite.storage.keyvalue.FrozenChanges;
import io.twinsite.storage.memory.MemoryDisk;
import io.twinsite.storage.memory.MemoryKeyValueStore;
import io.twinsite.storage.segment.Prefetcher;
import io.twinsite.storage.segment.RecordLocator;
import io.twinsite.storage.segment.Segment;
import io.twinsite.storage.segment.SegmentAppender;
import io.twinsite.storage.segment.SegmentTable;
import io.twinsite.testing.ExpectedFailure;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentBackendTest {
    private static final int SEGMENT_BYTES = 16 << 10;

    @TempDir
    private Path directory;

    @Test
    void countsRecordWrittenAfterItsPartitionFrozeBeforeSealingItsSegment() {
        runWithBackend(Hashing.komihash5_0(), (backend, segments) -> {
            var store = new MemoryKeyValueStore();
            var documents = backend.openDocuments(0, store, new UnflushedBytes());
            var flush = new ArrayList<FrozenChanges>();

            backend.beginFlush(flush);
            documents.freezeChanges(flush);
            documents.putDocument(createDocument(Key.of("pallet-1"), 1, SEGMENT_BYTES / 2));
            documents.putDocument(createDocument(Key.of("pallet-2"), 1, SEGMENT_BYTES / 2));
            backend.freezeChanges(flush, () -> true);
            flush.forEach(changes -> changes.batchWriter().accept(store));

            Segment fullSegment = segments.listSegments().getFirst();
            assertThat(fullSegment.isSealed()).isTrue();
            assertThat(fullSegment.getLiveBytes()).isPositive();
        });
    }

    @Test
    @ExpectedFailure(messagePattern = "document record is damaged")
    void keepsBothDocumentsWhosePositionsAndFingerprintsCollide() {
        var first = createDocument(Key.of("pallet-25089a7dl"), 1, 10);
        var second = createDocument(Key.of("pallet-78f13cf1g"), 1, 10);
        assertThat(ScanOrder.getPosition(first.key())).isEqualTo(ScanOrder.getPosition(second.key()));
        var constantHasher = (Hasher64) Proxy.newProxyInstance(
                Hasher64.class.getClassLoader(), new Class<?>[] {Hasher64.class}, (_, _, _) -> 1L);

        runWithBackend(constantHasher, (backend, _) -> {
            var documents = backend.openDocuments(0, new MemoryKeyValueStore(), new UnflushedBytes());
            documents.putDocument(first);
            documents.putDocument(second);

            assertThat(documents.getDocument(first.key())).isEqualTo(first);
        });
    }

    private void runWithBackend(Hasher64 fingerprintHasher, BiConsumer<SegmentBackend, SegmentTable> test) {
        try (var segments = new SegmentTable(directory);
                var index = new PartitionIndex(0, segments);
                var compactor = new SegmentCompactor(segments, List.of(index));
                var appender = new SegmentAppender(segments, SEGMENT_BYTES)) {
            var prefetcher = new Prefetcher(segments, Runnable::run);
            var epochs = new ReclamationEpochs(1);
            var sorter = new SegmentSorter(compactor, segments.getScheduler(), Duration.ZERO);
            var scrubber = new SegmentScrubber(
                    segments, List.of(index), compactor, epochs, new ScrubTracker(segments.getClock()), Duration.ZERO);
            var indexFiles = new IndexFiles(new MemoryDisk(), new DiskScheduler(segments.getClock()));
            var indexScrubber = new IndexScrubber(indexFiles, Duration.ZERO, 0);
            var indexFlusher = new IndexFlusher(indexFiles, List.of(index), SEGMENT_BYTES);
            var collector = new GarbageCollector(
                    segments,
                    List.of(index),
                    compactor,
                    sorter,
                    scrubber,
                    indexFiles,
                    indexScrubber,
                    epochs,
                    SEGMENT_BYTES,
                    Duration.ZERO);
            var shared = new SharedComponents(
                    segments,
                    List.of(index),
                    fingerprintHasher,
                    prefetcher,
                    prefetcher,
                    Runnable::run,
                    new FileOrderScans(segments, epochs),
                    epochs,
                    collector);
            var backend = new SegmentBackend(0, shared, RecordLocator.NONE, appender, indexFlusher, new ReadScope());
            test.accept(backend, segments);
        }
    }
}
