package io.twinsite.tools.cli;

import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.terminal.CommandLines.SiteConverter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --site} mixin of the commands that read or write at one site. */
final class SiteOptions {
    @Option(
            names = "--site",
            paramLabel = "SITE",
            converter = SiteConverter.class,
            description = "The site that answers: east (default) or west.")
    private @Nullable String site;

    String resolveSite(ClusterOptions clusterOptions) {
        return clusterOptions.resolveSite(site);
    }

    ApiClient connectToSiteOrAny(ClusterOptions clusterOptions) {
        return clusterOptions.connectToSiteOrAny(site);
    }

    ApiClient connectToSite(ClusterOptions clusterOptions) {
        return clusterOptions.connectToSite(site);
    }
}
