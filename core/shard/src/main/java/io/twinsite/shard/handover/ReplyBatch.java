package io.twinsite.shard.handover;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.ClusterVersion;
import io.twinsite.model.Document;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Response.Counted.Counter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The results of some queued writes of one partition. A batch without replies acknowledges the batch {@code id}. */
record ReplyBatch(long id, int partition, List<Reply> replies) {
    private static final int FAILURE = 0;
    private static final int SUCCESS = 1;
    private static final int DOCUMENT = 2;

    /** {@code response} is a {@link Response.Written}, {@link Response.Counted}, {@link Response.Found} or failure. */
    record Reply(long waiterId, Response response) {}

    static ReplyBatch decode(byte[] buffer, int length) {
        var reader = new ByteReader(buffer, 0, length);
        ClusterVersion.requireSupported("reply batch", reader.readByte());
        long id = reader.readLong();
        int partition = reader.readVarInt();
        var replies = new ArrayList<Reply>();
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            replies.add(new Reply(reader.readLong(), readResponse(reader)));
        }
        while (reader.hasRemaining()) {
            int index = reader.readVarInt();
            if (index >= replies.size()) {
                throw new MalformedDataException(
                        "an import has no reply: index=%d, reply_count=%d".formatted(index, replies.size()));
            }
            Reply reply = replies.get(index);
            replies.set(index, new Reply(reply.waiterId(), markImported(reply.response())));
        }
        return new ReplyBatch(id, partition, replies);
    }

    byte[] encode() {
        var writer = new ByteWriter();
        writer.writeByte(ClusterVersion.LATEST);
        writer.writeLong(id);
        writer.writeVarLong(partition);
        writer.writeVarLong(replies.size());
        for (var reply : replies) {
            writer.writeLong(reply.waiterId());
            writeResponse(reply.response(), writer);
        }
        // The indexes of the imports follow the replies.
        for (int index = 0; index < replies.size(); index++) {
            if (isImported(replies.get(index).response())) {
                writer.writeVarLong(index);
            }
        }
        return writer.toByteArray();
    }

    private static boolean isImported(Response response) {
        return response instanceof Response.Counted counted
                ? counted.written().imported()
                : response instanceof Response.Written written && written.imported();
    }

    private static Response markImported(Response response) {
        return switch (response) {
            case Response.Written written ->
                new Response.Written(written.version(), written.cas(), written.vector(), /* imported= */ true);
            case Response.Counted counted ->
                new Response.Counted((Response.Written) markImported(counted.written()), counted.counters());
            default -> response;
        };
    }

    private static void writeResponse(Response response, ByteWriter writer) {
        switch (response) {
            case Response.Written written -> writeSuccess(written, List.of(), writer);
            case Response.Counted counted -> writeSuccess(counted.written(), counted.counters(), writer);
            case Response.Found found -> {
                writer.writeByte(DOCUMENT);
                found.document().writeTo(writer);
            }
            case Response.Failure failure -> {
                writer.writeByte(FAILURE);
                writer.writeString(failure.code().name());
                writer.writeString(failure.message());
                writer.writeInt(failure.editIndex());
            }
            default -> throw new IllegalArgumentException("not the result of a queued write: response=" + response);
        }
    }

    private static void writeSuccess(Response.Written written, List<Counter> counters, ByteWriter writer) {
        writer.writeByte(SUCCESS);
        written.version().writeTo(writer);
        writer.writeLong(written.cas());
        written.vector().writeTo(writer);
        writer.writeVarLong(counters.size());
        for (Counter counter : counters) {
            writer.writeVarLong(counter.editIndex());
            writer.writeLong(counter.value());
        }
    }

    private static Response readSuccess(ByteReader reader) {
        var written = new Response.Written(Version.readFrom(reader), reader.readLong(), VersionVector.readFrom(reader));
        var counters = new ArrayList<Counter>();
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            counters.add(new Counter(reader.readVarInt(), reader.readLong()));
        }
        return counters.isEmpty() ? written : new Response.Counted(written, counters);
    }

    private static Response readResponse(ByteReader reader) {
        int kind = reader.readByte();
        return switch (kind) {
            case FAILURE -> readFailure(reader);
            case SUCCESS -> readSuccess(reader);
            case DOCUMENT ->
                new Response.Found(Document.readFrom(reader), /* locked= */ false, /* queuedWriteCount= */ 0);
            default -> throw new MalformedDataException("unknown kind of reply: kind=" + kind);
        };
    }

    private static Response readFailure(ByteReader reader) {
        String codeName = reader.readString();
        ErrorCode code = Arrays.stream(ErrorCode.values())
                .filter(candidate -> candidate.name().equals(codeName))
                .findFirst()
                .orElseThrow(() -> new MalformedDataException("unknown error code in a reply: code=" + codeName));
        return new Response.Failure(code, reader.readString(), reader.readInt());
    }
}
