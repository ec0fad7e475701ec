package io.twinsite.tools.cli;

import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.tools.Polling;
import io.twinsite.tools.migrate.Migration;
import io.twinsite.tools.migrate.MigrationSettings;
import io.twinsite.tools.migrate.MigrationStatus;
import io.twinsite.tools.migrate.MigrationStatus.State;
import io.twinsite.tools.terminal.Quantities;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "migrate",
        description = "Copy a Couchbase bucket through DCP, and follow it until it is safe to switch.")
final class MigrateCommand implements Runnable {
    private static final String PASSWORD_VARIABLE = "TWINSITE_SOURCE_PASSWORD";
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    @Mixin
    private final ClusterOptions clusterOptions = new ClusterOptions();

    @Mixin
    private final SiteOptions siteOptions = new SiteOptions();

    @Mixin
    private final OutputOptions output = new OutputOptions();

    @Parameters(paramLabel = "SOURCE", description = "The source's connection string; couchbases:// selects TLS.")
    private String connectionString = "";

    @Option(
            names = "--source-bucket",
            paramLabel = "NAME",
            description = "The source's bucket (default: the target's name).")
    private @Nullable String bucket;

    @Option(
            names = "--source-username",
            required = true,
            paramLabel = "NAME",
            description = "A user who may read DCP. The password comes from $" + PASSWORD_VARIABLE + ".")
    private String username = "";

    @Option(names = "--source-ca-file", paramLabel = "FILE", description = "Certificate authority of the source.")
    private @Nullable Path caFile;

    @Option(
            names = "--checkpoint",
            paramLabel = "FILE",
            description = "Where to save the position (default: a file under migrations/ in the cluster's directory).")
    private @Nullable Path checkpointFile;

    @Option(
            names = "--quiet-period",
            paramLabel = "DURATION",
            description = "How long the source must be without writes before a switch is safe (default: 5s).")
    private Duration quietPeriod = Duration.ofSeconds(5);

    @Option(names = "--until-safe", description = "Exit once it is safe to switch.")
    private boolean exitsWhenSafe;

    @Option(
            names = "--overwrite",
            description = "Start without a checkpoint although the target has documents. Copies replace older writes.")
    private boolean overwritesTarget;

    @Option(
            names = "--override-purges",
            description =
                    "Copy documents that are older than the target's purged tombstones, which can undo such a delete.")
    private boolean overridesPurges;

    @Option(names = "--accept-rollbacks", description = "Continue although the source has rolled back.")
    private boolean acceptsRollbacks;

    @Override
    public void run() {
        // The client logs every connection, and a stack trace for each attempt to reach a failed node.
        // Its failures arrive as exceptions.
        System.setProperty("org.slf4j.simpleLogger.log.com.couchbase", "off");
        String password = System.getenv(PASSWORD_VARIABLE);
        if (password == null || password.isEmpty()) {
            throw new IllegalArgumentException(
                    "set %s to the password of the source's user".formatted(PASSWORD_VARIABLE));
        }
        if (connectionString.startsWith("couchbases://") != (caFile != null)) {
            throw new IllegalArgumentException("pass --source-ca-file if and only if SOURCE starts with couchbases://");
        }
        ClusterFile cluster = clusterOptions.readClusterFile();
        var source = new MigrationSettings.Source(
                connectionString, bucket == null ? cluster.bucket() : bucket, username, password, caFile);
        Path file = checkpointFile != null
                ? checkpointFile
                : clusterOptions
                        .resolveStateDirectory("migrations")
                        .resolve(URLEncoder.encode(source.bucket(), StandardCharsets.UTF_8) + ".json");
        var settings = new MigrationSettings(
                source,
                siteOptions.resolveSite(clusterOptions),
                file,
                quietPeriod,
                overwritesTarget,
                overridesPurges,
                acceptsRollbacks);
        try (var migration = new Migration(cluster, settings)) {
            migration.startCopying();
            reportProgress(migration);
        }
    }

    private void reportProgress(Migration migration) {
        MigrationStatus previous = null;
        while (true) {
            MigrationStatus status = migration.pollStatus();
            if (previous == null || status.state() != State.SAFE_TO_SWITCH || previous.state() != status.state()) {
                output.printResult(status, formatStatus(status));
            }
            if (exitsWhenSafe && status.state() == State.SAFE_TO_SWITCH) {
                return;
            }
            previous = status;
            Polling.sleep(POLL_INTERVAL);
        }
    }

    private static String formatStatus(MigrationStatus status) {
        return "%s copied, %s skipped, %s remaining, lag %s: %s"
                .formatted(
                        Quantities.formatCount(status.copiedCount()),
                        Quantities.formatCount(status.skippedCount()),
                        status.remainingCount() == null ? "unknown" : Quantities.formatCount(status.remainingCount()),
                        status.lagMillis() == null ? "unknown" : Quantities.formatMillis(status.lagMillis()),
                        status.state().getDescription());
    }
}
