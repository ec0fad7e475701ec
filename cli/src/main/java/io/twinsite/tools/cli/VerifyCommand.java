package io.twinsite.tools.cli;

import io.twinsite.protocol.http.VerifyReport;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.report.Verification;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "verify", description = "Compare every replica at both sites; exit with 0 only if all are identical.")
final class VerifyCommand implements Callable<Integer> {
    @Mixin
    private final ClusterOptions clusterOptions = new ClusterOptions();

    @Mixin
    private final OutputOptions output = new OutputOptions();

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            description = "Time limit for replication to drain (default: 60s).")
    private Duration timeout = Duration.ofMinutes(1);

    @Option(names = "--live", description = "Compare while clients write, without waiting for replication to drain.")
    private boolean live;

    @Option(names = "--rate", paramLabel = "N", description = "Limit the scan to N documents per second.")
    private @Nullable Long rate;

    @Override
    public Integer call() {
        ApiRequest request = Verification.createRequest(timeout).setParameter("live", live);
        if (rate != null) {
            request.setParameter("rate", rate);
        }
        try (var client = clusterOptions.connectToCluster()) {
            VerifyReport report = Verification.fetchReport(client, request);
            output.printResult(report, Verification::printReport);
            return report.state() == VerifyReport.State.IDENTICAL ? ExitCode.OK : ExitCode.SOFTWARE;
        }
    }
}
