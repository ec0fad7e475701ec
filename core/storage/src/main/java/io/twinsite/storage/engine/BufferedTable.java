package io.twinsite.storage.engine;

import io.twinsite.model.HeapSizes;
import io.twinsite.storage.DamagedPartitionException;
import io.twinsite.storage.KeyRange;
import io.twinsite.storage.RecordTable;
import io.twinsite.storage.TableRecord;
import io.twinsite.storage.keyvalue.FrozenChanges;
import io.twinsite.storage.keyvalue.KeySpace;
import io.twinsite.storage.keyvalue.KeyValueReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One key space of the store, with its unflushed changes. */
final class BufferedTable implements RecordTable, BufferedComponent {
    private static final int HEAP_BYTES_PER_CHANGE = 80;

    private final KeySpace space;
    private final KeyValueReader store;
    private final UnflushedBytes unflushedBytes;
    private WriteBuffer buffer;

    BufferedTable(KeySpace space, KeyValueReader store, UnflushedBytes unflushedBytes) {
        this.space = space;
        this.store = store;
        this.unflushedBytes = unflushedBytes;
        this.buffer = new WriteBuffer(store, false);
    }

    @Override
    public byte @Nullable [] getRecord(byte[] key) {
        return buffer.getValue(space.createKey(key));
    }

    @Override
    public List<TableRecord> getRecords(List<byte[]> keys, int maxBytes) {
        List<byte[]> storeKeys = keys.stream().map(space::createKey).toList();
        var records = store instanceof StoreLoader.Reader reader
                ? reader.getRecords(buffer, storeKeys, maxBytes)
                : StoreLoader.readRecords(buffer, storeKeys, maxBytes);
        return records.stream()
                .map(record -> new TableRecord(KeySpace.getSuffix(record.key()), record.value()))
                .toList();
    }

    @Override
    public void putRecord(byte[] key, byte[] value) {
        byte[] replaced = buffer.putValue(space.createKey(key), value);
        long deltaBytes = HeapSizes.estimateArrayBytes(value.length)
                + (replaced == null
                        ? HEAP_BYTES_PER_CHANGE + key.length
                        : -HeapSizes.estimateArrayBytes(replaced.length));
        if (space.holdsConflictContents()) {
            unflushedBytes.addConflictBytes(deltaBytes);
        } else {
            unflushedBytes.addBytes(deltaBytes);
        }
    }

    @Override
    public void deleteRecord(byte[] key) {
        putRecord(key, WriteBuffer.DELETED);
    }

    @Override
    public void deleteRange(byte[] fromKey, byte[] toKey) {
        buffer.deleteRange(new KeyRange(space.createKey(fromKey), space.createKey(toKey)));
        unflushedBytes.addBytes(HEAP_BYTES_PER_CHANGE + fromKey.length + toKey.length);
    }

    @Override
    public List<TableRecord> scanRecords(byte[] fromKey, byte @Nullable [] toKey, int maxCount, int maxBytes) {
        var records = new ArrayList<TableRecord>();
        if (toKey != null && Arrays.compareUnsigned(fromKey, toKey) >= 0) {
            return records;
        }
        long byteCount = 0;
        try (var cursor = openCursor(fromKey, toKey)) {
            TableRecord record;
            while (records.size() < maxCount && byteCount < maxBytes && (record = cursor.readNext()) != null) {
                byte[] key = KeySpace.getSuffix(record.key());
                records.add(new TableRecord(key, record.value()));
                byteCount += key.length + record.value().length;
            }
        }
        return records;
    }

    /** Opens a cursor whose keys include the key space's prefix. */
    KeyValueReader.Cursor openCursor(byte[] fromKey, byte @Nullable [] toKey) {
        return buffer.openCursor(space.createKey(fromKey), toKey == null ? space.getEndKey() : space.createKey(toKey));
    }

    /** Returns a copy that later writes and flushes do not change. */
    BufferedTable copyOnto(KeyValueReader storeSnapshot) {
        var copy = new BufferedTable(space, storeSnapshot, new UnflushedBytes());
        copy.buffer = buffer.copyOnto(storeSnapshot);
        return copy;
    }

    @Override
    public void freezeChanges(List<FrozenChanges> flush) {
        if (buffer.hasChanges()) {
            WriteBuffer frozen = buffer;
            buffer = new WriteBuffer(frozen, false);
            flush.add(new FrozenChanges(batch -> frozen.writeChanges(batch, space), () -> buffer.setBase(store)));
        }
    }

    @Override
    public void clear() {
        // Range tombstones slow the store's reads, so an empty table writes none.
        if (mayHaveRecords()) {
            deleteKeySpace();
        }
    }

    private boolean mayHaveRecords() {
        try {
            return !scanRecords(new byte[0], null, 1, 1).isEmpty();
        } catch (DamagedPartitionException _) {
            return true;
        }
    }

    /** Deletes every key, including those that a flush in progress has not committed yet. */
    void deleteKeySpace() {
        buffer = new WriteBuffer(store, true);
    }
}
