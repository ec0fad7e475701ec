package io.twinsite.partition.document;

import io.twinsite.model.Attributes;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Content;
import io.twinsite.model.ContentView;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.model.Metadata;
import io.twinsite.model.MetadataView;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.AttributePath;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Response.Failure;
import io.twinsite.partition.api.SmallWrite;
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
    private final Runnable importListener;
    private final Runnable migrationListener;
    private final BodyTransformer transformer;
    private final ContentView smallContent = new ContentView();
    private final MetadataView cachedMetadata = new MetadataView();

    private record EditResult(Content content, Attributes localAttributes, boolean isImport) {}

    /**
     * {@code isLost} tests whether a document is damaged and has no intact copy. {@code importListener} runs within the
     * entry of each import, and {@code migrationListener} within that of each migrated write. Neither writes a document.
     */
    public LocalWriter(
            LeaderState state,
            DocumentWriter documents,
            PartitionClock clock,
            ConflictWriter conflicts,
            BodyEncoder bodyEncoder,
            Predicate<Key> isLost,
            Runnable importListener,
            Runnable migrationListener) {
        this.state = state;
        this.documents = documents;
        this.clock = clock;
        this.conflicts = conflicts;
        this.bodyEncoder = bodyEncoder;
        this.isLost = isLost;
        this.importListener = importListener;
        this.migrationListener = migrationListener;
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
        return applyWrite(write, arrivalTimestamp, /* isInherited= */ false);
    }

    /** {@code isInherited} says whether an earlier leadership queued {@code write}. */
    public Response applyWrite(Request.Write write, long arrivalTimestamp, boolean isInherited) {
        var key = write.key();
        var cached = findSufficientMetadata(write);
        var current = cached != null ? cached.toMetadata() : documents.getMetadata(key);
        var failure = checkCondition(key, write.condition(), current);
        if (failure != null) {
            return failure;
        }
        long timestamp;
        if (write.condition().isMigrated()) {
            long floor = documents.getStoredTimestampFloor(current);
            if (write.condition().cas() <= floor && write.condition().kind() == Condition.Kind.MIGRATED) {
                return Failures.ofBelowPurgeFloor(key, write.condition().cas(), floor);
            }
            timestamp = Math.max(write.condition().cas(), floor + 1);
            migrationListener.run();
        } else {
            timestamp = selectTimestamp(current, arrivalTimestamp, isInherited);
        }
        if (write.update() instanceof Update.Edit edit) {
            return applyEdit(write, current, edit, timestamp);
        }
        return write.update() instanceof Update.Transform transform
                ? applyTransform(write, current, transform, timestamp)
                : storeWrite(
                        key,
                        current,
                        timestamp,
                        DocumentWriter.viewContent(createContent(write, current)),
                        current.localAttributes());
    }

    /**
     * Applies the valid {@code write} as {@link #applyWrite} would, if it succeeds without reading a record. Otherwise
     * returns null, and has no effect. The result is the new metadata, until the next write.
     */
    public @Nullable Metadata tryApplyWrite(Key key, SmallWrite write) {
        String name = write.getAttributeName();
        Metadata current = findSufficientMetadata(key, write.getCondition(), name);
        if (name != null) {
            return current == null ? null : tryApplyImport(key, current, name, write);
        }
        if (current == null) {
            current = documents.lacksStoredContent(key) ? documents.getMetadata(key) : null;
            if (current == null || checkCondition(key, write.getCondition(), current) != null) {
                return null;
            }
        }
        long timestamp = selectTimestamp(current, clock.issueTimestamp(), /* isInherited= */ false);
        smallContent.wrapBody(
                write.getFlags(), Content.RAW, write.getValueBuffer(), write.getValueOffset(), write.getValueBytes());
        if (write.getExpiry().hasTime()) {
            smallContent.setExpiryMillis(
                    write.getExpiry().resolveMillis(state.getContext().getWallMillis()));
        }
        bodyEncoder.compressBody(key, smallContent);
        return storeVersion(key, current, timestamp, smallContent, current.localAttributes());
    }

    /**
     * Returns the failure that {@link #applyWrite} would now give {@code write}, whose condition is true. Has no effect on
     * the document. Returns null for a success, and for a large patch that has not been scanned.
     */
    public @Nullable Failure findEvaluationFailure(Request.Write write) {
        if (!write.update().keepsContent() || transformer.needsScan(write)) {
            return null;
        }
        var base = documents.getBase(write.key());
        try {
            if (write.update() instanceof Update.Edit edit
                    && edit.needsOnlyMetadata()
                    && !base.metadata().deleted()) {
                var _ = editLocalAttributes(write.key(), base.metadata(), edit, 0);
            } else {
                var _ = evaluateContent(write, base, 0);
            }
            return null;
        } catch (RequestException exception) {
            return exception.getFailure();
        }
    }

    /**
     * Returns whether {@code write} loses to a lock holder's write that overtook it (rule 5). A write that only requires
     * the document to exist is as blind as an unconditional one. An import replaces nothing, so it never loses.
     */
    public boolean isBlindWrite(Request.Write write) {
        boolean isLocalEdit = write.update() instanceof Update.Edit edit && edit.hasOnlyLocalEdits();
        return switch (write.condition().kind()) {
            case NONE, EXISTS -> !isLocalEdit;
            case ABSENT, CAS, MIGRATED, MIGRATED_OVER_PURGES -> false;
        };
    }

    /**
     * Logs {@code write}, as {@code version}, as lost to the lock holder's write, and returns whether the record holds the
     * write's result. Otherwise it holds the request.
     *
     * @param base the document that {@code write} would have met without the holder's write, or null if it is unknown
     */
    public boolean recordLoss(
            Request.Write write,
            @Nullable BaseDocument base,
            Version version,
            Version winnerVersion,
            VersionVector winnerVector) {
        Content content;
        var bodyState = ConflictRecord.BodyState.PRESENT;
        try {
            content = evaluateLoser(write, base, version.timestamp());
        } catch (RequestException exception) {
            content =
                    RequestContents.createContent(write, exception.getFailure().message());
            bodyState = ConflictRecord.BodyState.NOT_EVALUATED;
        }
        conflicts.recordLoss(
                write.key(),
                version,
                bodyState,
                content,
                ConflictRecord.Reason.LOCK_HOLDER,
                winnerVersion,
                winnerVector);
        return bodyState == ConflictRecord.BodyState.PRESENT;
    }

    /** Logs the request of {@code write}, as {@code version}, because it has met {@code failure} and no client waits. */
    public void recordFailure(Request.Write write, Failure failure, Version version) {
        var current = documents.getMetadata(write.key());
        conflicts.recordLoss(
                write.key(),
                version,
                ConflictRecord.BodyState.NOT_EVALUATED,
                RequestContents.createContent(write, failure.message()),
                ConflictRecord.Reason.NOT_APPLICABLE,
                current.version(),
                current.vector());
    }

    /** Returns null if {@code condition} is true of {@code current}. */
    public static @Nullable Failure checkCondition(Key key, Condition condition, Metadata current) {
        return switch (condition.kind()) {
            case NONE -> null;
            case ABSENT -> current.deleted() ? null : Failures.ofExists(key);
            case EXISTS -> current.deleted() ? Failures.ofNotFound(key) : null;
            case MIGRATED, MIGRATED_OVER_PURGES ->
                condition.cas() > current.timestamp()
                        ? null
                        : Failures.ofNotNewer(condition.cas(), current.timestamp());
            case CAS -> {
                if (current.deleted()) {
                    yield Failures.ofNotFound(key);
                }
                yield condition.cas() == current.cas() ? null : Failures.ofStaleCas(condition.cas());
            }
        };
    }

    private @Nullable Metadata tryApplyImport(Key key, Metadata current, String name, SmallWrite write) {
        ByteWriter localAttributes = state.getContext().getEntryBuffers().clearAttributeBuffer();
        current.localAttributes()
                .writeWithAttribute(
                        name, write.getValueBuffer(), write.getValueOffset(), write.getValueBytes(), localAttributes);
        if (isLost.test(key) || !isSizeKnownValid(key, current, localAttributes.getSize())) {
            return null;
        }
        long timestamp = selectTimestamp(current, clock.issueTimestamp(), /* isInherited= */ false);
        return finishImport(
                documents.writeEncodedImport(key, current, documents.getNextCas(current, timestamp), localAttributes));
    }

    private long selectTimestamp(Metadata current, long arrivalTimestamp, boolean isInherited) {
        long mappedTimestamp = documents.mapArrivalTimestamp(current, arrivalTimestamp);
        return isInherited
                ? documents.issueReplayTimestamp(current, mappedTimestamp)
                : Math.max(mappedTimestamp, documents.getTimestampFloor(current) + 1);
    }

    private boolean isSizeKnownValid(Key key, Metadata current, int localAttributeBytes) {
        return documents.isContentWithin(key, current, Limits.MAX_ATTRIBUTE_BYTES - localAttributeBytes);
    }

    /** Returns cached metadata with which {@code write} has the same result as with the stored metadata, or null. */
    private @Nullable Metadata findSufficientMetadata(Request.Write write) {
        String replacedName = findReplacedAttribute(write.update());
        boolean isPut = write.update() instanceof Update.Put put
                && put.body().length <= DocumentTable.MAX_INHERITING_BODY_BYTES;
        return isPut || replacedName != null
                ? findSufficientMetadata(write.key(), write.condition(), replacedName)
                : null;
    }

    /** {@code replacedName} is the attribute that an import replaces, or null for a put. The next call reuses the result. */
    private @Nullable Metadata findSufficientMetadata(Key key, Condition condition, @Nullable String replacedName) {
        boolean hasCas = condition.kind() == Condition.Kind.CAS;
        boolean isBlindPut = replacedName == null && condition.kind() == Condition.Kind.NONE;
        if (!(hasCas || isBlindPut)
                || !documents.tryReadCachedMetadata(key, cachedMetadata)
                || (hasCas && (cachedMetadata.deleted() || condition.cas() != cachedMetadata.cas()))) {
            return null;
        }
        if (replacedName != null && cachedMetadata.inheritsAttributes()) {
            if (!documents.isOnlyLocalAttribute(key, replacedName)) {
                return null;
            }
            cachedMetadata.setLocalAttributes(Attributes.EMPTY);
        }
        return cachedMetadata;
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
                        && AttributePath.isLocalAttribute(only.path())
                        && only.json().length() <= MAX_UNCHECKED_JSON_LENGTH
                ? only.path()
                : null;
    }

    private @Nullable Content evaluateLoser(Request.Write write, @Nullable BaseDocument base, long cas)
            throws RequestException {
        if (!write.update().keepsContent()) {
            return createContent(write, documents.getMetadata(write.key()));
        }
        if (base == null) {
            throw new RequestException(
                    ErrorCode.NOT_FOUND,
                    "the document before the lock holder's write is not retained: key=" + write.key());
        }
        if (checkCondition(write.key(), write.condition(), base.metadata()) != null) {
            throw new RequestException(Failures.ofNotFound(write.key()));
        }
        return evaluateContent(write, base, cas);
    }

    /** Requires that the update of {@code write} {@linkplain Update#keepsContent keeps content}. */
    private Content evaluateContent(Request.Write write, BaseDocument base, long cas) throws RequestException {
        var edit = write.update() instanceof Update.Transform transform
                ? transformer.transformBody(base, transform).edit()
                : (Update.Edit) write.update();
        return evaluateEdit(write, base, edit, cas).content();
    }

    /** Returns the content of a put, or null for a delete. */
    private @Nullable Content createContent(Request.Write write, Metadata current) {
        if (!(write.update() instanceof Update.Put put)) {
            return null;
        }
        var key = write.key();
        var expiry = write.expiry();
        boolean keepsExpiry = expiry.preserving() && !current.deleted();
        return bodyEncoder.encodePut(key, put).withExpiry(keepsExpiry ? state.getExpiryMillis(key) : expiry.millis());
    }

    private Response.Written storeWrite(
            Key key, Metadata current, long timestamp, @Nullable ContentView content, Attributes localAttributes) {
        return Response.Written.of(
                storeVersion(key, current, timestamp, content, localAttributes), /* imported= */ false);
    }

    private Metadata storeVersion(
            Key key, Metadata current, long timestamp, @Nullable ContentView content, Attributes localAttributes) {
        clock.observeTimestamp(timestamp);
        var metadata = documents.writeLocal(key, current, timestamp, content, localAttributes);
        state.getContext().countEvent(StoreCounter.LOCAL_WRITES);
        return metadata;
    }

    private Response applyTransform(
            Request.Write write, DocumentMetadata current, Update.Transform transform, long timestamp) {
        try {
            var result = transformer.transformBody(documents.getBase(write.key(), current), transform);
            return result.addCounters(applyEdit(write, current, result.edit(), timestamp));
        } catch (RequestException exception) {
            return exception.getFailure();
        }
    }

    private Response applyEdit(Request.Write write, DocumentMetadata current, Update.Edit edit, long timestamp) {
        var key = write.key();
        long cas = documents.getNextCas(current, timestamp);
        try {
            if (!current.deleted() && edit.needsOnlyMetadata()) {
                return storeImport(key, current, cas, editLocalAttributes(key, current, edit, cas));
            }
            var result = evaluateEdit(write, documents.getBase(key, current), edit, cas);
            return result.isImport()
                    ? storeImport(key, current, cas, result.localAttributes())
                    : storeWrite(
                            key,
                            current,
                            timestamp,
                            DocumentWriter.viewContent(result.content()),
                            result.localAttributes());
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
        if (!isSizeKnownValid(key, current, localAttributes.getSizeBytes())) {
            int userBytes = documents.getUserAttributeBytes(key, current);
            requireAttributeSize(userBytes + current.localAttributes().getSizeBytes(), userBytes, localAttributes);
        }
        return localAttributes;
    }

    private Response.Written storeImport(Key key, DocumentMetadata current, long cas, Attributes localAttributes) {
        return Response.Written.of(
                finishImport(documents.writeImport(key, current, cas, localAttributes)), /* imported= */ true);
    }

    private Metadata finishImport(Metadata metadata) {
        importListener.run();
        state.getContext().countEvent(StoreCounter.IMPORTS);
        return metadata;
    }

    private EditResult evaluateEdit(Request.Write write, BaseDocument document, Update.Edit edit, long cas)
            throws RequestException {
        var key = write.key();
        var current = document.metadata();
        if (current.deleted() && edit.needsOnlyMetadata() && !edit.importOnly()) {
            // Creating the document would stream an empty body, and an import must beat no write (rule 6).
            throw new RequestException(Failures.ofNotFound(key));
        }
        boolean replacesLostContent = edit.replacesContent() && isLost.test(key);
        var base = current.deleted() || replacesLostContent
                ? EMPTY_OBJECT
                : document.content().get();
        byte[] body = edit.body();
        var expiry = write.expiry();
        long expiryMillis = expiry.preserving() && !current.deleted() ? base.expiryMillis() : expiry.millis();
        // Only a CAS shows that the client knew the stored body. Without one, an identical body is a new write.
        boolean isImport = !current.deleted()
                && edit.hasOnlyLocalEdits()
                && (!expiry.hasTime() || expiryMillis == base.expiryMillis())
                && (body == null
                        || (write.condition().kind() == Condition.Kind.CAS
                                && Arrays.equals(
                                        body,
                                        state.getBodyDecoder()
                                                .decodeContent(base)
                                                .body())));
        if (edit.importOnly() && !isImport) {
            throw new RequestException(
                    ErrorCode.FORBIDDEN,
                    "an importer may change only the local attributes of an existing document: key=" + key);
        }
        var editor = new AttributeEditor(
                edit.clearsUserAttributes() ? Attributes.EMPTY : base.userAttributes(), current.localAttributes(), cas);
        editor.applyEdits(edit.edits());
        requireAttributeSize(
                base.userAttributes().getSizeBytes() + current.localAttributes().getSizeBytes(),
                editor.getUserAttributes().getSizeBytes(),
                editor.getLocalAttributes());
        var content = body == null
                ? new Content(base.flags(), base.encoding(), base.body(), editor.getUserAttributes())
                : bodyEncoder.encodeContent(
                        key, Objects.requireNonNullElse(edit.flags(), base.flags()), body, editor.getUserAttributes());
        return new EditResult(content.withExpiry(expiryMillis), editor.getLocalAttributes(), isImport);
    }

    // A replicated write can take the sum beyond the limit. The document then stays editable, with a limit for each
    // kind.
    private static void requireAttributeSize(int oldSumBytes, int userBytes, Attributes localAttributes)
            throws RequestException {
        int localBytes = localAttributes.getSizeBytes();
        var failure = RequestValidator.validateAttributeSize(
                oldSumBytes > Limits.MAX_ATTRIBUTE_BYTES
                        ? Math.max(userBytes, localBytes)
                        : (long) userBytes + localBytes);
        if (failure != null) {
            throw new RequestException(failure);
        }
    }
}
