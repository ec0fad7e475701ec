package io.twinsite.storage.logstructured;

import io.twinsite.model.Attributes;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Content;
import io.twinsite.model.ContentView;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.MetadataView;
import io.twinsite.model.RecordView;
import io.twinsite.storage.DocumentPage;
import io.twinsite.storage.ExpiredKeys;
import io.twinsite.storage.ReadScope;
import io.twinsite.storage.RecordScan;
import io.twinsite.storage.RecordVisitor;
import io.twinsite.storage.ScanOrder;
import io.twinsite.storage.StoredDocument;
import io.twinsite.storage.engine.DocumentBackend;
import io.twinsite.storage.engine.UnflushedBytes;
import io.twinsite.storage.index.EntrySummary;
import io.twinsite.storage.index.IndexEntry;
import io.twinsite.storage.index.IndexFlusher;
import io.twinsite.storage.index.IndexUpdateQueue;
import io.twinsite.storage.index.PartitionIndex;
import io.twinsite.storage.keyvalue.FrozenChanges;
import io.twinsite.storage.keyvalue.KeyValueReader;
import io.twinsite.storage.segment.Location;
import io.twinsite.storage.segment.RecordCodec;
import io.twinsite.storage.segment.RecordLocator;
import io.twinsite.storage.segment.Segment;
import io.twinsite.storage.segment.SegmentAppender;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Turns one shard's document operations into record appends and index changes. */
final class SegmentBackend implements DocumentBackend {
    private final int shardIndex;
    private final SharedComponents shared;
    private final RecordLocator locator;
    private final SegmentAppender appender;

    private final IndexUpdateQueue updateQueue;
    private final IndexFlusher indexFlusher;
    private final DocumentLoader loader;
    private final RecordCodec codec = new RecordCodec();
    private final MetadataView versionState = new MetadataView();

    SegmentBackend(
            int shardIndex,
            SharedComponents shared,
            RecordLocator locator,
            SegmentAppender appender,
            IndexFlusher indexFlusher,
            ReadScope readScope) {
        this.loader = new DocumentLoader(shared, readScope);
        this.shardIndex = shardIndex;
        this.shared = shared;
        this.locator = locator;
        this.appender = appender;
        this.indexFlusher = indexFlusher;
        this.updateQueue = new IndexUpdateQueue(shared.indexes());
    }

    @Override
    public Documents openDocuments(int partition, KeyValueReader store, UnflushedBytes unflushedBytes) {
        return new SegmentDocuments(partition, unflushedBytes);
    }

    // The log may release a segment after this call, and the live bytes of a sealed segment must never grow.
    @Override
    public void tick() {
        updateQueue.applyQueuedEntries();
    }

    @Override
    public Executor getScanExecutor() {
        return shared.scanThreads();
    }

    @Override
    public boolean isFlushAwaited() {
        shared.garbageCollector().throwIfFailed();
        return shared.epochs().isFlushAwaited(shardIndex) || (indexFlusher.isRewriteDue() && !isSpaceScarce());
    }

    @Override
    public int getCleanerDebtSegmentCount() {
        return shared.garbageCollector().getDebtSegmentCount();
    }

    @Override
    public boolean isSpaceScarce() {
        return shared.garbageCollector().isSpaceScarce();
    }

    @Override
    public int estimateUnreportedDamageCount() {
        return shared.segments().listSegments().stream()
                .mapToInt(Segment::getUnreportedDamageCount)
                .sum();
    }

    @Override
    public void beginFlush(List<FrozenChanges> flush) {
        updateQueue.applyQueuedEntries();
        indexFlusher.beginFlush(isSpaceScarce());
        long epoch = shared.epochs().getCurrentEpoch();
        flush.add(new FrozenChanges(_ -> {}, () -> shared.epochs().recordFlush(shardIndex, epoch)));
    }

    @Override
    public void freezeChanges(List<FrozenChanges> flush, BooleanSupplier isUrgent) {
        // Invariant: the live bytes of a sealed segment never grow. Otherwise the garbage collector could find it empty
        // too early, and later delete it without waiting for a flush.
        updateQueue.applyQueuedEntries();
        appender.freezeChanges(flush, isUrgent);
        indexFlusher.freezeChanges(flush, isUrgent);
    }

    private final class SegmentDocuments implements Documents {
        private final int partition;
        private final UnflushedBytes unflushedBytes;
        private final DocumentReader reader;
        private final DocumentScanner scanner;
        private final RecordScanner recordScanner;
        private final EntrySummary summary = new EntrySummary();

        /** The key of {@link #summary}, so that a request's questions take one lookup. Null after any write. */
        private @Nullable Key summaryKey;

        SegmentDocuments(int partition, UnflushedBytes unflushedBytes) {
            this.partition = partition;
            this.unflushedBytes = unflushedBytes;
            this.reader = new DocumentReader(partition, shared, codec);
            this.recordScanner = new RecordScanner(shared.indexes().get(partition), reader, loader, shared.segments());
            this.scanner = new DocumentScanner(shared.indexes().get(partition), reader, loader, shared.segments());
        }

        @Override
        public @Nullable DocumentMetadata getMetadata(Key key) {
            IndexEntry entry = findReadableEntry(key, /* includesContent= */ false);
            return entry == null ? null : reader.readMetadata(key, entry);
        }

        @Override
        public @Nullable Document getDocument(Key key) {
            IndexEntry entry = findReadableEntry(key, /* includesContent= */ true);
            return entry == null ? null : reader.readDocument(key, entry, true);
        }

        @Override
        public @Nullable Document getDocumentWithoutBody(Key key) {
            IndexEntry entry = findReadableEntry(key, /* includesContent= */ true);
            return entry == null ? null : reader.readDocumentWithoutBody(key, entry);
        }

        @Override
        public int getBodyEncoding(Key key) {
            IndexEntry entry = findReadableEntry(key, /* includesContent= */ true);
            return entry == null
                    ? Content.RAW
                    : reader.readContent(key, entry, /* includesBody= */ false).encoding();
        }

        @Override
        public @Nullable Document getDocumentWithoutAttributes(Key key) {
            IndexEntry entry = findContentEntry(key);
            if (entry == null) {
                return null;
            }
            loader.requireEntry(entry, /* includesContent= */ true);
            boolean isCached = !entry.lacksContent()
                    && getIndex().tryReadVersionState(entry.position(), entry.fingerprint(), versionState);
            if (isCached && versionState.deleted()) {
                // No encoding has a tombstone that inherits attributes.
                versionState.setLocalAttributes(Attributes.EMPTY);
            }
            return new Document(
                    key,
                    isCached ? versionState.toMetadata() : reader.readMetadataOfVersion(key, entry),
                    reader.readContent(key, entry, /* includesBody= */ true));
        }

        @Override
        public @Nullable ContentView viewContent(Key key, MetadataView metadata) {
            IndexEntry entry = findContentEntry(key);
            if (entry == null
                    || entry.lacksContent()
                    || Location.getRoundedBytes(entry.contentLocation()) > RecordCodec.MAX_VIEWED_RECORD_BYTES
                    || !getIndex().tryReadVersionState(entry.position(), entry.fingerprint(), metadata)
                    || metadata.deleted()) {
                return null;
            }
            loader.requireEntry(entry, /* includesContent= */ true);
            return reader.viewContent(key, entry);
        }

        @Override
        public int estimateSizeBytes(Key key) {
            return getSummary(key).getContentBytes();
        }

        @Override
        public boolean tryReadCachedMetadata(Key key, MetadataView target) {
            summaryKey = key;
            return getIndex()
                    .tryReadCachedMetadata(ScanOrder.getPosition(key), computeFingerprint(key), summary, target);
        }

        @Override
        public boolean tryReadVersionState(Key key, MetadataView target) {
            return getIndex().tryReadVersionState(ScanOrder.getPosition(key), computeFingerprint(key), target);
        }

        @Override
        public long getExpiryMillis(Key key) {
            return getIndex().getExpiryMillis(ScanOrder.getPosition(key), computeFingerprint(key));
        }

        @Override
        public long estimateExpiredCount(long timeMillis) {
            return getIndex().estimateExpiredCount(timeMillis);
        }

        @Override
        public long countExpiringDocuments() {
            return getIndex().countExpiringDocuments();
        }

        @Override
        public ExpiredKeys findExpiredKeys(long cursor, long timeMillis, int maxCount) {
            return new ExpirySearch(getIndex(), reader, loader).findKeys(cursor, timeMillis, maxCount);
        }

        @Override
        public long loadIndexSlots(Key key) {
            return shared.indexes().get(partition).loadCacheLines(ScanOrder.getPosition(key));
        }

        @Override
        public boolean isOnlyLocalAttribute(Key key, String name) {
            return getSummary(key).isOnlyLocalAttribute(name);
        }

        @Override
        public void putDocument(Document document) {
            putRecord(document.key(), document.metadata(), document.content());
        }

        @Override
        public void putMetadata(Key key, DocumentMetadata metadata) {
            putRecord(key, metadata, null);
        }

        @Override
        public void putEncoded(RecordView record) {
            putRecord(record, Location.NONE);
        }

        // A full node copies, so that the log can recycle its few segments without waiting for their compaction.
        @Override
        public void putLogged(RecordView record, long logIndex) {
            putRecord(record, isSpaceScarce() ? Location.NONE : locator.locateRecord(record, logIndex));
        }

        private void putRecord(RecordView record, long logLocation) {
            if (record.getPartition() != partition) {
                throw new IllegalArgumentException("the record belongs to another partition: partition=%d, expected=%d"
                        .formatted(record.getPartition(), partition));
            }
            unflushedBytes.addBytes(record.getRecordBytes());
            summaryKey = null;
            long location = logLocation == Location.NONE ? appender.appendRecord(record) : logLocation;
            updateQueue.enqueueRecord(
                    partition, reader.computeFingerprint(record), location, record.hasContent(), record);
        }

        @Override
        public void removeDocument(Key key) {
            unflushedBytes.addBytes(IndexEntry.BYTES);
            setLocation(key, Location.NONE);
        }

        @Override
        public DocumentPage scanDocuments(long position, int maxCount, int maxBytes) {
            updateQueue.applyQueuedEntries();
            return scanner.scanPage(position, maxCount, maxBytes, true);
        }

        @Override
        public long visitRecords(long position, RecordVisitor visitor) {
            updateQueue.applyQueuedEntries();
            return recordScanner.visitRecords(position, visitor);
        }

        @Override
        public DocumentPage scanMetadata(long position, int maxCount) {
            updateQueue.applyQueuedEntries();
            return scanner.scanPage(position, maxCount, Integer.MAX_VALUE, false);
        }

        @Override
        public boolean prefetchDocument(Key key, boolean includesContent, Runnable onLoaded) {
            IndexEntry entry = findEntry(key);
            return entry != null && loader.prefetchEntry(entry, includesContent, onLoaded);
        }

        @Override
        public boolean prefetchContent(Key key, Runnable onLoaded) {
            IndexEntry entry = findContentEntry(key);
            return entry != null && loader.prefetchEntry(entry, /* includesContent= */ true, onLoaded);
        }

        @Override
        public OptionalLong pollDamagedPosition() {
            return shared.indexes().get(partition).getDamagedPositions().pollPosition();
        }

        @Override
        public int countDamagedPositions() {
            return shared.indexes().get(partition).getDamagedPositions().getCount();
        }

        @Override
        public List<StoredDocument> inspectPosition(long position) {
            return getIndex().listEntries(position, 1).stream()
                    .filter(entry -> entry.position() == position)
                    .map(entry -> {
                        loader.requireEntry(entry, /* includesContent= */ true);
                        return reader.inspectEntry(entry);
                    })
                    .toList();
        }

        @Override
        public long computeFingerprint(Key key) {
            return reader.computeFingerprint(key);
        }

        @Override
        public boolean canRewriteIndex() {
            return !shared.indexes().get(partition).isLost();
        }

        @Override
        public void rewriteIndex() {
            shared.indexes().get(partition).rewriteJournal();
        }

        @Override
        public void putDamagedRecord(Key key) {
            ByteWriter head = codec.encodeHead(partition, key, DocumentMetadata.ABSENT, Content.EMPTY);
            // The record starts with its checksum.
            head.getBuffer()[0] = (byte) ~head.getBuffer()[0];
            unflushedBytes.addBytes(head.getSize());
            long location = appender.appendRecord(head, Content.EMPTY.body());
            setLocation(key, location);
            shared.indexes().get(partition).getDamagedPositions().addPosition(ScanOrder.getPosition(key));
        }

        @Override
        public RecordScan openRecordScan(Set<Key> excludedKeys) {
            Set<Long> excludedLocations = excludedKeys.stream()
                    .map(this::findEntry)
                    .filter(Objects::nonNull)
                    .map(IndexEntry::metadataLocation)
                    .collect(Collectors.toSet());
            return shared.scans().openScan(partition, getIndex(), excludedLocations);
        }

        @Override
        public void putStored(RecordView record, long location) {
            putRecord(record, location);
        }

        @Override
        public void reserveDocuments(long documentCount) {
            getIndex().reserveEntries(documentCount);
        }

        @Override
        public void freezeChanges(List<FrozenChanges> flush) {
            getIndex().freezeChanges(flush, indexFlusher);
        }

        @Override
        public void clear() {
            summaryKey = null;
            getIndex().clear();
        }

        private void putRecord(Key key, DocumentMetadata metadata, @Nullable Content content) {
            ByteWriter head = codec.encodeHead(partition, key, metadata, content);
            byte[] body = (content == null ? Content.EMPTY : content).body();
            unflushedBytes.addBytes((long) head.getSize() + body.length);
            summaryKey = null;
            long location = appender.appendRecord(head, body);
            updateQueue.enqueueRecord(
                    partition, computeFingerprint(key), location, content != null, codec.viewEncodedHead());
        }

        private @Nullable IndexEntry findContentEntry(Key key) {
            return getIndex().findContentEntry(ScanOrder.getPosition(key), computeFingerprint(key));
        }

        private EntrySummary getSummary(Key key) {
            if (summaryKey == null || !key.equals(summaryKey)) {
                getIndex().readSummary(ScanOrder.getPosition(key), computeFingerprint(key), summary);
                summaryKey = key;
            }
            return summary;
        }

        private @Nullable IndexEntry findReadableEntry(Key key, boolean includesContent) {
            IndexEntry entry = findEntry(key);
            if (entry != null) {
                loader.requireEntry(entry, includesContent);
            }
            return entry;
        }

        private @Nullable IndexEntry findEntry(Key key) {
            return getIndex().findEntry(ScanOrder.getPosition(key), computeFingerprint(key));
        }

        private void setLocation(Key key, long location) {
            summaryKey = null;
            updateQueue.enqueueEntry(partition, ScanOrder.getPosition(key), computeFingerprint(key), location);
        }

        private PartitionIndex getIndex() {
            return updateQueue.getUpdatedIndex(partition);
        }
    }
}
