package io.twinsite.storage.engine;

import io.twinsite.storage.KeyRange;
import io.twinsite.storage.TableRecord;
import io.twinsite.storage.keyvalue.KeyValueReader;
import io.twinsite.storage.keyvalue.KeyValueReader.Cursor;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The key ranges that a {@link WriteBuffer} hides in its base. Adjacent ones merge, so that the store gets few. */
final class DeletedRanges {
    private final TreeMap<byte[], byte[]> toKeysByFromKey = new TreeMap<>(Arrays::compareUnsigned);

    boolean isEmpty() {
        return toKeysByFromKey.isEmpty();
    }

    List<KeyRange> listRanges() {
        return toKeysByFromKey.entrySet().stream()
                .map(entry -> new KeyRange(entry.getKey(), entry.getValue()))
                .toList();
    }

    void addRange(KeyRange range) {
        var preceding = toKeysByFromKey.floorEntry(range.fromKey());
        byte[] fromKey = preceding != null && Arrays.compareUnsigned(preceding.getValue(), range.fromKey()) >= 0
                ? preceding.getKey()
                : range.fromKey();
        byte[] toKey = Objects.requireNonNullElse(findEndKey(range.toKey()), range.toKey());
        toKeysByFromKey.subMap(fromKey, toKey).clear();
        toKeysByFromKey.put(fromKey, toKey);
    }

    /** Returns the end of the range that contains {@code key}, or null. */
    byte @Nullable [] findEndKey(byte[] key) {
        var preceding = toKeysByFromKey.floorEntry(key);
        return preceding != null && Arrays.compareUnsigned(key, preceding.getValue()) < 0 ? preceding.getValue() : null;
    }

    /** Opens a cursor over [fromKey, toKey) of {@code base} that reads none of the ranges. */
    Cursor openCursorAround(KeyValueReader base, byte[] fromKey, byte[] toKey) {
        if (isEmpty()) {
            return base.openCursor(fromKey, toKey);
        }
        return new Cursor() {
            private Cursor current = () -> null;
            private byte[] currentEndKey = fromKey;

            @Override
            public @Nullable TableRecord readNext() {
                TableRecord record = current.readNext();
                while (record == null && openNextGap()) {
                    record = current.readNext();
                }
                return record;
            }

            @Override
            public void close() {
                current.close();
            }

            private boolean openNextGap() {
                byte[] startKey = Objects.requireNonNullElse(findEndKey(currentEndKey), currentEndKey);
                byte[] nextRangeKey = Objects.requireNonNullElse(toKeysByFromKey.higherKey(startKey), toKey);
                var gap = new KeyRange(startKey, nextRangeKey).intersectRange(new KeyRange(fromKey, toKey));
                if (gap.isEmpty()) {
                    return false;
                }
                Cursor next = base.openCursor(gap.fromKey(), gap.toKey());
                current.close();
                current = next;
                currentEndKey = gap.toKey();
                return true;
            }
        };
    }
}
