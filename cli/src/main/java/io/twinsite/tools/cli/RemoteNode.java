package io.twinsite.tools.cli;

import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.config.Role;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.SiteList;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The node that {@code --url} names, and the credentials for it. */
final class RemoteNode {
    private final URI url;
    private final String username;
    private final String password;
    private final @Nullable Path caFile;

    private RemoteNode(URI url, String username, String password, @Nullable Path caFile) {
        this.url = url;
        this.username = username;
        this.password = password;
        this.caFile = caFile;
    }

    /** Takes the credentials from the environment, or else from {@code clusterFile} if that lists {@code url}. */
    static RemoteNode resolve(URI url, @Nullable Path caFile, Path clusterFile) {
        validateUrl(url);
        String password = System.getenv("TWINSITE_PASSWORD");
        if (password != null) {
            if (url.getScheme().equals("https") == (caFile == null)) {
                throw new IllegalArgumentException("--ca-file is required with https, and only then: url=" + url);
            }
            return new RemoteNode(
                    url, System.getenv().getOrDefault("TWINSITE_USERNAME", Role.ADMIN.getName()), password, caFile);
        }
        if (Files.exists(clusterFile)) {
            var cluster = ClusterFile.read(clusterFile);
            if (cluster.getNodes().stream()
                    .anyMatch(node -> node.httpUrl().resolve("/").equals(url.resolve("/")))) {
                return new RemoteNode(url, cluster.username(), cluster.password(), cluster.caFile());
            }
        }
        throw new IllegalArgumentException("TWINSITE_PASSWORD must be set: url=" + url);
    }

    ApiClient createClient() {
        return new ApiClient(List.of(url), username, password, caFile);
    }

    SiteList fetchSites() {
        try (var client = createClient()) {
            return client.fetchJson(ApiRequest.get(ApiPaths.SITES), SiteList.class);
        }
    }

    ClusterFile fetchClusterFile() {
        SiteList list = fetchSites();
        return new ClusterFile(
                username,
                password,
                Objects.requireNonNullElse(list.bucket(), ClusterFile.DEFAULT_BUCKET),
                caFile,
                list.sites());
    }

    private static void validateUrl(URI url) {
        if (url.getUserInfo() != null) {
            throw new IllegalArgumentException("--url must not contain credentials; set TWINSITE_PASSWORD");
        }
        if (url.getHost() == null || !String.valueOf(url.getScheme()).matches("https?")) {
            throw new IllegalArgumentException("--url must be http://HOST:PORT or https://HOST:PORT: url=" + url);
        }
    }
}
