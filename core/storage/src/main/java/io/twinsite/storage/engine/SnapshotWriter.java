package io.twinsite.storage.engine;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.storage.DocumentTable;
import io.twinsite.storage.MutationLog;
import io.twinsite.storage.NotResidentException;
import io.twinsite.storage.PartitionStorage;
import io.twinsite.storage.RecordScan;
import io.twinsite.storage.ScanOrder;
import io.twinsite.storage.SnapshotExport;
import io.twinsite.storage.StoredDocument;
import io.twinsite.storage.TableRecord;
import io.twinsite.storage.keyvalue.KeyValueStore;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Encodes a point-in-time view of a partition: attachments, documents, mutations, each table, then the trailer. */
final class SnapshotWriter implements SnapshotExport {
    /** A chunk takes a batch of documents if it holds only its version and their count, or this fraction of its size. */
    private static final int PREFIX_DIVISOR = 8;

    private static final int MAX_PREFIX_BYTES = 16;

    private final KeyValueStore.Snapshot storeSnapshot;
    private final ScanReadahead documents;
    private final long documentCount;
    private final BufferedShard shard;
    private final MutationLog mutationLog;
    private final List<BufferedTable> tables;
    private final long appliedIndex;
    private final byte[] header;
    private final Supplier<byte @Nullable []> attachments;

    private final Map<Key, StoredDocument> lostDocuments = new TreeMap<>();

    private long nextSequence;
    private int tableId;
    private byte[] nextRecordKey = {};
    private long itemCount;
    private CompletableFuture<?> lastLoad = CompletableFuture.completedFuture(null);
    private boolean hasLoadedTables;
    private boolean isComplete;
    private boolean isClosed;

    SnapshotWriter(
            BufferedPartition partition,
            BufferedShard shard,
            KeyValueStore.Snapshot storeSnapshot,
            StoreLoader loader,
            Set<Key> lostKeys,
            Supplier<byte @Nullable []> attachments) {
        var reader = loader.wrapReader(storeSnapshot);
        this.storeSnapshot = storeSnapshot;
        this.shard = shard;
        this.mutationLog = partition.getMutationLog().copyOnto(reader);
        this.tables = IntStream.range(0, PartitionStorage.TABLE_COUNT)
                .mapToObj(id -> partition.getTable(id).copyOnto(reader))
                .toList();
        this.appliedIndex = partition.getAppliedIndex();
        this.header = partition.getHeader();
        this.attachments = attachments;
        this.nextSequence = mutationLog.getFirstSequence();
        lostKeys.forEach(key -> excludeIfDamaged(partition.getDocuments(), key));
        RecordScan scan = partition.getDocuments().openRecordScan(lostDocuments.keySet());
        this.documentCount = scan.getDocumentCount();
        this.documents = shard.createReadahead(scan);
    }

    @Override
    public long getAppliedIndex() {
        return appliedIndex;
    }

    @Override
    public boolean hasNextChunk() {
        return !isComplete;
    }

    @Override
    public byte[] readNextChunk(int targetBytes) {
        if (isClosed || isComplete) {
            throw new IllegalStateException("snapshot export has ended: appliedIndex=" + appliedIndex);
        }
        var chunk = new ByteWriter();
        chunk.writeByte(SnapshotFormat.VERSION);

        if (itemCount == 0) {
            beginItem(chunk, SnapshotFormat.DOCUMENT_COUNT);
            chunk.writeVarLong(documentCount);
        }
        writeLostDocuments(chunk);
        try {
            writeItems(chunk, targetBytes);
        } catch (NotResidentException miss) {
            lastLoad = miss.getLoad();
            loadTablesOnce();
        }
        return chunk.toByteArray();
    }

    @Override
    public boolean isLoading() {
        return !lastLoad.isDone() || documents.isLoading();
    }

    // Most tables are small or empty, so loading their first records together saves a wait for each.
    private void loadTablesOnce() {
        if (!documents.isExhausted() || hasLoadedTables) {
            return;
        }
        hasLoadedTables = true;
        for (BufferedTable table : tables) {
            try {
                var _ = table.scanRecords(new byte[0], null, 1, 1);
            } catch (NotResidentException miss) {
                lastLoad = CompletableFuture.allOf(lastLoad, miss.getLoad());
            }
        }
    }

    // Invariant: each step reads before it writes or advances, so one that is not resident leaves the chunk valid.
    private void writeItems(ByteWriter chunk, int targetBytes) {
        do {
            int remainingBytes = Math.max(1, targetBytes - chunk.getSize());
            byte[] attachment = attachments.get();
            if (attachment != null) {
                beginItem(chunk, SnapshotFormat.ATTACHMENT);
                chunk.writeBytes(attachment);
            } else if (!documents.isExhausted()) {
                // A batch fills a chunk.
                if (chunk.getSize() <= Math.max(MAX_PREFIX_BYTES, targetBytes / PREFIX_DIVISOR)) {
                    writeDocuments(chunk, targetBytes);
                }
                if (!documents.isExhausted()) {
                    return;
                }
            } else if (nextSequence <= mutationLog.getLastSequence()) {
                writeMutations(chunk, remainingBytes);
            } else if (tableId < tables.size()) {
                writeRecords(chunk, remainingBytes);
            } else {
                writeTrailer(chunk);
            }
        } while (!isComplete && chunk.getSize() < targetBytes);
    }

    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            documents.close();
            storeSnapshot.close();
        }
    }

    private void excludeIfDamaged(DocumentTable table, Key key) {
        for (StoredDocument document : table.inspectPosition(ScanOrder.getPosition(key))) {
            if (document.isDamaged() && document.fingerprint() == table.computeFingerprint(key)) {
                lostDocuments.put(key, document);
            }
        }
    }

    private void writeLostDocuments(ByteWriter chunk) {
        lostDocuments.forEach((key, document) -> {
            beginItem(chunk, SnapshotFormat.LOST_DOCUMENT);
            key.writeTo(chunk);
            chunk.writeBoolean(document.metadata() != null);
            if (document.metadata() != null) {
                document.metadata().writeTo(chunk);
            }
        });
        lostDocuments.clear();
    }

    private void writeDocuments(ByteWriter chunk, int targetBytes) {
        ByteWriter records =
                shard.isReadNonBlocking() ? documents.pollBatch(targetBytes) : documents.readBatch(targetBytes);
        if (records != null && records.getSize() > 0) {
            beginItem(chunk, SnapshotFormat.DOCUMENT_RECORDS);
            chunk.writeBytes(records.getBuffer(), 0, records.getSize());
        }
    }

    private void writeMutations(ByteWriter chunk, int maxBytes) {
        for (Mutation mutation : mutationLog.readMutations(nextSequence, maxBytes)) {
            beginItem(chunk, SnapshotFormat.MUTATION);
            mutation.writeTo(chunk);
            nextSequence++;
        }
    }

    private void writeRecords(ByteWriter chunk, int maxBytes) {
        List<TableRecord> records = tables.get(tableId).scanRecords(nextRecordKey, null, Integer.MAX_VALUE, maxBytes);
        for (TableRecord record : records) {
            beginItem(chunk, SnapshotFormat.RECORD);
            chunk.writeByte(tableId);
            chunk.writeBytes(record.key());
            chunk.writeBytes(record.value());
        }
        if (records.isEmpty()) {
            tableId++;
            nextRecordKey = new byte[0];
        } else {
            nextRecordKey = records.getLast().getSuccessorKey();
        }
    }

    private void writeTrailer(ByteWriter chunk) {
        beginItem(chunk, SnapshotFormat.TRAILER);
        chunk.writeVarLong(itemCount);
        chunk.writeVarLong(mutationLog.getLastSequence());
        chunk.writeVarLong(appliedIndex);
        chunk.writeBytes(header);
        isComplete = true;
    }

    private void beginItem(ByteWriter chunk, int tag) {
        chunk.writeByte(tag);
        itemCount++;
    }
}
