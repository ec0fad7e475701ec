package io.twinsite.tools.cli;

import io.twinsite.tools.local.LocalCluster;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "down", description = "Stop the processes that `up` started, and keep the data.")
final class DownCommand implements Runnable {
    @Mixin
    private final ClusterOptions clusterOptions = new ClusterOptions();

    @Mixin
    private final OutputOptions output = new OutputOptions();

    @Override
    public void run() {
        LocalCluster cluster = clusterOptions.openLocalCluster();
        List<String> runningNames = cluster.listRunningProcessNames();
        cluster.stop();
        output.printResult(
                Map.of("stopped", runningNames),
                "Stopped %d processes. The data stays in %s".formatted(runningNames.size(), cluster.getDirectory()));
    }
}
