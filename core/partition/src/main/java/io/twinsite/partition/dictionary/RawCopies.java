package io.twinsite.partition.dictionary;

import io.twinsite.model.Content;
import io.twinsite.model.Document;
import io.twinsite.partition.compression.BodyCompressor;
import io.twinsite.partition.state.Table;
import io.twinsite.storage.PartitionStorage;
import io.twinsite.storage.RecordTable;
import io.twinsite.storage.ScanOrder;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * Marks the scan positions at which a repair gave this replica a raw body. Other replicas may hold such a body
 * compressed, with any dictionary. Like the repair, a marker bypasses the log, and travels only in snapshots.
 */
public final class RawCopies {
    private final RecordTable table;

    public RawCopies(PartitionStorage storage) {
        this.table = storage.getTable(Table.DICTIONARIES.getId());
    }

    /** Reads nothing, so a damaged replica may call it. */
    public void recordCopy(Document copy) {
        if (isRawAndCompressible(copy.content())) {
            table.putRecord(encodeKey(ScanOrder.getPosition(copy.key())), new byte[0]);
        }
    }

    /** Returns whether one of {@code documents}, which are in scan order, may be such a copy. */
    boolean containsAny(List<Document> documents) {
        long[] positions = documents.stream()
                .filter(document -> isRawAndCompressible(document.content()))
                .mapToLong(document -> ScanOrder.getPosition(document.key()))
                .toArray();
        if (positions.length == 0) {
            return false;
        }
        byte[] endKey = encodeKey(positions[positions.length - 1] + 1);
        return table.scanRecords(encodeKey(positions[0]), endKey, Integer.MAX_VALUE, Integer.MAX_VALUE).stream()
                .anyMatch(row -> Arrays.binarySearch(
                                positions, ByteBuffer.wrap(row.key()).getLong(Long.BYTES))
                        >= 0);
    }

    // The zero prefix separates the markers from the dictionaries' keys.
    private static byte[] encodeKey(long position) {
        return ByteBuffer.allocate(2 * Long.BYTES).putLong(0).putLong(position).array();
    }

    private static boolean isRawAndCompressible(Content content) {
        return content.encoding() == Content.RAW && BodyCompressor.isSizeSupported(content.body());
    }
}
