package io.twinsite.tools.cli;

import static io.twinsite.tools.terminal.Quantities.formatCount;
import static java.util.Objects.requireNonNull;

import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.backup.BackupDirectory;
import io.twinsite.tools.backup.BackupRestorer;
import io.twinsite.tools.backup.OtherSiteGuard;
import io.twinsite.tools.backup.RestoreReport;
import io.twinsite.tools.load.ContentClient;
import io.twinsite.tools.report.BackupPrinter;
import io.twinsite.tools.terminal.Terminal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description = {
            "Write a backup's documents back as new writes, which replicate to the other site.",
            "Says first what it will create and replace. Deletes nothing. Run it again to resume."
        })
final class RestoreCommand implements Callable<Integer> {
    record Result(int backupId, boolean dryRun, RestoreReport documents) {}

    @Mixin
    private final ClusterOptions clusterOptions = new ClusterOptions();

    @Mixin
    private final SiteOptions siteOptions = new SiteOptions();

    @Mixin
    private final ScanOptions scanOptions = new ScanOptions();

    @Mixin
    private final KeyPrefixOptions keyPrefix = new KeyPrefixOptions();

    @Mixin
    private final OtherSiteOptions otherSite = new OtherSiteOptions();

    @Mixin
    private final ConfirmationOptions confirmation = new ConfirmationOptions();

    @Mixin
    private final OutputOptions output = new OutputOptions();

    @Parameters(paramLabel = "BACKUP_DIRECTORY", description = "The directory given to `backup create`.")
    private @Nullable Path root;

    @Option(
            names = "--backup",
            paramLabel = "ID",
            description = "A number from `backup list` (default: the newest finished backup).")
    private @Nullable Integer backupId;

    @Option(names = "--dry-run", description = "Verify the backup and show what would change, without writing.")
    private boolean isDryRun;

    @Option(names = "--allow-incomplete", description = "Restore a backup that lacks documents.")
    private boolean allowsIncomplete;

    @Override
    public Integer call() throws IOException {
        ClusterFile cluster = clusterOptions.readClusterFile();
        String site = siteOptions.resolveSite(clusterOptions);
        try (var pages = scanOptions.connectToSite(cluster, site)) {
            var restorer = new BackupRestorer(
                    new BackupDirectory(requireNonNull(root)),
                    backupId,
                    scanOptions.createScanner(pages),
                    keyPrefix.getPrefix());
            checkCompleteness(restorer);
            RestoreReport plan = restorer.planRestore();
            String planText = "Restoring backup %d of %s changes both sites. At %s, it will:\n%s"
                    .formatted(restorer.getBackupId(), restorer.getStartTime(), site, BackupPrinter.formatPlan(plan));
            if (isDryRun) {
                output.printResult(
                        new Result(restorer.getBackupId(), true, plan),
                        _ -> planText.lines().forEach(Terminal::printLine));
                Terminal.printDiagnostic("This is a dry run; nothing was written.");
            } else if (plan.created().count() + plan.replaced().count() == 0) {
                reportRestore(restorer.getBackupId(), plan);
            } else {
                confirmation.confirmAction(
                        planText + "\nThe replaced bodies are not kept; `backup create` saves them.");
                restoreDocuments(restorer, cluster, site);
            }
        }
        return ExitCode.OK;
    }

    private void restoreDocuments(BackupRestorer restorer, ClusterFile cluster, String site) {
        try (var contentClient = new ContentClient(cluster, site);
                var apiClient = ApiClient.forSite(cluster, site)) {
            if (otherSite.isIgnored()) {
                reportRestore(restorer.getBackupId(), restorer.restoreDocuments(contentClient::sendWrite));
                return;
            }
            var guard = new OtherSiteGuard(apiClient, site, contentClient::sendWrite);
            RestoreReport report = restorer.restoreDocuments(guard::sendWrite);
            guard.checkWrites();
            reportRestore(restorer.getBackupId(), report);
        }
    }

    private void checkCompleteness(BackupRestorer restorer) {
        List<String> omissions = restorer.listDocumentOmissions();
        if (!omissions.isEmpty()) {
            String problem =
                    "backup %d is incomplete: %s".formatted(restorer.getBackupId(), String.join("; ", omissions));
            if (!allowsIncomplete) {
                throw new ToolException(problem + "; select another with --backup, or pass --allow-incomplete");
            }
            Terminal.printDiagnostic("Warning: " + problem);
        }
    }

    private void reportRestore(int id, RestoreReport report) {
        output.printResult(
                new Result(id, false, report),
                "Created %s documents and replaced %s from backup %d; %s were identical."
                        .formatted(
                                formatCount(report.created().count()),
                                formatCount(report.replaced().count()),
                                id,
                                formatCount(report.identicalCount())));
        if (report.skipped().count() > 0) {
            throw new ToolException(
                    "skipped %s documents that changed during the restore; run it again to replace them%s"
                            .formatted(
                                    formatCount(report.skipped().count()), BackupPrinter.formatKeys(report.skipped())));
        }
    }
}
