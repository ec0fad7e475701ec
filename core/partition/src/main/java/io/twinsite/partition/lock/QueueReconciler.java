package io.twinsite.partition.lock;

import io.twinsite.model.ByteReader;
import io.twinsite.model.Key;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.state.AppliedState;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.Table;
import io.twinsite.partition.state.TableWalk;
import io.twinsite.storage.TableRecord;
import java.util.List;

/** Makes the lock records, the queues and their counts agree again after the loss of records. */
public record QueueReconciler(AppliedState state) {
    /** A CAS is at least a hybrid timestamp, so a write with this condition has no effect. */
    private static final Condition FALSE_CONDITION = Condition.ofCas(1);

    /** Resets the counts, and returns the walks that must follow in order. */
    public List<TableWalk> startWalks() {
        state.getHeader().resetCounter(HeaderField.LOCK_COUNT);
        state.getHeader().resetCounter(HeaderField.DEFERRED_COUNT);
        return List.of(
                new TableWalk(state.getTable(Table.QUEUES), this::includeInLockRecord),
                new TableWalk(state.getTable(Table.LOCKS), this::recountQueue));
    }

    private void includeInLockRecord(TableRecord entry) {
        var reader = new ByteReader(entry.key());
        Key key = Key.readFrom(reader);
        long position = reader.readLong();
        LockRecord lockRecord = LockRecord.readCommitted(state, key);
        if (position >= lockRecord.tailPosition) {
            lockRecord.headPosition = lockRecord.getQueueLength() == 0 ? position : lockRecord.headPosition;
            lockRecord.tailPosition = position + 1;
            saveRecord(key, lockRecord);
        }
    }

    private void recountQueue(TableRecord row) {
        var key = LockRecord.decodeKey(row.key());
        LockRecord lockRecord = LockRecord.decode(row.value());
        lockRecord.localWriteCount = 0;
        lockRecord.queuedBytes = 0;
        lockRecord.deleteEndPosition = lockRecord.tailPosition;
        for (long position = lockRecord.headPosition; position < lockRecord.tailPosition; position++) {
            byte[] value = readOrReplaceEntry(key, position);
            DeferredWrite write = DeferredWriteCodec.decodeValue(key, value);
            lockRecord.queuedBytes += value.length + write.chargedBytes();
            lockRecord.localWriteCount += write instanceof DeferredWrite.Local ? 1 : 0;
        }
        saveRecord(key, lockRecord);
        state.getHeader().addValue(HeaderField.LOCK_COUNT, lockRecord.isLocked() ? 1 : 0);
        state.getHeader().addValue(HeaderField.DEFERRED_COUNT, lockRecord.getQueueLength());
    }

    // Positions decide which writes lose to a holder's, so a lost entry gets a placeholder.
    private byte[] readOrReplaceEntry(Key key, long position) {
        byte[] entryKey = DeferredWriteCodec.encodeKey(key, position);
        byte[] value = state.getTable(Table.QUEUES).getRecord(entryKey);
        if (value == null) {
            value = DeferredWriteCodec.encodeValue(
                    new DeferredWrite.Local(new Request.Write(key, new Update.Delete(), FALSE_CONDITION), 0, null, 0));
            state.getTable(Table.QUEUES).putRecord(entryKey, value);
        }
        return value;
    }

    private void saveRecord(Key key, LockRecord lockRecord) {
        state.getTable(Table.LOCKS).putRecord(LockRecord.encodeKey(key), lockRecord.encode());
    }
}
