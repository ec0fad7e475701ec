package io.twinsite.shard.repair;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.MalformedDataException;
import io.twinsite.storage.KeyRange;
import io.twinsite.storage.PartitionStorage;
import io.twinsite.storage.RangeCopy;
import io.twinsite.storage.TableRecord;
import io.twinsite.storage.keyvalue.KeySpace;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A request for a lost key range, or its reply. The type codes are part of the wire format.
 *
 * @param historyId with {@code recoveryEpoch}, identifies the log from which the sender's state follows
 * @param copy null in a request, and in the reply of a replica that cannot answer yet
 */
record RangeMessage(
        int partition,
        boolean isReply,
        long historyId,
        long recoveryEpoch,
        KeyRange range,
        @Nullable RangeCopy copy) {
    private static final int REQUEST = 1;
    private static final int DEFERRAL = 2;
    private static final int COPY = 3;

    static RangeMessage decode(byte[] buffer, int length) {
        var reader = new ByteReader(buffer, 0, length);
        int partition = reader.readVarInt();
        int type = reader.readByte();
        if (type < REQUEST || type > COPY) {
            throw new MalformedDataException("unknown range message: type=" + type);
        }
        return new RangeMessage(
                partition,
                type != REQUEST,
                reader.readVarLong(),
                reader.readVarLong(),
                readRange(reader, partition),
                type == COPY ? readCopy(reader, partition) : null);
    }

    byte[] encode() {
        var writer = new ByteWriter();
        int replyType = copy == null ? DEFERRAL : COPY;
        writer.writeVarLong(partition);
        writer.writeByte(isReply ? replyType : REQUEST);
        writer.writeVarLong(historyId);
        writer.writeVarLong(recoveryEpoch);
        writeRange(range, writer);
        if (copy != null) {
            writeRange(copy.range(), writer);
            writer.writeVarLong(copy.appliedIndex());
            writer.writeVarLong(copy.firstSequence());
            for (TableRecord record : copy.records()) {
                writer.writeBytes(record.key());
                writer.writeBytes(record.value());
            }
        }
        return writer.toByteArray();
    }

    private static RangeCopy readCopy(ByteReader reader, int partition) {
        var copy = new RangeCopy(
                readRange(reader, partition), reader.readVarLong(), reader.readVarLong(), new ArrayList<>());
        while (reader.hasRemaining()) {
            var record = new TableRecord(reader.readBytes(), reader.readBytes());
            if (!copy.range().containsRange(new KeyRange(record.key(), record.getSuccessorKey()))) {
                throw new MalformedDataException("a record lies outside its copy: range=" + copy.range());
            }
            copy.records().add(record);
        }
        return copy;
    }

    private static KeyRange readRange(ByteReader reader, int partition) {
        int spaceId = reader.readByte();
        var space = new KeySpace(partition, spaceId);
        var range = new KeyRange(reader.readBytes(), reader.readBytes());
        int sequenceKeyBytes = space.createKey(0).length;
        boolean isBacklog = spaceId == KeySpace.MUTATIONS
                && range.fromKey().length == sequenceKeyBytes
                && range.toKey().length == sequenceKeyBytes;
        if (!(isBacklog || spaceId < PartitionStorage.TABLE_COUNT)
                || !space.getRange().containsRange(range)
                || new KeyRange(range.fromKey(), space.getEndKey()).isEmpty()) {
            throw new MalformedDataException(
                    "invalid key range: partition=%d, spaceId=%d".formatted(partition, spaceId));
        }
        return range;
    }

    private static void writeRange(KeyRange range, ByteWriter writer) {
        writer.writeByte(KeySpace.getSpaceId(range.fromKey()));
        writer.writeBytes(range.fromKey());
        writer.writeBytes(range.toKey());
    }
}
