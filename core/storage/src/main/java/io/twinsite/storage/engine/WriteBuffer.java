package io.twinsite.storage.engine;

import io.twinsite.storage.KeyRange;
import io.twinsite.storage.TableRecord;
import io.twinsite.storage.keyvalue.KeySpace;
import io.twinsite.storage.keyvalue.KeyValueReader;
import io.twinsite.storage.keyvalue.KeyValueStore;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Unflushed changes to one key space, layered over the store or over the buffer that is being flushed. */
final class WriteBuffer implements KeyValueReader {
    /** The value of a deleted key; compared by identity. */
    static final byte[] DELETED = new byte[0];

    private final TreeMap<byte[], byte[]> changes = new TreeMap<>(Arrays::compareUnsigned);
    private final DeletedRanges deletedRanges = new DeletedRanges();
    private final boolean hidesBase;
    private KeyValueReader base;

    WriteBuffer(KeyValueReader base, boolean hidesBase) {
        this.base = base;
        this.hidesBase = hidesBase;
    }

    /** Returns the buffered value that {@code value} replaces. */
    byte @Nullable [] putValue(byte[] key, byte[] value) {
        return changes.put(key, value);
    }

    void deleteRange(KeyRange range) {
        if (!range.isEmpty()) {
            changes.subMap(range.fromKey(), range.toKey()).clear();
            deletedRanges.addRange(range);
        }
    }

    boolean hasChanges() {
        return hidesBase || !changes.isEmpty() || !deletedRanges.isEmpty();
    }

    void setBase(KeyValueReader newBase) {
        base = newBase;
    }

    /** Returns a copy of all buffer layers on top of {@code storeSnapshot}. */
    WriteBuffer copyOnto(KeyValueReader storeSnapshot) {
        var copy = new WriteBuffer(
                base instanceof WriteBuffer frozen ? frozen.copyOnto(storeSnapshot) : storeSnapshot, hidesBase);
        copy.changes.putAll(changes);
        deletedRanges.listRanges().forEach(copy.deletedRanges::addRange);
        return copy;
    }

    void writeChanges(KeyValueStore.Batch batch, KeySpace space) {
        if (hidesBase) {
            batch.deleteRange(space.getStartKey(), space.getEndKey());
        }
        deletedRanges.listRanges().forEach(range -> batch.deleteRange(range.fromKey(), range.toKey()));
        changes.forEach((key, value) -> {
            if (value == DELETED) {
                batch.deleteValue(key);
            } else {
                batch.putValue(key, value);
            }
        });
    }

    @Override
    public byte @Nullable [] getValue(byte[] key) {
        byte[] value = changes.get(key);
        if (value == null) {
            return hidesBase || deletedRanges.findEndKey(key) != null ? null : base.getValue(key);
        }
        return value == DELETED ? null : value;
    }

    @Override
    public Cursor openCursor(byte[] fromKey, byte[] toKey) {
        return new MergingCursor(
                changes.subMap(fromKey, toKey).entrySet().iterator(),
                hidesBase ? () -> null : deletedRanges.openCursorAround(base, fromKey, toKey));
    }

    private static final class MergingCursor implements Cursor {
        private final Iterator<Map.Entry<byte[], byte[]>> changes;
        private final Cursor baseCursor;
        private @Nullable TableRecord nextChange;
        private @Nullable TableRecord nextBaseRecord;
        // A base record may be large, so it is read only when the next result depends on it.
        private boolean isBaseRecordRead;

        MergingCursor(Iterator<Map.Entry<byte[], byte[]>> changes, Cursor baseCursor) {
            this.changes = changes;
            this.baseCursor = baseCursor;
            takeChange();
        }

        @Override
        public @Nullable TableRecord readNext() {
            while (nextChange != null) {
                TableRecord change = nextChange;
                TableRecord baseRecord = peekBaseRecord();
                int order = baseRecord == null ? -1 : Arrays.compareUnsigned(change.key(), baseRecord.key());
                if (order > 0) {
                    break;
                }
                if (order == 0) {
                    takeBaseRecord();
                }
                takeChange();
                if (change.value() != DELETED) {
                    return change;
                }
            }
            return takeBaseRecord();
        }

        @Override
        public void close() {
            baseCursor.close();
        }

        private void takeChange() {
            var entry = changes.hasNext() ? changes.next() : null;
            nextChange = entry == null ? null : new TableRecord(entry.getKey(), entry.getValue());
        }

        private @Nullable TableRecord takeBaseRecord() {
            TableRecord record = peekBaseRecord();
            isBaseRecordRead = record == null;
            return record;
        }

        private @Nullable TableRecord peekBaseRecord() {
            if (!isBaseRecordRead) {
                nextBaseRecord = baseCursor.readNext();
                isBaseRecordRead = true;
            }
            return nextBaseRecord;
        }
    }
}
