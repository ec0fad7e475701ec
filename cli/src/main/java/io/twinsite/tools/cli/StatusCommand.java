package io.twinsite.tools.cli;

import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ClusterStatus;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.report.StatusPrinter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Show health, replication lag, backlog, deferred writes and conflicts.")
final class StatusCommand implements Callable<Integer> {
    @Mixin
    private final ClusterOptions clusterOptions = new ClusterOptions();

    @Mixin
    private final OutputOptions output = new OutputOptions();

    @Mixin
    private final SiteOptions site = new SiteOptions();

    @Option(names = "--check", description = "Exit with 1 if there is an alert.")
    private boolean check;

    @Override
    public Integer call() {
        try (var client = site.connectToSiteOrAny(clusterOptions)) {
            var status = client.fetchJson(ApiRequest.get(ApiPaths.STATUS), ClusterStatus.class);
            output.printResult(status, StatusPrinter::printStatus);
            return check && !status.healthy() ? ExitCode.SOFTWARE : ExitCode.OK;
        }
    }
}
