package io.twinsite.tools.cli;

import static io.twinsite.tools.terminal.Quantities.formatCount;
import static java.util.Objects.requireNonNull;

import io.twinsite.model.Limits;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiException;
import io.twinsite.tools.api.CollectionClient;
import io.twinsite.tools.backup.BackupDirectory;
import io.twinsite.tools.backup.BackupRestorer;
import io.twinsite.tools.backup.ConflictRestorer;
import io.twinsite.tools.backup.OtherSiteGuard;
import io.twinsite.tools.backup.RestoreReport;
import io.twinsite.tools.load.ContentClient;
import io.twinsite.tools.report.BackupPrinter;
import io.twinsite.tools.scan.SiteScanner;
import io.twinsite.tools.terminal.Terminal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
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
            "Also puts back the backup's conflict records that a site has lost.",
            "Says first what it will create and replace. Deletes nothing. Run it again to resume."
        })
final class RestoreCommand implements Callable<Integer> {
    record Result(int backupId, boolean dryRun, RestoreReport documents, long conflictCount) {}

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

    @Option(names = "--conflicts-only", description = "Put back lost conflict records, and change no document.")
    private boolean restoresOnlyConflicts;

    @Override
    public Integer call() throws IOException {
        ClusterFile cluster = clusterOptions.readClusterFile();
        String site = siteOptions.resolveSite(clusterOptions);
        try (var pages = scanOptions.connectToSite(cluster, site);
                var apiClient = ApiClient.forSite(cluster, site)) {
            SiteScanner scanner = scanOptions.createScanner(pages);
            var restorer = new BackupRestorer(
                    new BackupDirectory(requireNonNull(root)), backupId, scanner, keyPrefix.getPrefix());
            RestoreReport report = RestoreReport.EMPTY;
            if (!restoresOnlyConflicts) {
                checkCompleteness(restorer);
                report = restorer.planRestore();
            }
            ConflictRestorer conflicts = restorer.createConflictRestorer(apiClient);
            if (scanner.getShare().index() == 0) {
                planConflicts(conflicts);
            }
            reviewUncertainConflicts(conflicts);
            String planText = formatPlan(restorer, site, report, conflicts.getMissingCount());
            if (isDryRun) {
                output.printResult(
                        new Result(restorer.getBackupId(), true, report, conflicts.getMissingCount()),
                        _ -> planText.lines().forEach(Terminal::printLine));
                Terminal.printDiagnostic(
                        "This is a dry run; nothing was written. The plan omits writes that have not arrived from the other site.");
                return ExitCode.OK;
            }
            boolean hasWrites = report.created().count() + report.replaced().count() > 0;
            if (hasWrites) {
                confirmation.confirmAction(
                        planText + "\nThe replaced bodies are not kept; `backup create` saves them.");
            }
            if (!restoresOnlyConflicts) {
                restorer.restoreCollections(new CollectionClient(apiClient));
            }
            // A plan is also empty while the mistake is still in the other site's backlog.
            if (hasWrites || !(restoresOnlyConflicts || otherSite.isIgnored())) {
                report = restoreDocuments(restorer, apiClient, cluster, site);
            }
            reportRestore(restorer.getBackupId(), report, restoreConflicts(conflicts));
        }
        return ExitCode.OK;
    }

    private String formatPlan(BackupRestorer restorer, String site, RestoreReport plan, long conflictCount) {
        return "Restoring backup %d of %s changes both sites. At %s, it will:%s\n  add     %s lost conflict records"
                .formatted(
                        restorer.getBackupId(),
                        restorer.getStartTime(),
                        site,
                        restoresOnlyConflicts ? "" : "\n" + BackupPrinter.formatPlan(plan),
                        formatCount(conflictCount));
    }

    private RestoreReport restoreDocuments(
            BackupRestorer restorer, ApiClient apiClient, ClusterFile cluster, String site) {
        try (var contentClient = new ContentClient(cluster, site)) {
            if (otherSite.isIgnored()) {
                return restorer.restoreDocuments(contentClient::sendWrite);
            }
            var guard = new OtherSiteGuard(apiClient, site, contentClient::sendWrite);
            RestoreReport report = restorer.restoreDocuments(guard::sendWrite);
            guard.checkWrites();
            return report;
        }
    }

    private void planConflicts(ConflictRestorer conflicts) throws IOException {
        try {
            if (conflicts.planRestore()) {
                return;
            }
        } catch (ToolException e) {
            skipConflicts(String.valueOf(e.getMessage()));
            return;
        }
        skipConflicts("a leader of one of the sites is unreachable");
    }

    private void reviewUncertainConflicts(ConflictRestorer conflicts) {
        if (conflicts.getUncertainCount() == 0) {
            return;
        }
        String problem = "%s missing conflict records precede a purge, which may have removed them"
                .formatted(formatCount(conflicts.getUncertainCount()));
        if (!restoresOnlyConflicts) {
            conflicts.omitUncertainRecords();
            Terminal.printDiagnostic(problem + "; only --conflicts-only puts them back.");
        } else if (isDryRun) {
            Terminal.printDiagnostic(problem + ".");
        } else {
            confirmation.confirmAction(problem + ". They will be put back too.");
        }
    }

    /** Returns the number of records that it put back. */
    private long restoreConflicts(ConflictRestorer conflicts) throws IOException {
        try {
            return conflicts.restoreRecords();
        } catch (ApiException e) {
            // The role may only write documents, or the cluster's upgrade is not complete.
            if (!EnumSet.of(ProblemCode.FORBIDDEN, ProblemCode.METHOD_NOT_ALLOWED, ProblemCode.INVALID_STATE)
                    .contains(e.getCode())) {
                throw new ToolException(
                        "conflict records are missing; run it again with --conflicts-only: " + e.getMessage());
            }
            skipConflicts(String.valueOf(e.getMessage()));
            return 0;
        }
    }

    // The documents do not depend on the other site, an admin or an intact conflict file.
    private void skipConflicts(String cause) {
        if (restoresOnlyConflicts) {
            throw new ToolException("cannot put back conflict records: " + cause);
        }
        Terminal.printDiagnostic(
                "Warning: no conflict record is put back; do that later with --conflicts-only: " + cause);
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

    private void reportRestore(int id, RestoreReport report, long conflictCount) {
        String documentText = "Created %s documents and replaced %s from backup %d; %s were identical."
                .formatted(
                        formatCount(report.created().count()),
                        formatCount(report.replaced().count()),
                        id,
                        formatCount(report.identicalCount()));
        String conflictText = "Put back %s conflict records.".formatted(formatCount(conflictCount));
        output.printResult(
                new Result(id, false, report, conflictCount),
                restoresOnlyConflicts ? conflictText : documentText + (conflictCount == 0 ? "" : " " + conflictText));
        var problems = new ArrayList<String>();
        if (report.skipped().count() > 0) {
            problems.add("skipped %s documents that changed during the restore; run it again to replace them%s"
                    .formatted(formatCount(report.skipped().count()), BackupPrinter.formatKeys(report.skipped())));
        }
        if (report.oversized().count() > 0) {
            problems.add(("skipped %s documents whose attributes would exceed %d bytes together with the local ones;"
                            + " remove those, or restore at the other site%s")
                    .formatted(
                            formatCount(report.oversized().count()),
                            Limits.MAX_ATTRIBUTE_BYTES,
                            BackupPrinter.formatKeys(report.oversized())));
        }
        if (!problems.isEmpty()) {
            throw new ToolException(String.join("; ", problems));
        }
    }
}
