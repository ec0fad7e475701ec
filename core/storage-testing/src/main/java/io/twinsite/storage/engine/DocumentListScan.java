package io.twinsite.storage.engine;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.ContentView;
import io.twinsite.model.Document;
import io.twinsite.model.RecordView;
import io.twinsite.model.RecordWriter;
import io.twinsite.storage.RecordScan;
import java.util.List;
import java.util.function.Consumer;

/** Passes documents that are already in memory. It reverses them, so that tests notice a caller that expects scan order. */
final class DocumentListScan implements RecordScan {
    private final int partition;
    private final List<Document> documents;
    private int nextIndex;

    DocumentListScan(int partition, List<Document> documents) {
        this.partition = partition;
        this.documents = documents.reversed();
    }

    @Override
    public long getDocumentCount() {
        return documents.size();
    }

    @Override
    public boolean hasNextBatch() {
        return nextIndex < documents.size();
    }

    @Override
    public int estimateNextRecordBytes() {
        return encodeNextRecord().getRecordBytes();
    }

    @Override
    public void readBatch(int targetBytes, Consumer<RecordView> consumer) {
        for (long batchBytes = 0; hasNextBatch(); nextIndex++) {
            RecordView record = encodeNextRecord();
            if (batchBytes > 0 && batchBytes + record.getRecordBytes() > targetBytes) {
                return;
            }
            batchBytes += record.getRecordBytes();
            consumer.accept(record);
        }
    }

    @Override
    public void close() {}

    private RecordView encodeNextRecord() {
        Document document = documents.get(nextIndex);
        var writer = new ByteWriter();
        RecordWriter.writeRecord(
                writer, partition, document.key(), document.metadata(), new ContentView().wrap(document.content()));
        return new RecordView().wrap(new ByteReader(writer.toByteArray()));
    }
}
