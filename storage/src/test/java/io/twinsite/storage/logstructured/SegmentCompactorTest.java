package io.twinsite.storage.logstructured;

import static io.twinsite.storage.PartitionModel.createDocument;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.storage.ScanOrder;
import io.twinsite.storage.engine.FrozenChanges;
import io.twinsite.storage.index.IndexEntry;
import io.twinsite.storage.index.IndexUpdateQueue;
import io.twinsite.storage.index.PartitionIndex;
import io.twinsite.storage.memory.MemoryKeyValueStore;
import io.twinsite.storage.segment.Location;
import io.twinsite.storage.segment.RecordCodec;
import io.twinsite.storage.segment.Segment;
import io.twinsite.storage.segment.SegmentAppender;
import io.twinsite.storage.segment.SegmentTable;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SegmentCompactorTest {
    private static final int KEY_COUNT = 1000;

    @ParameterizedTest
    @CsvSource({"5, false", "1000, true"})
    void movesEveryLiveRecordWithEitherScan(int replacedCount, boolean expectsIndexScan, @TempDir Path directory) {
        try (var segments = new SegmentTable(directory);
                var index = new PartitionIndex(0, segments);
                var compactor = new SegmentCompactor(segments, List.of(index));
                var appender = new SegmentAppender(segments, 16 << 10)) {
            var queue = new IndexUpdateQueue(List.of(index));
            var expected = new ArrayList<Document>();
            for (int number = 0; number < KEY_COUNT; number++) {
                var key = Key.of("pallet-" + number);
                if (number < replacedCount) {
                    appendRecord(appender, queue, createDocument(key, 1, 100), true);
                }
                Document written = createDocument(key, 2, 100);
                appendRecord(appender, queue, written, true);
                expected.add(
                        number % 2 == 0
                                ? written
                                : new Document(key, createDocument(key, 3, 0).metadata(), written.content()));
            }
            // These entries refer to two records each, in different segments.
            IntStream.range(0, KEY_COUNT / 2)
                    .forEach(half -> appendRecord(appender, queue, expected.get(2 * half + 1), false));
            queue.applyQueuedEntries();
            var flush = new ArrayList<FrozenChanges>();
            appender.freezeChanges(flush, () -> true);
            flush.forEach(changes -> changes.batchWriter().accept(new MemoryKeyValueStore()));
            Segment first = segments.listSegments().getFirst();
            List<Segment> sources = expectsIndexScan
                    ? segments.listSegments().stream().filter(Segment::isSealed).toList()
                    : List.of(first);
            assertThat(compactor.isIndexScanCheaper(sources)).isEqualTo(expectsIndexScan);

            compactor.compactSegments(sources, 1);

            assertThat(sources).extracting(Segment::getLiveBytes).containsOnly(0L);
            sources.forEach(source -> segments.retireSegment(source, 0));
            var reader = new DocumentReader(segments);
            assertThat(index.listEntries(ScanOrder.START, Integer.MAX_VALUE))
                    .map(entry -> reader.readDocument(reader.readKey(entry), entry, true))
                    .containsExactlyInAnyOrderElementsOf(expected);
        }
    }

    private static void appendRecord(
            SegmentAppender appender, IndexUpdateQueue queue, Document document, boolean hasContent) {
        var head = new RecordCodec()
                .encodeHead(0, document.key(), document.metadata(), hasContent ? document.content() : null);
        long location =
                appender.appendRecord(head, hasContent ? document.content().body() : new byte[0]);
        queue.enqueueEntry(
                0,
                new IndexEntry(
                        ScanOrder.getPosition(document.key()),
                        document.key().hashCode(),
                        location,
                        hasContent ? location : Location.NONE));
    }
}
