package io.twinsite.partition.api;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Key;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.Mutation;

/** A write or conflict record of a discarded replica, with uncompressed bodies. Its encoding is a disk and wire format. */
public sealed interface SalvagedItem {
    Key getKey();

    int getSizeBytes();

    byte[] encode();

    static SalvagedItem decode(byte[] bytes) {
        var reader = new ByteReader(bytes);
        int code = reader.readByte();
        return switch (code) {
            case Write.CODE ->
                new Write(
                        Mutation.readFrom(reader),
                        reader.readLong(),
                        reader.readBoolean(),
                        reader.readBoolean(),
                        Lineage.decode(reader.readBytes()),
                        reader.hasRemaining() && reader.readBoolean());
            case Conflict.CODE ->
                new Conflict(ConflictRecord.readFrom(reader), reader.readVarLong(), Lineage.decode(reader.readBytes()));
            default -> throw new MalformedDataException("unknown salvaged item: code=" + code);
        };
    }

    /**
     * An unshipped or queued write. A queued request that depends on its document is a {@code DISCARDED} mutation, with the
     * content of {@link ConflictRecord.BodyState#NOT_EVALUATED}.
     *
     * @param seenTimestamp the write replaces versions up to this timestamp without a conflict
     * @param hasSuccessor whether a later write of the same replica replaces this one
     * @param isConditional whether this is a queued request whose condition can fail without a conflict record
     * @param lineage the write's branch and the replica's latest ones, at the time of the write or later
     * @param isShipped whether the other site is known to have received this write or a later one of the replica's stream
     */
    record Write(
            Mutation mutation,
            long seenTimestamp,
            boolean hasSuccessor,
            boolean isConditional,
            Lineage lineage,
            boolean isShipped)
            implements SalvagedItem {
        private static final int CODE = 1;

        /** Creates the item that a replica saves. */
        public Write(
                Mutation mutation, long seenTimestamp, boolean hasSuccessor, boolean isConditional, Lineage lineage) {
            this(mutation, seenTimestamp, hasSuccessor, isConditional, lineage, /* isShipped= */ false);
        }

        @Override
        public Key getKey() {
            return mutation.key();
        }

        @Override
        public int getSizeBytes() {
            return mutation.getSizeBytes();
        }

        @Override
        public byte[] encode() {
            var writer = new ByteWriter();
            writer.writeByte(CODE);
            mutation.writeTo(writer);
            writer.writeLong(seenTimestamp);
            writer.writeBoolean(hasSuccessor);
            writer.writeBoolean(isConditional);
            writer.writeBytes(lineage.encode());
            if (isShipped) {
                writer.writeBoolean(true);
            }
            return writer.toByteArray();
        }
    }

    /**
     * A conflict record with its winner's content.
     *
     * @param sequence the record's positive sequence in the replica's log, or 0 for a record from a backup
     * @param lineage the branch that added the record
     */
    record Conflict(ConflictRecord conflict, long sequence, Lineage lineage) implements SalvagedItem {
        private static final int CODE = 2;
        private static final int METADATA_BYTES = 64;

        /** Creates the item for a record from a backup, which returns even if it was purged. */
        public Conflict(ConflictRecord conflict) {
            this(conflict, 0, Lineage.EMPTY);
        }

        public boolean isFromBackup() {
            return sequence == 0;
        }

        @Override
        public Key getKey() {
            return conflict.key();
        }

        @Override
        public int getSizeBytes() {
            return METADATA_BYTES + getKey().getBytes().length + conflict.getContentBytes();
        }

        @Override
        public byte[] encode() {
            var writer = new ByteWriter();
            writer.writeByte(CODE);
            conflict.writeTo(writer);
            writer.writeVarLong(sequence);
            writer.writeBytes(lineage.encode());
            return writer.toByteArray();
        }
    }
}
