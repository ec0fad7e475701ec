package io.twinsite.server.api;

import io.netty.handler.codec.http.HttpMethod;
import io.twinsite.model.Site;
import io.twinsite.protocol.config.ClusterFile.NodeEntry;
import io.twinsite.protocol.config.ClusterFile.SiteEntry;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.SiteList;
import io.twinsite.server.http.ApiResponse;
import io.twinsite.server.http.Route;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.security.Permission;
import java.util.Arrays;
import java.util.List;

/** The endpoint from which a client that knows one node learns the addresses of all. */
record SiteListRoutes(NodeServices services) {
    List<Route> getRoutes() {
        return List.of(new Route(HttpMethod.GET, ApiPaths.SITES, Permission.MONITOR, _ -> listSites()));
    }

    private ApiResponse listSites() {
        return ApiResponse.ofJson(new SiteList(
                services.self().site().getName(),
                services.config().getBucket(),
                Arrays.stream(Site.values()).map(this::describeSite).toList()));
    }

    private SiteEntry describeSite(Site site) {
        boolean usesTls = services.config().tls() != null;
        return SiteEntry.of(
                site.getName(),
                services.members().getMembers(site).stream()
                        .map(member -> NodeEntry.of(member, usesTls, null))
                        .toList());
    }
}
