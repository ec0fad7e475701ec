package io.twinsite.storage.keyvalue;

import io.twinsite.storage.DamagedPartitionException;
import io.twinsite.storage.KeyRange;
import io.twinsite.storage.TableRecord;
import io.twinsite.storage.keyvalue.KeyValueReader.Cursor;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The ranges from which a store may lack records. It keeps a missing record from reading as absent. Thread-safe. */
public final class KeyRangeSet {
    private final TreeMap<byte[], KeyRange> rangesByFromKey = new TreeMap<>(Arrays::compareUnsigned);
    private volatile boolean isEmpty = true;

    public boolean isEmpty() {
        return isEmpty;
    }

    public synchronized List<KeyRange> listRanges() {
        return List.copyOf(rangesByFromKey.values());
    }

    /** Lists the ranges that overlap {@code bounds}, in ascending order. */
    public synchronized List<KeyRange> listRanges(KeyRange bounds) {
        byte[] firstKey = Objects.requireNonNullElse(rangesByFromKey.floorKey(bounds.fromKey()), bounds.fromKey());
        return rangesByFromKey.tailMap(firstKey).values().stream()
                .takeWhile(range -> Arrays.compareUnsigned(range.fromKey(), bounds.toKey()) < 0)
                .filter(range -> !range.intersectRange(bounds).isEmpty())
                .toList();
    }

    public synchronized void addRange(KeyRange range) {
        subtractRange(range);
        putRange(range);
        isEmpty = rangesByFromKey.isEmpty();
    }

    /** Returns whether the set changed. */
    public synchronized boolean removeRange(KeyRange range) {
        boolean isChanged = subtractRange(range);
        isEmpty = rangesByFromKey.isEmpty();
        return isChanged;
    }

    public void throwIfContained(byte[] key) {
        KeyRange range = isEmpty ? null : findFirstRange(key, Arrays.copyOf(key, key.length + 1));
        if (range != null) {
            throw createException(range);
        }
    }

    /** Opens a cursor over [fromKey, toKey) that fails when it reaches one of the ranges. */
    public Cursor openGuardedCursor(byte[] fromKey, byte[] toKey, BiFunction<byte[], byte[], Cursor> cursorFactory) {
        KeyRange range = isEmpty ? null : findFirstRange(fromKey, toKey);
        if (range == null) {
            return cursorFactory.apply(fromKey, toKey);
        }
        if (Arrays.compareUnsigned(range.fromKey(), fromKey) <= 0) {
            throw createException(range);
        }
        Cursor cursor = cursorFactory.apply(fromKey, range.fromKey());
        return new Cursor() {
            @Override
            public TableRecord readNext() {
                TableRecord record = cursor.readNext();
                if (record == null) {
                    throw createException(range);
                }
                return record;
            }

            @Override
            public void close() {
                cursor.close();
            }
        };
    }

    public void reportRanges(PartitionDamage damage) {
        listRanges()
                .forEach(range ->
                        damage.recordDamage(KeySpace.ofKey(range.fromKey()).partition(), describeLoss(range)));
    }

    private boolean subtractRange(KeyRange range) {
        List<KeyRange> overlappingRanges = listRanges(range);
        for (KeyRange overlapping : overlappingRanges) {
            rangesByFromKey.remove(overlapping.fromKey());
            putRange(new KeyRange(overlapping.fromKey(), range.fromKey()));
            putRange(new KeyRange(range.toKey(), overlapping.toKey()));
        }
        return !overlappingRanges.isEmpty();
    }

    private void putRange(KeyRange range) {
        if (!range.isEmpty()) {
            rangesByFromKey.put(range.fromKey(), range);
        }
    }

    private @Nullable KeyRange findFirstRange(byte[] fromKey, byte[] toKey) {
        List<KeyRange> ranges = listRanges(new KeyRange(fromKey, toKey));
        return ranges.isEmpty() ? null : ranges.getFirst();
    }

    private static DamagedPartitionException createException(KeyRange range) {
        return new DamagedPartitionException(KeySpace.ofKey(range.fromKey()).partition(), describeLoss(range));
    }

    private static String describeLoss(KeyRange range) {
        var space = KeySpace.ofKey(range.fromKey());
        return "RocksDB lost records to damage: partition=%d, spaceId=%d".formatted(space.partition(), space.spaceId());
    }
}
