package io.twinsite.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.KeyPrefix;
import io.twinsite.model.RecordView;
import io.twinsite.protocol.scan.RecordQuery;
import io.twinsite.protocol.scan.ScanEntry;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.scan.PartitionScan;
import io.twinsite.tools.scan.SiteScanner;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Writes a site's documents as JSON Lines.
 *
 * <p>Invariant: until the export is complete, the output is empty or ends inside a record, so {@code load} rejects the output
 * of a failed or killed export. {@link ExportMarkers} reveal a later truncation between two lines.
 */
public final class Exporter {
    private static final int BATCH_BYTES = 256 << 10;
    private static final byte[] RECORD_END = "}\n".getBytes(UTF_8);
    private static final byte[] INCOMPLETE_RECORD = "{\"the export is incomplete\"".getBytes(UTF_8);

    private final SiteScanner scanner;
    private final OutputStream output;
    private final LongAdder documentCount = new LongAdder();
    private boolean isRecordOpen;

    public Exporter(SiteScanner scanner, OutputStream output) {
        this.scanner = scanner;
        this.output = output;
    }

    /** Writes the output of an export that failed before {@link #exportDocuments}. */
    public static void writeIncompleteRecord(OutputStream output) throws IOException {
        output.write(INCOMPLETE_RECORD);
    }

    /** Returns the number of documents, or throws if any is missing. */
    public long exportDocuments(@Nullable KeyPrefix keyPrefix) throws IOException {
        boolean isComplete = false;
        try {
            List<String> lostKeys =
                    scanner.processPartitions("exporting", partition -> exportPartition(partition, keyPrefix)).stream()
                            .flatMap(List::stream)
                            .toList();
            if (!lostKeys.isEmpty()) {
                throw new ToolException("the export is incomplete: " + PartitionScan.describeLostKeys(lostKeys));
            }
            isComplete = true;
            return documentCount.sum();
        } finally {
            finishOutput(isComplete);
        }
    }

    private List<String> exportPartition(int partition, @Nullable KeyPrefix keyPrefix) throws IOException {
        PartitionScan scan = scanner.startScan(partition, keyPrefix);
        var query = RecordQuery.ofAllDocuments(/* includesTombstones= */ false);
        var batch = new ByteWriter();
        batch.writeRaw(RECORD_END, 0, RECORD_END.length);
        try (var decoder = scanner.getDictionaries().createDecoder()) {
            for (ScanEntry entry = scan.readEntry(query); entry != null; entry = scan.readEntry(query)) {
                RecordView record = entry.getRecord();
                if (!record.isDeleted()) {
                    RecordWriter.writeLine(batch, record.getKey(), decoder.decodeView(record));
                    documentCount.increment();
                    scanner.countDocuments(1);
                }
                if (batch.getSize() >= BATCH_BYTES) {
                    writeBatch(batch);
                    batch.truncateTo(RECORD_END.length);
                }
            }
        }
        writeBatch(batch);
        return scan.listLostKeys();
    }

    /** {@code batch} is {@link #RECORD_END} followed by whole lines, so one write ends a record and opens another. */
    private synchronized void writeBatch(ByteWriter batch) throws IOException {
        if (batch.getSize() > RECORD_END.length) {
            if (!isRecordOpen) {
                output.write(("{" + ExportMarkers.MARKER).getBytes(UTF_8));
            }
            int offset = isRecordOpen ? 0 : RECORD_END.length + "{".length();
            output.write(batch.getBuffer(), offset, batch.getSize() - RECORD_END.length - offset);
            isRecordOpen = true;
        }
    }

    private synchronized void finishOutput(boolean isComplete) throws IOException {
        var suffix = new ByteArrayOutputStream();
        if (isComplete) {
            suffix.writeBytes(ExportMarkers.MARKER.getBytes(UTF_8));
        }
        if (isRecordOpen) {
            suffix.writeBytes(RECORD_END);
        }
        if (!isComplete) {
            suffix.writeBytes(INCOMPLETE_RECORD);
        }
        suffix.writeTo(output);
    }
}
