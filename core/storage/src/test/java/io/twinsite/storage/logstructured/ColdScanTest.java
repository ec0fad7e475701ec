package io.twinsite.storage.logstructured;

import static io.twinsite.storage.PartitionModel.createDocument;
import static io.twinsite.storage.PartitionModel.scanAllPages;
import static io.twinsite.storage.logstructured.SimulatedEngine.OPTIONS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.model.Content;
import io.twinsite.model.ContentView;
import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.model.Metadata;
import io.twinsite.model.RecordView;
import io.twinsite.storage.DamagedDocumentException;
import io.twinsite.storage.DocumentPage;
import io.twinsite.storage.PendingLoads;
import io.twinsite.storage.ReadScope;
import io.twinsite.storage.RecordVisitor;
import io.twinsite.storage.ScanOrder;
import io.twinsite.storage.disk.DiskClass;
import io.twinsite.storage.disk.DiskScheduler;
import io.twinsite.storage.memory.EngineDisks;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ColdScanTest {
    private static final int SEGMENT_BYTES = 2 << 20;
    private static final int BODY_BYTES = 2000;
    private static final int MAX_ATTEMPTS_PER_PAGE = 1000;
    private static final List<Document> DOCUMENTS = IntStream.range(0, 8000)
            .mapToObj(index -> createDocument(Key.of("pallet-" + index), 1, BODY_BYTES))
            .toList();
    private static final List<Document> EXPECTED = DOCUMENTS.stream()
            .filter(document -> document.key().getPartition(OPTIONS.partitionCount()) == 0)
            .sorted(Comparator.comparing(Document::key, ScanOrder.KEY_COMPARATOR))
            .toList();

    private final EngineDisks disks = EngineDisks.createEmpty();
    private final SimulatedEngine engine = new SimulatedEngine(disks, SEGMENT_BYTES);

    private record ScanCost(long readCount, long byteCount) {}

    @BeforeEach
    void storeDocuments() {
        DOCUMENTS.forEach(engine::putDocument);
        engine.flushShards();
    }

    @AfterEach
    void closeEngine() {
        engine.close();
    }

    @Test
    void readsEachSortedSegmentOnce() {
        engine.skipTime(Duration.ofMinutes(20), 120);

        ScanCost cost = measureColdScan();

        assertThat(cost.readCount()).isBetween(1L, (long) disks.segmentDisk().getMappingCount());
        assertThat(cost.byteCount()).isLessThan(11L * EXPECTED.size() * BODY_BYTES / 10);
    }

    @Test
    void sortsNoOldSegmentWhileNodeIsBusy() {
        DiskScheduler scheduler = engine.getEngine().getDiskScheduler();
        for (int step = 0; step < 120; step++) {
            scheduler.chargeBytes(DiskClass.FLUSH, SEGMENT_BYTES);
            engine.skipTime(Duration.ofSeconds(10), 1);
        }

        assertThat(measureColdScan().readCount()).isGreaterThan(100);
    }

    @Test
    void sortsYoungSegmentsThatScansReadInSmallParts() {
        long firstReadCount = measureColdScan().readCount();
        assertThat(firstReadCount).isGreaterThan(100);

        // Old segments are sorted only after 10 minutes.
        while (measureColdScan().readCount() > firstReadCount / 2) {
            assertThat(Duration.ofNanos(engine.getEnvironment().getNanos())).isLessThan(Duration.ofMinutes(5));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 50})
    void visitorReadsOnlyDocumentsThatItCannotSkip(int stride) {
        engine.runFor(ReadScope.LOAD_RETENTION.multipliedBy(2));
        engine.getEnvironment().evictPages();
        var reads = engine.getEnvironment().getBackgroundReads();
        long initialBytes = reads.getSum();
        var visitor = new SamplingVisitor(stride);

        var loads = new PendingLoads();
        for (long position = ScanOrder.START; position != ScanOrder.END; engine.runFor(Duration.ofMillis(10))) {
            long startPosition = position;
            Long nextPosition = loads.tryRead(
                    engine.getEngine().getShard(0),
                    () -> engine.getPartition(0).getDocuments().visitRecords(startPosition, visitor));
            position = nextPosition == null ? position : nextPosition;
        }

        assertThat(visitor.contents)
                .isEqualTo(EXPECTED.stream()
                        .filter(document -> ScanOrder.getPosition(document.key()) % stride == 0)
                        .map(Document::content)
                        .toList());
        assertThat(visitor.contents.size() + visitor.skippedCount).isEqualTo(EXPECTED.size());
        assertThat(engine.getEnvironment().takeBlockingReads()).isEmpty();
        assertThat(reads.getSum() - initialBytes).isBetween(1L, 10L * BODY_BYTES * visitor.contents.size());
    }

    @Test
    void endsScanWhilePagesAreEvictedAfterEachUse() {
        engine.runFor(Duration.ofSeconds(1));
        engine.getEnvironment().setReadsSlow(true);

        assertThat(scanAllPages(this::readPage)).isEqualTo(EXPECTED);
        assertThat(engine.getEnvironment().getPrefetchCount()).isPositive();
    }

    @Test
    void reportsRecordThatNoLoadCanRead() throws IOException {
        engine.runFor(Duration.ofSeconds(1));
        for (String name : disks.segmentDisk().listFiles()) {
            for (int position = 0; position < 20 * BODY_BYTES; position += BODY_BYTES) {
                disks.segmentDisk().failSector(name, position);
            }
        }
        engine.getEnvironment().evictPages();

        assertThatThrownBy(() -> scanAllPages(this::readPage)).isInstanceOf(DamagedDocumentException.class);
    }

    private ScanCost measureColdScan() {
        engine.runFor(ReadScope.LOAD_RETENTION.multipliedBy(2));
        engine.getEnvironment().evictPages();
        var reads = engine.getEnvironment().getBackgroundReads();
        var before = new ScanCost(reads.getCount(), reads.getSum());

        assertThat(scanAllPages(this::readPage)).isEqualTo(EXPECTED);

        assertThat(engine.getEnvironment().takeBlockingReads()).isEmpty();
        return new ScanCost(reads.getCount() - before.readCount(), reads.getSum() - before.byteCount());
    }

    private DocumentPage readPage(long position) {
        var loads = new PendingLoads();
        for (int attempt = 0; attempt < MAX_ATTEMPTS_PER_PAGE; attempt++) {
            DocumentPage page = loads.tryRead(
                    engine.getEngine().getShard(0),
                    () -> engine.getPartition(0).getDocuments().scanDocuments(position, 100, 1 << 20));
            if (page != null) {
                return page;
            }
            engine.runFor(Duration.ofMillis(10));
        }
        throw new AssertionError("the page does not load: position=" + position);
    }

    /** Needs the documents whose position is a multiple of {@code stride}. */
    private static final class SamplingVisitor implements RecordVisitor {
        final List<Content> contents = new ArrayList<>();
        private final int stride;
        int skippedCount;

        SamplingVisitor(int stride) {
            this.stride = stride;
        }

        @Override
        public boolean endsBefore(long position) {
            return false;
        }

        @Override
        public boolean isIncremental() {
            return stride > 1;
        }

        @Override
        public boolean canSkipDocument(long position, Metadata cached, long expiryMillis) {
            return position % stride != 0;
        }

        @Override
        public void skipDocument(long position, Metadata cached) {
            skippedCount++;
        }

        @Override
        public void visitRecord(long position, RecordView head, Metadata metadata, ContentView content) {
            contents.add(content.decodeContent());
        }

        @Override
        public void visitDocument(Document document) {
            contents.add(document.content());
        }
    }
}
