package io.twinsite.tools.cli;

import io.twinsite.protocol.config.Bandwidth;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ReplicationControlResult;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.terminal.CommandLines.SiteConverter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

@Command(name = "replication", description = "Pause, resume, limit or rewind the streams between the sites.")
final class ReplicationCommand {
    @Mixin
    private final ClusterOptions clusterOptions = new ClusterOptions();

    @Option(
            names = "--from",
            paramLabel = "SITE",
            converter = SiteConverter.class,
            scope = ScopeType.INHERIT,
            description = "Affect only the streams that leave this site. Default: both sites, or the site of --url.")
    private @Nullable String sourceSite;

    @Command(name = "pause", description = "Stop sending until `resume`. Local writes continue and build a backlog.")
    void pauseStreams(@Mixin OutputOptions output) {
        sendCommand(ApiRequest.post(ApiPaths.REPLICATION_PAUSE), "paused", output);
    }

    @Command(name = "resume", description = "End a pause.")
    void resumeStreams(@Mixin OutputOptions output) {
        sendCommand(ApiRequest.post(ApiPaths.REPLICATION_RESUME), "resumed", output);
    }

    @Command(name = "limit", description = "Cap the bandwidth that a site's streams use together.")
    void limitBandwidth(
            @Parameters(paramLabel = "RATE", description = "A rate such as 100Mbit, or none.") String rate,
            @Mixin OutputOptions output) {
        String outcome =
                rate.equals(ReplicationControlResult.NO_LIMIT) ? "unlimited" : "limited to " + Bandwidth.parse(rate);
        sendCommand(ApiRequest.post(ApiPaths.REPLICATION_LIMIT).setParameter("bandwidth", rate), outcome, output);
    }

    @Command(
            name = "rewind",
            description = "Send again everything that the source still holds. Duplicates have no effect.")
    void rewindStreams(@Mixin OutputOptions output) {
        sendCommand(ApiRequest.post(ApiPaths.REPLICATION_REWIND), "rewound", output);
    }

    private void sendCommand(ApiRequest request, String outcome, OutputOptions output) {
        clusterOptions.visitSiteOrBoth(sourceSite, client -> {
            var result = client.fetchJson(request, ReplicationControlResult.class);
            output.printResult(result, "Replication from %s is %s.".formatted(result.site(), outcome));
        });
    }
}
