package io.twinsite.bench.command;

import io.twinsite.bench.check.CheckReport;
import io.twinsite.bench.demo.CpuWaitMonitor;
import io.twinsite.bench.demo.Demo;
import io.twinsite.bench.demo.DemoSizing;
import io.twinsite.bench.demo.DemoVerdict;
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
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "demo",
        description = {
            "Write at two sites through a link cut and a node crash, and check the result.",
            "The defaults of --partitions, --shards and --rate follow the CPUs that are idle.",
            "The cluster runs on free ports in a temporary directory, whatever --directory says, and is removed afterwards."
        })
public final class DemoCommand implements Subcommand {
    /** Six optimizing compilers would cost more CPU than they save in a run this short. */
    private static final List<String> NODE_JVM_OPTIONS = List.of("-XX:TieredStopAtLevel=1");

    @Mixin
    private final LocalClusterOptions localOptions = new LocalClusterOptions();

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Writes per second at each site (default: from the idle CPUs).")
    private @Nullable Integer rate;

    @Option(names = "--seed", paramLabel = "N", description = "Seed of the workload (default: random).")
    private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    @Override
    public Integer call() throws IOException {
        DemoSizing sizing = DemoSizing.measureMachine();
        int ratePerSite = Objects.requireNonNullElse(rate, sizing.getRate());
        Validation.requireInRange("--rate", ratePerSite, 1, Integer.MAX_VALUE);
        localOptions.setJvmOptionsIfAbsent(NODE_JVM_OPTIONS);
        localOptions.setSizeIfAbsent(sizing.cpuCount(), sizing.getPartitionCount());
        CheckReport report = null;
        double waitRatio;
        try (var temporary = new TemporaryCluster(localOptions);
                var monitor = new CpuWaitMonitor(temporary.getCluster().getProcesses().stream()
                        .<LongSupplier>map(process -> process::getPid)
                        .toList())) {
            Terminal.printLine("Twinsite demo in %s, seed %d"
                    .formatted(temporary.getCluster().getDirectory(), seed));
            Terminal.printLine("Sized for %d available CPUs.".formatted(sizing.cpuCount()));
            try {
                report = new Demo(temporary.getCluster(), ratePerSite, seed).runSteps();
            } finally {
                waitRatio = monitor.getWaitRatio();
                if (report == null) {
                    DemoVerdict.describeStarvation(waitRatio).ifPresent(Terminal::printDiagnostic);
                }
                if (report == null || !report.isPassed()) {
                    saveLogs(temporary.getCluster());
                }
            }
        }
        Terminal.printLine("");
        DemoVerdict.describeReport(report, waitRatio).lines().forEach(Terminal::printLine);
        Terminal.printLine("The demo's cluster is removed. `twinsite up` starts one that you can keep.");
        return report.isPassed() ? ExitCode.OK : ExitCode.SOFTWARE;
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
