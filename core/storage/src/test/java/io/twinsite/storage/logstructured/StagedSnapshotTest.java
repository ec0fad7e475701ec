package io.twinsite.storage.logstructured;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Content;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.storage.FreeSpace;
import io.twinsite.storage.PartitionStorage;
import io.twinsite.storage.StagedSnapshot;
import io.twinsite.storage.disk.DiskClass;
import io.twinsite.storage.memory.EngineDisks;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each state has as many documents as its applied index. */
class StagedSnapshotTest {
    private static final int OLD_INDEX = 3;
    private static final int NEW_INDEX = 60;
    private static final int BODY_BYTES = 100_000;
    private static final String FILE_NAME = "0.snapshot";

    private final EngineDisks disks = EngineDisks.createEmpty();
    private final SimulatedEngine engine = new SimulatedEngine(disks);
    private final OutcomeRecorder recorder = new OutcomeRecorder();
    private int tableRecordCount;

    private static final class OutcomeRecorder implements StagedSnapshot.InstallListener {
        final List<Boolean> outcomes = new ArrayList<>();

        @Override
        public void onStateReplaced() {}

        @Override
        public void onInstallEnded(boolean isInstalled) {
            outcomes.add(isInstalled);
        }
    }

    @BeforeEach
    void storeOldState() {
        fillPartition(engine.getPartition(0), OLD_INDEX);
        engine.flushShards();
    }

    @AfterEach
    void closeEngine() {
        engine.close();
    }

    @Test
    void powerLossAtAnyTimeLeavesOldOrNewState() {
        stageSnapshot().startInstall(recorder);
        var indexesAtStart = new TreeSet<Long>();

        for (int step = 0; step < 1000 && recorder.outcomes.isEmpty(); step++) {
            try (var restarted = new SimulatedEngine(disks.copyAfterPowerLoss(new SplittableRandom(step)))) {
                indexesAtStart.add(restarted.getPartition(0).getAppliedIndex());
                boolean isResumed = restarted.getEngine().getShard(0).resumeInstall(0, new OutcomeRecorder());
                restarted.runFor(Duration.ofSeconds(1));
                assertState(restarted, isResumed || indexesAtStart.size() > 1 ? NEW_INDEX : OLD_INDEX);
            }
            engine.getEngine().getShard(0).requestFlush();
            engine.runFor(Duration.ofMillis(5));
        }

        assertThat(indexesAtStart).containsExactly(0L, (long) OLD_INDEX, (long) NEW_INDEX);
        assertOutcome(true, NEW_INDEX);
    }

    @Test
    void keepsOldStateAndStopsStagingIfSnapshotDoesNotFit() {
        engine.getEngine().setFreeSpace(new FreeSpace(NEW_INDEX * BODY_BYTES, false));

        stageSnapshot().startInstall(recorder);

        assertOutcome(false, OLD_INDEX);
        assertThat(engine.getEngine().getShard(0).stageSnapshot(0)).isNull();
    }

    @Test
    void keepsStagingOnFullDiskUntilSnapshotWasComplete() {
        engine.getEngine().setFreeSpace(new FreeSpace(NEW_INDEX * BODY_BYTES, true));

        stageSnapshot().discardChunks();

        assertThat(engine.getEngine().getShard(0).stageSnapshot(0)).isNotNull();
    }

    @Test
    void writesDocumentsOnce() {
        long initialBytes = countWrittenBytes();

        stageSnapshot().startInstall(recorder);

        assertOutcome(true, NEW_INDEX);
        assertThat(countWrittenBytes() - initialBytes)
                .isBetween((long) NEW_INDEX * BODY_BYTES, NEW_INDEX * BODY_BYTES * 11L / 10);
    }

    @Test
    void keepsSegmentsOfInterruptedInstallUntilItResumes() throws IOException {
        startInstallAndWaitForFile();

        try (var restarted = new SimulatedEngine(disks.copyAfterPowerLoss(new SplittableRandom(1)))) {
            restarted.skipTime(Duration.ofMinutes(5), 100);
            assertThat(restarted.getEngine().getShard(0).resumeInstall(0, recorder))
                    .isTrue();
            restarted.skipTime(Duration.ofMinutes(5), 100);

            assertState(restarted, NEW_INDEX);
        }
    }

    @Test
    void leavesNoFileOfDiscardedSnapshot() throws IOException {
        List<String> initialFiles = disks.segmentDisk().listFiles();

        stageSnapshot().discardChunks();
        engine.runFor(Duration.ofSeconds(1));

        assertThat(disks.segmentDisk().listFiles()).isEqualTo(initialFiles);
    }

    @Test
    void installsNoPartOfDamagedSegment() throws IOException {
        startInstallAndWaitForFile();
        List<String> names = disks.segmentDisk().listFiles().stream()
                .filter(name -> name.endsWith(".segment"))
                .toList();

        disks.segmentDisk().flipBit(names.getLast(), BODY_BYTES / 2L * Byte.SIZE);

        assertOutcome(false, 0);
    }

    @Test
    void installsNoPartOfDamagedFile() throws IOException {
        tableRecordCount = NEW_INDEX;
        startInstallAndWaitForFile();

        try (var file = disks.segmentDisk().openSegmentFile(FILE_NAME)) {
            disks.segmentDisk().flipBit(FILE_NAME, (file.getSizeBytes() - BODY_BYTES) * Byte.SIZE);
        }

        assertOutcome(false, 0);
    }

    private void startInstallAndWaitForFile() throws IOException {
        stageSnapshot().startInstall(recorder);
        while (!disks.segmentDisk().listFiles().contains(FILE_NAME) && recorder.outcomes.isEmpty()) {
            engine.runFor(Duration.ofMillis(1));
        }
    }

    private long countWrittenBytes() {
        var scheduler = engine.getEngine().getDiskScheduler();
        return scheduler.getUsage(DiskClass.SNAPSHOT).byteCount()
                + scheduler.getUsage(DiskClass.FLUSH).byteCount();
    }

    private StagedSnapshot stageSnapshot() {
        StagedSnapshot snapshot = engine.getEngine().getShard(0).stageSnapshot(0);
        try (var source = new SimulatedEngine(EngineDisks.createEmpty())) {
            fillPartition(source.getPartition(0), NEW_INDEX);
            for (int index = 0; index < tableRecordCount; index++) {
                source.getPartition(0).getTable(0).putRecord(new byte[] {(byte) index}, new byte[BODY_BYTES]);
            }
            try (var export = source.getPartition(0).openExport()) {
                while (export.hasNextChunk()) {
                    snapshot.writeChunk(export.readNextChunk(BODY_BYTES));
                }
            }
        }
        return snapshot;
    }

    private void assertOutcome(boolean isInstalled, int expectedIndex) {
        engine.runFor(Duration.ofSeconds(1));
        assertThat(recorder.outcomes).containsExactly(isInstalled);
        assertThat(disks.segmentDisk().listFiles()).noneMatch(name -> name.contains(".snapshot"));
        assertState(engine, expectedIndex);
    }

    private static void assertState(SimulatedEngine actual, int expectedIndex) {
        PartitionStorage storage = actual.getPartition(0);
        assertThat(storage.getAppliedIndex()).isEqualTo(expectedIndex);
        for (int index = 0; index < NEW_INDEX; index++) {
            Document document = createDocument(index);
            assertThat(storage.getDocuments().getDocument(document.key()))
                    .isEqualTo(index < expectedIndex ? document : null);
        }
    }

    private static void fillPartition(PartitionStorage storage, int appliedIndex) {
        IntStream.range(0, appliedIndex).forEach(index -> storage.getDocuments().putDocument(createDocument(index)));
        storage.markApplied(appliedIndex);
    }

    private static Document createDocument(int index) {
        byte[] body = new byte[BODY_BYTES];
        new SplittableRandom(index).nextBytes(body);
        return new Document(Key.of("pallet-" + index), DocumentMetadata.ABSENT, Content.ofRaw(0, body));
    }
}
