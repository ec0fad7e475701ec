package io.twinsite.storage.logstructured;

import static io.twinsite.storage.PartitionModel.createDocument;
import static io.twinsite.storage.logstructured.SimulatedEngine.OPTIONS;
import static io.twinsite.storage.logstructured.SimulatedEngine.SEGMENT_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.storage.DamagedDocumentException;
import io.twinsite.storage.FreeSpace;
import io.twinsite.storage.ScanOrder;
import io.twinsite.storage.StorageException;
import io.twinsite.storage.disk.Disk;
import io.twinsite.storage.memory.EngineDisks;
import io.twinsite.storage.memory.MemoryDisk;
import io.twinsite.storage.wal.RetentionSpace;
import io.twinsite.storage.wal.Sector;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The engine refers to records in the files of the write-ahead log. */
class LogSegmentTest {
    private static final int BODY_BYTES = 300;
    private static final int DOCUMENTS_PER_COMMIT = 40;
    private static final int KEY_COUNT = 2000;
    private static final Duration SETTLING_DURATION = Duration.ofSeconds(40);

    /** In the first commit of documents, after the segment's header. */
    private static final int DAMAGED_POSITION = Disk.BLOCK_BYTES + 3 * Disk.SECTOR_BYTES;

    private final Map<Key, Document> expectedDocuments = new HashMap<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private EngineDisks disks = EngineDisks.createEmpty();
    private MemoryDisk logDisk = new MemoryDisk();
    private LoggingEngine node = new LoggingEngine(disks, logDisk);
    private long timestamp;

    enum SectorFault {
        UNREADABLE,
        ZEROED,
        /** The sector is valid, but from the file's use as another segment. */
        STALE
    }

    @AfterEach
    void closeNode() {
        node.close();
    }

    @Test
    void writesNoSegmentForLoggedRecords() {
        loadDocuments();
        node.runFor(SETTLING_DURATION);
        restartNode();

        assertThat(findDamagedKeys()).isEmpty();
        assertThat(disks.segmentDisk().getUsedBytes()).isZero();
        assertThat(node.getWal().getDiskBytes()).isLessThan(logDisk.getUsedBytes() / 2);
    }

    @Test
    void readsRecordsOfEverySizeAtEveryOffsetInSector() {
        for (int bodyBytes = 0; bodyBytes < 3 * Sector.PAYLOAD_BYTES; bodyBytes += 2) {
            putDocuments(List.of(createNextVersion(bodyBytes, bodyBytes), createNextVersion(bodyBytes + 1, 10)));
        }

        assertThat(findDamagedKeys()).isEmpty();
    }

    @Test
    void copiesRecordsBeyondMappingOfFileThatTheirCommitExtended() {
        putDocuments(IntStream.range(0, 6)
                .mapToObj(number -> createNextVersion(number, SEGMENT_BYTES / 4))
                .toList());
        node.runFor(SETTLING_DURATION);

        assertThat(findDamagedKeys()).isEmpty();
        assertThat(disks.segmentDisk().getUsedBytes()).isBetween(SEGMENT_BYTES / 2L, (long) SEGMENT_BYTES);
    }

    /** A leader applies an entry that its followers have synced. */
    @Test
    void copiesRecordsThatAreAppliedBeforeTheirSync() {
        Document document = createNextVersion(0, BODY_BYTES);
        expectedDocuments.put(document.key(), document);

        node.appendEntries(List.of(document)).forEach(Runnable::run);
        assertThat(findDamagedKeys()).isEmpty();
        node.getEngine().flushShards();
        restartNode();

        assertThat(findDamagedKeys()).isEmpty();
    }

    @Test
    void boundsSpaceAndRecyclesFilesUnderUniformOverwrites() {
        loadDocuments();
        long loadedBytes = logDisk.getUsedBytes();
        overwriteDocuments(4 * KEY_COUNT);
        logDisk.takeDeletedFileCount();

        overwriteDocuments(4 * KEY_COUNT);

        assertThat(logDisk.takeDeletedFileCount()).isZero();
        node.runFor(SETTLING_DURATION);
        assertThat(findDamagedKeys()).isEmpty();
        assertThat(listReportedPositions()).isEmpty();
        assertThat(logDisk.getUsedBytes() + disks.segmentDisk().getUsedBytes())
                .isLessThan(2 * loadedBytes + 8 * SEGMENT_BYTES);
    }

    @Test
    void keepsEveryCommittedDocumentThroughPowerLossAtAnyOperation() {
        loadDocuments();
        for (int round = 0; round < 150; round++) {
            (round % 3 == 0 ? disks.segmentDisk() : logDisk).failAfterOperations(random.nextInt(60));
            var batch = new ArrayList<Document>();
            try {
                for (int commit = 0; commit < 25; commit++) {
                    batch.addAll(drawOverwrites());
                    putDocuments(batch);
                    batch.clear();
                    node.runFor(Duration.ofMillis(100));
                }
            } catch (StorageException _) {
                // The node stops here.
            }
            restartNode();

            // The failed commit may or may not have survived.
            batch.stream()
                    .filter(document -> document.equals(readDocument(document.key())))
                    .forEach(document -> expectedDocuments.put(document.key(), document));
            assertThat(findDamagedKeys()).isEmpty();
        }
    }

    @Test
    void readsRecentRecordsFromMemoryAndColdRecordInOneLoad() {
        loadDocuments();
        var environment = node.getEngine().getEnvironment();
        environment.evictPages();
        Document recent = createNextVersion(0, BODY_BYTES);
        Key coldKey = createKey(1);

        putDocuments(List.of(recent));
        assertThat(readDocument(recent.key())).isEqualTo(recent);
        assertThat(node.getEngine().getDocuments(coldKey).prefetchContent(coldKey, () -> {}))
                .isTrue();
        node.runFor(Duration.ofMillis(20));

        assertThat(readDocument(coldKey)).isEqualTo(expectedDocuments.get(coldKey));
        assertThat(environment.getLoadCount()).isOne();
        assertThat(environment.takeBlockingReads()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5, 100})
    void correctsFlippedBitAndReplacesItsFile(int offsetInSector) throws IOException {
        loadDocuments();
        String fileName = logDisk.listFiles().getFirst();

        logDisk.flipBit(fileName, (long) (DAMAGED_POSITION + offsetInSector) * Byte.SIZE);

        assertThat(findDamagedKeys()).isEmpty();
        node.runFor(SETTLING_DURATION);
        assertThat(logDisk.listFiles()).doesNotContain(fileName);
        assertThat(findDamagedKeys()).isEmpty();
        assertThat(listReportedPositions()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void scrubReportsOnlyRecordsOfLostSectorInRetiredFile(SectorFault fault) throws IOException {
        loadDocuments();
        String fileName = logDisk.listFiles().getFirst();

        damageSector(fileName, fault);
        restartNode();
        node.runFor(SETTLING_DURATION);

        assertOnlyOneSectorIsLostUntilRepair(fileName);
    }

    @ParameterizedTest
    @EnumSource
    void scrubRetiresActiveFileWithLostSector(SectorFault fault) throws IOException {
        putDocuments(createNextVersions(IntStream.range(0, DOCUMENTS_PER_COMMIT)));
        String fileName = logDisk.listFiles().getFirst();

        damageSector(fileName, fault);
        node.runFor(SETTLING_DURATION);

        assertThat(node.getWal().hasDamagedSegment()).isFalse();
        assertOnlyOneSectorIsLostUntilRepair(fileName);
    }

    /** The new log has the same segment numbers, and newer records of the same keys and sizes. */
    @Test
    void neverReadsRecordOfNewLogForRecordOfDeletedLog() {
        timestamp = 1000;
        putDocuments(createNextVersions(IntStream.range(0, DOCUMENTS_PER_COMMIT)));
        node.runFor(SETTLING_DURATION);
        node.close();
        logDisk = new MemoryDisk();
        node = new LoggingEngine(disks, logDisk);

        var _ = node.appendEntries(createNextVersions(IntStream.range(0, DOCUMENTS_PER_COMMIT)));
        node.runFor(Duration.ofMillis(20));

        assertThat(findDamagedKeys()).hasSize(DOCUMENTS_PER_COMMIT);
    }

    @Test
    void reportsAllRecordsOfMissingFile() throws IOException {
        loadDocuments();
        node.close();
        logDisk.deleteFile(logDisk.listFiles().getFirst());

        node = new LoggingEngine(disks, logDisk);
        node.runFor(SETTLING_DURATION);

        List<Long> reportedPositions = listReportedPositions();
        assertThat(findDamagedKeys())
                .hasSizeBetween(DOCUMENTS_PER_COMMIT, SEGMENT_BYTES / BODY_BYTES)
                .map(ScanOrder::getPosition)
                .containsExactlyInAnyOrderElementsOf(reportedPositions);
    }

    /** Releases up to 0.3.0 wrote the same files, without a segment ID in their names. */
    @Test
    void copiesRecordsOfLogFileThatPredatesSharing() throws IOException {
        putDocuments(createNextVersions(IntStream.range(0, DOCUMENTS_PER_COMMIT)));
        node.close();
        for (String name : logDisk.listFiles()) {
            logDisk.renameFile(name, name.replaceFirst("-[0-9]+", ""));
        }

        node = new LoggingEngine(disks, logDisk);
        node.runFor(SETTLING_DURATION);

        assertThat(findDamagedKeys()).isEmpty();
        assertThat(disks.segmentDisk().getUsedBytes()).isGreaterThan(DOCUMENTS_PER_COMMIT * BODY_BYTES);
    }

    @Test
    void recyclesFixedSetOfFilesWhileSpaceIsScarce() {
        loadDocuments();
        node.getEngine().getEngine().setFreeSpace(new FreeSpace(16 * SEGMENT_BYTES, /* isScarce= */ true));
        node.getWal().setSpaceScarce(true);
        node.getWal().setRetentionSpace(new RetentionSpace(-1, 0));
        overwriteDocuments(KEY_COUNT);
        node.runFor(SETTLING_DURATION.multipliedBy(3));
        long logBytes = logDisk.getUsedBytes();

        overwriteDocuments(KEY_COUNT);

        assertThat(logBytes).isLessThanOrEqualTo(6 * SEGMENT_BYTES);
        assertThat(logDisk.getUsedBytes()).isLessThanOrEqualTo(6 * SEGMENT_BYTES);
        assertThat(findDamagedKeys()).isEmpty();
    }

    private void assertOnlyOneSectorIsLostUntilRepair(String fileName) {
        List<Long> reportedPositions = listReportedPositions();
        List<Key> damagedKeys = findDamagedKeys();
        assertThat(damagedKeys)
                .hasSizeBetween(2, 3)
                .map(ScanOrder::getPosition)
                .containsExactlyInAnyOrderElementsOf(reportedPositions);

        putDocuments(damagedKeys.stream().map(expectedDocuments::get).toList());
        node.runFor(SETTLING_DURATION);

        assertThat(findDamagedKeys()).isEmpty();
        assertThat(logDisk.listFiles()).doesNotContain(fileName);
    }

    private void damageSector(String fileName, SectorFault fault) throws IOException {
        var sector = ByteBuffer.wrap(logDisk.openFile(fileName).readBytes(DAMAGED_POSITION, Disk.SECTOR_BYTES));
        switch (fault) {
            case UNREADABLE -> {
                logDisk.failSector(fileName, DAMAGED_POSITION);
                return;
            }
            case ZEROED -> sector.put(0, new byte[Disk.SECTOR_BYTES]);
            case STALE ->
                new Sector(sector.putInt(Integer.BYTES, 7), 0, DAMAGED_POSITION / Disk.SECTOR_BYTES).updateChecksum();
        }
        var file = logDisk.openSegmentFile(fileName);
        file.writeBytes(DAMAGED_POSITION, sector);
        file.syncData();
    }

    private void loadDocuments() {
        for (int first = 0; first < KEY_COUNT; first += DOCUMENTS_PER_COMMIT) {
            putDocuments(createNextVersions(IntStream.range(first, first + DOCUMENTS_PER_COMMIT)));
            node.runFor(Duration.ofMillis(100));
        }
    }

    private void overwriteDocuments(int writeCount) {
        for (int count = 0; count < writeCount; count += DOCUMENTS_PER_COMMIT) {
            putDocuments(drawOverwrites());
            node.runFor(Duration.ofMillis(100));
        }
    }

    private List<Document> drawOverwrites() {
        return createNextVersions(
                random.ints(DOCUMENTS_PER_COMMIT, 0, KEY_COUNT).distinct());
    }

    private void putDocuments(List<Document> documents) {
        node.putDocuments(documents);
        documents.forEach(document -> expectedDocuments.put(document.key(), document));
    }

    private List<Document> createNextVersions(IntStream keyNumbers) {
        return keyNumbers
                .mapToObj(number -> createNextVersion(number, BODY_BYTES))
                .toList();
    }

    private Document createNextVersion(int keyNumber, int bodyBytes) {
        return createDocument(createKey(keyNumber), ++timestamp, bodyBytes);
    }

    private static Key createKey(int keyNumber) {
        return Key.of("pallet-" + keyNumber);
    }

    private void restartNode() {
        node.getEngine().close();
        disks = disks.copyAfterPowerLoss(random);
        logDisk = logDisk.copyAfterPowerLoss(random);
        node = new LoggingEngine(disks, logDisk);
    }

    private Document readDocument(Key key) {
        return node.getEngine().getDocuments(key).getDocument(key);
    }

    /** Also asserts that every other document is the expected one. */
    private List<Key> findDamagedKeys() {
        var damagedKeys = new ArrayList<Key>();
        expectedDocuments.forEach((key, expected) -> {
            try {
                assertThat(readDocument(key)).isEqualTo(expected);
            } catch (DamagedDocumentException _) {
                damagedKeys.add(key);
            }
        });
        return damagedKeys;
    }

    private List<Long> listReportedPositions() {
        var positions = new ArrayList<Long>();
        for (int partition = 0; partition < OPTIONS.partitionCount(); partition++) {
            var documents = node.getEngine().getPartition(partition).getDocuments();
            for (OptionalLong position = documents.pollDamagedPosition();
                    position.isPresent();
                    position = documents.pollDamagedPosition()) {
                positions.add(position.getAsLong());
            }
        }
        return positions;
    }
}
