package io.twinsite.partition.document;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Version;
import io.twinsite.partition.api.BodyScan;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Response.Counted.Counter;
import io.twinsite.partition.api.Update;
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

    /** {@code jsonPatch} applies to the body of {@code version}. */
    private record Scan(Request.Write write, Update.Patch patch, Version version, JsonPatch jsonPatch)
            implements BodyScan {
        @Override
        public boolean runStep() {
            return jsonPatch.scanBytes(STEP_BYTES);
        }

        @Override
        public Request.Write getWrite() {
            return new Request.Write(
                    write.key(), new Update.Patch(patch.attributeEdits(), patch.bodyEdits(), this), write.condition());
        }
    }

    BodyTransformer(LeaderState state, DocumentWriter documents) {
        this.state = state;
        this.documents = documents;
    }

    /** Returns about the stored size of the document. Only small bodies are stored compressed. */
    public int estimateStoredBytes(Key key) {
        Integer sizeBytes = readIfIntact(() -> documents.estimateContentBytes(key, documents.getMetadata(key)));
        return sizeBytes == null ? 0 : sizeBytes;
    }

    /** Like {@link #estimateStoredBytes}, but decompresses a small body. */
    public int estimateBodyBytes(Key key) {
        int storedBytes = estimateStoredBytes(key);
        byte[] body = storedBytes > BodyScan.STEP_BYTES
                ? null
                : readIfIntact(() -> readBody(key, documents.getMetadata(key)));
        return body == null ? storedBytes : body.length;
    }

    /** Returns null unless {@code write} is a patch with a large input. */
    public @Nullable BodyScan startScan(Request.Write write) {
        if (!(write.update() instanceof Update.Patch patch)
                || estimateStoredBytes(write.key()) + patch.countBodyBytes() <= BodyScan.STEP_BYTES) {
            return null;
        }
        return readIfIntact(() -> {
            var current = documents.getMetadata(write.key());
            var jsonPatch = new JsonPatch(readBody(write.key(), current), patch.bodyEdits());
            return new Scan(write, patch, current.version(), jsonPatch);
        });
    }

    Result transformBody(Key key, DocumentMetadata current, Update.Transform transform) throws RequestException {
        return switch (transform) {
            case Update.Patch patch -> applyPatch(key, current, patch);
            case Update.Increment increment -> applyIncrement(readBody(key, current), increment);
        };
    }

    private Result applyPatch(Key key, DocumentMetadata current, Update.Patch patch) throws RequestException {
        JsonPatch jsonPatch =
                patch.scan() instanceof Scan scan && scan.version().equals(current.version())
                        ? scan.jsonPatch()
                        : new JsonPatch(readBody(key, current), patch.bodyEdits());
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
            var userAttributes = documents.getUserAttributes(key, current);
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

    private byte @Nullable [] readBody(Key key, DocumentMetadata current) {
        return current.deleted()
                ? null
                : state.getBodyDecoder().decodeContent(state.getContent(key)).body();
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
