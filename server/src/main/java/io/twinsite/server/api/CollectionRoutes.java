package io.twinsite.server.api;

import io.netty.handler.codec.http.HttpMethod;
import io.twinsite.model.CollectionName;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.CollectionList;
import io.twinsite.server.collection.CollectionCatalog;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.http.ApiRequest;
import io.twinsite.server.http.ApiResponse;
import io.twinsite.server.http.Route;
import io.twinsite.server.security.Permission;
import java.util.List;

/** The endpoints that list and create scopes and collections. */
record CollectionRoutes(CollectionCatalog catalog) {
    List<Route> getRoutes() {
        return List.of(
                new Route(HttpMethod.GET, ApiPaths.COLLECTIONS, Permission.READ, _ -> listCollections()),
                new Route(HttpMethod.POST, ApiPaths.COLLECTIONS, Permission.ADMINISTER, this::createCollections));
    }

    /** Makes each of {@code routes} refuse a key whose collection does not exist. */
    List<Route> requireCollection(List<Route> routes) {
        return routes.stream()
                .map(route -> route.withHandler(request -> {
                    CollectionName collection = request.parameters().getCollection();
                    if (catalog.getCachedManifest().findId(collection) != null) {
                        return route.handler().handleRequest(request);
                    }
                    // The handler may be running on an event loop, and the manifest must be read.
                    return ApiResponse.ofContinuation(() -> {
                        catalog.requireCollection(collection);
                        return route.handler().handleRequest(request).awaitFinalResponse();
                    });
                }))
                .toList();
    }

    private ApiResponse listCollections() {
        return ApiResponse.ofJson(
                Blocking.awaitResult(catalog.refreshManifest()).toList());
    }

    private ApiResponse createCollections(ApiRequest request) {
        CollectionList additions = request.parseJsonBody(CollectionList.class);
        return ApiResponse.ofJson(catalog.extendManifest(manifest -> manifest.withEntries(additions))
                .toList());
    }
}
