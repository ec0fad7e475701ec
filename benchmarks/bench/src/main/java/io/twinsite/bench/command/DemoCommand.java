package io.twinsite.bench.command;

import io.twinsite.bench.demo.Demo;
import io.twinsite.protocol.config.Validation;
import io.twinsite.tools.cli.Subcommand;
import io.twinsite.tools.local.LocalCluster;
import io.twinsite.tools.local.LocalClusterOptions;
import io.twinsite.tools.local.ManagedProcess;
import io.twinsite.tools.local.TemporaryCluster;
import io.twinsite.tools.terminal.Terminal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "demo",
        description = {
            "Write at two sites through a link cut and a node crash, and check the result.",
            "The cluster runs on free ports in a temporary directory, whatever --directory says, and is removed afterwards."
        })
public final class DemoCommand implements Subcommand {
    private static final int RATE_PER_CPU = 150;
    private static final int MAX_DEFAULT_RATE = 5_000;

    /** Six optimizing compilers would cost more CPU than they save in a run this short. */
    private static final List<String> NODE_JVM_OPTIONS = List.of("-XX:TieredStopAtLevel=1");

    @Mixin
    private final LocalClusterOptions localOptions = new LocalClusterOptions();

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Writes per second at each site (default: from the CPU count).")
    private int rate =
            Math.min(MAX_DEFAULT_RATE, RATE_PER_CPU * Runtime.getRuntime().availableProcessors());

    @Option(names = "--seed", paramLabel = "N", description = "Seed of the workload (default: random).")
    private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    @Override
    public Integer call() throws IOException {
        Validation.requireInRange("--rate", rate, 1, Integer.MAX_VALUE);
        localOptions.setJvmOptionsIfAbsent(NODE_JVM_OPTIONS);
        boolean isPassed = false;
        try (var temporary = new TemporaryCluster(localOptions)) {
            Terminal.printLine("Twinsite demo in %s, seed %d"
                    .formatted(temporary.getCluster().getDirectory(), seed));
            try {
                isPassed = new Demo(temporary.getCluster(), rate, seed).runSteps();
            } finally {
                if (!isPassed) {
                    saveLogs(temporary.getCluster());
                }
            }
        }
        Terminal.printLine("");
        Terminal.printLine(
                isPassed
                        ? "PASSED: all replicas are identical, and every losing write is recorded exactly once."
                        : "FAILED: see the violations above.");
        Terminal.printLine("The demo's cluster is removed. `twinsite up` starts one that you can keep.");
        return isPassed ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private static void saveLogs(LocalCluster cluster) throws IOException {
        Path directory = Files.createTempDirectory("twinsite-demo-logs-");
        for (ManagedProcess process : cluster.getProcesses()) {
            Path logFile = process.getLogFile();
            if (Files.exists(logFile)) {
                Files.copy(logFile, directory.resolve(logFile.getFileName()));
            }
        }
        Terminal.printDiagnostic("The logs are saved in " + directory);
    }
}
