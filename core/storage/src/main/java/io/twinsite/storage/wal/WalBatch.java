package io.twinsite.storage.wal;

import io.twinsite.model.ArrayPool;
import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.storage.CorruptionException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The encoded records of one shard turn. Defines the record format: a type byte, a group ID and the type's fields. */
final class WalBatch {
    /** The bytes at an entry's address: its type and its payload length, which the payload follows. */
    static final int ENTRY_PREFIX_BYTES = 1 + Integer.BYTES;

    private static final int ENTRY = 1;
    private static final int STATE = 2;
    private static final int COMPACT = 3;
    private static final int RESET = 4;

    // The records of an EntryRelocation.
    private static final int COPY = 5;
    private static final int LOST_COPY = 6;
    private static final int COPY_END = 7;

    private static final byte[] NO_BYTES = {};
    private static final int MIN_BUFFER_BYTES = 4 << 10;

    /** Few sizes make their arrays interchangeable, and a growing batch is copied less often. */
    private static final int GROWTH_FACTOR = 4;

    private static final int MAX_POOLED_SHIFT = 22;

    /** The most that a record takes besides its payload or state. */
    private static final int MAX_FIELD_BYTES = 64;

    private static final int OVERHEAD_BYTES = 128;
    private static final long NOT_DURABLE = -1;

    private final int shardIndex;
    private final ArrayPool buffers;
    private final ByteWriter records = new ByteWriter(0);

    /** The length for which the array of {@link #records} was taken. */
    private int requestedBytes;

    private volatile long durableAddress = NOT_DURABLE;

    // Two values per entry: its group ID and offset, then its index. Decoding the records instead would miss the cache.
    private long[] entryLocators = new long[2];
    private int entryLocatorCount;

    /** Receives the position of an entry in its batch. */
    @FunctionalInterface
    interface EntryVisitor {
        void visitEntry(int groupId, long index, int offset);
    }

    /** Receives decoded records. */
    interface RecordVisitor {
        void visitEntry(int groupId, long index, long term, int offset);

        default void visitState(int groupId, byte[] state) {}

        default void visitCompact(int groupId, long index, long term) {}

        default void visitReset(int groupId, long index, long term) {}

        /** {@code offset} is {@link WalAddress#LOST_OFFSET} for the copy of an unreadable entry. */
        default void visitCopy(int groupId, long index, long term, int offset) {}

        default void visitCopyEnd(int groupId, long baseIndex, long baseTerm) {}
    }

    /** {@code buffers} is a result of {@link #createPool}. */
    WalBatch(int shardIndex, ArrayPool buffers) {
        this.shardIndex = shardIndex;
        this.buffers = buffers;
    }

    /** Most batches are small and a few large, so arrays that stayed with their batches would all become large. */
    static ArrayPool createPool(long maxIdleBytes) {
        return new ArrayPool(MAX_POOLED_SHIFT, maxIdleBytes);
    }

    /** Decodes one batch, or the concatenated batches of a commit. */
    static void decodeRecords(ByteReader reader, RecordVisitor visitor) {
        while (reader.hasRemaining()) {
            int recordType = reader.readByte();
            int groupId = reader.readVarInt();
            switch (recordType) {
                case ENTRY -> {
                    visitor.visitEntry(groupId, reader.readVarLong(), reader.readVarLong(), reader.skipBytes(1));
                    reader.skipBytes(reader.readInt());
                }
                case STATE -> visitor.visitState(groupId, reader.readBytes());
                case COMPACT -> visitor.visitCompact(groupId, reader.readVarLong(), reader.readVarLong());
                case RESET -> visitor.visitReset(groupId, reader.readVarLong(), reader.readVarLong());
                case COPY -> {
                    visitor.visitCopy(groupId, reader.readVarLong(), reader.readVarLong(), reader.skipBytes(1));
                    reader.skipBytes(reader.readInt());
                }
                case LOST_COPY ->
                    visitor.visitCopy(groupId, reader.readVarLong(), reader.readVarLong(), WalAddress.LOST_OFFSET);
                case COPY_END -> visitor.visitCopyEnd(groupId, reader.readVarLong(), reader.readVarLong());
                default -> throw new CorruptionException("unknown write-ahead log record: recordType=" + recordType);
            }
        }
    }

    /** Like {@link #decodeRecords}, for the payloads of the entries and of their copies. */
    static void decodeEntries(ByteReader commit, int baseOffset, SharedFiles.EntryVisitor visitor) {
        byte[] buffer = commit.getBuffer();
        var entry = new ByteReader(buffer);
        decodeRecords(commit, new RecordVisitor() {
            @Override
            public void visitEntry(int groupId, long index, long term, int offset) {
                int type = entry.wrap(buffer, offset, ENTRY_PREFIX_BYTES).readByte();
                int length = entry.readInt();
                visitor.visitEntry(type, entry.wrap(buffer, offset + ENTRY_PREFIX_BYTES, length), baseOffset);
            }

            @Override
            public void visitCopy(int groupId, long index, long term, int offset) {
                if (offset != WalAddress.LOST_OFFSET) {
                    visitEntry(groupId, index, term, offset);
                }
            }
        });
    }

    /** Returns the offset that {@link RecordVisitor#visitEntry} reports for the new record. */
    int addEntry(int groupId, long index, long term, int type, byte[] buffer, int length) {
        reserveRecord(length);
        addIndexRecord(ENTRY, groupId, index, term);
        int offset = records.getSize();
        if (entryLocatorCount == entryLocators.length) {
            entryLocators = Arrays.copyOf(entryLocators, 2 * entryLocatorCount);
        }
        entryLocators[entryLocatorCount++] = (long) groupId << Integer.SIZE | offset;
        entryLocators[entryLocatorCount++] = index;
        addPayload(type, buffer, length);
        return offset;
    }

    /** Returns the offset that {@link RecordVisitor#visitCopy} reports for the new record. */
    int addCopy(int groupId, long index, WalEntry entry) {
        reserveRecord(entry.payload().length);
        addIndexRecord(COPY, groupId, index, entry.term());
        int offset = records.getSize();
        addPayload(entry.type(), entry.payload(), entry.payload().length);
        return offset;
    }

    void addLostCopy(int groupId, long index, long term) {
        addIndexRecord(LOST_COPY, groupId, index, term);
    }

    /** Must be in the batch of the last copy, so that no damage takes that alone. */
    void addCopyEnd(int groupId, long baseIndex, long baseTerm) {
        addIndexRecord(COPY_END, groupId, baseIndex, baseTerm);
    }

    void addState(int groupId, byte[] state) {
        reserveRecord(state.length);
        records.writeByte(STATE);
        records.writeVarLong(groupId);
        records.writeBytes(state);
    }

    void addCompact(int groupId, long index, long term) {
        addIndexRecord(COMPACT, groupId, index, term);
    }

    void addReset(int groupId, long index, long term) {
        addIndexRecord(RESET, groupId, index, term);
    }

    int getShardIndex() {
        return shardIndex;
    }

    int getSizeBytes() {
        return records.getSize();
    }

    ByteBuffer wrapRecords() {
        return ByteBuffer.wrap(records.getBuffer(), 0, records.getSize());
    }

    void forEachEntry(EntryVisitor visitor) {
        for (int position = 0; position < entryLocatorCount; position += 2) {
            long groupAndOffset = entryLocators[position];
            visitor.visitEntry(
                    (int) (groupAndOffset >>> Integer.SIZE), entryLocators[position + 1], (int) groupAndOffset);
        }
    }

    /** Returns the batch to its shard; the writer must not use it afterwards. */
    void markDurable(long address) {
        durableAddress = address;
    }

    boolean isDurable() {
        return durableAddress != NOT_DURABLE;
    }

    long getDurableAddress() {
        return durableAddress;
    }

    /** Returns the approximate heap that the batch retains after {@link #clear}. */
    long getCapacityBytes() {
        return (long) entryLocators.length * Long.BYTES + OVERHEAD_BYTES;
    }

    /** Also releases the array of the records. */
    void clear() {
        records.clear();
        replaceBuffer(0);
        entryLocatorCount = 0;
        durableAddress = NOT_DURABLE;
    }

    private void addPayload(int type, byte[] buffer, int length) {
        records.writeByte(type);
        records.writeInt(length);
        records.writeRaw(buffer, 0, length);
    }

    private void reserveRecord(int variableBytes) {
        long requiredBytes = (long) records.getSize() + variableBytes + MAX_FIELD_BYTES;
        if (requiredBytes <= records.getBuffer().length) {
            return;
        }
        long capacityBytes = MIN_BUFFER_BYTES;
        while (capacityBytes <= requiredBytes && capacityBytes < 1 << MAX_POOLED_SHIFT) {
            capacityBytes *= GROWTH_FACTOR;
        }
        // The pool's array is one byte longer. An array that is too large for it doubles.
        replaceBuffer(Math.toIntExact(
                capacityBytes > requiredBytes ? capacityBytes - 1 : Math.max(requiredBytes, 2L * records.getSize())));
    }

    private void replaceBuffer(int length) {
        buffers.releaseBuffer(
                records.replaceBuffer(length == 0 ? NO_BYTES : buffers.takeBuffer(length)), requestedBytes);
        requestedBytes = length;
    }

    private void addIndexRecord(int recordType, int groupId, long index, long term) {
        reserveRecord(0);
        records.writeByte(recordType);
        records.writeVarLong(groupId);
        records.writeVarLong(index);
        records.writeVarLong(term);
    }
}
