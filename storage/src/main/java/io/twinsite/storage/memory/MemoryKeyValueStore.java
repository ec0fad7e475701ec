package io.twinsite.storage.memory;

import io.twinsite.storage.TableRecord;
import io.twinsite.storage.keyvalue.KeySpace;
import io.twinsite.storage.keyvalue.KeyValueStore;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A store whose committed state stands for the disk. */
public final class MemoryKeyValueStore implements KeyValueStore, KeyValueStore.Batch, KeyValueStore.Snapshot {
    private final NavigableMap<byte[], byte[]> values = new TreeMap<>(Arrays::compareUnsigned);

    @Override
    public synchronized byte @Nullable [] getValue(byte[] key) {
        return values.get(key);
    }

    @Override
    public Cursor openCursor(byte[] fromKey, byte[] toKey) {
        return new Cursor() {
            private byte[] nextKey = fromKey;

            @Override
            public @Nullable TableRecord readNext() {
                TableRecord record = findFirstRecord(nextKey, toKey);
                if (record != null) {
                    nextKey = record.getSuccessorKey();
                }
                return record;
            }
        };
    }

    @Override
    public synchronized void commitBatch(Consumer<Batch> batchWriter) {
        batchWriter.accept(this);
    }

    @Override
    public void putValue(byte[] key, byte[] value) {
        values.put(key, value);
    }

    @Override
    public void deleteValue(byte[] key) {
        values.remove(key);
    }

    @Override
    public void deleteRange(byte[] fromKey, byte[] toKey) {
        values.subMap(fromKey, toKey).clear();
    }

    @Override
    public synchronized Snapshot openSnapshot(int partition) {
        return copyValues(
                values.subMap(new KeySpace(partition, 0).getStartKey(), new KeySpace(partition + 1, 0).getStartKey()));
    }

    synchronized MemoryKeyValueStore copyStore() {
        return copyValues(values);
    }

    @Override
    public synchronized long getDiskBytes() {
        return values.entrySet().stream()
                .mapToLong(entry -> entry.getKey().length + entry.getValue().length)
                .sum();
    }

    @Override
    public void close() {}

    private synchronized @Nullable TableRecord findFirstRecord(byte[] fromKey, byte[] toKey) {
        var entry = values.ceilingEntry(fromKey);
        return entry == null || Arrays.compareUnsigned(entry.getKey(), toKey) >= 0
                ? null
                : new TableRecord(entry.getKey(), entry.getValue());
    }

    private static MemoryKeyValueStore copyValues(SortedMap<byte[], byte[]> source) {
        var copy = new MemoryKeyValueStore();
        copy.values.putAll(source);
        return copy;
    }
}
