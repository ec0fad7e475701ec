package io.twinsite.partition.document;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.twinsite.model.Attributes;
import io.twinsite.model.BodyDecompressor;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.partition.api.BodyScan;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Response.Counted.Counter;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.compression.BlockCompression;
import io.twinsite.partition.compression.DocumentSizes;
import io.twinsite.partition.dictionary.BodyEncoder;
import io.twinsite.partition.json.JsonPatch;
import io.twinsite.partition.json.PathException;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.storage.CorruptionException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns a patch or an increment into an ordinary edit of the whole body. Has no effect on the partition. */
public final class BodyTransformer {
    private static final int MAX_COUNTER_BYTES = 64;
    private static final int COUNTER_FLAGS = 0;

    private final LeaderState state;
    private final DocumentWriter documents;

    record Result(Update.Edit edit, List<Counter> counters) {
        Response addCounters(Response response) {
            return response instanceof Response.Written written && !counters.isEmpty()
                    ? new Response.Counted(written, counters)
                    : response;
        }
    }

    /** {@code jsonPatch} applies to the body of {@code base}. An expiry removes that body and keeps the version. */
    private record Scan(Request.Write write, Update.Patch patch, DocumentMetadata base, JsonPatch jsonPatch)
            implements BodyScan {
        @Override
        public boolean runStep() {
            return jsonPatch.scanBytes(STEP_BYTES);
        }

        @Override
        public Request.Write getWrite() {
            return write.withUpdate(new Update.Patch(patch.attributeEdits(), patch.bodyEdits(), this));
        }
    }

    private record Compression(Request.Write write, Update.Put put, BlockCompression blocks) implements BodyScan {
        @Override
        public boolean runStep() {
            return blocks.compressBlock();
        }

        @Override
        public Request.Write getWrite() {
            return write.withUpdate(new Update.Put(put.flags(), put.body(), blocks.finishBody()));
        }
    }

    BodyTransformer(LeaderState state, DocumentWriter documents) {
        this.state = state;
        this.documents = documents;
    }

    /** Returns about the stored size of a small document, and at least the raw size of a large one. */
    public int estimateStoredBytes(Key key) {
        Integer sizeBytes = readIfIntact(() -> documents.estimateContentBytes(key, documents.getMetadata(key)));
        if (sizeBytes == null || sizeBytes < BlockCompression.MIN_STORED_BYTES) {
            return sizeBytes == null ? 0 : sizeBytes;
        }
        return state.hasPendingContent(key)
                ? BodyDecompressor.getMaxRawBytes(state.getContent(key).encoding(), sizeBytes)
                : DocumentSizes.estimateRawBytes(
                        state.getContext().getStorage(), state.getCommitted().getPartition(), key);
    }

    /** Like {@link #estimateStoredBytes}, but decompresses a small body. */
    public int estimateBodyBytes(Key key) {
        int storedBytes = estimateStoredBytes(key);
        byte[] body = storedBytes > BodyScan.STEP_BYTES ? null : readIfIntact(() -> readBody(documents.getBase(key)));
        return body == null ? storedBytes : body.length;
    }

    /** Returns about the size of the body that {@code write} would log. */
    public int estimateResultBytes(Request.Write write) {
        return switch (write.update()) {
            case Update.Put put -> put.body().length;
            case Update.Edit edit when edit.needsOnlyMetadata() -> 0;
            case Update.Edit edit -> edit.body() != null ? edit.body().length : estimateStoredBytes(write.key());
            case Update.Patch patch -> patch.countBodyBytes() + estimateStoredBytes(write.key());
            case Update.Delete _, Update.Increment _ -> 0;
        };
    }

    /** Returns null unless {@code write} is a patch with a large input, or a put with a large body. */
    public @Nullable BodyScan startScan(Request.Write write) {
        if (write.update() instanceof Update.Put put) {
            BlockCompression blocks = BodyEncoder.startCompression(state.getContext(), put.body());
            return blocks == null ? null : new Compression(write, put, blocks);
        }
        return write.update() instanceof Update.Patch
                ? readIfIntact(() -> startScan(write, documents.getBase(write.key())))
                : null;
    }

    /** Like {@link #startScan(Request.Write)}, for an evaluation on {@code base}. */
    public @Nullable BodyScan startScan(Request.Write write, BaseDocument base) {
        if (!(write.update() instanceof Update.Patch patch)) {
            return null;
        }
        byte[] body = readBody(base);
        return (body == null ? 0 : body.length) + patch.countBodyBytes() <= BodyScan.STEP_BYTES
                ? null
                : new Scan(write, patch, base.metadata(), new JsonPatch(body, patch.bodyEdits()));
    }

    /** Returns whether the evaluation of {@code write} would now parse a large input in one step. */
    boolean needsScan(Request.Write write) {
        return write.update() instanceof Update.Patch patch
                && findScannedPatch(patch, documents.getMetadata(write.key())) == null
                && estimateStoredBytes(write.key()) + patch.countBodyBytes() > BodyScan.STEP_BYTES;
    }

    Result transformBody(BaseDocument base, Update.Transform transform) throws RequestException {
        return switch (transform) {
            case Update.Patch patch -> applyPatch(base, patch);
            case Update.Increment increment -> applyIncrement(readBody(base), increment);
        };
    }

    private static @Nullable JsonPatch findScannedPatch(Update.Patch patch, DocumentMetadata metadata) {
        return patch.scan() instanceof Scan scan
                        && scan.base().version().equals(metadata.version())
                        && scan.base().deleted() == metadata.deleted()
                ? scan.jsonPatch()
                : null;
    }

    private Result applyPatch(BaseDocument base, Update.Patch patch) throws RequestException {
        var current = base.metadata();
        JsonPatch jsonPatch = findScannedPatch(patch, current);
        if (jsonPatch == null) {
            jsonPatch = new JsonPatch(readBody(base), patch.bodyEdits());
        }
        var counters = new ArrayList<Counter>();
        int editIndex = patch.attributeEdits().size();
        byte[] body;
        try {
            for (int index = 0; index < patch.bodyEdits().size(); index++, editIndex++) {
                Long value = jsonPatch.applyEdit(index);
                if (value != null) {
                    counters.add(new Counter(editIndex, value));
                }
            }
            body = jsonPatch.toBytes();
        } catch (PathException exception) {
            // The attribute edits come first, so a failure among them is the one to report.
            var userAttributes =
                    current.deleted() ? Attributes.EMPTY : base.content().get().userAttributes();
            new AttributeEditor(userAttributes, current.localAttributes(), 0).applyEdits(patch.attributeEdits());
            throw new RequestException(
                    new Response.Failure(exception.getCode(), String.valueOf(exception.getMessage()), editIndex));
        }
        var failure = RequestValidator.validateBody(body);
        if (failure != null) {
            throw new RequestException(failure);
        }
        return new Result(new Update.Edit(patch.attributeEdits(), body), counters);
    }

    private static Result applyIncrement(byte @Nullable [] body, Update.Increment increment) throws RequestException {
        long value = increment.initialValue();
        if (body != null) {
            long oldValue = parseCounter(body);
            long delta = increment.delta();
            value = !increment.decrements()
                    ? oldValue + delta
                    : Long.compareUnsigned(oldValue, delta) > 0 ? oldValue - delta : 0;
        }
        byte[] newBody = Long.toUnsignedString(value).getBytes(ISO_8859_1);
        var edit = new Update.Edit(List.of(), newBody, false, body == null ? COUNTER_FLAGS : null);
        return new Result(edit, List.of(new Counter(0, value)));
    }

    private static long parseCounter(byte[] body) throws RequestException {
        try {
            if (body.length <= MAX_COUNTER_BYTES) {
                return Long.parseUnsignedLong(new String(body, ISO_8859_1).strip());
            }
        } catch (NumberFormatException _) {
            // Reported below, like a body that is too long.
        }
        throw new RequestException(
                ErrorCode.BODY_NOT_NUMBER, "the body is not an unsigned 64-bit integer: body_bytes=" + body.length);
    }

    private byte @Nullable [] readBody(BaseDocument base) {
        return base.metadata().deleted()
                ? null
                : state.getBodyDecoder().decodeContent(base.content().get()).body();
    }

    // The write meets the same damage, and reports it.
    private static <T> @Nullable T readIfIntact(Supplier<@Nullable T> read) {
        try {
            return read.get();
        } catch (CorruptionException _) {
            return null;
        }
    }
}
