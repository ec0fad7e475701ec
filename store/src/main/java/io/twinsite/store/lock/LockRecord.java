package io.twinsite.store.lock;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Key;
import io.twinsite.store.api.LockStatus;
import io.twinsite.store.state.AppliedState;
import io.twinsite.store.state.Table;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The replicated state of a document that is locked or has a queue. Queue positions are {@code [head, tail)}. */
public final class LockRecord {
    static final long NO_TOKEN = 0;

    long token = NO_TOKEN;
    /** The elapsed-time clock's value at which the lock expires. */
    long expiryNanos;

    long headPosition;
    long tailPosition;
    long localWriteCount;

    @Nullable
    HolderWrite holderWrite;

    /** Returns the committed record of {@code key}, or an empty one. */
    public static LockRecord readCommitted(AppliedState state, Key key) {
        byte[] value = state.getTable(Table.LOCKS).getRecord(key.getBytes());
        return value == null ? new LockRecord() : decode(value);
    }

    static LockRecord decode(byte[] value) {
        var reader = new ByteReader(value);
        var lockRecord = new LockRecord();
        lockRecord.token = reader.readLong();
        lockRecord.expiryNanos = reader.readVarLong();
        lockRecord.headPosition = reader.readVarLong();
        lockRecord.tailPosition = reader.readVarLong();
        lockRecord.localWriteCount = reader.readVarLong();
        lockRecord.holderWrite = reader.hasRemaining() ? HolderWrite.readFrom(reader) : null;
        return lockRecord;
    }

    byte[] encode() {
        var writer = new ByteWriter();
        writer.writeLong(token);
        writer.writeVarLong(expiryNanos);
        writer.writeVarLong(headPosition);
        writer.writeVarLong(tailPosition);
        writer.writeVarLong(localWriteCount);
        if (holderWrite != null) {
            holderWrite.writeTo(writer);
        }
        return writer.toByteArray();
    }

    boolean isLocked() {
        return token != NO_TOKEN;
    }

    long getQueueLength() {
        return tailPosition - headPosition;
    }

    public long getReplicatedWriteCount() {
        return getQueueLength() - localWriteCount;
    }

    public LockStatus toStatus(long nowNanos, boolean isLockQueued) {
        long remainingMillis = isLocked() ? TimeUnit.NANOSECONDS.toMillis(Math.max(0, expiryNanos - nowNanos)) : 0;
        return new LockStatus(isLocked(), remainingMillis, localWriteCount, getReplicatedWriteCount(), isLockQueued);
    }
}
