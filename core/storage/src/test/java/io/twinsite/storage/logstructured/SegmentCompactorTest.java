package io.twinsite.storage.logstructured;

import static io.twinsite.storage.PartitionModel.createDocument;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.storage.ScanOrder;
import io.twinsite.storage.ScrubTracker;
import io.twinsite.storage.disk.DiskClass;
import io.twinsite.storage.disk.DiskWork;
import io.twinsite.storage.index.IndexEntry;
import io.twinsite.storage.index.IndexUpdateQueue;
import io.twinsite.storage.index.PartitionIndex;
import io.twinsite.storage.keyvalue.FrozenChanges;
import io.twinsite.storage.memory.MemoryKeyValueStore;
import io.twinsite.storage.segment.RecordCodec;
import io.twinsite.storage.segment.Segment;
import io.twinsite.storage.segment.SegmentAppender;
import io.twinsite.storage.segment.SegmentTable;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
                    appendRecord(appender, queue, 0, createDocument(key, 1, 100), true);
                }
                Document written = createDocument(key, 2, 100);
                appendRecord(appender, queue, 0, written, true);
                expected.add(
                        number % 2 == 0
                                ? written
                                : new Document(key, createDocument(key, 3, 0).metadata(), written.content()));
            }
            // These entries refer to two records each, in different segments.
            IntStream.range(0, KEY_COUNT / 2)
                    .forEach(half -> appendRecord(appender, queue, 0, expected.get(2 * half + 1), false));
            flushRecords(appender, queue);
            Segment first = segments.listSegments().getFirst();
            List<Segment> sources = expectsIndexScan
                    ? segments.listSegments().stream().filter(Segment::isSealed).toList()
                    : List.of(first);
            assertThat(compactor.isIndexScanCheaper(sources)).isEqualTo(expectsIndexScan);

            compactor.compactSegments(sources, 1);

            assertThat(sources).extracting(Segment::getLiveBytes).containsOnly(0L);
            sources.forEach(source -> segments.retireSegment(source, 0));
            assertThat(readDocuments(segments, index)).containsExactlyInAnyOrderElementsOf(expected);
            // An import is merged if both of its records are in the sources. The open segment holds the last ones.
            long unmergedCount = index.listEntries(0, Integer.MAX_VALUE).stream()
                    .filter(IndexEntry::hasSeparateContent)
                    .count();
            assertThat(unmergedCount)
                    .isBetween(
                            expectsIndexScan ? 1L : KEY_COUNT / 2,
                            expectsIndexScan ? KEY_COUNT / 2 * 3 / 4L : KEY_COUNT / 2);
        }
    }

    @Test
    void copiesEachRecordOnceFromSeveralSourcesInSeveralBatches(@TempDir Path directory) {
        try (var segments = new SegmentTable(directory);
                var firstIndex = new PartitionIndex(0, segments);
                var secondIndex = new PartitionIndex(1, segments);
                var compactor = new SegmentCompactor(segments, List.of(firstIndex, secondIndex));
                var appender = new SegmentAppender(segments, 64 << 10)) {
            var queue = new IndexUpdateQueue(List.of(firstIndex, secondIndex));
            List<Document> expected = IntStream.range(0, KEY_COUNT)
                    .mapToObj(number -> createDocument(Key.of("pallet-" + number), 1, 100))
                    .toList();
            for (Document document : expected) {
                appendRecord(appender, queue, 0, document, true);
                appendRecord(appender, queue, 1, document, true);
            }
            flushRecords(appender, queue);
            List<Segment> sources = segments.listSegments().subList(0, 2);
            int sourceBytes =
                    sources.stream().mapToInt(Segment::getAppendOffset).sum();
            assertThat(compactor.isIndexScanCheaper(sources)).isFalse();

            compactor.compactSegments(sources, 1);

            assertThat(sources).extracting(Segment::getLiveBytes).containsOnly(0L);
            assertThat(segments.listSegments().getLast().getAppendOffset()).isEqualTo(sourceBytes);
            sources.forEach(source -> segments.retireSegment(source, 0));
            assertThat(readDocuments(segments, firstIndex)).containsExactlyInAnyOrderElementsOf(expected);
            assertThat(readDocuments(segments, secondIndex)).containsExactlyInAnyOrderElementsOf(expected);
        }
    }

    /** The install of a snapshot clears its partition. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void findsNoDamageInSegmentOfPartitionThatWasClearedSinceLastFlush(boolean isScrubbed, @TempDir Path directory) {
        try (var segments = new SegmentTable(directory);
                var clearedIndex = new PartitionIndex(0, segments);
                var otherIndex = new PartitionIndex(1, segments);
                var compactor = new SegmentCompactor(segments, List.of(clearedIndex, otherIndex));
                var appender = new SegmentAppender(segments, 16 << 10)) {
            var indexes = List.of(clearedIndex, otherIndex);
            var queue = new IndexUpdateQueue(indexes);
            for (int number = 0; number < KEY_COUNT; number++) {
                appendRecord(appender, queue, number % 2, createDocument(Key.of("pallet-" + number), 1, 100), true);
            }
            flushRecords(appender, queue);
            Segment segment = segments.listSegments().getFirst();
            var tracker = new ScrubTracker(segments.getClock());
            var scrubber =
                    new SegmentScrubber(segments, indexes, compactor, new ReclamationEpochs(1), tracker, Duration.ZERO);
            clearedIndex.clear();

            if (isScrubbed) {
                scrubber.scrubIfDue(
                        List.of(segment), segments.getClock().getNanos(), DiskWork.ofUrgent(DiskClass.SCRUB));
                assertThat(scrubber.getProgress().completedPassCount()).isOne();
            } else {
                compactor.compactSegments(List.of(segment), 1);
            }

            assertThat(segment.isDamaged()).isFalse();
        }
    }

    private static void flushRecords(SegmentAppender appender, IndexUpdateQueue queue) {
        queue.applyQueuedEntries();
        var flush = new ArrayList<FrozenChanges>();
        appender.freezeChanges(flush, () -> true);
        flush.forEach(changes -> changes.batchWriter().accept(new MemoryKeyValueStore()));
    }

    private static List<Document> readDocuments(SegmentTable segments, PartitionIndex index) {
        var codec = new RecordCodec();
        return index.listEntries(ScanOrder.START, Integer.MAX_VALUE).stream()
                .map(entry -> {
                    long location = entry.metadataLocation();
                    Key key = codec.readKey(segments.getSegment(location), location);
                    return new Document(
                            key,
                            codec.readMetadata(segments.getSegment(location), location, key),
                            codec.readContent(
                                    segments.getSegment(entry.contentLocation()), entry.contentLocation(), key));
                })
                .toList();
    }

    private static void appendRecord(
            SegmentAppender appender, IndexUpdateQueue queue, int partition, Document document, boolean hasContent) {
        var codec = new RecordCodec();
        var head = codec.encodeHead(
                partition, document.key(), document.metadata(), hasContent ? document.content() : null);
        long location =
                appender.appendRecord(head, hasContent ? document.content().body() : new byte[0]);
        queue.enqueueRecord(partition, document.key().hashCode(), location, hasContent, codec.viewEncodedHead());
    }
}
