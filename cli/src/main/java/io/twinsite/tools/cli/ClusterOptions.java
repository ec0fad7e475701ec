package io.twinsite.tools.cli;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.config.Sites;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.local.LocalCluster;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The mixin through which a subcommand reaches the cluster that the global options name. */
@Command
public final class ClusterOptions {
    static final Path DEFAULT_DIRECTORY = Path.of(".twinsite");

    @Spec(Spec.Target.MIXEE)
    private @Nullable CommandSpec command;

    public Path getDirectory() {
        if (getLocation().url != null) {
            throw new IllegalArgumentException("`%s` needs the cluster's directory: pass --directory instead of --url"
                    .formatted(requireNonNull(command).qualifiedName()));
        }
        return resolveDirectory();
    }

    public LocalCluster openLocalCluster() {
        return LocalCluster.open(getDirectory());
    }

    /** Reads cluster.json, or fetches its equivalent from the node that {@code --url} names. */
    public ClusterFile readClusterFile() {
        return findRemoteNode().map(RemoteNode::fetchClusterFile).orElseGet(this::readLocalClusterFile);
    }

    /** Returns {@code site}; null selects the site of {@code --url}, or else east. */
    String resolveSite(@Nullable String site) {
        return site != null
                ? site
                : findRemoteNode().map(node -> node.fetchSites().localSite()).orElse(Sites.EAST);
    }

    /** Connects to any responsive node of either site. */
    public ApiClient connectToCluster() {
        return findRemoteNode().map(RemoteNode::createClient).orElseGet(() -> ApiClient.forCluster(readClusterFile()));
    }

    /** Connects to {@code site}; null selects the node of {@code --url}, or else east. */
    public ApiClient connectToSite(@Nullable String site) {
        return site == null && getLocation().url != null
                ? connectToCluster()
                : ApiClient.forSite(readClusterFile(), resolveSite(site));
    }

    /** Connects to {@code site}; null selects any responsive node of either site. */
    public ApiClient connectToSiteOrAny(@Nullable String site) {
        return site == null ? connectToCluster() : connectToSite(site);
    }

    /** Runs {@code action} against {@code site}; null selects the site of {@code --url}, or else both in turn. */
    void visitSiteOrBoth(@Nullable String site, Consumer<ApiClient> action) {
        if (site == null && !hasUrl()) {
            Sites.NAMES.forEach(name -> visitSiteOrBoth(name, action));
            return;
        }
        try (ApiClient client = connectToSite(site)) {
            action.accept(client);
        }
    }

    /** Returns the directory {@code name} for a command's own files. Each {@code --url} has a separate one. */
    Path resolveStateDirectory(String name) {
        Path directory = resolveDirectory().resolve(name);
        URI url = getLocation().url;
        return url == null ? directory : directory.resolve(url.getHost() + "-" + url.getPort());
    }

    boolean hasUrl() {
        return getLocation().url != null;
    }

    private Optional<RemoteNode> findRemoteNode() {
        return Optional.ofNullable(getLocation().url)
                .map(url -> RemoteNode.resolve(
                        url, getLocation().caFile, resolveDirectory().resolve(ClusterFile.FILE_NAME)));
    }

    private ClusterFile readLocalClusterFile() {
        Path file = resolveDirectory().resolve(ClusterFile.FILE_NAME);
        if (Files.notExists(file)) {
            throw new ToolException(
                    "no cluster found: %s does not exist; run `twinsite up`, or pass --directory or --url"
                            .formatted(file));
        }
        return ClusterFile.read(file);
    }

    private Path resolveDirectory() {
        return requireNonNullElse(
                getLocation().directory,
                readVariable("TWINSITE_DIRECTORY").map(Path::of).orElse(DEFAULT_DIRECTORY));
    }

    private ClusterLocation getLocation() {
        return ((TwinsiteCommand) requireNonNull(command).root().userObject()).location;
    }

    private static Optional<String> readVariable(String name) {
        return Optional.ofNullable(System.getenv(name)).filter(value -> !value.isEmpty());
    }
}
