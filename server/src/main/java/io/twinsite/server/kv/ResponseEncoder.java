package io.twinsite.server.kv;

import static io.twinsite.protocol.kv.KvFrame.NO_BYTES;

import io.netty.buffer.Unpooled;
import io.twinsite.model.Attributes;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Document;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Response.Counted.Counter;
import io.twinsite.partition.api.Update;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvOpcode;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.protocol.kv.PathResult;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Translates the store's response to one command into a frame.
 *
 * @param lookup the paths to extract, if the command is a lookup
 * @param hasZeroToken whether the command names only local attributes
 */
record ResponseEncoder(ReplyFactory reply, @Nullable PathLookup lookup, ResponseOptions options, boolean hasZeroToken) {
    private static final int METADATA_EXTRAS_BYTES = 21;

    /** {@link KvCall} encodes a {@link Response.Written}. */
    KvFrame encodeResponse(Response response) {
        return switch (response) {
            case Response.Counted counted -> encodeCounted(counted);
            case Response.Found found ->
                lookup == null
                        ? encodeFound(found)
                        : lookup.createResponse(reply, found, selectVisibleCas(found), options.isJavaSdk());
            case Response.Failure failure -> encodeFailure(failure);
            case Response.LockGranted lock -> encodeDocument(lock.document(), lock.token());
            case Response.Fence fence -> reply.createResponse(KvStatus.SUCCESS, fence.value(), NO_BYTES, NO_BYTES);
            case Response.Unlocked _ -> reply.createResponse(KvStatus.SUCCESS);
            default -> throw new IllegalStateException("no KV command has this response: response=" + response);
        };
    }

    // The request is not yet validated, so its paths are not parsed.
    static boolean namesOnlyLocalAttributes(Request request) {
        if (!(request instanceof Request.Write write && write.update() instanceof Update.Edit edit)) {
            return false;
        }
        for (int index = 0; index < edit.edits().size(); index++) {
            if (!Attributes.isLocalName(edit.edits().get(index).path().replace("`", ""))) {
                return false;
            }
        }
        return edit.body() == null && !edit.edits().isEmpty();
    }

    private KvFrame encodeCounted(Response.Counted counted) {
        byte[] extras = new byte[options.getWriteExtrasBytes()];
        VersionVector vector = counted.written().vector();
        options.writeExtras(
                ResponseOptions.selectToken(
                        counted.written().timestamp(),
                        hasZeroToken || counted.written().imported()),
                vector.east(),
                vector.west(),
                Unpooled.wrappedBuffer(extras).clear());
        return reply.createResponse(
                KvStatus.SUCCESS, counted.written().cas(), extras, encodeCounters(counted.counters()));
    }

    private byte[] encodeCounters(List<Counter> counters) {
        var writer = new ByteWriter();
        for (Counter counter : counters) {
            if (reply.opcode() == KvOpcode.MUTATE_IN) {
                byte[] text = Long.toString(counter.value()).getBytes(StandardCharsets.UTF_8);
                byte[] result = PathResult.encodeResults(List.of(new PathResult(KvStatus.SUCCESS, text)));
                writer.writeByte(counter.editIndex());
                writer.writeRaw(result, 0, result.length);
            } else {
                writer.writeLong(counter.value());
            }
        }
        return writer.toByteArray();
    }

    private KvFrame encodeFound(Response.Found found) {
        Document document = found.document();
        if (reply.opcode() == KvOpcode.GET_METADATA) {
            byte[] extras = ByteBuffer.allocate(METADATA_EXTRAS_BYTES)
                    .putInt(document.metadata().deleted() ? 1 : 0)
                    .putInt(document.content().flags())
                    .putInt((int) KvExpiry.getEpochSeconds(document.content()))
                    .putLong(document.metadata().changeSequence())
                    .put((byte) KvFrame.DATATYPE_RAW)
                    .array();
            return reply.createResponse(KvStatus.SUCCESS, found.getVisibleCas(), extras, NO_BYTES);
        }
        if (document.metadata().deleted()) {
            byte[] extras = encodeVector(document.metadata().vector());
            return reply.createResponse(
                    KvStatus.NOT_FOUND, options.includeVector() ? found.getVisibleCas() : 0, extras, NO_BYTES);
        }
        return encodeDocument(document, selectVisibleCas(found));
    }

    private long selectVisibleCas(Response.Found found) {
        return options.isJavaSdk() ? SpringDataCas.selectVisibleCas(found) : found.getVisibleCas();
    }

    private KvFrame encodeDocument(Document document, long cas) {
        byte[] extras = new byte[options.getDocumentExtrasBytes()];
        VersionVector vector = document.metadata().vector();
        options.writeDocumentExtras(
                document.content().flags(),
                vector.east(),
                vector.west(),
                Unpooled.wrappedBuffer(extras).clear());

        return reply.createResponse(
                KvStatus.SUCCESS, cas, extras, document.content().body());
    }

    private byte[] encodeVector(VersionVector vector) {
        if (!options.includeVector()) {
            return NO_BYTES;
        }
        return ByteBuffer.allocate(ResponseOptions.VECTOR_BYTES)
                .putLong(vector.east())
                .putLong(vector.west())
                .array();
    }

    private KvFrame encodeFailure(Response.Failure failure) {
        int status = failure.code() == ErrorCode.DATA_LOST && options.hasExtendedErrors()
                ? KvStatus.DATA_LOST
                : getStatus(failure.code());
        // The protocol numbers all statuses of single paths from PATH_NOT_FOUND upward.
        if (status >= KvStatus.PATH_NOT_FOUND && failure.editIndex() != Response.Failure.NO_EDIT) {
            byte[] indexAndStatus = {(byte) failure.editIndex(), (byte) (status >> 8), (byte) status};
            return reply.createResponse(KvStatus.MULTI_PATH_FAILURE, indexAndStatus);
        }
        return status == KvStatus.NOT_FOUND
                ? reply.createResponse(status)
                : reply.createError(status, failure.message());
    }

    static int getStatus(ErrorCode code) {
        return switch (code) {
            case NOT_FOUND -> KvStatus.NOT_FOUND;
            case EXISTS, CAS_MISMATCH, LOST_TO_HOLDER -> KvStatus.EXISTS;
            case LOCKED -> KvStatus.LOCKED;
            case NOT_LOCKED -> KvStatus.NOT_LOCKED;
            case FENCED -> KvStatus.FENCED;
            case NOT_NEWER -> KvStatus.NOT_NEWER;
            case BELOW_PURGE_FLOOR -> KvStatus.BELOW_PURGE_FLOOR;
            case NOT_LEADER -> KvStatus.NOT_MY_PARTITION;
            case AMBIGUOUS -> KvStatus.AMBIGUOUS;
            case OVERLOADED, DISK_FULL -> KvStatus.TEMPORARY_FAILURE;
            case DATA_LOST -> KvStatus.INTERNAL_ERROR;
            case TOO_LARGE -> KvStatus.TOO_LARGE;
            case INVALID -> KvStatus.INVALID;
            case FORBIDDEN -> KvStatus.NO_ACCESS;
            case PATH_NOT_FOUND -> KvStatus.PATH_NOT_FOUND;
            case PATH_EXISTS -> KvStatus.PATH_EXISTS;
            case PATH_MISMATCH -> KvStatus.PATH_MISMATCH;
            case PATH_INVALID -> KvStatus.PATH_INVALID;
            case VALUE_INVALID -> KvStatus.PATH_VALUE_INVALID;
            case PATH_TOO_DEEP -> KvStatus.PATH_TOO_DEEP;
            case VALUE_TOO_DEEP -> KvStatus.VALUE_TOO_DEEP;
            case DELTA_INVALID -> KvStatus.DELTA_INVALID;
            case NUMBER_TOO_LARGE -> KvStatus.NUMBER_TOO_LARGE;
            case BODY_NOT_JSON -> KvStatus.BODY_NOT_JSON;
            case BODY_TOO_DEEP -> KvStatus.BODY_TOO_DEEP;
            case BODY_NOT_NUMBER -> KvStatus.BODY_NOT_NUMBER;
            case READ_ONLY_ATTRIBUTE -> KvStatus.READ_ONLY_ATTRIBUTE;
        };
    }
}
