package io.twinsite.tools.cli;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.twinsite.tools.Polling;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.local.LocalCluster;
import io.twinsite.tools.local.LocalClusterOptions;
import io.twinsite.tools.local.LocalSettings;
import io.twinsite.tools.local.ManagedProcess;
import io.twinsite.tools.local.NodeSizing;
import io.twinsite.tools.terminal.Quantities;
import io.twinsite.tools.terminal.Terminal;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "up", description = "Start both sites and the link on this machine; an existing directory resumes.")
final class UpCommand implements Callable<Integer> {
    private static final String LOCK_FILE = "up.lock";
    private static final Duration EXIT_POLL_INTERVAL = Duration.ofMillis(500);

    @Mixin
    private final ClusterOptions clusterOptions = new ClusterOptions();

    @Mixin
    private final LocalClusterOptions localOptions = new LocalClusterOptions();

    @Mixin
    private final OutputOptions output = new OutputOptions();

    @Option(names = "--detach", description = "Return once the cluster serves, and leave it running.")
    private boolean detach;

    @Option(names = "--timeout", paramLabel = "DURATION", description = "Time limit for start-up (default: 3m).")
    private Duration timeout = LocalCluster.DEFAULT_START_TIMEOUT;

    private volatile boolean isAttached = true;

    @Override
    public Integer call() throws IOException {
        Path directory = clusterOptions.getDirectory();
        LocalCluster cluster;
        try (var lockFile = FileChannel.open(Files.createDirectories(directory).resolve(LOCK_FILE), CREATE, WRITE)) {
            if (lockFile.tryLock() == null) {
                throw new ToolException("directory is in use by another `twinsite up`: directory=" + directory);
            }
            cluster = configureCluster(directory);
            Runtime.getRuntime().addShutdownHook(new Thread(() -> stopIfAttached(cluster)));
            startCluster(cluster);
        }
        output.printResult(
                Map.of(
                        "directory",
                        cluster.getDirectory().toString(),
                        "sites",
                        cluster.getClusterFile().sites()),
                _ -> new ConnectionGuide(cluster.getClusterFile(), directory).print(detach));
        while (!detach && cluster.getProcesses().stream().anyMatch(ManagedProcess::isRunning)) {
            Polling.sleep(EXIT_POLL_INTERVAL);
        }
        isAttached = false;
        return ExitCode.OK;
    }

    private void stopIfAttached(LocalCluster cluster) {
        if (isAttached) {
            cluster.stop();
        }
    }

    private LocalCluster configureCluster(Path directory) {
        if (LocalCluster.exists(directory)) {
            LocalCluster.open(directory).requireStopped();
        }
        return LocalCluster.configure(directory, localOptions);
    }

    private void startCluster(LocalCluster cluster) {
        LocalSettings settings = cluster.getSettings();
        NodeSizing sizing = cluster.getSizing();
        Terminal.printDiagnostic("Starting 2 x %d nodes (shards: %d, heap: %s) in %s"
                .formatted(settings.nodesPerSite(), sizing.shardCount(), sizing.heap(), cluster.getDirectory()));
        long startNanos = System.nanoTime();
        cluster.start(timeout);
        Terminal.printDiagnostic("Ready in %s: %d partitions serve at both sites. Link: %s."
                .formatted(
                        Quantities.formatDuration(Duration.ofNanos(System.nanoTime() - startNanos)),
                        settings.partitions(),
                        settings.link()));
    }
}
