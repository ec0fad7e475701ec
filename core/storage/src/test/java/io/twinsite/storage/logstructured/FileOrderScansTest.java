package io.twinsite.storage.logstructured;

import static io.twinsite.storage.PartitionModel.createDocument;
import static io.twinsite.storage.logstructured.SimulatedEngine.OPTIONS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.model.Attributes;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.storage.DamagedDocumentException;
import io.twinsite.storage.DocumentTable;
import io.twinsite.storage.RecordScan;
import io.twinsite.storage.ScanOrder;
import io.twinsite.storage.memory.EngineDisks;
import io.twinsite.storage.memory.MemoryDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The documents are in the log's files, in arrival order. */
class FileOrderScansTest {
    private static final int DOCUMENT_COUNT = 4000;
    private static final int DOCUMENTS_PER_COMMIT = 40;
    private static final int BODY_BYTES = 300;
    private static final int BATCH_BYTES = 64 << 10;

    private final MemoryDisk logDisk = new MemoryDisk();
    private final LoggingEngine node = new LoggingEngine(EngineDisks.createEmpty(), logDisk);
    private final DocumentTable documents = node.getEngine().getPartition(0).getDocuments();

    @BeforeEach
    void storeDocuments() {
        putAllDocuments(1);
    }

    @AfterEach
    void closeEngine() {
        node.close();
    }

    @Test
    void readsUncachedLogInFewReads() {
        List<Document> expected = listDocuments();
        var readCount = new AtomicInteger();
        node.getEngine().getEnvironment().evictPages(readCount::incrementAndGet);

        assertThat(readAll(documents.openRecordScan(Set.of()))).containsExactlyInAnyOrderElementsOf(expected);

        assertThat(readCount.get()).isBetween(1, expected.size() / 10);
    }

    @Test
    void combinesContentWithImportsAndInheritedAttributes() {
        List<Document> stored = listDocuments();
        for (int index = 0; index < stored.size(); index += 2) {
            Key key = stored.get(index).key();
            documents.putMetadata(key, createDocument(key, 2, 0).metadata());
        }
        for (int index = 0; index < stored.size(); index += 3) {
            putInheritingDocument(stored.get(index).key());
        }
        putInheritingDocument(Key.of("new"));
        documents.putMetadata(Key.of("without-content"), stored.getFirst().metadata());

        assertThat(readAll(documents.openRecordScan(Set.of()))).containsExactlyInAnyOrderElementsOf(listDocuments());
    }

    @Test
    void keepsItsViewThroughOverwritesAndCleaning() {
        List<Document> expected = listDocuments();
        RecordScan scan = documents.openRecordScan(Set.of(expected.getFirst().key()));

        IntStream.range(2, 5).forEach(this::putAllDocuments);
        node.runFor(Duration.ofSeconds(30));

        assertThat(readAll(scan)).containsExactlyInAnyOrderElementsOf(expected.subList(1, expected.size()));
    }

    @Test
    void startsWhereAnotherScanIs() {
        var firstKeys = new ArrayList<Key>();
        var laterKeys = new ArrayList<Key>();
        try (var first = documents.openRecordScan(Set.of());
                var later = documents.openRecordScan(Set.of())) {
            while (firstKeys.size() < first.getDocumentCount() / 2) {
                first.readBatch(BODY_BYTES, record -> firstKeys.add(record.getKey()));
            }

            later.readBatch(BODY_BYTES, record -> laterKeys.add(record.getKey()));
        }

        assertThat(firstKeys.indexOf(laterKeys.getFirst())).isGreaterThan(firstKeys.size() * 3 / 4);
    }

    @Test
    void reportsDamagedRecordForRepair() throws IOException {
        String name = logDisk.listFiles().getFirst();
        for (int position = 0; position < SimulatedEngine.SEGMENT_BYTES; position += 512) {
            logDisk.failSector(name, position);
        }
        node.getEngine().getEnvironment().evictPages(() -> {});

        assertThatThrownBy(() -> readAll(documents.openRecordScan(Set.of())))
                .isInstanceOf(DamagedDocumentException.class);

        assertThat(documents.pollDamagedPosition()).isPresent();
    }

    @Test
    void refusesReadAfterClose() {
        RecordScan scan = documents.openRecordScan(Set.of());

        scan.close();

        assertThatThrownBy(() -> scan.readBatch(BATCH_BYTES, _ -> {})).isInstanceOf(IllegalStateException.class);
    }

    private void putAllDocuments(int timestamp) {
        for (int start = 0; start < DOCUMENT_COUNT; start += DOCUMENTS_PER_COMMIT) {
            node.putDocuments(IntStream.range(start, start + DOCUMENTS_PER_COMMIT)
                    .mapToObj(index -> createDocument(Key.of("pallet-" + index), timestamp, BODY_BYTES))
                    .toList());
        }
    }

    private void putInheritingDocument(Key key) {
        Document document = createDocument(key, 3, BODY_BYTES);
        DocumentMetadata metadata = document.metadata();
        documents.putDocument(new Document(
                key,
                new DocumentMetadata(metadata.version(), metadata.vector(), false, 3, 3, Attributes.INHERITED),
                document.content()));
    }

    private List<Document> listDocuments() {
        List<Document> stored = documents
                .scanDocuments(ScanOrder.START, Integer.MAX_VALUE, Integer.MAX_VALUE)
                .documents();
        assertThat(stored).hasSizeGreaterThan(DOCUMENT_COUNT / OPTIONS.partitionCount() / 2);
        return stored;
    }

    private static List<Document> readAll(RecordScan scan) {
        var result = new ArrayList<Document>();
        try (scan) {
            while (scan.hasNextBatch()) {
                scan.readBatch(BATCH_BYTES, record -> result.add(record.decodeDocument()));
            }
        }
        return result;
    }
}
