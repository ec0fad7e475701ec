package io.twinsite.storage.memory;

import io.twinsite.storage.DamagedPartitionException;
import io.twinsite.storage.KeyRange;
import io.twinsite.storage.TableRecord;
import io.twinsite.storage.keyvalue.KeyRangeSet;
import io.twinsite.storage.keyvalue.KeySpace;
import io.twinsite.storage.keyvalue.KeyValueStore;
import io.twinsite.storage.keyvalue.PartitionDamage;
import io.twinsite.storage.keyvalue.RecordedBatch;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A store whose committed state stands for the disk. */
public final class MemoryKeyValueStore implements KeyValueStore, KeyValueStore.Batch, KeyValueStore.Snapshot {
    /** The value of a damaged key; compared by identity. */
    private static final byte[] DAMAGED = new byte[0];

    private final NavigableMap<byte[], byte[]> values = new TreeMap<>(Arrays::compareUnsigned);
    private final PartitionDamage damage = new PartitionDamage();
    private final KeyRangeSet lostRanges = new KeyRangeSet();

    /** The listener of each value that was evicted and not read since. Shared with the snapshots. */
    private IdentityHashMap<byte[], LongConsumer> evictedValues = new IdentityHashMap<>();

    private Runnable waitListener = () -> {};
    private LongSupplier freeBytes = () -> Long.MAX_VALUE;

    /** Makes the commits after the first wait, as RocksDB's do, while {@code newFreeBytes} returns 0. */
    void setFreeBytes(LongSupplier newFreeBytes) {
        freeBytes = newFreeBytes;
    }

    /** Makes the reads of one random value of {@code partition} fail until it is replaced or deleted, if it has any. */
    public void damageRandomValue(int partition, RandomGenerator random) {
        damageRandomValue(partition, _ -> true, random);
    }

    /** Damages only a key space whose ID passes {@code isSpaceSelected}. */
    public synchronized void damageRandomValue(int partition, IntPredicate isSpaceSelected, RandomGenerator random) {
        // Drawing the key space first reaches the small ones as often as the large. The seed has a copy outside
        // RocksDB.
        var keysBySpace = values
                .subMap(
                        new KeySpace(partition, 0).getStartKey(),
                        new KeySpace(partition, KeySpace.PARTITION_SPACE_COUNT).getStartKey())
                .keySet()
                .stream()
                .filter(key -> isSpaceSelected.test(KeySpace.getSpaceId(key)))
                .collect(Collectors.groupingBy(KeySpace::getSpaceId, TreeMap::new, Collectors.toList()));
        if (!keysBySpace.isEmpty()) {
            List<byte[]> keys = List.copyOf(keysBySpace.values()).get(random.nextInt(keysBySpace.size()));
            damageValue(keys.get(random.nextInt(keys.size())));
        }
    }

    public synchronized boolean hasDamagedValue() {
        return values.containsValue(DAMAGED) || !lostRanges.isEmpty();
    }

    /** Reports every damaged value, as a pass of the scrub does. */
    public synchronized void scrubValues() {
        lostRanges.reportRanges(damage);
        values.forEach((key, value) -> damage.runOrRecordDamage(() -> {
            var _ = verifyValue(key, value);
        }));
    }

    public synchronized void damageValue(byte[] key) {
        values.replace(key, DAMAGED);
    }

    @Override
    public synchronized byte @Nullable [] getValue(byte[] key) {
        lostRanges.throwIfContained(key);
        byte[] value = values.get(key);
        return value == null ? null : readValue(key, value);
    }

    @Override
    public Cursor openCursor(byte[] fromKey, byte[] toKey) {
        return lostRanges.openGuardedCursor(fromKey, toKey, this::openUnguardedCursor);
    }

    /** Also removes the partition's damaged values, as the copy of a damaged database does. */
    @Override
    public synchronized List<KeyRange> listLostRanges(int partition) {
        KeyRange bounds = KeySpace.getPartitionBounds(partition);
        for (byte[] key :
                List.copyOf(values.subMap(bounds.fromKey(), bounds.toKey()).keySet())) {
            if (values.remove(key, DAMAGED)) {
                byte[] fromKey = key;
                if (KeySpace.getSpaceId(key) == KeySpace.MUTATIONS) {
                    byte[] startKey = KeySpace.ofKey(key).getStartKey();
                    var earlierChunks = values.subMap(startKey, key);
                    fromKey = earlierChunks.isEmpty() ? startKey : KeySpace.getNextKey(earlierChunks.lastKey());
                }
                lostRanges.addRange(new KeyRange(fromKey, KeySpace.getNextKey(key)));
            }
        }
        return lostRanges.listRanges(bounds);
    }

    @Override
    public void acceptLoss(KeyRange range) {
        var _ = lostRanges.removeRange(range);
    }

    private Cursor openUnguardedCursor(byte[] fromKey, byte[] toKey) {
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
    public void commitBatch(Consumer<Batch> batchWriter) {
        var batch = new RecordedBatch();
        batchWriter.accept(batch);
        waitListener.run();
        while (freeBytes.getAsLong() == 0 && !values.isEmpty()) {
            waitListener.run();
        }
        synchronized (this) {
            batch.writeChanges(this);
        }
    }

    @Override
    public void putValue(byte[] key, byte[] value) {
        // Callers share their empty arrays, and evictedValues compares by identity.
        values.put(key, value.length == 0 ? new byte[0] : value);
    }

    @Override
    public void deleteValue(byte[] key) {
        values.remove(key);
    }

    @Override
    public void deleteRange(byte[] fromKey, byte[] toKey) {
        values.subMap(fromKey, toKey).clear();
        acceptLoss(new KeyRange(fromKey, toKey));
    }

    @Override
    public synchronized Snapshot openSnapshot(int partition) {
        var snapshot = copyValues(
                values.subMap(new KeySpace(partition, 0).getStartKey(), new KeySpace(partition + 1, 0).getStartKey()));
        snapshot.evictedValues = evictedValues;
        return snapshot;
    }

    @Override
    public PartitionDamage getDamage() {
        return damage;
    }

    /** Evicts every value. {@code listener} receives the size of each at its next read. */
    public synchronized void evictValues(LongConsumer listener) {
        values.values().forEach(value -> evictedValues.put(value, listener));
    }

    void setWaitListener(Runnable listener) {
        waitListener = listener;
    }

    public synchronized MemoryKeyValueStore copyStore() {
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
                : new TableRecord(entry.getKey(), readValue(entry.getKey(), entry.getValue()));
    }

    private byte[] readValue(byte[] key, byte[] value) {
        LongConsumer listener = evictedValues.isEmpty() ? null : evictedValues.remove(value);
        if (listener != null) {
            listener.accept(value.length);
        }
        return verifyValue(key, value);
    }

    private MemoryKeyValueStore copyValues(SortedMap<byte[], byte[]> source) {
        var copy = new MemoryKeyValueStore();
        copy.values.putAll(source);
        lostRanges.listRanges().forEach(copy.lostRanges::addRange);
        return copy;
    }

    private static byte[] verifyValue(byte[] key, byte[] value) {
        if (value == DAMAGED) {
            throw new DamagedPartitionException(
                    KeySpace.ofKey(key).partition(),
                    "stored value is damaged: key=" + HexFormat.of().formatHex(key));
        }
        return value;
    }
}
