package io.twinsite.server.api;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.WinnerContent;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ConflictRestoreResult;
import io.twinsite.protocol.http.ExpiryTimes;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.protocol.http.VersionJson;
import io.twinsite.server.conflict.ConflictId;
import io.twinsite.server.conflict.ConflictLog;
import io.twinsite.server.gateway.ContentWrites;
import io.twinsite.server.gateway.DocumentGateway;
import io.twinsite.server.gateway.ReadBudget.Reservation;
import io.twinsite.server.http.ApiException;
import io.twinsite.server.http.ApiRequest;
import io.twinsite.server.http.ApiResponse;
import io.twinsite.server.http.Route;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.security.Permission;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** The endpoint that writes a conflict's loser back as a new, conditional write at this site. */
final class RestoreRoutes {
    /** Bounds the replaced documents in unsent responses, which the connections' budget cannot refuse. */
    private static final int MAX_REPLACED_BYTES = 32 << 20;

    private final Semaphore replacedBytePermits = new Semaphore(MAX_REPLACED_BYTES);
    private final Site localSite;
    private final DocumentGateway documents;
    private final ConflictLog conflictLog;

    RestoreRoutes(NodeServices services, DocumentGateway documents, ConflictLog conflictLog) {
        this.localSite = services.self().site();
        this.documents = documents;
        this.conflictLog = conflictLog;
    }

    List<Route> getRoutes() {
        return List.of(new Route(
                HttpMethod.POST,
                ApiPaths.CONFLICT_RESTORE,
                Permission.ADMINISTER,
                this::restoreLoser,
                "dry_run",
                "ignore_other_site"));
    }

    private ApiResponse restoreLoser(ApiRequest request) {
        try (var reservation = conflictLog.openReservation()) {
            return restoreLoser(request, reservation);
        }
    }

    private ApiResponse restoreLoser(ApiRequest request, Reservation reservation) {
        ConflictId id = request.parameters().getValue("id", ConflictId::parse);
        ConflictRecord conflict = conflictLog.getConflict(localSite, id, reservation);
        if (!conflict.loserDeleted() && conflict.bodyState() != ConflictRecord.BodyState.PRESENT) {
            throw new ApiException(
                    ProblemCode.INVALID_STATE,
                    "the record has no body to restore: body_state="
                            + conflict.bodyState().name().toLowerCase(Locale.ROOT));
        }
        if (!conflict.loserDeleted() && conflict.loserContent().expiresBy(System.currentTimeMillis())) {
            throw new ApiException(
                    ProblemCode.INVALID_STATE,
                    "the loser has expired, so restoring it would remove the document: expires_at="
                            + ExpiryTimes.formatTime(conflict.loserContent()));
        }
        Response.Found current = documents.inspectKey(localSite, id.key()).found();
        if (current != null && current.locked()) {
            throw new ApiException(ProblemCode.LOCKED, "document is locked: key=" + conflict.key());
        }
        DocumentMetadata metadata =
                current == null ? DocumentMetadata.ABSENT : current.document().metadata();
        requireExpectedDocument(request, conflict, metadata);
        Condition condition = ContentWrites.getUnchangedCondition(current);
        if (condition.equals(Condition.ABSENT) && conflict.loserDeleted()) {
            throw new ApiException(
                    ProblemCode.INVALID_STATE,
                    "the loser is a delete, and the document is already deleted: key=" + id.key());
        }
        var write = conflict.loserDeleted()
                ? new Request.Write(id.key(), new Update.Delete(), condition)
                : ContentWrites.createWrite(id.key(), conflict.loserContent(), condition);
        WinnerContent content = readReplacedContent(id.key(), metadata);
        var replaced = current == null ? null : JsonViews.toWinnerJson(metadata.version(), metadata.vector(), content);
        boolean isInLog =
                metadata.version().equals(conflict.winnerVersion()) && content.equals(conflict.winnerContent());
        if (!request.parameters().getFlag("ignore_other_site")) {
            requireNoWriteInTransit(id.key(), metadata.version());
        }
        return runWithReservation(content.content().getSizeBytes(), () -> {
            var written = request.parameters().getFlag("dry_run")
                    ? new Response.Written(metadata.version(), metadata.cas(), metadata.vector())
                    : StoreResponses.requireWritten(documents.executeRequest(write), true);
            return ApiResponse.ofJson(new ConflictRestoreResult(
                            VersionJson.fromVersion(written.version()), written.cas(), replaced, isInLog))
                    .setHeader(HttpHeaderNames.ETAG, DocumentHeaders.formatEntityTag(written.cas()));
        });
    }

    /** Reserves {@code replacedBytes} before {@code restore} has any effect, and until its response is written. */
    private ApiResponse runWithReservation(int replacedBytes, Supplier<ApiResponse> restore) {
        if (!replacedBytePermits.tryAcquire(replacedBytes)) {
            throw new ApiException(
                    ProblemCode.OVERLOADED,
                    "too many restores over large documents are in progress: replaced_bytes=%d, node_limit=%d"
                            .formatted(replacedBytes, MAX_REPLACED_BYTES));
        }
        try {
            return restore.get().withOnWritten(() -> replacedBytePermits.release(replacedBytes));
        } catch (RuntimeException failure) {
            replacedBytePermits.release(replacedBytes);
            throw failure;
        }
    }

    // The restore is the newest write, so it would also replace one that the operator could not see at this site.
    private void requireNoWriteInTransit(Key key, Version localVersion) {
        String otherSite = localSite.getPeer().getName();
        DocumentGateway.KeyState remote;
        try {
            remote = documents.inspectKey(localSite.getPeer(), key);
        } catch (ApiException failure) {
            throw new ApiException(
                    ProblemCode.UNAVAILABLE,
                    "cannot check %s for a newer write; to replace one anyway, pass ignore_other_site=true (--ignore-other-site): %s"
                            .formatted(otherSite, failure.getDetail()));
        }
        if (remote.lock().queuedLocalWrites() > 0
                || (remote.found() != null
                        && remote.found().document().metadata().version().isNewerThan(localVersion))) {
            throw new ApiException(
                    ProblemCode.PRECONDITION_FAILED,
                    "%s has a newer write that has not arrived here; compare again once it has: key=%s"
                            .formatted(otherSite, key));
        }
    }

    // The write is conditional on the CAS in `metadata`, so it replaces exactly this content.
    private WinnerContent readReplacedContent(Key key, DocumentMetadata metadata) {
        if (metadata.deleted()) {
            return WinnerContent.DELETED;
        }
        Response response = documents.executeRequest(new Request.Get(key, true));
        if (response instanceof Response.Failure failure && failure.code() == ErrorCode.DATA_LOST) {
            return WinnerContent.UNAVAILABLE;
        }
        Document document =
                StoreResponses.requireSuccess(response, Response.Found.class).document();
        if (!document.metadata().version().equals(metadata.version())) {
            throw new ApiException(
                    ProblemCode.PRECONDITION_FAILED, "the document changed during the restore: key=" + key);
        }
        return WinnerContent.of(document.content());
    }

    // Without If-Match, a restore replaces only the write that beat the loser, never one that nobody has compared.
    private static void requireExpectedDocument(
            ApiRequest request, ConflictRecord conflict, DocumentMetadata metadata) {
        boolean isExpected = DocumentHeaders.findCondition(request)
                .map(condition -> switch (condition.kind()) {
                    case CAS -> condition.cas() == metadata.cas();
                    case EXISTS -> !metadata.deleted();
                    case ABSENT -> metadata.deleted();
                    case MIGRATED, MIGRATED_OVER_PURGES -> false;
                    case NONE -> true;
                })
                // Without a tombstone, nothing shows which delete was the last.
                .orElse(!metadata.version().equals(Version.NONE)
                        && metadata.version().equals(conflict.winnerVersion()));
        if (!isExpected) {
            throw new ApiException(
                    ProblemCode.PRECONDITION_FAILED,
                    "the document has changed; to replace it anyway, make the restore conditional on its CAS: cas="
                            + metadata.cas());
        }
    }
}
