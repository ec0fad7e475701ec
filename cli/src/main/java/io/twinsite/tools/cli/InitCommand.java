package io.twinsite.tools.cli;

import static java.util.Objects.requireNonNull;

import io.twinsite.protocol.config.ConfigException;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.deploy.DeploymentDirectory;
import io.twinsite.tools.deploy.Inventory;
import io.twinsite.tools.local.LocalCluster;
import io.twinsite.tools.terminal.Table;
import io.twinsite.tools.terminal.Terminal;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "init",
        description = {
            "Write each node's configuration, credentials and certificates for real hosts.",
            "The files go into --directory. Running it again keeps the cluster's ID, passwords and certificate authority."
        })
final class InitCommand implements Runnable {
    record Result(String clusterFile, boolean tls, List<NodeFiles> nodes) {}

    record NodeFiles(NodeName name, String host, String directory) {}

    @Mixin
    private final ClusterOptions clusterOptions = new ClusterOptions();

    @Mixin
    private final OutputOptions output = new OutputOptions();

    @Parameters(paramLabel = "INVENTORY", description = "JSON file of hosts and racks; see deploy/inventory.json.")
    private @Nullable Path inventoryFile;

    @Override
    public void run() {
        var directory = new DeploymentDirectory(clusterOptions.getDirectory().toAbsolutePath());
        if (LocalCluster.exists(directory.root())) {
            throw new ToolException("directory holds a cluster started by `up`: directory=%s; pass another --directory"
                    .formatted(directory.root()));
        }
        var inventory = Inventory.read(requireNonNull(inventoryFile));
        directory.requireAllSecrets();
        try {
            directory.generateFiles(inventory, /* faultInjection= */ false);
        } catch (IllegalArgumentException e) {
            throw new ConfigException(inventoryFile + ": " + e.getMessage());
        }
        if (!inventory.usesTls() && !inventory.isLoopbackOnly()) {
            Terminal.printDiagnostic("Warning: tls=false, so passwords and documents cross the network unencrypted.");
        }
        List<NodeFiles> nodes = inventory.nodes().stream()
                .map(node -> new NodeFiles(
                        node.name(),
                        node.host(),
                        directory.getNodeDirectory(node.name()).toString()))
                .toList();
        output.printResult(
                new Result(directory.getClusterFile().toString(), inventory.usesTls(), nodes),
                InitCommand::printResult);
    }

    private static void printResult(Result result) {
        var table = new Table("NODE", "HOST", "DIRECTORY");
        result.nodes().forEach(node -> table.addRow(node.name(), node.host(), node.directory()));
        table.print();
        Terminal.printLine("");
        Terminal.printLine("Copy each directory to /etc/twinsite on its host, and run there:");
        Terminal.printLine("  twinsite server --config /etc/twinsite/node.json");
        Terminal.printLine("Clients use %s. TLS is %s.".formatted(result.clusterFile(), result.tls() ? "on" : "off"));
    }
}
