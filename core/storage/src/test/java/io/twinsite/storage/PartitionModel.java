package io.twinsite.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Attributes;
import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Content;
import io.twinsite.model.ContentView;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.MetadataView;
import io.twinsite.model.Mutation;
import io.twinsite.model.RecordView;
import io.twinsite.model.RecordWriter;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The expected contents of one partition. Applies random log entries to both itself and a storage. */
public final class PartitionModel {
    private static final int KEY_COUNT = 200;
    private static final int TABLE_ID = PartitionStorage.TABLE_COUNT - 1;
    private static final HexFormat HEX = HexFormat.of();

    private final TreeMap<Key, Document> documents = new TreeMap<>(ScanOrder.KEY_COMPARATOR);
    private final TreeMap<Long, Mutation> mutations = new TreeMap<>();
    private final TreeMap<String, String> records = new TreeMap<>();
    private final boolean hasExpiries;
    private boolean isSizeEstimated;
    private int partition;
    private long lastSequence;
    private long appliedIndex;

    public PartitionModel() {
        this(true);
    }

    public PartitionModel(boolean hasExpiries) {
        this.hasExpiries = hasExpiries;
    }

    /** Returns a document whose metadata and body derive from {@code timestamp}. */
    public static DocumentMetadata findCachedMetadata(DocumentTable table, Key key) {
        var view = new MetadataView();
        return table.tryReadCachedMetadata(key, view) ? view.toMetadata() : null;
    }

    public static Document createDocument(Key key, long timestamp, int bodyBytes) {
        byte[] body = new byte[bodyBytes];
        new SplittableRandom(timestamp).nextBytes(body);
        var version = new Version(timestamp, Site.EAST);
        var attributes = Attributes.fromMap(new TreeMap<>(Map.of("_import", Long.toString(timestamp))));
        var vector = VersionVector.EMPTY.withVersion(version);
        return new Document(
                key,
                new DocumentMetadata(version, vector, false, timestamp, timestamp, attributes),
                Content.ofRaw(0, body));
    }

    /** Returns a view of {@code document}, or of its key and metadata, in the middle of a buffer. */
    public static RecordView encodeDocument(int partition, Document document, boolean includesContent) {
        var writer = new ByteWriter();
        writer.writeInt(-1);
        var content = includesContent ? new ContentView().wrap(document.content()) : null;
        RecordWriter.writeRecord(writer, partition, document.key(), document.metadata(), content);
        writer.writeInt(-1);
        var reader = new ByteReader(writer.toByteArray());
        reader.readInt();
        return new RecordView().wrap(reader);
    }

    public static List<Document> scanAllPages(LongFunction<DocumentPage> pageReader) {
        var scanned = new ArrayList<Document>();
        long position = ScanOrder.START;
        while (position != ScanOrder.END) {
            DocumentPage page = pageReader.apply(position);
            scanned.addAll(page.documents());
            position = page.nextPosition();
        }
        return scanned;
    }

    public long getAppliedIndex() {
        return appliedIndex;
    }

    public PartitionModel copyModel() {
        var copy = new PartitionModel(hasExpiries);
        copy.documents.putAll(documents);
        copy.mutations.putAll(mutations);
        copy.records.putAll(records);
        copy.isSizeEstimated = isSizeEstimated;
        copy.lastSequence = lastSequence;
        copy.appliedIndex = appliedIndex;
        return copy;
    }

    public void applyEntries(PartitionStorage storage, RandomGenerator random, int entryCount) {
        partition = storage.getPartition();
        storage.setHeaderEncoder(this::encodeHeader);
        for (int entryIndex = 0; entryIndex < entryCount; entryIndex++) {
            var key = Key.of("pallet-" + random.nextInt(KEY_COUNT));
            Document document = createDocument(key, createTimestamp(random), random.nextInt(400));
            changeDocument(storage.getDocuments(), random, hasExpiries ? addExpiry(document) : document);
            changeMutationLog(storage.getMutationLog(), random, document);
            changeRecord(storage.getTable(TABLE_ID), random);
            storage.markApplied(++appliedIndex);
        }
    }

    public void assertMatches(PartitionStorage storage) {
        assertThat(storage.getAppliedIndex()).isEqualTo(appliedIndex);
        assertThat(storage.getHeader()).isEqualTo(encodeHeader());
        assertThat(scanAllPages(position -> storage.getDocuments().scanDocuments(position, 9, 1500)))
                .isEqualTo(List.copyOf(documents.values()));
        assertThat(scanAllPages(position -> storage.getDocuments().scanMetadata(position, 50)))
                .isEqualTo(documents.values().stream()
                        .map(document -> new Document(document.key(), document.metadata(), Content.EMPTY))
                        .toList());
        assertExpiriesMatch(storage.getDocuments());
        MutationLog log = storage.getMutationLog();
        assertThat(log.readMutations(0, Integer.MAX_VALUE)).isEqualTo(List.copyOf(mutations.values()));
        assertThat(log.getLastSequence()).isEqualTo(lastSequence);
        assertThat(log.getFirstSequence()).isEqualTo(lastSequence + 1 - mutations.size());
        if (isSizeEstimated) {
            assertThat(log.getSizeBytes()).isNotNegative();
        } else {
            assertThat(log.getSizeBytes())
                    .isEqualTo(mutations.values().stream()
                            .mapToLong(Mutation::getSizeBytes)
                            .sum());
        }
        assertThat(scanRecords(storage.getTable(TABLE_ID), new byte[0], null, Integer.MAX_VALUE))
                .isEqualTo(List.copyOf(records.entrySet()));
    }

    /** Gives a third of the documents an expiry time, which may need all 32 bits of its seconds. */
    private static Document addExpiry(Document document) {
        long timestamp = document.metadata().version().timestamp();
        long expiryMillis = timestamp % 3 == 0 ? 1000 * (timestamp >>> 31) : Content.NO_EXPIRY;
        return new Document(
                document.key(), document.metadata(), document.content().withExpiry(expiryMillis));
    }

    private void assertExpiriesMatch(DocumentTable table) {
        var expiring = documents.values().stream()
                .filter(document -> document.content().expiryMillis() != Content.NO_EXPIRY)
                .toList();
        assertThat(table.countExpiringDocuments()).isEqualTo(expiring.size());
        for (long timeMillis : new long[] {1000L << 30, 1000L << 32}) {
            assertThat(table.estimateExpiredCount(timeMillis))
                    .isEqualTo(expiring.stream()
                            .filter(document -> document.content().expiresBy(timeMillis))
                            .count());
            var keys = new ArrayList<Key>();
            long cursor = ExpiredKeys.START;
            do {
                ExpiredKeys page = table.findExpiredKeys(cursor, timeMillis, 7);
                keys.addAll(page.keys());
                cursor = page.nextCursor();
            } while (cursor != ExpiredKeys.START);
            assertThat(keys)
                    .containsExactlyInAnyOrderElementsOf(expiring.stream()
                            .filter(document -> document.content().expiryMillis() <= timeMillis)
                            .map(Document::key)
                            .toList());
        }
    }

    /** Half of the results have a counter below 256, which the index can cache. */
    private static long createTimestamp(RandomGenerator random) {
        return random.nextLong(1, Long.MAX_VALUE) & ~0xFE00L;
    }

    private byte[] encodeHeader() {
        return appliedIndex == 0
                ? new byte[0]
                : ByteBuffer.allocate(Long.BYTES).putLong(appliedIndex).array();
    }

    private void changeDocument(DocumentTable table, RandomGenerator random, Document document) {
        Key key = document.key();
        Document previous = documents.get(key);
        assertThat(table.getDocument(key)).isEqualTo(previous);
        if (previous != null) {
            assertThat(table.getDocumentWithoutBody(key))
                    .isEqualTo(new Document(
                            key, previous.metadata(), previous.content().omitBody()));
            Document partial = table.getDocumentWithoutAttributes(key);
            assertThat(partial.content()).isEqualTo(previous.content());
            assertThat(partial.metadata())
                    .extracting(DocumentMetadata::version, DocumentMetadata::vector, DocumentMetadata::cas)
                    .containsExactly(
                            previous.metadata().version(),
                            previous.metadata().vector(),
                            previous.metadata().cas());
            var viewedMetadata = new MetadataView();
            ContentView view = table.viewContent(key, viewedMetadata);
            if (view != null) {
                assertThat(viewedMetadata.deleted()).isFalse();
                assertThat(new Document(key, viewedMetadata.toMetadata(), view.decodeContent()))
                        .isEqualTo(partial);
            }
            assertThat(table.estimateSizeBytes(key))
                    .isGreaterThanOrEqualTo(previous.content().getSizeBytes());
        }
        assertThat(table.getMetadata(key)).isEqualTo(previous == null ? null : previous.metadata());
        assertCacheIsExact(table, key, previous);
        assertThat(table.getExpiryMillis(key))
                .isEqualTo(previous == null ? 0 : previous.content().expiryMillis());
        switch (random.nextInt(6)) {
            case 0 -> {
                table.removeDocument(key);
                documents.remove(key);
            }
            case 1, 2 -> {
                if (isAppliedAsBytes(document)) {
                    table.putEncoded(encodeDocument(partition, document, false));
                } else {
                    table.putMetadata(key, document.metadata());
                }
                Content content = previous == null ? Content.EMPTY : previous.content();
                documents.put(key, new Document(key, document.metadata(), content));
            }
            case 3 -> {
                putDocument(table, inheritAttributes(document));
                var metadata = document.metadata().withAttributesOf(previous == null ? null : previous.metadata());
                documents.put(key, new Document(key, metadata, document.content()));
            }
            default -> {
                putDocument(table, document);
                documents.put(key, document);
            }
        }
    }

    public static Document inheritAttributes(Document document) {
        return new Document(
                document.key(), document.metadata().withLocalAttributes(Attributes.INHERITED), document.content());
    }

    private void putDocument(DocumentTable table, Document document) {
        if (isAppliedAsBytes(document)) {
            table.putEncoded(encodeDocument(partition, document, true));
        } else {
            table.putDocument(document);
        }
    }

    /** Checks whatever {@code table} answers about {@code key} without a read. */
    public static void assertCacheIsExact(DocumentTable table, Key key, @Nullable Document expected) {
        DocumentMetadata metadata = expected == null ? DocumentMetadata.ABSENT : expected.metadata();
        DocumentMetadata cached = findCachedMetadata(table, key);
        if (cached != null) {
            assertThat(cached)
                    .isEqualTo(new DocumentMetadata(
                            metadata.version(),
                            metadata.vector(),
                            metadata.deleted(),
                            metadata.cas(),
                            cached.changeSequence(),
                            cached.inheritsAttributes() ? Attributes.INHERITED : metadata.localAttributes()));
        }
        if (table.isOnlyLocalAttribute(key, "_import")) {
            assertThat(metadata.localAttributes().withoutAttribute("_import")).isEqualTo(Attributes.EMPTY);
        }
    }

    private void changeMutationLog(MutationLog log, RandomGenerator random, Document document) {
        long sequence = lastSequence - random.nextInt(mutations.size() + 1);
        switch (random.nextInt(20)) {
            case 0 -> {
                log.trimThrough(sequence);
                mutations.headMap(sequence, true).clear();
                isSizeEstimated = !mutations.isEmpty();
            }
            case 1, 2 -> {
                log.replaceMutation(createMutation(sequence, document));
                mutations.replace(sequence, createMutation(sequence, document));
            }
            case 3 ->
                assertThat(log.readMutations(sequence, 1))
                        .isEqualTo(mutations.tailMap(sequence).values().stream()
                                .limit(1)
                                .toList());
            default -> {
                lastSequence = mutations.isEmpty() && random.nextBoolean() ? random.nextLong(1, 600) : lastSequence + 1;
                if (isAppliedAsBytes(document)) {
                    log.appendWrite(lastSequence, encodeDocument(partition, document, true), 1);
                } else {
                    log.appendMutation(createMutation(lastSequence, document));
                }
                mutations.put(lastSequence, createMutation(lastSequence, document));
            }
        }
    }

    /** Selects a follower's methods for three quarters of the documents. */
    private static boolean isAppliedAsBytes(Document document) {
        return document.metadata().cas() % 4 != 0;
    }

    private void changeRecord(RecordTable table, RandomGenerator random) {
        byte[] key = {(byte) random.nextInt(120, 140)};
        byte[] toKey = {(byte) (key[0] + 6)};
        String hexKey = HEX.formatHex(key);
        assertThat(table.getRecord(key))
                .isEqualTo(records.containsKey(hexKey) ? HEX.parseHex(records.get(hexKey)) : null);
        assertThat(scanRecords(table, key, toKey, 3))
                .isEqualTo(records.subMap(hexKey, HEX.formatHex(toKey)).entrySet().stream()
                        .limit(3)
                        .toList());
        if (random.nextInt(8) == 0) {
            byte[] endKey = {(byte) (key[0] + random.nextInt(5))};
            table.deleteRange(key, endKey);
            records.subMap(hexKey, HEX.formatHex(endKey)).clear();
        } else if (random.nextInt(3) == 0) {
            table.deleteRecord(key);
            records.remove(hexKey);
        } else {
            byte[] value = new byte[random.nextInt(4)];
            random.nextBytes(value);
            table.putRecord(key, value);
            records.put(hexKey, HEX.formatHex(value));
        }
    }

    private static List<Map.Entry<String, String>> scanRecords(
            RecordTable table, byte[] fromKey, byte[] toKey, int maxCount) {
        return table.scanRecords(fromKey, toKey, maxCount, Integer.MAX_VALUE).stream()
                .map(record -> Map.entry(HEX.formatHex(record.key()), HEX.formatHex(record.value())))
                .toList();
    }

    public static Mutation createMutation(long sequence, Document document) {
        DocumentMetadata metadata = document.metadata();
        return new Mutation(
                sequence,
                Mutation.Kind.PUT,
                document.key(),
                metadata.version(),
                metadata.vector(),
                document.content(),
                1);
    }
}
