package io.twinsite.partition.document;

import io.twinsite.model.Attributes;
import io.twinsite.model.Content;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.AttributePath;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Response.Failure;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.conflict.ConflictWriter;
import io.twinsite.partition.dictionary.BodyEncoder;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.shard.StoreCounter;
import io.twinsite.storage.DocumentTable;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Evaluates a client's write at the moment when it is applied (rules 1 and 6). A failed write has no effect. */
public final class LocalWriter {

    private static final Content EMPTY_OBJECT =
            Content.ofRaw(Content.JSON_FLAGS, "{}".getBytes(StandardCharsets.UTF_8));

    /** A longer value may exceed the attribute limit together with the user attributes, which takes a read to decide. */
    private static final int MAX_UNCHECKED_JSON_LENGTH = Limits.MAX_ATTRIBUTE_BYTES / 4;

    private final LeaderState state;
    private final DocumentWriter documents;
    private final PartitionClock clock;
    private final ConflictWriter conflicts;
    private final BodyEncoder bodyEncoder;
    private final Predicate<Key> isLost;
    private final BodyTransformer transformer;

    private record EditResult(Content content, Attributes localAttributes, boolean isImport) {}

    /** {@code isLost} tests whether a document is damaged and has no intact copy. */
    public LocalWriter(
            LeaderState state,
            DocumentWriter documents,
            PartitionClock clock,
            ConflictWriter conflicts,
            BodyEncoder bodyEncoder,
            Predicate<Key> isLost) {
        this.state = state;
        this.documents = documents;
        this.clock = clock;
        this.conflicts = conflicts;
        this.bodyEncoder = bodyEncoder;
        this.isLost = isLost;
        this.transformer = new BodyTransformer(state, documents);
    }

    public BodyTransformer getTransformer() {
        return transformer;
    }

    /** Returns whether {@link #applyWrite} would now read a record. {@code write} need not be valid. */
    public boolean needsRead(Request.Write write) {
        return findSufficientMetadata(write) == null;
    }

    public Response applyWrite(Request.Write write, long arrivalTimestamp) {
        var key = write.key();
        var cached = findSufficientMetadata(write);
        var current = cached != null ? cached : documents.getMetadata(key);
        var failure = checkCondition(key, write.condition(), current);
        if (failure != null) {
            return failure;
        }
        long timestamp = Math.max(arrivalTimestamp, documents.getTimestampFloor(current) + 1);
        if (write.update() instanceof Update.Edit edit) {
            return applyEdit(key, current, edit, timestamp);
        }
        return write.update() instanceof Update.Transform transform
                ? applyTransform(key, current, transform, timestamp)
                : storeWrite(key, current, timestamp, createContent(write.update()), current.localAttributes());
    }

    /**
     * Returns whether {@code write} loses to a lock holder's write that overtook it (rule 5). A write that only requires
     * the document to exist is as blind as an unconditional one. An import replaces nothing, so it never loses.
     */
    public boolean isBlindWrite(Request.Write write) {
        boolean isLocalEdit = write.update() instanceof Update.Edit edit && edit.hasOnlyLocalEdits();
        return switch (write.condition().kind()) {
            case NONE -> !isLocalEdit || documents.getMetadata(write.key()).deleted();
            case EXISTS -> !isLocalEdit;
            case ABSENT, CAS -> false;
        };
    }

    /** Logs {@code write}, at {@code timestamp}, as lost to the lock holder's write. */
    public Response recordLoss(Request.Write write, long timestamp, Version winnerVersion, VersionVector winnerVector) {
        var key = write.key();
        Content content;
        try {
            Update update = write.update() instanceof Update.Transform transform
                    ? transformer
                            .transformBody(key, documents.getMetadata(key), transform)
                            .edit()
                    : write.update();
            content = update instanceof Update.Edit edit
                    ? evaluateEdit(key, documents.getMetadata(key), edit, timestamp)
                            .content()
                    : createContent(write.update());
        } catch (RequestException exception) {
            return exception.getFailure();
        }
        var version = new Version(timestamp, state.getContext().getSite());
        conflicts.recordLoss(key, version, winnerVector.withVersion(version), content, winnerVersion, winnerVector);
        return Failures.ofLostToHolder(key, version);
    }

    /** Returns null if {@code condition} is true of {@code current}. */
    public static @Nullable Failure checkCondition(Key key, Condition condition, DocumentMetadata current) {
        return switch (condition.kind()) {
            case NONE -> null;
            case ABSENT -> current.deleted() ? null : Failures.ofExists(key);
            case EXISTS -> current.deleted() ? Failures.ofNotFound(key) : null;
            case CAS -> {
                if (current.deleted()) {
                    yield Failures.ofNotFound(key);
                }
                yield condition.cas() == current.cas() ? null : Failures.ofStaleCas(condition.cas());
            }
        };
    }

    /** Returns cached metadata with which {@code write} has the same result as with the stored metadata, or null. */
    private @Nullable DocumentMetadata findSufficientMetadata(Request.Write write) {
        var condition = write.condition();
        boolean hasCas = condition.kind() == Condition.Kind.CAS;
        String replacedName = hasCas ? findReplacedAttribute(write.update()) : null;
        boolean isPut = write.update() instanceof Update.Put put
                && put.body().length <= DocumentTable.MAX_INHERITING_BODY_BYTES
                && (hasCas || condition.kind() == Condition.Kind.NONE);
        var cached = isPut || replacedName != null ? documents.findCachedMetadata(write.key()) : null;
        if (cached == null || (hasCas && condition.cas() != cached.cas())) {
            return null;
        }
        if (replacedName == null || !cached.inheritsAttributes()) {
            return cached;
        }
        return documents.isOnlyLocalAttribute(write.key(), replacedName)
                ? cached.withLocalAttributes(Attributes.EMPTY)
                : null;
    }

    /** Returns the name of the local attribute that {@code update} sets as a whole, or null if it does anything else. */
    private static @Nullable String findReplacedAttribute(Update update) {
        if (!(update instanceof Update.Edit edit)
                || edit.body() != null
                || edit.edits().size() != 1) {
            return null;
        }
        var only = edit.edits().getFirst();
        return only.operation() == AttributeEdit.Operation.UPSERT
                        && AttributePath.isPlainName(only.path())
                        && Attributes.isLocalName(only.path())
                        && only.json().length() <= MAX_UNCHECKED_JSON_LENGTH
                ? only.path()
                : null;
    }

    /** Returns the content of a put, or null for a delete. */
    private @Nullable Content createContent(Update update) {
        return update instanceof Update.Put put
                ? bodyEncoder.encodeContent(put.flags(), put.body(), Attributes.EMPTY)
                : null;
    }

    private Response storeWrite(
            Key key, DocumentMetadata current, long timestamp, @Nullable Content content, Attributes localAttributes) {
        clock.observeTimestamp(timestamp);
        var version = new Version(timestamp, state.getContext().getSite());
        var metadata = documents.writeLocal(key, current, version, content, localAttributes);
        state.getContext().countEvent(StoreCounter.LOCAL_WRITES);
        return new Response.Written(version, metadata.cas(), metadata.vector());
    }

    private Response applyTransform(Key key, DocumentMetadata current, Update.Transform transform, long timestamp) {
        try {
            var result = transformer.transformBody(key, current, transform);
            return result.addCounters(applyEdit(key, current, result.edit(), timestamp));
        } catch (RequestException exception) {
            return exception.getFailure();
        }
    }

    private Response applyEdit(Key key, DocumentMetadata current, Update.Edit edit, long timestamp) {
        long cas = documents.getNextCas(current, timestamp);
        try {
            if (!current.deleted() && edit.needsOnlyMetadata()) {
                return storeImport(key, current, cas, editLocalAttributes(key, current, edit, cas));
            }
            var result = evaluateEdit(key, current, edit, cas);
            return result.isImport()
                    ? storeImport(key, current, cas, result.localAttributes())
                    : storeWrite(key, current, timestamp, result.content(), result.localAttributes());
        } catch (RequestException exception) {
            return exception.getFailure();
        }
    }

    // The content matters only if it is lost, which fails the import, or if its attributes may exceed the size limit.
    private Attributes editLocalAttributes(Key key, DocumentMetadata current, Update.Edit edit, long cas)
            throws RequestException {
        if (isLost.test(key)) {
            var _ = state.getContent(key);
        }
        var editor = new AttributeEditor(Attributes.EMPTY, current.localAttributes(), cas);
        editor.applyEdits(edit.edits());
        var localAttributes = editor.getLocalAttributes();
        if (!documents.isContentWithin(key, current, Limits.MAX_ATTRIBUTE_BYTES - localAttributes.getSizeBytes())) {
            requireAttributeSize(documents.getUserAttributes(key, current), localAttributes);
        }
        return localAttributes;
    }

    private Response storeImport(Key key, DocumentMetadata current, long cas, Attributes localAttributes) {
        var metadata = documents.writeImport(key, current, cas, localAttributes);
        state.getContext().countEvent(StoreCounter.IMPORTS);
        return new Response.Written(metadata.version(), cas, metadata.vector());
    }

    private EditResult evaluateEdit(Key key, DocumentMetadata current, Update.Edit edit, long cas)
            throws RequestException {
        var base = current.deleted() ? EMPTY_OBJECT : state.getContent(key);
        byte[] body = edit.body();
        boolean isImport = !current.deleted()
                && edit.hasOnlyLocalEdits()
                && (body == null
                        || Arrays.equals(
                                body, state.getBodyDecoder().decodeContent(base).body()));
        if (edit.importOnly() && !isImport) {
            throw new RequestException(
                    ErrorCode.FORBIDDEN,
                    "an importer may change only the local attributes of an existing document: key=" + key);
        }
        var editor = new AttributeEditor(base.userAttributes(), current.localAttributes(), cas);
        editor.applyEdits(edit.edits());
        requireAttributeSize(editor.getUserAttributes(), editor.getLocalAttributes());
        var content = body == null
                ? new Content(base.flags(), base.encoding(), base.body(), editor.getUserAttributes())
                : bodyEncoder.encodeContent(
                        Objects.requireNonNullElse(edit.flags(), base.flags()), body, editor.getUserAttributes());
        return new EditResult(content, editor.getLocalAttributes(), isImport);
    }

    private static void requireAttributeSize(Attributes userAttributes, Attributes localAttributes)
            throws RequestException {
        var failure = RequestValidator.validateAttributeSize(
                (long) userAttributes.getSizeBytes() + localAttributes.getSizeBytes());
        if (failure != null) {
            throw new RequestException(failure);
        }
    }
}
