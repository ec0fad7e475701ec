package io.twinsite.server.api;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.model.WinnerContent;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ConflictRestoreResult;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.protocol.http.VersionJson;
import io.twinsite.server.conflict.ConflictId;
import io.twinsite.server.conflict.ConflictLog;
import io.twinsite.server.gateway.DocumentGateway;
import io.twinsite.server.http.ApiException;
import io.twinsite.server.http.ApiRequest;
import io.twinsite.server.http.ApiResponse;
import io.twinsite.server.http.Route;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.security.Permission;
import java.util.List;
import java.util.Locale;

/** The endpoint that writes a conflict's loser back as a new, conditional write at this site. */
final class RestoreRoutes {
    private final Site localSite;
    private final DocumentGateway documents;
    private final ConflictLog conflictLog;
    private final NodeServices services;

    RestoreRoutes(NodeServices services, DocumentGateway documents, ConflictLog conflictLog) {
        this.localSite = services.self().site();
        this.documents = documents;
        this.conflictLog = conflictLog;
        this.services = services;
    }

    List<Route> getRoutes() {
        return List.of(new Route(
                HttpMethod.POST, ApiPaths.CONFLICT_RESTORE, Permission.ADMINISTER, this::restoreLoser, "dry_run"));
    }

    private ApiResponse restoreLoser(ApiRequest request) {
        ConflictId id = request.parameters().getValue("id", ConflictId::parse);
        ConflictRecord conflict = conflictLog.getConflict(localSite, id);
        if (!conflict.loserDeleted() && conflict.bodyState() != ConflictRecord.BodyState.PRESENT) {
            throw new ApiException(
                    ProblemCode.INVALID_STATE,
                    "the record has no body to restore: body_state="
                            + conflict.bodyState().name().toLowerCase(Locale.ROOT));
        }
        Response.Found current = documents.inspectKey(localSite, id.key()).found();
        if (current != null) {
            requireExpectedDocument(request, conflict, current);
        }
        Condition condition = ContentWrites.getUnchangedCondition(current);
        if (condition.equals(Condition.ABSENT) && conflict.loserDeleted()) {
            throw new ApiException(
                    ProblemCode.INVALID_STATE,
                    "the loser is a delete, and the document is already deleted: key=" + id.key());
        }
        var write = conflict.loserDeleted()
                ? new Request.Write(id.key(), new Update.Delete(), condition)
                : ContentWrites.createWrite(
                        id.key(),
                        conflict.loserContent(),
                        current,
                        services.storage().getClusterVersion());
        DocumentMetadata metadata =
                current == null ? DocumentMetadata.ABSENT : current.document().metadata();
        WinnerContent content = readReplacedContent(id.key(), metadata);
        var replaced = current == null ? null : JsonViews.toWinnerJson(metadata.version(), metadata.vector(), content);
        boolean isInLog =
                metadata.version().equals(conflict.winnerVersion()) && content.equals(conflict.winnerContent());
        var written = request.parameters().getFlag("dry_run")
                ? new Response.Written(metadata.version(), metadata.cas(), metadata.vector())
                : StoreResponses.requireWritten(documents.executeRequest(write), true);
        return ApiResponse.ofJson(new ConflictRestoreResult(
                        VersionJson.fromVersion(written.version()), written.cas(), replaced, isInLog))
                .setHeader(HttpHeaderNames.ETAG, DocumentHeaders.formatEntityTag(written.cas()));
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
    private static void requireExpectedDocument(ApiRequest request, ConflictRecord conflict, Response.Found current) {
        if (current.locked()) {
            throw new ApiException(ProblemCode.LOCKED, "document is locked: key=" + conflict.key());
        }
        DocumentMetadata metadata = current.document().metadata();
        boolean isExpected = DocumentHeaders.findMatchCondition(request)
                .map(condition -> condition.equals(Condition.EXISTS) || condition.cas() == metadata.cas())
                .orElse(metadata.version().equals(conflict.winnerVersion()));
        if (!isExpected) {
            throw new ApiException(
                    ProblemCode.PRECONDITION_FAILED,
                    "the document has changed; to replace it anyway, make the restore conditional on its CAS: cas="
                            + metadata.cas());
        }
    }
}
