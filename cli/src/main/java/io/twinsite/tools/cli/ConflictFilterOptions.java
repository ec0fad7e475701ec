package io.twinsite.tools.cli;

import io.twinsite.protocol.http.ConflictFilter;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.terminal.CommandLines.SiteConverter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The mixin that selects conflict records. */
final class ConflictFilterOptions {
    @Mixin
    private final CollectionOptions collection = new CollectionOptions();

    @Option(names = "--key", paramLabel = "KEY", description = "Only this key.")
    private @Nullable String key;

    @Option(names = "--key-prefix", paramLabel = "PREFIX", description = "Only keys with this prefix.")
    private @Nullable String keyPrefix;

    @Option(
            names = "--origin",
            paramLabel = "SITE",
            converter = SiteConverter.class,
            description = "Only losing writes made at this site.")
    private @Nullable String origin;

    @Option(
            names = "--since",
            paramLabel = "TIME",
            description = "Only records detected at or after this RFC 3339 time or age, such as 15m.")
    private @Nullable String since;

    @Option(names = "--until", paramLabel = "TIME", description = "Only records detected before this time or age.")
    private @Nullable String until;

    @Option(
            names = "--site",
            paramLabel = "SITE",
            converter = SiteConverter.class,
            description = "Only this site's log (default: both).")
    private @Nullable String site;

    ConflictFilter toFilter() {
        return new ConflictFilter(
                Objects.toString(collection.findCollection(), null),
                key,
                keyPrefix,
                origin,
                since,
                until,
                /* allSites= */ site == null);
    }

    ApiClient connectToLogs(ClusterOptions clusterOptions) {
        return clusterOptions.connectToSiteOrAny(site);
    }
}
