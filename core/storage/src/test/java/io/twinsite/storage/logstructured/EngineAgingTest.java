package io.twinsite.storage.logstructured;

import static io.twinsite.storage.PartitionModel.createDocument;
import static io.twinsite.storage.logstructured.SimulatedEngine.OPTIONS;
import static io.twinsite.storage.logstructured.SimulatedEngine.SEGMENT_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.storage.MutationLog;
import io.twinsite.storage.PartitionModel;
import io.twinsite.storage.memory.EngineDisks;
import io.twinsite.storage.segment.Location;
import io.twinsite.storage.segment.NativeMemory;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Runs a simulated year in which the amount of data is constant and every hour fills a segment. */
class EngineAgingTest {
    private static final int BODY_BYTES = 1100;

    private static final int WRITES_PER_HOUR = 56;
    private static final int COLD_WRITES_PER_HOUR = 2;
    private static final int COLD_KEY_COUNT = 2000;
    private static final int HOT_KEY_COUNT = 20;
    private static final long DATA_BYTES = (COLD_KEY_COUNT + HOT_KEY_COUNT) * (BODY_BYTES + 100L);
    /** The engine restarts daily until this day. Its last boot is long, so that a leak accumulates. */
    private static final int LAST_RESTART_DAY = 60;

    private final EngineDisks disks = EngineDisks.createEmpty();
    private final long initialNativeBytes = NativeMemory.getAllocatedBytes();
    private SimulatedEngine engine;
    private long hotWriteCount;
    private long coldWriteCount;

    @Test
    void boundsFilesMappingsMemoryAndDiskForOneYear() {
        for (int day = 1; day < LAST_RESTART_DAY; day++) {
            engine = new SimulatedEngine(disks);
            runDay(day);
            engine.close();
        }
        engine = new SimulatedEngine(disks);
        runDay(LAST_RESTART_DAY);
        long initialHeapBytes = measureHeapBytes();

        for (int day = LAST_RESTART_DAY + 1; day <= 365; day++) {
            runDay(day);
        }

        assertThat(measureHeapBytes() - initialHeapBytes).as("heap growth").isLessThan(1 << 20);
        for (long number = coldWriteCount - COLD_KEY_COUNT + 1; number <= coldWriteCount; number++) {
            Document expected = createColdDocument(number);
            assertThat(engine.getDocuments(expected.key()).getDocument(expected.key()))
                    .isEqualTo(expected);
        }
        engine.close();
        assertThat(NativeMemory.getAllocatedBytes()).isEqualTo(initialNativeBytes);
        assertThat(disks.segmentDisk().getMappingCount()).isZero();
    }

    private void runDay(int day) {
        try (var _ = engine.getPartition(Key.of("day-" + day)).openExport()) {
            runHour();
        }
        for (int hour = 1; hour < 24; hour++) {
            runHour();
        }
        int fileCount = disks.segmentDisk().listFiles().size();
        assertThat((long) fileCount).as("files on day %d", day).isLessThan(4 * DATA_BYTES / SEGMENT_BYTES);
        assertThat(disks.segmentDisk().getMappingCount())
                .as("mappings on day %d", day)
                .isBetween(1, fileCount);
        assertThat(disks.segmentDisk().getUsedBytes())
                .as("segment bytes on day %d", day)
                .isLessThan(2 * DATA_BYTES);
        assertThat(disks.store().getDiskBytes())
                .as("index and backlog bytes on day %d", day)
                .isLessThan(DATA_BYTES);
        // Each shard keeps up to four segment buffers and the compactor one. All else is smaller than a buffer.
        assertThat(NativeMemory.getAllocatedBytes() - initialNativeBytes)
                .as("native bytes on day %d", day)
                .isLessThan((4L * OPTIONS.shardCount() + 2) * Location.MAX_SEGMENT_BYTES);
    }

    private void runHour() {
        for (int count = 0; count < COLD_WRITES_PER_HOUR; count++) {
            putDocument(createColdDocument(++coldWriteCount));
            engine.removeDocument(Key.of("cold-" + (coldWriteCount - COLD_KEY_COUNT)));
        }
        for (int count = COLD_WRITES_PER_HOUR; count < WRITES_PER_HOUR; count++) {
            putDocument(createDocument(Key.of("hot-" + count % HOT_KEY_COUNT), ++hotWriteCount, BODY_BYTES));
        }
        engine.skipTime(Duration.ofHours(1), 12);
    }

    private void putDocument(Document document) {
        MutationLog log = engine.getPartition(document.key()).getMutationLog();
        log.appendMutation(PartitionModel.createMutation(log.getLastSequence() + 1, document));
        log.trimThrough(log.getLastSequence() - 10);
        engine.putDocument(document);
    }

    private static Document createColdDocument(long number) {
        return createDocument(Key.of("cold-" + number), number, BODY_BYTES);
    }

    private static long measureHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
