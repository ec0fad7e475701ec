package io.twinsite.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.twinsite.model.CollectionName;
import io.twinsite.protocol.http.ApiHeaders;
import io.twinsite.protocol.http.CollectionList;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.server.collection.CollectionCatalog;
import io.twinsite.server.collection.CollectionManifest;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.http.ApiException;
import io.twinsite.server.http.ApiRequest;
import io.twinsite.server.http.ApiResponse;
import io.twinsite.server.http.Route;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.security.Permission;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** The endpoints of the Couchbase SDKs' bucket and collection managers, which recognize errors by their wording. */
record SdkBucketRoutes(NodeServices services, CollectionCatalog catalog) {
    private static final String BUCKET = "/pools/default/buckets/{bucket}";
    private static final String SCOPES = BUCKET + "/scopes";
    private static final String SCOPE = SCOPES + "/{scope}";
    private static final String COLLECTIONS = SCOPE + "/collections";
    private static final String COLLECTION = COLLECTIONS + "/{name}";

    /** The settings that an SDK may send, with the values that describe every collection. */
    private static final Map<String, List<String>> SUPPORTED_SETTINGS =
            Map.of("maxTTL", List.of("0", "-1"), "history", List.of("false"));

    List<Route> getRoutes() {
        return List.of(
                createRoute(HttpMethod.GET, BUCKET, _ -> ApiResponse.ofJson(SdkBucketSettings.createJson(services))),
                createRoute(HttpMethod.GET, SCOPES, _ -> listScopes()),
                createRoute(HttpMethod.POST, SCOPES, this::createScope),
                createRoute(HttpMethod.POST, COLLECTIONS, this::createCollection),
                createRoute(HttpMethod.DELETE, SCOPE, SdkBucketRoutes::refuseChange),
                createRoute(HttpMethod.DELETE, COLLECTION, SdkBucketRoutes::refuseChange),
                createRoute(HttpMethod.PATCH, COLLECTION, SdkBucketRoutes::refuseChange));
    }

    private Route createRoute(HttpMethod method, String path, Route.Handler handler) {
        return new Route(
                method, path, method.equals(HttpMethod.GET) ? Permission.READ : Permission.ADMINISTER, request -> {
                    String bucket = request.parameters().getValue("bucket", Function.identity());
                    if (!bucket.equals(services.config().getBucket())) {
                        throw new ApiException(
                                ProblemCode.NOT_FOUND,
                                "bucket does not exist: bucket=%s, expected=%s"
                                        .formatted(bucket, services.config().getBucket()));
                    }
                    return handler.handleRequest(request);
                });
    }

    private ApiResponse listScopes() {
        return ApiResponse.ofBytes(
                ApiHeaders.JSON_TYPE,
                Blocking.awaitResult(catalog.refreshManifest()).toSdkJson());
    }

    private ApiResponse createScope(ApiRequest request) {
        String scope = parseNewName(request);
        return extendManifest(manifest -> {
            if (manifest.hasScope(scope)) {
                throw ApiException.ofInvalidRequest("Scope with name '%s' already exists".formatted(scope));
            }
            return manifest.withEntries(CollectionList.ofScope(scope));
        });
    }

    private ApiResponse createCollection(ApiRequest request) {
        var collection =
                CollectionName.of(request.parameters().getValue("scope", Function.identity()), parseNewName(request));
        return extendManifest(manifest -> {
            if (!manifest.hasScope(collection.getScope())) {
                throw new ApiException(
                        ProblemCode.NOT_FOUND, "Scope with name '%s' is not found".formatted(collection.getScope()));
            }
            if (manifest.findId(collection) != null) {
                throw ApiException.ofInvalidRequest(
                        "Collection with name '%s' already exists".formatted(collection.getName()));
            }
            return manifest.withEntries(CollectionList.ofCollection(collection));
        });
    }

    private ApiResponse extendManifest(UnaryOperator<CollectionManifest> change) {
        return ApiResponse.ofJson(
                Map.of("uid", Integer.toHexString(catalog.extendManifest(change).getEntryCount())));
    }

    private static String parseNewName(ApiRequest request) {
        Map<String, List<String>> fields;
        try {
            fields = new HashMap<>(
                    new QueryStringDecoder(new String(request.body(), UTF_8), /* hasPath= */ false).parameters());
        } catch (IllegalArgumentException exception) {
            throw ApiException.ofInvalidRequest("form is malformed: " + exception.getMessage());
        }
        List<String> names = fields.remove("name");
        if (names == null || names.size() != 1) {
            throw ApiException.ofInvalidRequest("form must have one name: name=" + names);
        }
        fields.forEach((setting, values) -> {
            if (!SUPPORTED_SETTINGS.getOrDefault(setting, List.of()).containsAll(values)) {
                throw ApiException.ofInvalidRequest(
                        "setting is not supported: %s=%s".formatted(setting, values.getFirst()));
            }
        });
        return names.getFirst();
    }

    private static ApiResponse refuseChange(ApiRequest request) {
        throw ApiException.ofInvalidRequest(
                "Not allowed on this version of cluster: scopes and collections cannot be changed or dropped");
    }
}
