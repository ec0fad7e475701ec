package io.twinsite.storage.engine;

import io.twinsite.model.Attributes;
import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.CollectionName;
import io.twinsite.model.Content;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.MetadataView;
import io.twinsite.storage.DocumentPage;
import io.twinsite.storage.ExpiredKeys;
import io.twinsite.storage.RecordScan;
import io.twinsite.storage.ScanOrder;
import io.twinsite.storage.keyvalue.FrozenChanges;
import io.twinsite.storage.keyvalue.KeySpace;
import io.twinsite.storage.keyvalue.KeyValueReader;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps documents in the key-value store itself, metadata apart from content, keyed by scan position and key. */
public final class KeyValueDocuments implements DocumentBackend.Documents {
    // These documents have no index, and use two of its key spaces.
    public static final int METADATA_SPACE_ID = KeySpace.INDEX_BLOCKS;
    public static final int CONTENT_SPACE_ID = KeySpace.INDEX_SLICES;

    private static final int CONTENT_HEADER_BYTES = 32;

    private final int partition;
    private final BufferedTable metadataTable;
    private final BufferedTable contentTable;

    public KeyValueDocuments(int partition, KeyValueReader store, UnflushedBytes unflushedBytes) {
        this.partition = partition;
        this.metadataTable = new BufferedTable(new KeySpace(partition, METADATA_SPACE_ID), store, unflushedBytes);
        this.contentTable = new BufferedTable(new KeySpace(partition, CONTENT_SPACE_ID), store, unflushedBytes);
    }

    @Override
    public @Nullable DocumentMetadata getMetadata(Key key) {
        byte[] value = metadataTable.getRecord(encodeKey(key));
        return value == null ? null : DocumentMetadata.readFrom(new ByteReader(value));
    }

    /** Returns as little as the contract allows, so that tests notice a caller that relies on more. */
    @Override
    public boolean tryReadCachedMetadata(Key key, MetadataView target) {
        DocumentMetadata metadata = getMetadata(key);
        if (metadata == null) {
            return false;
        }
        target.copyFrom(new DocumentMetadata(
                metadata.version(), metadata.vector(), metadata.deleted(), metadata.cas(), 0, Attributes.INHERITED));
        return true;
    }

    @Override
    public boolean isOnlyLocalAttribute(Key key, String name) {
        DocumentMetadata metadata = getMetadata(key);
        return metadata != null
                && metadata.localAttributes().withoutAttribute(name).equals(Attributes.EMPTY);
    }

    @Override
    public @Nullable Document getDocument(Key key) {
        DocumentMetadata metadata = getMetadata(key);
        return metadata == null ? null : new Document(key, metadata, readContent(key));
    }

    @Override
    public @Nullable Document getDocumentWithoutBody(Key key) {
        DocumentMetadata metadata = getMetadata(key);
        return metadata == null
                ? null
                : new Document(key, metadata, readContent(key).omitBody());
    }

    @Override
    public int estimateSizeBytes(Key key) {
        return readContent(key).getSizeBytes();
    }

    @Override
    public long getExpiryMillis(Key key) {
        DocumentMetadata metadata = getMetadata(key);
        return metadata == null || metadata.deleted()
                ? Content.NO_EXPIRY
                : readContent(key).expiryMillis();
    }

    @Override
    public long estimateExpiredCount(long timeMillis) {
        return listExpiringDocuments(ScanOrder.START)
                .filter(document -> document.content().expiresBy(timeMillis))
                .count();
    }

    @Override
    public long countExpiringDocuments() {
        return listExpiringDocuments(ScanOrder.START).count();
    }

    @Override
    public ExpiredKeys findExpiredKeys(long cursor, long timeMillis, int maxCount) {
        List<Key> keys = listExpiringDocuments(cursor)
                .filter(document -> document.content().expiryMillis() <= timeMillis)
                .map(Document::key)
                .limit(maxCount)
                .toList();
        return new ExpiredKeys(
                keys, keys.size() < maxCount ? ExpiredKeys.START : ScanOrder.getPosition(keys.getLast()) + 1);
    }

    @Override
    public void putDocument(Document document) {
        var writer = new ByteWriter(CONTENT_HEADER_BYTES + document.content().getSizeBytes());
        document.content().writeTo(writer);
        contentTable.putRecord(encodeKey(document.key()), writer.toByteArray());
        DocumentMetadata metadata = document.metadata();
        putMetadata(
                document.key(),
                metadata.inheritsAttributes() ? metadata.withAttributesOf(getMetadata(document.key())) : metadata);
    }

    @Override
    public void putMetadata(Key key, DocumentMetadata metadata) {
        var writer = new ByteWriter();
        metadata.writeTo(writer);
        metadataTable.putRecord(encodeKey(key), writer.toByteArray());
    }

    @Override
    public void removeDocument(Key key) {
        metadataTable.deleteRecord(encodeKey(key));
        contentTable.deleteRecord(encodeKey(key));
    }

    @Override
    public DocumentPage scanDocuments(long position, int maxCount, int maxBytes) {
        return scanPage(position, new PageBuilder(maxCount, maxBytes), this::readContent);
    }

    @Override
    public DocumentPage scanMetadata(long position, int maxCount) {
        return scanPage(position, new PageBuilder(maxCount, Integer.MAX_VALUE), _ -> Content.EMPTY);
    }

    @Override
    public boolean prefetchDocument(Key key, boolean includesContent, Runnable onLoaded) {
        return false;
    }

    @Override
    public void putDamagedRecord(Key key) {
        throw new UnsupportedOperationException("this backend has no damaged records: key=" + key);
    }

    @Override
    public RecordScan openRecordScan(Set<Key> excludedKeys) {
        return new DocumentListScan(
                partition,
                scanDocuments(ScanOrder.START, Integer.MAX_VALUE, Integer.MAX_VALUE).documents().stream()
                        .filter(document -> !excludedKeys.contains(document.key()))
                        .toList());
    }

    @Override
    public void freezeChanges(List<FrozenChanges> flush) {
        metadataTable.freezeChanges(flush);
        contentTable.freezeChanges(flush);
    }

    @Override
    public void clear() {
        metadataTable.clear();
        contentTable.clear();
    }

    private Stream<Document> listExpiringDocuments(long fromPosition) {
        return scanDocuments(fromPosition, Integer.MAX_VALUE, Integer.MAX_VALUE).documents().stream()
                .filter(document ->
                        !document.metadata().deleted() && document.content().expiryMillis() != Content.NO_EXPIRY);
    }

    private DocumentPage scanPage(long fromPosition, PageBuilder page, Function<Key, Content> contentReader) {
        if (fromPosition >= ScanOrder.END) {
            return page.buildPage(ScanOrder.END);
        }
        try (var cursor = metadataTable.openCursor(encodeKey(fromPosition, new byte[0]), null)) {
            for (var record = cursor.readNext(); record != null; record = cursor.readNext()) {
                var keyReader = new ByteReader(KeySpace.getSuffix(record.key()));
                long position = Integer.toUnsignedLong(keyReader.readInt());
                if (page.isFullBefore(position)) {
                    return page.buildPage(position);
                }
                var key = new Key(CollectionName.readFrom(keyReader), keyReader.readRaw(keyReader.getRemainingBytes()));
                var metadata = DocumentMetadata.readFrom(new ByteReader(record.value()));
                page.addDocument(position, new Document(key, metadata, contentReader.apply(key)));
            }
        }
        return page.buildPage(ScanOrder.END);
    }

    private Content readContent(Key key) {
        byte[] value = contentTable.getRecord(encodeKey(key));
        return value == null ? Content.EMPTY : Content.readFrom(new ByteReader(value));
    }

    private static byte[] encodeKey(Key key) {
        // Only keys of different collections with the same position can sort otherwise than in a scan.
        var writer = new ByteWriter();
        key.getCollection().writeTo(writer);
        writer.writeRaw(key.getBytes(), 0, key.getBytes().length);
        return encodeKey(ScanOrder.getPosition(key), writer.toByteArray());
    }

    private static byte[] encodeKey(long position, byte[] keyBytes) {
        return ByteBuffer.allocate(Integer.BYTES + keyBytes.length)
                .putInt((int) position)
                .put(keyBytes)
                .array();
    }
}
