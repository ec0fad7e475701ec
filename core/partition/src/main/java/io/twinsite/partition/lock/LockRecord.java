package io.twinsite.partition.lock;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.ClusterVersion;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.LockStatus;
import io.twinsite.partition.shard.RemoteClocks;
import io.twinsite.partition.state.AppliedState;
import io.twinsite.partition.state.Table;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The replicated state of a document that is locked or has a queue. Queue positions are {@code [head, tail)}. */
public final class LockRecord {
    static final long NO_TOKEN = 0;

    /** Precedes the format version. A record of version 1 has neither, and starts with its token. */
    private static final long VERSION_MARKER = Condition.LOCK_SENTINEL;

    private static final int FORMAT_VERSION = 2;

    private static final ArrivalCap NO_CAP = new ArrivalCap(0, 0);

    long token = NO_TOKEN;
    /** The elapsed-time clock's value at which the lock expires. */
    long expiryNanos;

    long headPosition;
    long tailPosition;
    long localWriteCount;

    /** The encoded size of the queue, without the entries that a record of version 1 covered. */
    long queuedBytes;

    /** No entry at this position or later is a delete. */
    long deleteEndPosition;

    @Nullable
    HolderWrite holderWrite;

    @Nullable
    ArrivalCap arrivalCap;

    // The remaining fields end the encoding, and are 0 if absent.

    /** What the entries count for in the queue's size beyond {@link #queuedBytes}. See {@link RewriteCosts}. */
    long rewriteBytes;

    /** The size that the entries can give the body, or 0 if {@link #queuedBytes} is the bound. */
    long maxBodyBytes;

    /** The size that the entries can add to the attributes. */
    long attributeGrowthBytes;

    /** The timestamp of the last loser to {@link #holderWrite} whose record holds its result, or 0. */
    long loserTimestamp;

    /** The timestamp of the last entry that was logged as failed. The writes behind it must exceed it. */
    long reservedTimestamp;

    /** The reading of a clock at the other site by which the lock has expired. */
    RemoteClocks.@Nullable Reading remoteExpiry;

    /** Returns the committed record of {@code key}, or an empty one. */
    public static LockRecord readCommitted(AppliedState state, Key key) {
        byte[] value = state.getTable(Table.LOCKS).getRecord(encodeKey(key));
        return value == null ? new LockRecord() : decode(value);
    }

    static LockRecord decode(byte[] value) {
        var reader = new ByteReader(value);
        var lockRecord = new LockRecord();
        lockRecord.token = reader.readLong();
        boolean hasQueueSummary = lockRecord.token == VERSION_MARKER;
        if (hasQueueSummary) {
            ClusterVersion.requireSupported("lock record", reader.readByte());
            lockRecord.token = reader.readLong();
        }
        lockRecord.expiryNanos = reader.readVarLong();
        lockRecord.headPosition = reader.readVarLong();
        lockRecord.tailPosition = reader.readVarLong();
        lockRecord.localWriteCount = reader.readVarLong();
        if (hasQueueSummary) {
            lockRecord.queuedBytes = reader.readVarLong();
            lockRecord.deleteEndPosition = reader.readVarLong();
        } else {
            lockRecord.deleteEndPosition = lockRecord.tailPosition;
        }
        lockRecord.holderWrite = reader.hasRemaining() ? HolderWrite.readFrom(reader) : null;
        lockRecord.arrivalCap = reader.hasRemaining() ? ArrivalCap.readFrom(reader) : null;
        if (NO_CAP.equals(lockRecord.arrivalCap)) {
            lockRecord.arrivalCap = null;
        }
        if (reader.hasRemaining()) {
            lockRecord.rewriteBytes = reader.readVarLong();
            lockRecord.maxBodyBytes = reader.readVarLong();
            lockRecord.attributeGrowthBytes = reader.readVarLong();
            lockRecord.loserTimestamp = reader.readVarLong();
            lockRecord.reservedTimestamp = reader.readVarLong();
        }
        lockRecord.remoteExpiry = reader.hasRemaining() ? RemoteClocks.Reading.readFrom(reader) : null;
        return lockRecord;
    }

    byte[] encode() {
        var writer = new ByteWriter();
        boolean hasQueueSummary = getQueueLength() > 0;
        if (hasQueueSummary) {
            writer.writeLong(VERSION_MARKER);
            writer.writeByte(FORMAT_VERSION);
        }
        writer.writeLong(token);
        writer.writeVarLong(expiryNanos);
        writer.writeVarLong(headPosition);
        writer.writeVarLong(tailPosition);
        writer.writeVarLong(localWriteCount);
        if (hasQueueSummary) {
            writer.writeVarLong(queuedBytes);
            writer.writeVarLong(deleteEndPosition);
        }
        boolean hasSuffix = remoteExpiry != null
                || (hasQueueSummary && (rewriteBytes | maxBodyBytes | loserTimestamp | reservedTimestamp) != 0);
        if (holderWrite != null || arrivalCap != null || hasSuffix) {
            Objects.requireNonNullElse(holderWrite, HolderWrite.NONE).writeTo(writer);
        }
        if (arrivalCap != null || hasSuffix) {
            Objects.requireNonNullElse(arrivalCap, NO_CAP).writeTo(writer);
        }
        if (hasSuffix) {
            writer.writeVarLong(rewriteBytes);
            writer.writeVarLong(maxBodyBytes);
            writer.writeVarLong(attributeGrowthBytes);
            writer.writeVarLong(loserTimestamp);
            writer.writeVarLong(reservedTimestamp);
        }
        if (remoteExpiry != null) {
            remoteExpiry.writeTo(writer);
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

    /** Any shorter row key can be a key of the default collection, so that of another is padded beyond that length. */
    static byte[] encodeKey(Key key) {
        if (key.getCollection().isDefault()) {
            return key.getBytes();
        }
        var writer = new ByteWriter();
        key.writeTo(writer);
        return Arrays.copyOf(writer.toByteArray(), Math.max(writer.getSize(), Limits.MAX_KEY_BYTES + 1));
    }

    static Key decodeKey(byte[] rowKey) {
        return rowKey.length <= Limits.MAX_KEY_BYTES ? new Key(rowKey) : Key.readFrom(new ByteReader(rowKey));
    }
}
