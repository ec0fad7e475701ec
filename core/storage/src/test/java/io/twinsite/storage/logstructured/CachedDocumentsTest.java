package io.twinsite.storage.logstructured;

import static io.twinsite.storage.PartitionModel.createDocument;
import static io.twinsite.storage.PartitionModel.scanAllPages;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.storage.PartitionModel;
import io.twinsite.storage.engine.DocumentBackend.Documents;
import io.twinsite.storage.engine.KeyValueDocuments;
import io.twinsite.storage.engine.UnflushedBytes;
import io.twinsite.storage.memory.MemoryKeyValueStore;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CachedDocumentsTest {
    private static final Key KEY = Key.of("plumless");
    private static final Key KEY_WITH_SAME_HASH = Key.of("buckeroo");

    private final MemoryKeyValueStore store = new MemoryKeyValueStore();
    private final Documents backing = new KeyValueDocuments(0, store, new UnflushedBytes());
    private final CacheSlots slots = new CacheSlots(CachedDocuments.SLOT_COUNT);
    private final Documents cache = new CachedDocuments(0, backing, slots, new UnflushedBytes());

    @AfterEach
    void closeSlots() {
        slots.close();
    }

    @Test
    void writesOnlyFirstAndLastVersionOfRepeatedKey() {
        Document last = writeVersions(KEY, 10);
        assertThat(backing.getDocument(KEY)).isEqualTo(createDocument(KEY, 1, 100));

        cache.freezeChanges(new ArrayList<>());

        assertThat(backing.getDocument(KEY)).isEqualTo(last);
    }

    @Test
    void distinguishesKeysWithSameHash() {
        assertThat(KEY_WITH_SAME_HASH).hasSameHashCodeAs(KEY);
        Document expected = writeVersions(KEY, 3);

        assertThat(cache.getDocument(KEY_WITH_SAME_HASH)).isNull();
        Document other = writeVersions(KEY_WITH_SAME_HASH, 3);

        assertThat(cache.getDocument(KEY)).isEqualTo(expected);
        assertThat(cache.getDocument(KEY_WITH_SAME_HASH)).isEqualTo(other);
    }

    @Test
    void includesDirtyDocumentInSnapshot() {
        Document expected = writeVersions(KEY, 3);

        try (var snapshot = cache.openSnapshot(store.openSnapshot(0))) {
            writeVersions(KEY, 5);

            assertThat(scanAllPages(position -> snapshot.scanDocuments(position, 10, 1000)))
                    .containsExactly(expected);
        }
    }

    @Test
    void includesDirtyDocumentInMetadataScan() {
        Document expected = writeVersions(KEY, 3);

        assertThat(scanAllPages(position -> cache.scanMetadata(position, 10)))
                .map(Document::metadata)
                .containsExactly(expected.metadata());
    }

    @Test
    void matchesUncachedTableUnderCollisionsAndSizesAroundSlotSize() {
        Documents expected = new KeyValueDocuments(0, new MemoryKeyValueStore(), new UnflushedBytes());
        List<Key> keys = Stream.concat(
                        Stream.of(KEY, KEY_WITH_SAME_HASH),
                        IntStream.range(0, 150).mapToObj(index -> Key.of("pallet-" + index)))
                .toList();
        var random = new SplittableRandom(1);
        for (int step = 1; step <= 50_000; step++) {
            Key key = keys.get(random.nextInt(1 + random.nextInt(keys.size())));
            // The timestamp's length varies the size of the metadata.
            long timestamp = 1 + (random.nextLong() >>> random.nextInt(2, Long.SIZE));
            Document document = createDocument(key, timestamp, CacheSlots.SLOT_BYTES - random.nextInt(200));
            int operation = random.nextInt(1000);
            Stream.of(cache, expected).forEach(table -> applyOperation(table, operation, document));

            assertThat(cache.getDocument(key)).isEqualTo(expected.getDocument(key));
            assertThat(cache.getMetadata(key)).isEqualTo(expected.getMetadata(key));
            assertThat(cache.getDocumentWithoutBody(key)).isEqualTo(expected.getDocumentWithoutBody(key));
            assertThat(cache.estimateSizeBytes(key)).isGreaterThanOrEqualTo(expected.estimateSizeBytes(key));
            if (step % 500 == 0) {
                assertThat(listDocuments(cache)).isEqualTo(listDocuments(expected));
            }
        }
    }

    private static void applyOperation(Documents table, int operation, Document document) {
        if (operation == 0) {
            table.clear();
        } else if (operation < 100) {
            table.removeDocument(document.key());
        } else if (operation % 2 == 0) {
            table.putEncoded(PartitionModel.encodeDocument(0, document, /* includesContent= */ operation >= 350));
        } else if (operation < 350) {
            table.putMetadata(document.key(), document.metadata());
        } else {
            table.putDocument(document);
        }
    }

    private static List<Document> listDocuments(Documents table) {
        return scanAllPages(position -> table.scanDocuments(position, 50, Integer.MAX_VALUE));
    }

    private Document writeVersions(Key key, int versionCount) {
        IntStream.rangeClosed(1, versionCount).forEach(version -> cache.putDocument(createDocument(key, version, 100)));
        return createDocument(key, versionCount, 100);
    }
}
