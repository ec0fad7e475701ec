package io.twinsite.recovery.repair;

import io.twinsite.model.Attributes;
import io.twinsite.model.Content;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.document.DocumentWriter;
import io.twinsite.partition.document.PartitionClock;
import io.twinsite.partition.lock.DamageCheck;
import io.twinsite.partition.loss.LostDocuments;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.proposal.Replies;
import io.twinsite.partition.replication.MergeState;
import io.twinsite.partition.state.DocumentEffect;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.storage.DamagedDocumentException;
import io.twinsite.storage.ScanOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps a leader's work on a damaged document waiting for its repair, while other documents are served. */
public final class DamageGuard implements DamageCheck {
    private static final Duration MAX_WAIT = Duration.ofSeconds(1);
    private static final String NOT_LOST_REASON = "the document is not lost";

    private final LeaderState state;
    private final DocumentWriter documents;
    private final MergeState merge;
    private final PartitionClock clock;
    private final ReplicaRecords records;
    private final LostDocuments lostDocuments;
    private final BiConsumer<Request, Consumer<Response>> submitter;
    private final Map<Long, List<Waiter>> waitersByPosition = new LinkedHashMap<>();
    private boolean isClosed;

    /** Makes a replacement that meets the damage again fail instead of recursing. */
    private boolean isReplacing;

    private record Waiter(Request request, Consumer<Response> callback) {}

    /** {@code submitter} executes a request again once its document is repaired. */
    public DamageGuard(
            LeaderState state,
            DocumentWriter documents,
            MergeState merge,
            PartitionClock clock,
            ReplicaRecords records,
            BiConsumer<Request, Consumer<Response>> submitter) {
        this.state = state;
        this.documents = documents;
        this.merge = merge;
        this.clock = clock;
        this.records = records;
        this.lostDocuments = state.getCommitted().getLostDocuments();
        this.submitter = submitter;
        records.setOutcomeListener(position -> releaseWaiters(position, submitter));
        records.setImportLossListener(this::replaceLostImport);
    }

    @Override
    public void holdRequest(Request request, Consumer<Response> callback) {
        long position = ScanOrder.getPosition(request.key());
        if (lostDocuments.isLost(position)) {
            if (!isReplacing && replacesDocument(request) && lostDocuments.isBeyondRepair(position)) {
                replaceLostMetadata(request.key());
                isReplacing = true;
                try {
                    submitter.accept(request, callback);
                } finally {
                    isReplacing = false;
                }
            } else {
                records.requestRepair(position);
                callback.accept(createFailure(request.key()));
            }
            return;
        }
        if (!records.hasDamage(position)) {
            // The entry that loses the content has not committed, so no repair would end the wait.
            callback.accept(createFailure(request.key()));
            return;
        }
        var waiters = waitersByPosition.computeIfAbsent(position, _ -> new ArrayList<>());
        waiters.add(new Waiter(request, callback));
        state.addActiveRequests(1);
        if (waiters.size() == 1) {
            state.startTimer(MAX_WAIT.toNanos(), () -> {
                if (waiters.equals(waitersByPosition.get(position))) {
                    releaseWaiters(position, (waiting, reply) -> reply.accept(createFailure(waiting.key())));
                }
            });
            records.requestRepair(position);
        }
    }

    /** Deletes the document if it is lost, and every replica of both sites confirms that it has no intact version. */
    public void acceptLoss(Key key, Consumer<Response> callback) {
        Consumer<String> onRefused =
                reason -> callback.accept(new Response.Failure(ErrorCode.INVALID, reason + ": key=" + key));
        if (isLost(key) && isDamaged(key)) {
            records.verifyLoss(key, () -> deleteIfLost(key, callback, onRefused), onRefused);
        } else {
            onRefused.accept(NOT_LOST_REASON);
        }
    }

    private void deleteIfLost(Key key, Consumer<Response> callback, Consumer<String> onRefused) {
        if (isClosed) {
            callback.accept(Replies.NOT_LEADER);
        } else if (isLost(key) && isDamaged(key)) {
            if (isMetadataDamaged(key)) {
                replaceLostMetadata(key);
            }
            // The condition protects a write that precedes the delete in the document's queue.
            var metadata = documents.getMetadata(key);
            var condition = metadata.deleted() ? Condition.NONE : Condition.ofCas(metadata.cas());
            submitter.accept(new Request.Write(key, new Update.Delete(), condition), callback);
        } else {
            onRefused.accept(NOT_LOST_REASON);
        }
    }

    @Override
    public Response.Failure createFailure(Key key) {
        records.nameKey(key);
        return isLost(key)
                ? new Response.Failure(
                        ErrorCode.DATA_LOST, "the document is damaged, and no intact copy is reachable: key=" + key)
                : new Response.Failure(ErrorCode.OVERLOADED, "the document is being repaired; retry later: key=" + key);
    }

    @Override
    public boolean isLost(Key key) {
        return lostDocuments.isLost(ScanOrder.getPosition(key));
    }

    @Override
    public boolean isMetadataBeyondRepair(Key key) {
        return lostDocuments.isBeyondRepair(ScanOrder.getPosition(key)) && isMetadataDamaged(key);
    }

    @Override
    public @Nullable DocumentMetadata findResolvableMetadata(Key key) {
        try {
            if (merge.isMerging()) {
                var _ = state.findContent(key);
            }
            return documents.getMetadata(key);
        } catch (DamagedDocumentException _) {
            return null;
        }
    }

    @Override
    public void requireDrainable(Key key) {
        records.nameKey(key);
        if (merge.isRebuilding() && isMetadataBeyondRepair(key)) {
            putPlaceholder(key, Version.NONE, clock.issueTimestamp());
        }
        var _ = documents.getMetadata(key);
        if (merge.isMerging() || !isLost(key)) {
            var _ = state.findContent(key);
        }
    }

    /** Answers the waiting clients at the end of the leadership. */
    public void close() {
        isClosed = true;
        records.setOutcomeListener(_ -> {});
        records.setImportLossListener(null);
        for (long position : List.copyOf(waitersByPosition.keySet())) {
            releaseWaiters(position, (_, callback) -> callback.accept(Replies.NOT_LEADER));
        }
    }

    private boolean isDamaged(Key key) {
        try {
            var _ = state.getContent(key);
            return false;
        } catch (DamagedDocumentException _) {
            return true;
        }
    }

    private boolean isMetadataDamaged(Key key) {
        try {
            var _ = documents.getMetadata(key);
            return false;
        } catch (DamagedDocumentException _) {
            return true;
        }
    }

    private static boolean replacesDocument(Request request) {
        return request instanceof Request.Write write
                && write.condition().kind() == Condition.Kind.NONE
                && (!write.update().keepsContent()
                        || (write.update() instanceof Update.Edit edit && edit.replacesContent()));
    }

    // The document's queue can then drain in order. The new version exceeds the other site's, and makes each of its
    // queued writes a recorded loser.
    private void replaceLostMetadata(Key key) {
        long floor =
                Math.max(records.getHighestCopyTimestamp(key), documents.getTimestampFloor(DocumentMetadata.ABSENT));
        // The lost version may have been in the future, and the other site may be unreachable or behind.
        floor = Math.max(floor, state.getValue(HeaderField.FUTURE_VERSION_LIMIT));
        var version = new Version(
                Math.max(clock.issueTimestamp(), floor + 1), state.getContext().getSite());
        putPlaceholder(key, version, version.timestamp());
        state.appendMutation(Mutation.Kind.VECTOR_EXCHANGE, key, version, VersionVector.EMPTY, Content.EMPTY);
    }

    // The entry gives every replica the same attributes, and tells importers through the CAS and the change feed.
    private void replaceLostImport(Key key) {
        if (!documents.getMetadata(key).deleted()) {
            documents.advanceCas(key);
        }
    }

    private void putPlaceholder(Key key, Version version, long cas) {
        var metadata = new DocumentMetadata(
                version, VersionVector.EMPTY.withVersion(version), false, cas, 0, Attributes.EMPTY);
        state.addEffect(DocumentEffect.METADATA_UPDATE, key, metadata);
    }

    private void releaseWaiters(long position, BiConsumer<Request, Consumer<Response>> action) {
        var waiters = waitersByPosition.remove(position);
        if (waiters != null) {
            state.addActiveRequests(-waiters.size());
            waiters.forEach(waiter -> action.accept(waiter.request(), waiter.callback()));
        }
    }
}
