package io.twinsite.tools.cli;

import io.twinsite.protocol.config.Sites;
import io.twinsite.tools.Polling;
import io.twinsite.tools.Share;
import io.twinsite.tools.importer.Importer;
import io.twinsite.tools.importer.ImporterSettings;
import io.twinsite.tools.terminal.CommandLines;
import io.twinsite.tools.terminal.Terminal;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "importer", description = "Follow a site's change feed and stamp each changed document with `_import`.")
final class ImporterCommand implements Runnable {
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(5);

    @Mixin
    private final ClusterOptions clusterOptions = new ClusterOptions();

    @Mixin
    private final OutputOptions output = new OutputOptions();

    @Option(
            names = "--site",
            required = true,
            paramLabel = "SITE",
            converter = CommandLines.SiteConverter.class,
            description = "east or west.")
    private String site = Sites.EAST;

    @Option(names = "--from-now", description = "Skip the documents that changed before the first start.")
    private boolean startsAtEnd;

    @Option(names = "--rewrite-body", description = "Write the unchanged body back together with the metadata.")
    private boolean rewritesBody;

    @Option(
            names = "--delay",
            paramLabel = "DURATION",
            description = "Import a key at most once per this period (default: 1s).")
    private Duration delay = ImporterSettings.DEFAULT_DELAY;

    @Option(
            names = "--importer-count",
            paramLabel = "N",
            description = "The number of importers that share the site's partitions (default: 1).")
    private int importerCount = 1;

    @Option(names = "--importer-index", paramLabel = "I", description = "This importer's index, from 0.")
    private int importerIndex;

    @Option(
            names = "--checkpoint",
            paramLabel = "FILE",
            description = "Where to save the position (default: a file under importers/ in the cluster's directory).")
    private @Nullable Path checkpointFile;

    private boolean hasSaveFailed;

    /** Runs until the process is stopped, saving the checkpoint and printing the counters whenever they have changed. */
    @Override
    public void run() {
        var settings =
                new ImporterSettings(site, new Share(importerIndex, importerCount), startsAtEnd, rewritesBody, delay);
        Path file = checkpointFile != null
                ? checkpointFile
                : clusterOptions
                        .resolveStateDirectory("importers")
                        .resolve("%s-%d-of-%d.json".formatted(site, importerIndex, importerCount));
        try (var importer = new Importer(
                clusterOptions.readClusterFile().rotateNodes(importerIndex, importerCount), settings, file)) {
            Importer.Statistics previous = null;
            while (true) {
                Importer.Statistics current = importer.getStatistics();
                saveCheckpoint(importer, file);
                if (!current.equals(previous)) {
                    output.printResult(
                            current,
                            "%s: %d changes, %d imports, %d failures, %d pending"
                                    .formatted(
                                            site,
                                            current.changeCount(),
                                            current.importCount(),
                                            current.failureCount(),
                                            current.pendingCount()));
                }
                previous = current;
                importer.pollFeedFailure()
                        .ifPresent(reason -> Terminal.printDiagnostic("Resuming the change feed: " + reason));
                Polling.sleep(REPORT_INTERVAL);
            }
        }
    }

    // An old checkpoint only makes a restart repeat more changes, so the imports continue.
    private void saveCheckpoint(Importer importer, Path file) {
        try {
            importer.saveCheckpoint();
            hasSaveFailed = false;
        } catch (IOException e) {
            if (!hasSaveFailed) {
                Terminal.printDiagnostic("Cannot save the checkpoint; pass a writable --checkpoint: file=%s, cause=%s"
                        .formatted(file, e));
            }
            hasSaveFailed = true;
        }
    }
}
