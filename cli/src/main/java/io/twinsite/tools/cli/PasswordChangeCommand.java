package io.twinsite.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.config.Credentials;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.config.Role;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.tools.Polling;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.deploy.DeploymentDirectory;
import io.twinsite.tools.local.LocalCluster;
import io.twinsite.tools.terminal.Terminal;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "change",
        description = {
            "Give a user a new random password in the files that `up` or `init` generated.",
            "A running node applies its credentials.json within a second."
        })
final class PasswordChangeCommand implements Callable<Integer> {
    private static final Duration RELOAD_TIMEOUT = Duration.ofSeconds(30);
    private static final int MAX_INPUT_BYTES = 8 << 10;

    @Mixin
    private final ClusterOptions clusterOptions = new ClusterOptions();

    @Option(names = "--user", paramLabel = "NAME", description = "The user (default: the admin in cluster.json).")
    private @Nullable String username;

    @Option(names = "--stdin", description = "Read the new password from standard input.")
    private boolean readsStandardInput;

    @Override
    public Integer call() throws IOException {
        var directory = new DeploymentDirectory(clusterOptions.getDirectory().toAbsolutePath());
        String name = requireNonNullElse(
                username,
                Credentials.read(directory.getCredentialsFile())
                        .getUser(Role.ADMIN)
                        .username());
        String password = readsStandardInput ? readPassword() : Credentials.generateSecret();
        directory.changePassword(name, password);
        Terminal.printLine("The new password of %s is in %s.".formatted(name, directory.getCredentialsFile()));
        if (LocalCluster.exists(directory.root())) {
            LocalCluster cluster = clusterOptions.openLocalCluster();
            cluster.getNodeNames().stream()
                    .filter(node -> cluster.getNodeProcess(node).isRunning()
                            && !cluster.getNodeProcess(node).isPaused())
                    .forEach(node -> waitForPassword(cluster.getClusterFile(), node, name, password));
            Terminal.printLine("Every running node uses it.");
        } else {
            Terminal.printLine(
                    "The nodes accept only the old password until you copy each NODE/credentials.json to /etc/twinsite on its host.");
        }
        return ExitCode.OK;
    }

    private static String readPassword() throws IOException {
        List<String> lines =
                new String(System.in.readNBytes(MAX_INPUT_BYTES), UTF_8).lines().toList();
        // Clients differ in how they encode and normalize any other character.
        if (lines.size() != 1 || !lines.getFirst().matches("\\p{Print}*")) {
            throw new IllegalArgumentException("standard input must be one line of printable ASCII characters");
        }
        return lines.getFirst();
    }

    private static void waitForPassword(ClusterFile cluster, NodeName node, String username, String password) {
        try (var client =
                new ApiClient(List.of(cluster.getNode(node).httpUrl()), username, password, cluster.caFile())) {
            int refusalStatus = ProblemCode.UNAUTHENTICATED.getHttpStatus();
            if (!Polling.waitUntil(
                    RELOAD_TIMEOUT,
                    () -> client.sendRequest(ApiRequest.get(ApiPaths.SITES)).statusCode() != refusalStatus)) {
                throw new ToolException("a node still refuses the new password; restart it: node=" + node);
            }
        }
    }
}
