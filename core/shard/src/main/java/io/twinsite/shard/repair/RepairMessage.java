package io.twinsite.shard.repair;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Content;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.Version;
import io.twinsite.recovery.repair.MetadataCopy;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A frame of the record repair. The type codes are part of the wire format. */
record RepairMessage(int partition, long position, Payload payload) {
    private static final int METADATA_REQUEST = 1;
    private static final int METADATA_REPLY = 2;
    private static final int CONTENT_REQUEST = 3;
    private static final int CONTENT_REPLY = 4;

    /** Names an expired tombstone, which exists only from cluster version 4. */
    private static final int METADATA_REPLY_WITH_EXPIRIES = 5;

    sealed interface Payload {}

    record MetadataRequest() implements Payload {}

    record MetadataReply(long historyId, MetadataCopy copy) implements Payload {}

    record ContentRequest(Key key, Version version) implements Payload {}

    /** {@code content} is null if the sender has no intact copy of that version. */
    record ContentReply(Key key, Version version, @Nullable Content content) implements Payload {}

    static RepairMessage decode(byte[] buffer, int length) {
        var reader = new ByteReader(buffer, 0, length);
        int partition = reader.readVarInt();
        long position = reader.readVarLong();
        int type = reader.readByte();
        Payload payload = switch (type) {
            case METADATA_REQUEST -> new MetadataRequest();
            case METADATA_REPLY, METADATA_REPLY_WITH_EXPIRIES ->
                new MetadataReply(reader.readVarLong(), readCopy(reader, type == METADATA_REPLY_WITH_EXPIRIES));
            case CONTENT_REQUEST -> new ContentRequest(Key.readFrom(reader), Version.readFrom(reader));
            case CONTENT_REPLY ->
                new ContentReply(
                        Key.readFrom(reader),
                        Version.readFrom(reader),
                        reader.readBoolean() ? Content.readFrom(reader) : null);
            default -> throw new MalformedDataException("unknown repair message: type=" + type);
        };
        return new RepairMessage(partition, position, payload);
    }

    byte[] encode() {
        var writer = new ByteWriter();
        writer.writeVarLong(partition);
        writer.writeVarLong(position);
        switch (payload) {
            case MetadataRequest _ -> writer.writeByte(METADATA_REQUEST);
            case MetadataReply(long historyId, MetadataCopy copy) -> {
                writer.writeByte(
                        copy.expiryMillisByTombstone().isEmpty() ? METADATA_REPLY : METADATA_REPLY_WITH_EXPIRIES);
                writer.writeVarLong(historyId);
                writeCopy(copy, writer);
            }
            case ContentRequest(Key key, Version version) -> {
                writer.writeByte(CONTENT_REQUEST);
                key.writeTo(writer);
                version.writeTo(writer);
            }
            case ContentReply reply -> {
                writer.writeByte(CONTENT_REPLY);
                reply.key().writeTo(writer);
                reply.version().writeTo(writer);
                writer.writeBoolean(reply.content() != null);
                if (reply.content() != null) {
                    reply.content().writeTo(writer);
                }
            }
        }
        return writer.toByteArray();
    }

    private static MetadataCopy readCopy(ByteReader reader, boolean hasExpiries) {
        var copy = new MetadataCopy(reader.readVarLong(), reader.readVarLong(), new TreeMap<>(), new TreeMap<>());
        for (int remainingCount = hasExpiries ? reader.readCount() : 0; remainingCount > 0; remainingCount--) {
            copy.expiryMillisByTombstone().put(Key.readFrom(reader), reader.readVarLong());
        }
        while (reader.hasRemaining()) {
            copy.metadataByKey().put(Key.readFrom(reader), DocumentMetadata.readFrom(reader));
        }
        return copy;
    }

    private static void writeCopy(MetadataCopy copy, ByteWriter writer) {
        writer.writeVarLong(copy.recoveryEpoch());
        writer.writeVarLong(copy.appliedIndex());
        if (!copy.expiryMillisByTombstone().isEmpty()) {
            writer.writeVarLong(copy.expiryMillisByTombstone().size());
            copy.expiryMillisByTombstone().forEach((key, expiryMillis) -> {
                key.writeTo(writer);
                writer.writeVarLong(expiryMillis);
            });
        }
        copy.metadataByKey().forEach((key, metadata) -> {
            key.writeTo(writer);
            metadata.writeTo(writer);
        });
    }
}
