package io.twinsite.storage.logstructured;

import static io.twinsite.storage.PartitionModel.createDocument;
import static io.twinsite.storage.logstructured.SimulatedEngine.SEGMENT_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.storage.FreeSpace;
import io.twinsite.storage.memory.EngineDisks;
import java.time.Duration;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ScarceSpaceTest {
    private static final List<Document> DOCUMENTS = IntStream.range(0, 3000)
            .mapToObj(number -> createDocument(Key.of("pallet-" + number), number + 1, 1000))
            .toList();

    private final EngineDisks disks = EngineDisks.createEmpty();
    private final SimulatedEngine engine = new SimulatedEngine(disks);
    private long initialBytes;
    private long peakBytes;

    @BeforeEach
    void storeDocuments() {
        DOCUMENTS.forEach(engine::putDocument);
        engine.runFor(Duration.ofSeconds(2));
        engine.flushShards();
        engine.runFor(Duration.ofSeconds(2));
        initialBytes = getUsedBytes();
    }

    @AfterEach
    void closeEngine() {
        engine.close();
    }

    @Test
    void freesLittleGarbageOnlyWhileSpaceIsScarce() {
        removeDocuments(ScarceSpaceTest::isSeventh);
        engine.runFor(Duration.ofMinutes(2));
        assertThat(getUsedBytes()).isEqualTo(initialBytes);

        runWithCapacity(initialBytes + 20L * SEGMENT_BYTES, Duration.ofMinutes(3));

        assertThat(getUsedBytes()).isLessThan(initialBytes * 89 / 100);
        assertDocumentsRemain(ScarceSpaceTest::isSeventh);
    }

    @Test
    void toleratesMoreGarbageOnlyWhileSpaceIsAmple() {
        IntPredicate isRemoved = number -> number % 15 < 7;
        removeDocuments(isRemoved);
        engine.runFor(Duration.ofMinutes(2));
        assertThat(getUsedBytes()).isEqualTo(initialBytes);

        engine.getEngine().setFreeSpace(new FreeSpace(128L * SEGMENT_BYTES, /* isScarce= */ false));
        engine.runFor(Duration.ofMinutes(2));

        assertThat(getUsedBytes()).isLessThan(initialBytes * 92 / 100);
        assertDocumentsRemain(isRemoved);
    }

    @Test
    void freesGarbageInOpenSegments() {
        removeDocuments(_ -> true);

        runWithCapacity(initialBytes + SEGMENT_BYTES, Duration.ofMinutes(1));

        assertThat(getUsedBytes()).isZero();
    }

    @Test
    void freesUnusedEndOfRecycledFile() {
        // The rewrite retires the first segments, and the next open segments recycle their files.
        DOCUMENTS.forEach(engine::putDocument);
        engine.runFor(Duration.ofSeconds(25));
        IntStream.range(0, 200).forEach(number -> engine.putDocument(DOCUMENTS.get(number)));
        removeDocuments(number -> number >= 200);

        runWithCapacity(3 * initialBytes, Duration.ofMinutes(1));

        assertThat(getUsedBytes()).isLessThan(initialBytes * 200 / DOCUMENTS.size() * 105 / 100);
        assertDocumentsRemain(number -> number >= 200);
    }

    @Test
    void freesSpaceWithRoomForOneCopy() {
        removeDocuments(ScarceSpaceTest::isSeventh);

        runWithCapacity(initialBytes + SEGMENT_BYTES, Duration.ofMinutes(10));

        assertThat(getUsedBytes()).isLessThan(initialBytes * 89 / 100);
        assertDocumentsRemain(ScarceSpaceTest::isSeventh);
    }

    @Test
    void copiesIntoQuarterOfFreeSpaceWhileSnapshotRetainsSources() {
        removeDocuments(number -> number % 7 < 4);

        try (var _ = engine.getPartition(0).openExport()) {
            runWithCapacity(initialBytes + 12L * SEGMENT_BYTES, Duration.ofMinutes(1));
        }

        assertThat(peakBytes - initialBytes).isBetween(2L * SEGMENT_BYTES, 3L * SEGMENT_BYTES);
    }

    @Test
    void abandonsCopyWithoutSpaceAndDeletesEmptySegments() {
        IntPredicate isRemoved = number -> number < 300 || isSeventh(number);
        // Another program took the space after the last measurement.
        engine.getEngine().setFreeSpace(new FreeSpace(Long.MAX_VALUE, true));
        disks.segmentDisk().setFreeBytes(() -> 0);

        removeDocuments(isRemoved);
        engine.runFor(Duration.ofMinutes(1));

        assertThat(getUsedBytes()).isLessThan(initialBytes - 3L * SEGMENT_BYTES);
        assertThat(IntStream.range(0, SimulatedEngine.OPTIONS.partitionCount()))
                .allSatisfy(partition -> assertThat(
                                engine.getPartition(partition).getDocuments().pollDamagedPosition())
                        .isEmpty());
        assertDocumentsRemain(isRemoved);
    }

    @Test
    void completesFlushOnceSpaceReturns() {
        Document document = createDocument(Key.of("pallet-new"), 1, 1000);
        var partition = engine.getPartition(document.key());
        disks.segmentDisk().setFreeBytes(() -> 0);
        engine.putDocument(document);

        engine.getLoop().scheduleAfter(Duration.ofSeconds(1).toNanos(), () -> {
            assertThat(partition.getDurableIndex()).isLessThan(partition.getAppliedIndex());
            disks.segmentDisk().setFreeBytes(() -> Long.MAX_VALUE);
        });
        engine.flushShards();
        engine.runFor(Duration.ofSeconds(2));

        assertThat(partition.getDurableIndex()).isEqualTo(partition.getAppliedIndex());
    }

    private void removeDocuments(IntPredicate isRemoved) {
        IntStream.range(0, DOCUMENTS.size())
                .filter(isRemoved)
                .forEach(number -> engine.removeDocument(DOCUMENTS.get(number).key()));
    }

    private void runWithCapacity(long capacityBytes, Duration duration) {
        disks.segmentDisk().setCapacityBytes(capacityBytes);
        var pollInterval = Duration.ofMillis(100);
        for (long poll = 0; poll < duration.dividedBy(pollInterval); poll++) {
            engine.getLoop().scheduleAfter(poll * pollInterval.toNanos(), () -> {
                peakBytes = Math.max(peakBytes, getUsedBytes());
                engine.getEngine().setFreeSpace(new FreeSpace(capacityBytes - getUsedBytes(), true));
            });
        }
        engine.runFor(duration);
    }

    private void assertDocumentsRemain(IntPredicate isRemoved) {
        for (int number = 0; number < DOCUMENTS.size(); number++) {
            Key key = DOCUMENTS.get(number).key();
            assertThat(engine.getDocuments(key).getDocument(key))
                    .isEqualTo(isRemoved.test(number) ? null : DOCUMENTS.get(number));
        }
    }

    private static boolean isSeventh(int number) {
        return number % 7 == 0;
    }

    private long getUsedBytes() {
        return disks.segmentDisk().getUsedBytes();
    }
}
