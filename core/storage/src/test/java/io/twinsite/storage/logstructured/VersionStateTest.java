package io.twinsite.storage.logstructured;

import static io.twinsite.storage.PartitionModel.assertCacheIsExact;
import static io.twinsite.storage.PartitionModel.createDocument;
import static io.twinsite.storage.PartitionModel.findCachedMetadata;
import static io.twinsite.storage.PartitionModel.inheritAttributes;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Attributes;
import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Content;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.storage.DocumentTable;
import io.twinsite.storage.index.StoredIndexes;
import io.twinsite.storage.memory.EngineDisks;
import io.twinsite.storage.segment.Location;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class VersionStateTest {
    private static final long TICK = 1 << 16;
    private static final long NOW = Duration.ofDays(20_000).toNanos() / TICK * TICK;

    private final SplittableRandom random = new SplittableRandom(1);
    private final EngineDisks disks = EngineDisks.createEmpty();
    private SimulatedEngine engine = new SimulatedEngine(disks);

    @AfterEach
    void closeEngine() {
        engine.close();
    }

    @Test
    void cachesMetadataExactlyOrNotAtAll() {
        int cachedCount = 0;
        for (int index = 0; index < 5000; index++) {
            var vector = new VersionVector(createTimestamp(), createTimestamp());
            Site site = random.nextBoolean() ? Site.EAST : Site.WEST;
            var version = new Version(random.nextInt(8) == 0 ? createTimestamp() : vector.getEntry(site), site);
            var metadata = new DocumentMetadata(
                    version, vector, random.nextInt(8) == 0, createTimestamp(), 1, Attributes.EMPTY);
            Key key = createKey(index);
            var document = new Document(key, metadata, Content.EMPTY);

            engine.putDocument(document);

            assertCacheIsExact(engine.getDocuments(key), key, document);
            cachedCount += findCachedMetadata(engine.getDocuments(key), key) == null ? 0 : 1;
        }
        assertThat(cachedCount).isBetween(500, 4500);
    }

    @Test
    void identifiesOnlyAttributeByItsWholeName() {
        DocumentTable table = engine.getPartition(0).getDocuments();
        var first = Attributes.EMPTY.withAttribute("_0", "1".repeat(300));
        assertThat(table.isOnlyLocalAttribute(putAttributes(-1, first), "_0")).isTrue();
        assertThat(table.isOnlyLocalAttribute(putAttributes(-2, first.withAttribute("_1", "1")), "_0"))
                .isFalse();
        assertThat(table.isOnlyLocalAttribute(
                        putAttributes(-3, Attributes.EMPTY.withAttribute("_0".repeat(100), "1")), "_0"))
                .isFalse();

        for (int index = 1; index < 600; index++) {
            Key key = putAttributes(index, Attributes.EMPTY.withAttribute("_" + index, "1"));

            assertThat(table.isOnlyLocalAttribute(key, "_0")).isFalse();
            assertThat(findCachedMetadata(table, key).inheritsAttributes()).isTrue();
        }
    }

    @Test
    void cachesNothingForDocumentWhoseLargeBodyWouldStayLive() {
        Key key = createKey(0);

        engine.putDocument(createDocument(key, NOW, 5000));

        assertThat(findCachedMetadata(engine.getDocuments(key), key)).isNull();
    }

    @Test
    void findsNoTagInLocationOfLargestRecord() {
        int recordBytes = Limits.MAX_BODY_BYTES + 2 * Limits.MAX_ATTRIBUTE_BYTES;

        assertThat(Location.hasTag(Location.encodeLocation(1, 0, recordBytes))).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void keepsStateAcrossRestartAndAddsItToEarlierRelease(boolean isEarlierRelease, boolean isCompactedBeforeScrub) {
        List<Document> originals = IntStream.range(0, 4000)
                .mapToObj(index -> createDocument(createKey(index), NOW + index * TICK, 500))
                .toList();
        originals.forEach(engine::putDocument);
        List<Document> expected = IntStream.range(0, 300)
                .mapToObj(index -> {
                    Document original = originals.get(10 * index);
                    Document next = createDocument(original.key(), 2 * NOW, 500);
                    if (index % 2 == 0) {
                        return original;
                    }
                    engine.putDocument(inheritAttributes(next));
                    return new Document(
                            next.key(), next.metadata().withAttributesOf(original.metadata()), next.content());
                })
                .toList();
        engine.flushShards();
        engine.runFor(Duration.ofSeconds(2));
        engine.close();

        engine = new SimulatedEngine(
                isEarlierRelease
                        ? StoredIndexes.convertToRocksRows(disks, SimulatedEngine.OPTIONS.partitionCount())
                        : disks);
        if (isCompactedBeforeScrub) {
            IntStream.range(0, originals.size())
                    .filter(index -> index % 10 != 0)
                    .forEach(index -> engine.removeDocument(createKey(index)));
        }
        if (isEarlierRelease) {
            engine.runFor(Duration.ofSeconds(30));
        }

        for (Document document : expected) {
            DocumentTable table = engine.getDocuments(document.key());
            assertThat(findCachedMetadata(table, document.key())).isNotNull();
            assertThat(table.isOnlyLocalAttribute(document.key(), "_import")).isTrue();
            assertCacheIsExact(table, document.key(), document);
            assertThat(table.getDocument(document.key())).isEqualTo(document);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 5000})
    void readsOneRecordForContentOfImportedDocument(int bodyBytes) {
        Document document = createDocument(createKey(0), NOW, bodyBytes);
        DocumentMetadata imported = createDocument(createKey(0), NOW + TICK, 0).metadata();
        engine.putDocument(document);
        engine.getDocuments(document.key()).putMetadata(document.key(), imported);
        engine.flushShards();
        engine.close();
        engine = new SimulatedEngine(disks);
        engine.getEnvironment().evictPages();
        DocumentTable table = engine.getDocuments(document.key());

        assertThat(table.prefetchContent(document.key(), () -> {})).isTrue();
        engine.runFor(Duration.ofMillis(20));
        Document actual = table.getDocumentWithoutAttributes(document.key());

        assertThat(actual.content()).isEqualTo(document.content());
        assertThat(actual.metadata().cas()).isEqualTo(imported.cas());
        assertThat(engine.getEnvironment().getBackgroundReads().getCount()).isOne();
        assertThat(engine.getEnvironment().takeBlockingReads()).isEmpty();
    }

    @Test
    void readsNoOlderRecordIfWriteWithoutVersionStateFollowsPrefetch() {
        Key key = createKey(0);
        engine.putDocument(createDocument(key, NOW, 500));
        IntStream.range(1, 100).forEach(index -> engine.putDocument(createDocument(createKey(index), NOW, 5000)));
        engine.getDocuments(key)
                .putMetadata(key, createDocument(key, NOW + TICK, 0).metadata());
        engine.flushShards();
        engine.close();
        engine = new SimulatedEngine(disks);
        engine.getEnvironment().evictPages();
        DocumentTable table = engine.getDocuments(key);
        assertThat(table.prefetchContent(key, () -> {})).isTrue();
        engine.runFor(Duration.ofMillis(20));

        // The version state cannot hold a clock counter of 300.
        Document next = createDocument(key, NOW + 2 * TICK + 300, 5000);
        engine.putDocument(
                new Document(key, next.metadata().withLocalAttributes(Attributes.INHERITED), next.content()));
        Document actual = table.getDocumentWithoutAttributes(key);

        assertThat(actual.content()).isEqualTo(next.content());
        assertThat(actual.metadata().cas()).isEqualTo(next.metadata().cas());
        assertThat(engine.getEnvironment().takeBlockingReads()).isEmpty();
    }

    @Test
    void returnsTombstoneThatCanBeEncodedForForwardedGet() {
        Key key = createKey(0);
        DocumentMetadata live = createDocument(key, NOW, 0).metadata();
        var tombstone =
                new DocumentMetadata(live.version(), live.vector(), true, live.cas(), 1, live.localAttributes());
        engine.putDocument(new Document(key, tombstone, Content.EMPTY));
        var writer = new ByteWriter();

        engine.getDocuments(key).getDocumentWithoutAttributes(key).writeTo(writer);

        assertThat(Document.readFrom(new ByteReader(writer.toByteArray())).metadata())
                .extracting(DocumentMetadata::deleted, DocumentMetadata::version, DocumentMetadata::cas)
                .containsExactly(true, live.version(), live.cas());
    }

    private Key putAttributes(int index, Attributes attributes) {
        Document document = createDocument(createKey(index), NOW, 0);
        engine.getPartition(0)
                .getDocuments()
                .putMetadata(document.key(), document.metadata().withLocalAttributes(attributes));
        return document.key();
    }

    private long createTimestamp() {
        return random.nextInt(8) == 0
                ? 0
                : NOW + (random.nextLong(1L << 34) >> random.nextInt(4)) * TICK + random.nextInt(300);
    }

    private static Key createKey(int index) {
        return Key.of("pallet-" + index);
    }
}
