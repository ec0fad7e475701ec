package io.twinsite.tools.cli;

import io.twinsite.protocol.config.Sites;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ClockAcceptance;
import io.twinsite.protocol.http.ClockSummary;
import io.twinsite.protocol.http.ClusterStatus;
import io.twinsite.protocol.http.RecoveryProgress;
import io.twinsite.protocol.http.ReplicationControlResult;
import io.twinsite.protocol.http.SiteStatus;
import io.twinsite.tools.Polling;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.terminal.CommandLines.SiteConverter;
import io.twinsite.tools.terminal.ProgressBar;
import io.twinsite.tools.terminal.Quantities;
import io.twinsite.tools.terminal.Terminal;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "site", description = "Recover a whole site, or let it continue without the other.")
final class SiteCommand {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    @Mixin
    private final ClusterOptions clusterOptions = new ClusterOptions();

    @Command(name = "rebuild", description = "Make a site's documents a copy of the other site's, and wait for that.")
    void rebuildSite(
            @Parameters(paramLabel = "SITE", converter = SiteConverter.class, description = "The site to overwrite.")
                    String site,
            @Mixin ConfirmationOptions confirmation,
            @Mixin OutputOptions output) {
        try (ApiClient client = connectToSite(site)) {
            printConsequences(site, fetchStatus(client));
            confirmation.confirmAction("Each partition of %s refuses requests until it is rebuilt.".formatted(site));
            if (readProgress(client).unreachableCount() == 0) {
                waitForMerges(client, "partitions finished an earlier merge");
            }
            client.fetchJson(
                    ApiRequest.post(ApiPaths.SITE_REBUILD).setParameter("site", site), ReplicationControlResult.class);
            Terminal.printDiagnostic("The rebuild has started, and continues if this command is interrupted.");
            RecoveryProgress progress = waitForMerges(client, "partitions rebuilt");
            output.printResult(
                    progress,
                    "Rebuilt %s from %s. Check it with `twinsite verify`.".formatted(site, Sites.getPeer(site)));
        }
    }

    @Command(
            name = "serve-empty",
            description = "Make partitions that started empty serve without the other site's documents.")
    void serveEmpty(
            @Parameters(
                            paramLabel = "SITE",
                            converter = SiteConverter.class,
                            description = "The site that started empty.")
                    String site,
            @Mixin ConfirmationOptions confirmation,
            @Mixin OutputOptions output) {
        try (ApiClient client = connectToSite(site)) {
            ClusterStatus status = fetchStatus(client);
            String peer = Sites.getPeer(site);
            SiteStatus siteStatus = status.getSite(site);
            if (siteStatus.replication().complete() && siteStatus.waitingPartitionCount() == 0) {
                output.printResult(
                        new ReplicationControlResult(site, siteStatus.partitionCount()),
                        "No partition of %s waits for %s.".formatted(site, peer));
                return;
            }
            boolean isCountKnown = siteStatus.replication().complete()
                    || siteStatus.waitingPartitionCount() == siteStatus.partitionCount();
            Terminal.printDiagnostic("%s partitions of %s wait for %s, which %s."
                    .formatted(
                            isCountKnown ? siteStatus.waitingPartitionCount() : "An unknown number of",
                            site,
                            peer,
                            status.getSite(peer).reachable()
                                    ? "answers, so they may soon serve without this command"
                                    : "does not answer"));
            confirmation.confirmAction(
                    ("Until the sites have merged, %s reports documents that only %s holds as absent, and accepts inserts of them."
                                    + " The merge keeps the newer version, and records the other as a conflict."
                                    + " If an added node of %s still has its data, connect it first, or its unreplicated writes can be lost.")
                            .formatted(site, peer, site));
            var result = client.fetchJson(
                    ApiRequest.post(ApiPaths.SITE_SERVE_EMPTY).setParameter("site", site),
                    ReplicationControlResult.class);
            output.printResult(result, "No partition of %s waits for %s any longer.".formatted(site, peer));
        }
    }

    @Command(
            name = "accept-time",
            description = "Make a site follow a large step of its clocks without the other site's agreement.")
    void acceptTime(
            @Parameters(
                            paramLabel = "SITE",
                            converter = SiteConverter.class,
                            description = "The site whose clocks are right.")
                    String site,
            @Mixin ConfirmationOptions confirmation,
            @Mixin OutputOptions output) {
        try (ApiClient client = connectToSite(site)) {
            ClockSummary clocks = fetchStatus(client).getSite(site).clocks();
            Long stepMillis = clocks.stepMillis();
            if (stepMillis == null) {
                throw new ToolException("no majority of the site's clocks is known to agree: site=" + site);
            }
            confirmation.confirmAction(
                    "The time of %s will move %s. If its clocks are wrong, older writes will beat newer ones."
                            .formatted(site, describeStep(stepMillis)));
            var result = client.fetchJson(
                    ApiRequest.post(ApiPaths.SITE_ACCEPT_TIME).setParameter("site", site), ClockAcceptance.class);
            output.printResult(result, "The time of %s moved %s.".formatted(site, describeStep(result.stepMillis())));
        }
    }

    private static String describeStep(long stepMillis) {
        return (stepMillis < 0 ? "back by " : "forward by ") + Quantities.formatMillis(Math.abs(stepMillis));
    }

    private static ClusterStatus fetchStatus(ApiClient client) {
        return client.fetchJson(ApiRequest.get(ApiPaths.STATUS), ClusterStatus.class);
    }

    private ApiClient connectToSite(String site) {
        return clusterOptions.connectToSite(clusterOptions.hasUrl() ? null : site);
    }

    private static void printConsequences(String site, ClusterStatus status) {
        String peer = Sites.getPeer(site);
        for (SiteStatus siteStatus : status.sites()) {
            if (!siteStatus.reachable()) {
                throw new ToolException("a rebuild needs both sites: unreachable_site=" + siteStatus.name());
            }
            Terminal.printDiagnostic("%s holds %s documents, and %s writes that are not yet replicated."
                    .formatted(
                            siteStatus.name(),
                            Quantities.formatCount(siteStatus.documentCount()),
                            Quantities.formatCount(siteStatus.replication().backlogCount())));
        }
        Terminal.printDiagnostic(
                "%s first sends those writes, and keeps its conflict log. Any other document or version that %s lacks will be lost."
                        .formatted(site, peer));
    }

    private static RecoveryProgress waitForMerges(ApiClient client, String label) {
        try (var progressBar = new ProgressBar()) {
            RecoveryProgress progress = readProgress(client);
            while (progress.countUnfinishedPartitions() > 0) {
                int finishedCount = progress.partitionCount() - progress.countUnfinishedPartitions();
                progressBar.updateProgress(finishedCount, progress.partitionCount(), () -> finishedCount + " " + label);
                Polling.sleep(POLL_INTERVAL);
                progress = readProgress(client);
            }
            return progress;
        }
    }

    private static RecoveryProgress readProgress(ApiClient client) {
        return client.fetchJson(ApiRequest.get(ApiPaths.SITE_RECOVERY), RecoveryProgress.class);
    }
}
