package io.twinsite.server.api;

import io.netty.handler.codec.http.HttpMethod;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.model.MalformedDataException;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.protocol.http.ApiHeaders;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.server.gateway.ContentWrites;
import io.twinsite.server.gateway.DocumentGateway;
import io.twinsite.server.http.ApiException;
import io.twinsite.server.http.ApiRequest;
import io.twinsite.server.http.ApiResponse;
import io.twinsite.server.http.Parameters;
import io.twinsite.server.http.Route;
import io.twinsite.server.security.Permission;
import java.util.List;

/** The endpoint that replaces a document's body, flags and user attributes in one write. */
final class ContentRoutes {
    private static final int MAX_REQUEST_BYTES = Limits.MAX_BODY_BYTES + Limits.MAX_ATTRIBUTE_BYTES + 64;

    private final DocumentGateway documents;

    ContentRoutes(DocumentGateway documents) {
        this.documents = documents;
    }

    List<Route> getRoutes() {
        return List.of(new Route(HttpMethod.PUT, ApiPaths.CONTENT, Permission.WRITE, this::putContent)
                .withMaxBodyBytes(MAX_REQUEST_BYTES));
    }

    private ApiResponse putContent(ApiRequest request) {
        Key key = request.parameters().getKey();
        Content content = decodeContent(request.body());
        Condition condition = DocumentHeaders.findCondition(request).orElse(Condition.NONE);
        long fence = request.findHeader(ApiHeaders.WRITE_FENCE)
                .map(value -> Parameters.parseValue(ApiHeaders.WRITE_FENCE, value, Long::parseUnsignedLong))
                .orElse(Request.RenewFence.NO_FENCE);
        var write = ContentWrites.createWrite(key, content, condition).withFence(fence);
        String leaderOnly = request.findHeader(ApiHeaders.LEADER_ONLY).orElse("false");
        return switch (leaderOnly) {
            case "false" -> StoreResponses.executeWrite(documents, request, write, true);
            case "true" -> StoreResponses.continueWrite(documents.startWriteAtThisNode(write), true);
            default ->
                throw ApiException.ofInvalidRequest("Leader-Only must be true or false: Leader-Only=" + leaderOnly);
        };
    }

    private static Content decodeContent(byte[] body) {
        try {
            return ContentWrites.decodeContent(body);
        } catch (MalformedDataException exception) {
            throw ApiException.ofInvalidRequest("content is invalid: " + exception.getMessage());
        }
    }
}
