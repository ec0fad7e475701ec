package io.twinsite.tools.cli;

import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The global options that locate a cluster; valid before or after a subcommand. {@link ClusterOptions} resolves them. */
final class ClusterLocation {
    @Option(
            names = "--directory",
            paramLabel = "DIR",
            scope = ScopeType.INHERIT,
            description = "Directory that holds cluster.json (default: $TWINSITE_DIRECTORY or .twinsite).")
    @Nullable
    Path directory;

    @Option(
            names = "--url",
            paramLabel = "URL",
            scope = ScopeType.INHERIT,
            description =
                    "HTTP URL of a node. The password comes from $TWINSITE_PASSWORD, and the user from $TWINSITE_USERNAME (default: admin).")
    @Nullable
    URI url;

    @Option(
            names = "--ca-file",
            paramLabel = "FILE",
            scope = ScopeType.INHERIT,
            description = "Certificate authority to trust with --url.")
    @Nullable
    Path caFile;
}
