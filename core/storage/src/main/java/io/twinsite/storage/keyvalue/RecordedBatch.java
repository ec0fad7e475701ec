package io.twinsite.storage.keyvalue;

import io.twinsite.storage.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Collects changes, so that they can be written later or more than once. */
public final class RecordedBatch implements KeyValueStore.Batch {
    private final List<Consumer<KeyValueStore.Batch>> changes = new ArrayList<>();

    @Override
    public void putValue(byte[] key, byte[] value) {
        changes.add(batch -> batch.putValue(key, value));
    }

    @Override
    public void deleteValue(byte[] key) {
        changes.add(batch -> batch.deleteValue(key));
    }

    @Override
    public void deleteRange(byte[] fromKey, byte[] toKey) {
        changes.add(batch -> batch.deleteRange(fromKey, toKey));
    }

    @Override
    public void acceptLoss(KeyRange range) {
        changes.add(batch -> batch.acceptLoss(range));
    }

    public void writeChanges(KeyValueStore.Batch target) {
        changes.forEach(change -> change.accept(target));
    }
}
