package io.twinsite.server.gateway;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.Site;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Expiry;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.shard.peer.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The items of the frames in which the shards of a site forward {@link DocumentCall}s. Each follows its call's ID. The
 * commonest have a binary form, and {@link RpcCodec} encodes the others.
 */
final class ForwardedFrames {
    /** A frame is sent once it has this size. */
    static final int TARGET_FRAME_BYTES = 128 << 10;

    private static final int GENERAL_TAG = 0;
    private static final int PUT_TAG = 1;
    private static final int GET_TAG = 2;
    private static final int WRITTEN_TAG = 3;
    private static final int FOUND_TAG = 4;
    private static final int REPEAT_TAG = 5;
    private static final List<Condition.Kind> CONDITION_KINDS = List.of(Condition.Kind.values());

    /** One shard of another node. */
    record Endpoint(NodeId node, int shardIndex) {}

    private ForwardedFrames() {}

    /** Uses the general form once, because that first use takes tens of milliseconds. */
    static void loadCodecs() {
        var writer = new ByteWriter();
        writeRequest(writer, new Request.Write(Key.of("key"), new Update.Delete(), Condition.NONE));
        writeResponse(writer, new Response.Failure(ErrorCode.NOT_FOUND, ""));
        var reader = new ByteReader(writer.toByteArray());
        var _ = readRequest(reader);
        var _ = readResponse(reader);
    }

    // The patterns name every component, so that a new one cannot be omitted.
    static void writeRequest(ByteWriter writer, Request request) {
        switch (request) {
            case Request.Write(
                    Key key,
                    Update.Put(int flags, byte[] body, byte[] _),
                    Condition condition,
                    boolean isAsync,
                    Expiry(long millis, boolean relative, boolean preserving),
                    boolean returnsDocument,
                    long fence) -> {
                writer.writeByte(PUT_TAG);
                key.writeTo(writer);
                writer.writeInt(flags);
                writer.writeBytes(body);
                writer.writeByte(CONDITION_KINDS.indexOf(condition.kind()));
                writer.writeLong(condition.cas());
                writer.writeBoolean(isAsync);
                writer.writeVarLong(millis);
                writer.writeBoolean(relative);
                writer.writeBoolean(preserving);
                writer.writeBoolean(returnsDocument);
                writer.writeLong(fence);
            }
            case Request.Get(Key key, boolean includeBody, boolean omitsAttributes) -> {
                writer.writeByte(GET_TAG);
                key.writeTo(writer);
                writer.writeBoolean(includeBody);
                writer.writeBoolean(omitsAttributes);
            }
            default -> writeGeneralForm(writer, request);
        }
    }

    static Request readRequest(ByteReader reader) {
        int tag = reader.readByte();
        return switch (tag) {
            case PUT_TAG ->
                new Request.Write(
                        Key.readFrom(reader),
                        new Update.Put(reader.readInt(), reader.readBytes()),
                        new Condition(CONDITION_KINDS.get(reader.readByte()), reader.readLong()),
                        reader.readBoolean(),
                        new Expiry(reader.readVarLong(), reader.readBoolean(), reader.readBoolean()),
                        reader.readBoolean(),
                        reader.readLong());
            case GET_TAG -> new Request.Get(Key.readFrom(reader), reader.readBoolean(), reader.readBoolean());
            default -> readGeneralForm(reader, tag, Request.class);
        };
    }

    /** A null {@code response} has the meaning of {@link DocumentCall#listener}. */
    static void writeResponse(ByteWriter writer, @Nullable Response response) {
        switch (response) {
            case null -> writer.writeByte(REPEAT_TAG);
            case Response.Written(long timestamp, Site site, long cas, long east, long west, boolean imported) -> {
                writer.writeByte(WRITTEN_TAG);
                writer.writeLong(timestamp);
                writer.writeByte(site.getId());
                writer.writeLong(cas);
                writer.writeLong(east);
                writer.writeLong(west);
                writer.writeBoolean(imported);
            }
            case Response.Found(Document document, boolean locked, long queuedWriteCount) -> {
                writer.writeByte(FOUND_TAG);
                document.writeTo(writer);
                writer.writeBoolean(locked);
                writer.writeVarLong(queuedWriteCount);
            }
            default -> writeGeneralForm(writer, response);
        }
    }

    static @Nullable Response readResponse(ByteReader reader) {
        int tag = reader.readByte();
        return switch (tag) {
            case REPEAT_TAG -> null;
            case WRITTEN_TAG ->
                new Response.Written(
                        reader.readLong(),
                        Site.fromId(reader.readByte()),
                        reader.readLong(),
                        reader.readLong(),
                        reader.readLong(),
                        reader.readBoolean());
            case FOUND_TAG -> new Response.Found(Document.readFrom(reader), reader.readBoolean(), reader.readVarLong());
            default -> readGeneralForm(reader, tag, Response.class);
        };
    }

    private static void writeGeneralForm(ByteWriter writer, Object value) {
        writer.writeByte(GENERAL_TAG);
        writer.writeBytes(RpcCodec.encodeValue(value));
    }

    private static <T> T readGeneralForm(ByteReader reader, int tag, Class<T> type) {
        if (tag != GENERAL_TAG) {
            throw new MalformedDataException("unknown item in a forwarded frame: tag=" + tag);
        }
        return RpcCodec.decodeValue(reader.readBytes(), 0, type);
    }
}
