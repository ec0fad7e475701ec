package io.twinsite.storage.logstructured;

import static io.twinsite.storage.PartitionModel.createDocument;
import static io.twinsite.storage.PartitionModel.scanAllPages;
import static io.twinsite.storage.logstructured.SimulatedEngine.OPTIONS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.storage.DamagedDocumentException;
import io.twinsite.storage.DocumentTable;
import io.twinsite.storage.FreeSpace;
import io.twinsite.storage.ScanOrder;
import io.twinsite.storage.StoredDocument;
import io.twinsite.storage.memory.EngineDisks;
import io.twinsite.storage.memory.MemoryDisk;
import io.twinsite.storage.segment.RecordCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentDamageTest {
    private static final String FILE_NAME = "000001.segment";
    private static final int BODY_BYTES = 1000;
    private static final List<Document> DOCUMENTS = IntStream.range(0, 3000)
            .mapToObj(number -> createDocument(Key.of("pallet-" + number), number + 1, BODY_BYTES))
            .toList();

    private final EngineDisks disks = EngineDisks.createEmpty();
    private final MemoryDisk disk = disks.segmentDisk();
    private SimulatedEngine engine = new SimulatedEngine(disks);
    /** The documents of {@link #FILE_NAME}, in file order. */
    private List<Document> stored;

    enum Fault {
        FIRST_HEAD_BIT,
        LAST_BODY_BIT,
        ZEROED_BODY,
        UNREADABLE_SECTOR,
        TRUNCATED_IN_LAST_RECORD,
        TRUNCATED_IN_MIDDLE,
        EMPTY_FILE,
        MISSING_FILE,
        UNREADABLE_INODE
    }

    @BeforeEach
    void storeDocuments() throws IOException {
        DOCUMENTS.forEach(engine::putDocument);
        engine.runFor(Duration.ofSeconds(1));
        engine.flushShards();
        engine.runFor(Duration.ofSeconds(1));
        String content = readFile(FILE_NAME);
        stored = DOCUMENTS.stream()
                .filter(document -> content.contains(getBodyText(document)))
                .toList();
    }

    @AfterEach
    void closeEngine() {
        engine.close();
    }

    @ParameterizedTest
    @EnumSource
    void startsAndFailsOnlyReadsOfDamagedDocuments(Fault fault) throws IOException {
        engine.close();
        List<Document> damaged = injectFault(fault);

        engine = new SimulatedEngine(disks);
        engine.getEnvironment().setReadsSlow(true);

        assertOnlyDamaged(damaged);
        assertThat(pollPositions()).isEqualTo(getPositions(damaged));
        DocumentTable table = engine.getDocuments(damaged.getFirst().key());
        assertThatThrownBy(() -> scanAllPages(position -> table.scanDocuments(position, 100, 1 << 20)))
                .isInstanceOf(DamagedDocumentException.class);
    }

    @ParameterizedTest
    @EnumSource
    void reportsDamageWithoutReadAndDeletesFileAfterRepair(Fault fault) throws IOException {
        engine.close();
        List<Document> damaged = injectFault(fault);

        engine = new SimulatedEngine(disks);
        engine.runFor(Duration.ofSeconds(30));

        assertThat(engine.getEngine().getScrubProgress().completedPassCount()).isOne();
        assertThat(pollPositions()).isEqualTo(getPositions(damaged));
        assertOnlyDamaged(damaged);

        damaged.forEach(engine::putDocument);
        engine.runFor(Duration.ofMinutes(1));
        restartEngine();

        assertOnlyDamaged(List.of());
        assertThat(disk.listFiles().contains(FILE_NAME)).isEqualTo(fault == Fault.UNREADABLE_INODE);
    }

    @Test
    void readsNothingBeyondRecordWhoseHeadLengthIsDamaged() throws IOException {
        engine.close();
        disk.flipBit(FILE_NAME, 6 * Byte.SIZE + 6);
        engine = new SimulatedEngine(disks);
        var blockingReadCount = new AtomicInteger();
        engine.getEnvironment().evictPages(blockingReadCount::incrementAndGet);
        Key key = stored.getFirst().key();
        var isLoaded = new AtomicBoolean();
        assertThat(engine.getDocuments(key).prefetchDocument(key, true, () -> isLoaded.set(true)))
                .isTrue();
        while (!isLoaded.get()) {
            engine.runFor(Duration.ofMillis(1));
        }

        assertThatThrownBy(() -> engine.getDocuments(key).getMetadata(key))
                .isInstanceOf(DamagedDocumentException.class);

        assertThat(blockingReadCount).hasValue(0);
    }

    @Test
    void countsEveryDamagedRecordUntilItIsPolled() throws IOException {
        List<Document> smallDocuments = IntStream.range(0, 20_000)
                .mapToObj(number -> createDocument(Key.of("box-" + number), number + 1, 1))
                .filter(document -> document.key().getPartition(SimulatedEngine.OPTIONS.partitionCount()) == 0)
                .toList();
        smallDocuments.forEach(engine::putDocument);
        engine.flushShards();
        engine.close();
        for (String name : disk.listFiles()) {
            disk.deleteFile(name);
        }
        engine = new SimulatedEngine(disks);
        var unpolledPositions = new HashSet<>(getPositions(smallDocuments));
        var shard = engine.getEngine().getShard(0);

        // No record is repaired, as if all were lost.
        for (int round = 0; round < 200 && shard.estimateUnreportedDamageCount() > 0; round++) {
            engine.runFor(Duration.ofSeconds(1));
            unpolledPositions.removeAll(pollPositions());
        }

        assertThat(unpolledPositions).isEmpty();
        assertThat(shard.estimateUnreportedDamageCount()).isZero();
    }

    @Test
    void findsNoDamageInIntactSegmentsAndPacesItsReads() {
        engine.close();
        List<String> files = disk.listFiles();
        engine = new SimulatedEngine(disks);

        engine.runFor(Duration.ofSeconds(12));
        assertThat(engine.getEngine().getScrubProgress().passFraction()).isStrictlyBetween(0.0, 1.0);
        engine.runFor(Duration.ofMinutes(2));

        assertThat(engine.getEngine().getScrubProgress().completedPassCount()).isOne();
        assertThat(engine.getEngine().getScrubProgress().checkedBytes()).isEqualTo(disk.getUsedBytes());
        assertThat(disk.listFiles()).isEqualTo(files);
        assertThat(pollPositions()).isEmpty();
    }

    @Test
    void reportsUnrepairedRecordInEachPass() throws IOException {
        List<Document> damaged = injectFault(Fault.LAST_BODY_BIT);

        for (int pass = 0; pass < 2; pass++) {
            engine.runFor(Duration.ofMinutes(1));
            assertThat(pollPositions()).isEqualTo(getPositions(damaged));
            engine.skipTime(Duration.ofDays(1), 1);
        }
    }

    @Test
    void scrubsSegmentThatNeverFills() throws IOException {
        Document document = createDocument(Key.of("pallet-last"), 9000, 20);
        engine.putDocument(document);
        engine.runFor(Duration.ofMinutes(1));
        String name = findFiles(getBodyText(document)).getFirst();
        disk.flipBit(name, (long) readFile(name).indexOf(getBodyText(document)) * Byte.SIZE);

        engine.skipTime(Duration.ofDays(1), 1);
        engine.runFor(Duration.ofMinutes(1));

        assertThat(engine.getEngine().getScrubProgress().completedPassCount()).isEqualTo(2);
        assertThat(pollPositions()).isEqualTo(getPositions(List.of(document)));
    }

    // With little garbage the compactor reads the file; with much it scans the index.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copiesNoDamagedBodyDuringCompaction(boolean hasMuchGarbage) throws IOException {
        engine.runFor(Duration.ofMinutes(1));
        Document damaged = injectFault(Fault.LAST_BODY_BIT).getFirst();
        String intactPrefix = getBodyText(damaged).substring(0, BODY_BYTES / 2);

        for (int number = 0; number < DOCUMENTS.size(); number++) {
            Document document = DOCUMENTS.get(number);
            boolean isOverwritten = stored.contains(document)
                    ? stored.indexOf(document) < stored.size() * (hasMuchGarbage ? 0.9 : 0.4)
                    : number % (hasMuchGarbage ? 2 : 7) == 0;
            if (isOverwritten) {
                engine.putDocument(document);
            }
        }
        engine.getEngine().setFreeSpace(new FreeSpace(Long.MAX_VALUE, true));
        engine.runFor(Duration.ofMinutes(1));

        assertThat(engine.getEngine().getScrubProgress().completedPassCount()).isOne();
        assertThat(findFiles(getBodyText(stored.get(stored.size() - 2)))).hasSize(2);
        assertThat(findFiles(intactPrefix)).containsExactly(FILE_NAME);
        assertThat(pollPositions()).isEqualTo(getPositions(List.of(damaged)));
        assertOnlyDamaged(List.of(damaged));
    }

    @Test
    void reportsValidRecordThatIndexDoesNotExpect() throws IOException {
        engine.close();
        var newDisks = EngineDisks.createEmpty();
        engine = new SimulatedEngine(newDisks);
        Document document = createDocument(Key.of("pallet-1"), 1, BODY_BYTES);
        engine.putDocument(document);
        engine.flushShards();
        engine.close();
        Document other = createDocument(Key.of("pallet-2"), 1, BODY_BYTES);
        int partition = document.key().getPartition(OPTIONS.partitionCount());
        ByteWriter head = new RecordCodec().encodeHead(partition, other.key(), other.metadata(), other.content());
        newDisks.segmentDisk().openSegmentFile(FILE_NAME).writeBytes(0, ByteBuffer.wrap(head.toByteArray()));

        engine = new SimulatedEngine(newDisks);
        engine.runFor(Duration.ofSeconds(30));

        assertThat(pollPositions()).isEqualTo(getPositions(List.of(document)));
        assertThatThrownBy(() -> engine.getDocuments(document.key()).scanDocuments(ScanOrder.START, 1, 1))
                .isInstanceOf(DamagedDocumentException.class);
    }

    @Test
    void keepsMetadataOfDocumentWithDamagedBody() throws IOException {
        Document damaged = injectFault(Fault.LAST_BODY_BIT).getFirst();
        engine.runFor(Duration.ofMinutes(1));
        restartEngine();

        DocumentTable table = engine.getDocuments(damaged.key());
        StoredDocument inspected =
                table.inspectPosition(ScanOrder.getPosition(damaged.key())).getFirst();

        assertThat(table.getMetadata(damaged.key())).isEqualTo(damaged.metadata());
        assertThat(inspected.metadata()).isEqualTo(damaged.metadata());
        assertThat(inspected.content()).isNull();
    }

    @Test
    void reportsMorePositionsThanItsQueueHoldsAsTheyAreRepaired() throws IOException {
        engine.close();
        var lostDisks = EngineDisks.createEmpty();
        engine = new SimulatedEngine(lostDisks, 1 << 20);
        List<Document> lost = IntStream.range(0, 12_000)
                .mapToObj(number -> createDocument(Key.of("tag-" + number), 1, 1))
                .toList();
        lost.forEach(engine::putDocument);
        engine.runFor(Duration.ofMinutes(1));
        engine.close();
        for (String name : lostDisks.segmentDisk().listFiles()) {
            lostDisks.segmentDisk().deleteFile(name);
        }
        engine = new SimulatedEngine(lostDisks, 1 << 20);

        var repaired = new HashSet<Long>();
        for (int round = 0; round < 5; round++) {
            engine.runFor(Duration.ofSeconds(15));
            Set<Long> positions = pollPositions();
            lost.stream()
                    .filter(document -> positions.contains(ScanOrder.getPosition(document.key())))
                    .forEach(engine::putDocument);
            repaired.addAll(positions);
        }

        assertThat(repaired).isEqualTo(getPositions(lost));
    }

    @Test
    void bindsHeadChecksumToLocation() throws IOException {
        engine.close();
        var newDisks = EngineDisks.createEmpty();
        engine = new SimulatedEngine(newDisks);

        engine.putDocument(DOCUMENTS.getFirst());
        engine.flushShards();

        var record = ByteBuffer.wrap(newDisks.segmentDisk().openFile(FILE_NAME).readBytes(0, BODY_BYTES));
        var crc = new CRC32C();
        crc.update(record.slice(Integer.BYTES, record.getInt(Integer.BYTES) - Integer.BYTES));
        assertThat(record.getInt(0) ^ (int) crc.getValue()).isEqualTo(0x72FE94F9);
    }

    /** Returns the documents that {@code fault} damages. */
    private List<Document> injectFault(Fault fault) throws IOException {
        String content = readFile(FILE_NAME);
        int middleIndex = stored.size() / 2;
        Document middle = stored.get(middleIndex);
        int middleBodyOffset = content.indexOf(getBodyText(middle));
        return switch (fault) {
            case FIRST_HEAD_BIT -> {
                // A high bit of the head's length.
                disk.flipBit(FILE_NAME, 4 * Byte.SIZE + 6);
                yield List.of(stored.getFirst());
            }
            case LAST_BODY_BIT -> {
                disk.flipBit(FILE_NAME, (long) content.length() * Byte.SIZE - 1);
                yield List.of(stored.getLast());
            }
            case ZEROED_BODY -> {
                disk.openSegmentFile(FILE_NAME).writeBytes(middleBodyOffset, ByteBuffer.allocate(BODY_BYTES));
                yield List.of(middle);
            }
            case UNREADABLE_SECTOR -> {
                disk.failSector(FILE_NAME, 0);
                yield List.of(stored.getFirst());
            }
            case TRUNCATED_IN_LAST_RECORD -> truncateFile(content.length() - 1, stored.size() - 1);
            case TRUNCATED_IN_MIDDLE -> truncateFile(middleBodyOffset + BODY_BYTES, middleIndex + 1);
            case EMPTY_FILE -> truncateFile(0, 0);
            case MISSING_FILE -> {
                disk.deleteFile(FILE_NAME);
                yield stored;
            }
            case UNREADABLE_INODE -> {
                disk.failInode(FILE_NAME);
                yield stored;
            }
        };
    }

    private List<Document> truncateFile(int sizeBytes, int intactCount) throws IOException {
        disk.openSegmentFile(FILE_NAME).truncateTo(sizeBytes);
        return stored.subList(intactCount, stored.size());
    }

    private void restartEngine() {
        engine.close();
        engine = new SimulatedEngine(disks);
    }

    private void assertOnlyDamaged(List<Document> damaged) {
        for (Document document : DOCUMENTS) {
            DocumentTable table = engine.getDocuments(document.key());
            if (damaged.contains(document)) {
                assertThatThrownBy(() -> table.getDocument(document.key()))
                        .isInstanceOf(DamagedDocumentException.class);
            } else {
                assertThat(table.getDocument(document.key())).isEqualTo(document);
            }
        }
    }

    private Set<Long> pollPositions() {
        var positions = new HashSet<Long>();
        for (int partition = 0; partition < OPTIONS.partitionCount(); partition++) {
            DocumentTable table = engine.getPartition(partition).getDocuments();
            for (var next = table.pollDamagedPosition(); next.isPresent(); next = table.pollDamagedPosition()) {
                positions.add(next.getAsLong());
            }
        }
        return positions;
    }

    private List<String> findFiles(String text) throws IOException {
        var names = new ArrayList<String>();
        for (String name : disk.listFiles()) {
            if (readFile(name).contains(text)) {
                names.add(name);
            }
        }
        return names;
    }

    private String readFile(String name) throws IOException {
        var file = disk.openFile(name);
        return new String(file.readBytes(0, (int) file.getSizeBytes()), ISO_8859_1);
    }

    private static String getBodyText(Document document) {
        return new String(document.content().body(), ISO_8859_1);
    }

    private static Set<Long> getPositions(List<Document> documents) {
        return Set.copyOf(documents.stream()
                .map(document -> ScanOrder.getPosition(document.key()))
                .toList());
    }
}
