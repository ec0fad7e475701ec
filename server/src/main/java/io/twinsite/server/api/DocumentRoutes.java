package io.twinsite.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Expiry;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.protocol.http.ApiHeaders;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ExpiryTimes;
import io.twinsite.protocol.http.LockResult;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.server.gateway.DocumentGateway;
import io.twinsite.server.http.ApiException;
import io.twinsite.server.http.ApiRequest;
import io.twinsite.server.http.ApiResponse;
import io.twinsite.server.http.Route;
import io.twinsite.server.security.Permission;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** The endpoints of documents, their metadata, locks and attributes. */
final class DocumentRoutes {
    private static final Duration MAX_LOCK_DURATION = Duration.ofMillis(Limits.MAX_LOCK_MILLIS);

    private final DocumentGateway documents;

    DocumentRoutes(DocumentGateway documents) {
        this.documents = documents;
    }

    List<Route> getRoutes() {
        return Stream.of(
                        new Route(HttpMethod.GET, ApiPaths.DOCUMENT, Permission.READ, this::getDocument),
                        new Route(
                                        HttpMethod.PUT,
                                        ApiPaths.DOCUMENT,
                                        Permission.WRITE,
                                        this::putDocument,
                                        ExpiryParameter.NAME)
                                .withMaxBodyBytes(Limits.MAX_BODY_BYTES),
                        new Route(HttpMethod.DELETE, ApiPaths.DOCUMENT, Permission.WRITE, this::deleteDocument),
                        new Route(
                                HttpMethod.POST,
                                ApiPaths.TOUCH,
                                Permission.WRITE,
                                this::touchDocument,
                                ExpiryParameter.NAME),
                        new Route(HttpMethod.GET, ApiPaths.METADATA, Permission.READ, this::getMetadata),
                        new Route(HttpMethod.POST, ApiPaths.LOCK, Permission.WRITE, this::lockDocument, "ttl"),
                        new Route(HttpMethod.DELETE, ApiPaths.LOCK, Permission.WRITE, this::unlockDocument),
                        new Route(HttpMethod.PUT, ApiPaths.ATTRIBUTE, Permission.IMPORT, this::putAttribute)
                                .withMaxBodyBytes(Limits.MAX_ATTRIBUTE_BYTES),
                        new Route(HttpMethod.DELETE, ApiPaths.ATTRIBUTE, Permission.IMPORT, this::deleteAttribute))
                .map(Route::withoutBlocking)
                .toList();
    }

    private ApiResponse getDocument(ApiRequest request) {
        Key key = request.parameters().getKey();
        return PendingStoreResponse.ofRequest(
                documents, Request.Get.ofContent(key), response -> toDocumentResponse(request, response), () -> {
                    var responseWritten = new CompletableFuture<Boolean>();
                    return toDocumentResponse(request, documents.readDocument(key, responseWritten))
                            .withOnWritten(() -> responseWritten.complete(true));
                });
    }

    private static ApiResponse toDocumentResponse(ApiRequest request, Response response) {
        Response.Found found = requireFound(response);
        if (found.document().metadata().deleted()) {
            throw new ApiException(
                    ProblemCode.NOT_FOUND,
                    "document is deleted: key=" + found.document().key());
        }
        String entityTag = DocumentHeaders.formatEntityTag(found.getVisibleCas());
        Condition condition = DocumentHeaders.findMatchCondition(request).orElse(Condition.EXISTS);
        if (condition.kind() == Condition.Kind.CAS && condition.cas() != found.getVisibleCas()) {
            throw new ApiException(
                    ProblemCode.PRECONDITION_FAILED, "If-Match differs from the document's ETag: ETag=" + entityTag);
        }
        Content content = found.document().content();
        var documentResponse = ApiResponse.ofBytes(DocumentHeaders.getContentType(content.flags()), content.body())
                .setHeader(HttpHeaderNames.ETAG, entityTag)
                .setHeader(ApiHeaders.DOCUMENT_FLAGS, Integer.toUnsignedString(content.flags()));
        String expiresAt = ExpiryTimes.formatTime(content);
        return expiresAt == null ? documentResponse : documentResponse.setHeader(ApiHeaders.EXPIRES_AT, expiresAt);
    }

    private ApiResponse getMetadata(ApiRequest request) {
        var get = new Request.Get(request.parameters().getKey(), false);
        return PendingStoreResponse.ofRequest(documents, get, response -> {
            Response.Found found = requireFound(response);
            return ApiResponse.ofJson(JsonViews.toMetadataJson(found))
                    .setHeader(HttpHeaderNames.ETAG, DocumentHeaders.formatEntityTag(found.getVisibleCas()));
        });
    }

    private ApiResponse putDocument(ApiRequest request) {
        return executeWrite(request, new Update.Put(DocumentHeaders.getFlags(request), request.body()), Condition.NONE);
    }

    private ApiResponse touchDocument(ApiRequest request) {
        requireNoAbsenceCondition(request);
        var _ = request.parameters().getValue(ExpiryParameter.NAME, Function.identity());
        return executeWrite(request, new Update.Edit(List.of(), null), Condition.EXISTS);
    }

    private ApiResponse deleteDocument(ApiRequest request) {
        requireNoAbsenceCondition(request);
        return executeWrite(request, new Update.Delete(), Condition.EXISTS);
    }

    private ApiResponse lockDocument(ApiRequest request) {
        Duration duration = request.parameters().getDuration("ttl", MAX_LOCK_DURATION, MAX_LOCK_DURATION);
        requireNoAbsenceCondition(request);
        Key key = request.parameters().getKey();
        Condition condition = DocumentHeaders.findMatchCondition(request).orElse(Condition.NONE);
        var lockRequest = new Request.Lock(key, duration.toMillis(), condition);
        return PendingStoreResponse.ofRequest(documents, lockRequest, response -> {
            var lock = StoreResponses.requireSuccess(response, Response.LockGranted.class);
            return ApiResponse.ofJson(new LockResult(Long.toUnsignedString(lock.token())));
        });
    }

    private static void requireNoAbsenceCondition(ApiRequest request) {
        request.findHeader(HttpHeaderNames.IF_NONE_MATCH).ifPresent(value -> {
            throw ApiException.ofInvalidRequest("the request needs an existing document: If-None-Match=" + value);
        });
    }

    private ApiResponse unlockDocument(ApiRequest request) {
        long token = DocumentHeaders.findLockToken(request)
                .orElseThrow(() -> ApiException.ofInvalidRequest("header is required: name=" + ApiHeaders.LOCK_TOKEN));
        var unlock = new Request.Unlock(request.parameters().getKey(), token);
        return PendingStoreResponse.ofRequest(documents, unlock, response -> {
            StoreResponses.requireSuccess(response, Response.Unlocked.class);
            return ApiResponse.ofStatus(HttpResponseStatus.NO_CONTENT);
        });
    }

    private ApiResponse putAttribute(ApiRequest request) {
        try {
            String json =
                    UTF_8.newDecoder().decode(ByteBuffer.wrap(request.body())).toString();
            return editAttribute(request, AttributeEdit.ofUpsert(getAttributePath(request), json));
        } catch (CharacterCodingException exception) {
            throw ApiException.ofInvalidRequest("an attribute's value must be JSON in UTF-8");
        }
    }

    private ApiResponse deleteAttribute(ApiRequest request) {
        return editAttribute(request, AttributeEdit.ofRemove(getAttributePath(request)));
    }

    private ApiResponse editAttribute(ApiRequest request, AttributeEdit edit) {
        if (!edit.isLocal()) {
            request.requirePermission(Permission.WRITE);
        }
        return executeWrite(request, new Update.Edit(List.of(edit), null, edit.isLocal()), Condition.EXISTS);
    }

    private static Response.Found requireFound(Response response) {
        return StoreResponses.requireSuccess(response, Response.Found.class);
    }

    // A conditional write is never answered early, because its client could not learn whether the condition held.
    private ApiResponse executeWrite(ApiRequest request, Update update, Condition defaultCondition) {
        Optional<Condition> condition = DocumentHeaders.findCondition(request);
        boolean replyWhenQueued = condition.isEmpty() && DocumentHeaders.prefersAsyncResponse(request);
        var write = new Request.Write(
                request.parameters().getKey(), update, condition.orElse(defaultCondition), replyWhenQueued);
        Optional<Expiry> expiry = request.parameters().findValue(ExpiryParameter.NAME, ExpiryParameter::parseExpiry);
        return StoreResponses.executeWrite(
                documents, request, expiry.map(write::withExpiry).orElse(write), condition.isPresent());
    }

    private static String getAttributePath(ApiRequest request) {
        return request.parameters().getValue("name", Function.identity());
    }
}
