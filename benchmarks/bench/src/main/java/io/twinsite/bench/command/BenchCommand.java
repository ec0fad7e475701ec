package io.twinsite.bench.command;

import io.twinsite.bench.report.BenchPrinter;
import io.twinsite.bench.report.BenchReport;
import io.twinsite.bench.scenario.BenchOptions;
import io.twinsite.bench.scenario.ScenarioRun;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.cli.ClusterOptions;
import io.twinsite.tools.cli.OutputOptions;
import io.twinsite.tools.cli.Subcommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "bench",
        sortOptions = false,
        description = "Apply a workload to both sites, measure it, and check its history against the promises.")
public final class BenchCommand implements Subcommand {
    @Mixin
    private final ClusterOptions clusterOptions = new ClusterOptions();

    @Option(
            names = "--scenario",
            paramLabel = "NAME",
            description = {
                "standard (default) or import-echo, overload, surge, retry-storm,",
                "hot-locks, lock-queue, node-fault;",
                "or, on a disposable cluster from `up`: locks, ties, clock-steps, tombstones, replay,",
                "catch-up, two-way-replay, transfer, outage,",
                "disk-budget, large-documents, same-keys, faults."
            })
    private String scenario = ScenarioRun.STANDARD;

    @Option(
            names = "--faults",
            description = "Short for --scenario=faults: a seeded schedule of node, disk, link and clock faults.")
    private boolean injectsFaults;

    @Mixin
    private final BenchOptions options = new BenchOptions();

    @Mixin
    private final OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
        if (injectsFaults && !scenario.equals(ScenarioRun.STANDARD)) {
            throw new IllegalArgumentException("--faults and --scenario exclude each other: scenario=" + scenario);
        }
        String name = injectsFaults ? ScenarioRun.FAULTS : scenario;
        return printReport(
                ScenarioRun.runScenario(
                        name, options, clusterOptions.readClusterFile(), clusterOptions::openLocalCluster),
                output);
    }

    @Command(name = "merge", description = "Combine the --json reports of all clients of one run.")
    int mergeReports(
            @Mixin OutputOptions mergeOutput, @Parameters(paramLabel = "FILE", arity = "1..*") List<Path> files) {
        return printReport(
                BenchReport.mergeReports(
                        files.stream().map(BenchCommand::readReport).toList()),
                mergeOutput);
    }

    private static BenchReport readReport(Path file) {
        try {
            BenchReport report = ApiJson.MAPPER.readValue(file.toFile(), BenchReport.class);
            if (report.formatVersion() != BenchReport.FORMAT_VERSION) {
                throw new ToolException("unknown report format: file=%s, format_version=%d, expected=%d"
                        .formatted(file, report.formatVersion(), BenchReport.FORMAT_VERSION));
            }
            return report;
        } catch (IOException e) {
            throw new ToolException("cannot read the report: file=%s, cause=%s".formatted(file, e.getMessage()), e);
        }
    }

    private static int printReport(BenchReport report, OutputOptions output) {
        output.printResult(report, BenchPrinter::printReport);
        return report.passed() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
