package io.twinsite.partition.dictionary;

import io.twinsite.model.Content;
import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.partition.compression.BodyCompressor;
import io.twinsite.partition.state.Table;
import io.twinsite.storage.PartitionStorage;
import io.twinsite.storage.RecordTable;
import io.twinsite.storage.ScanOrder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Marks the scan positions at which a repair gave this replica a raw body. Other replicas may hold such a body
 * compressed, with any dictionary. Like the repair, a marker bypasses the log, and travels only in snapshots.
 * A leader that finds one gives all replicas the same encoding again.
 */
public final class RawCopies {
    private final RecordTable table;

    public RawCopies(PartitionStorage storage) {
        this.table = storage.getTable(Table.DICTIONARIES.getId());
    }

    /** Reads nothing, so a damaged replica may call it. */
    public void recordCopy(Document copy) {
        if (isRawAndCompressible(copy.content())) {
            table.putRecord(encodeMarkerKey(copy.key()), new byte[0]);
        }
    }

    /** Returns the keys of those {@code documents}, which are in scan order, that may be such copies. */
    List<Key> findCopies(List<Document> documents) {
        List<Key> keys = documents.stream()
                .filter(document -> isRawAndCompressible(document.content()))
                .map(Document::key)
                .toList();
        if (keys.isEmpty()) {
            return keys;
        }
        byte[] endKey = encodeKey(ScanOrder.getPosition(keys.getLast()) + 1);
        Set<Long> positions =
                table
                        .scanRecords(encodeMarkerKey(keys.getFirst()), endKey, Integer.MAX_VALUE, Integer.MAX_VALUE)
                        .stream()
                        .map(row -> ByteBuffer.wrap(row.key()).getLong(Long.BYTES))
                        .collect(Collectors.toSet());
        return keys.stream()
                .filter(key -> positions.contains(ScanOrder.getPosition(key)))
                .toList();
    }

    static byte[] encodeMarkerKey(Key key) {
        return encodeKey(ScanOrder.getPosition(key));
    }

    // The zero prefix separates the markers from the dictionaries' keys.
    private static byte[] encodeKey(long position) {
        return ByteBuffer.allocate(2 * Long.BYTES).putLong(0).putLong(position).array();
    }

    private static boolean isRawAndCompressible(Content content) {
        return content.encoding() == Content.RAW && BodyCompressor.isSizeSupported(content.body());
    }
}
