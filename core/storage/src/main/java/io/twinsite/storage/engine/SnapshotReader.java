package io.twinsite.storage.engine;

import io.twinsite.model.ByteReader;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.Mutation;
import io.twinsite.model.RecordView;
import io.twinsite.storage.PartitionStorage;
import io.twinsite.storage.SnapshotImport;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Writes a snapshot's items into a cleared partition. Throws {@link MalformedDataException} for a bad chunk. */
final class SnapshotReader implements SnapshotImport {
    private final BufferedPartition partition;
    private final Consumer<byte[]> attachmentListener;
    private long itemCount;
    private long appliedIndex;
    private byte @Nullable [] header;

    SnapshotReader(BufferedPartition partition, Consumer<byte[]> attachmentListener) {
        this.partition = partition;
        this.attachmentListener = attachmentListener;
    }

    @Override
    public void writeChunk(byte[] chunk) {
        var reader = new ByteReader(chunk);
        int version = reader.readByte();
        if (version != SnapshotFormat.VERSION) {
            throw new MalformedDataException("unknown snapshot format: version=%d, supportedVersion=%d"
                    .formatted(version, SnapshotFormat.VERSION));
        }
        partition.markDirty();
        while (reader.hasRemaining()) {
            itemCount++;
            int tag = reader.readByte();
            switch (tag) {
                case SnapshotFormat.DOCUMENT -> partition.getDocuments().putDocument(Document.readFrom(reader));
                case SnapshotFormat.DOCUMENT_COUNT -> partition.getDocuments().reserveDocuments(reader.readVarLong());
                case SnapshotFormat.DOCUMENT_RECORDS -> readDocumentRecords(reader);
                case SnapshotFormat.LOST_DOCUMENT -> readLostDocument(reader);
                case SnapshotFormat.MUTATION -> readMutation(reader);
                case SnapshotFormat.RECORD -> readRecord(reader);
                case SnapshotFormat.ATTACHMENT -> attachmentListener.accept(reader.readBytes());
                case SnapshotFormat.TRAILER -> readTrailer(reader);
                default -> throw new MalformedDataException("unknown snapshot item: tag=" + tag);
            }
        }
    }

    @Override
    public void writeStoredRecords(byte[] records, ToLongFunction<RecordView> locator) {
        partition.markDirty();
        itemCount++;
        verifyRecords(
                records,
                0,
                records.length,
                record -> partition.getDocuments().putStored(record, locator.applyAsLong(record)));
    }

    @Override
    public void finishImport() {
        if (header == null) {
            throw new MalformedDataException("snapshot has no trailer: itemCount=" + itemCount);
        }
        partition.installState(appliedIndex, header);
        partition.requestFlush(() -> {});
    }

    private void readDocumentRecords(ByteReader reader) {
        int byteCount = reader.readVarInt();
        int offset = reader.skipBytes(byteCount);
        verifyRecords(reader.getBuffer(), offset, offset + byteCount, partition.getDocuments()::putEncoded);
    }

    private void verifyRecords(byte[] buffer, int fromOffset, int endOffset, Consumer<RecordView> consumer) {
        var record = new RecordView();
        for (int offset = fromOffset; offset < endOffset; ) {
            offset = record.wrap(buffer, offset, endOffset);
            if (!record.isHeadIntact() || !record.isBodyIntact() || record.getPartition() != partition.getPartition()) {
                throw new MalformedDataException("snapshot has a damaged record: partition=%d, itemCount=%d"
                        .formatted(partition.getPartition(), itemCount));
            }
            consumer.accept(record);
        }
    }

    private void readLostDocument(ByteReader reader) {
        partition.putLostDocument(
                Key.readFrom(reader), reader.readBoolean() ? DocumentMetadata.readFrom(reader) : null);
    }

    private void readMutation(ByteReader reader) {
        Mutation mutation = Mutation.readFrom(reader);
        continueLogAt(mutation.sequence());
        partition.getMutationLog().appendMutation(mutation);
    }

    private void readRecord(ByteReader reader) {
        int tableId = reader.readByte();
        if (tableId >= PartitionStorage.TABLE_COUNT) {
            throw new MalformedDataException("unknown table in snapshot: tableId=" + tableId);
        }
        partition.getTable(tableId).putRecord(reader.readBytes(), reader.readBytes());
    }

    private void readTrailer(ByteReader reader) {
        long expectedItemCount = reader.readVarLong();
        if (itemCount != expectedItemCount) {
            throw new MalformedDataException("snapshot chunk is missing or repeated: itemCount=%d, expectedItemCount=%d"
                    .formatted(itemCount, expectedItemCount));
        }
        continueLogAt(reader.readVarLong() + 1);
        appliedIndex = reader.readVarLong();
        header = reader.readBytes();
    }

    private void continueLogAt(long sequence) {
        if (!partition.getMutationLog().tryContinueAt(sequence)) {
            throw new MalformedDataException("snapshot's mutation log has a gap: sequence=" + sequence);
        }
    }
}
