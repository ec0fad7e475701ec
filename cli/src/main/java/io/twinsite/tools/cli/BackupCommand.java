package io.twinsite.tools.cli;

import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.http.ConflictFilter;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ConflictQueries;
import io.twinsite.tools.backup.BackupCreator;
import io.twinsite.tools.backup.BackupDirectory;
import io.twinsite.tools.backup.BackupSummary;
import io.twinsite.tools.report.BackupPrinter;
import io.twinsite.tools.terminal.Terminal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "backup", description = "Create, list and restore online backups.", subcommands = RestoreCommand.class)
final class BackupCommand {
    record BackupList(List<BackupSummary> backups) {}

    @Mixin
    private final ClusterOptions clusterOptions = new ClusterOptions();

    @Command(
            name = "create",
            description = {
                "Copy one site's documents and both sites' conflict logs. Exits with 0 only if the backup is complete.",
                "Stores only the changes since the directory's last backup, and resumes an interrupted one."
            })
    void createBackup(
            @Parameters(paramLabel = "BACKUP_DIRECTORY", description = "Created if it does not exist.") Path root,
            @Option(names = "--full", description = "Copy every document, so that no earlier backup is needed.")
                    boolean isFull,
            @Mixin SiteOptions siteOptions,
            @Mixin ScanOptions scanOptions,
            @Mixin OutputOptions output)
            throws IOException {
        var directory = new BackupDirectory(root);
        ClusterFile cluster = clusterOptions.readClusterFile();
        String site = siteOptions.resolveSite(clusterOptions);
        int id;
        try (var pages = scanOptions.connectToSite(cluster, site);
                var client = ApiClient.forSite(cluster, site)) {
            var conflicts = new ConflictQueries(
                    client, new ConflictFilter(null, null, null, null, null, null, /* allSites= */ true));
            id = new BackupCreator(directory, scanOptions.createScanner(pages), site, writer -> {
                        Terminal.printDiagnostic("Copied the documents. Copying the conflict logs.");
                        return conflicts.exportRecords(writer);
                    })
                    .createBackup(isFull);
        }
        var summary = BackupSummary.inspectBackup(directory, id, /* verifiesChecksums= */ false);
        output.printResult(summary, _ -> BackupPrinter.printBackups(List.of(summary)));
        if (summary.state() == BackupSummary.State.UNFINISHED) {
            Terminal.printDiagnostic(
                    "This share is copied. The last share to end will finish backup %d.".formatted(id));
        } else if (summary.state() != BackupSummary.State.COMPLETE) {
            throw new ToolException("the backup is incomplete: backup=" + id);
        }
    }

    @Command(
            name = "list",
            description = "List a directory's backups. Needs no cluster. Exits with 1 if one is damaged.")
    void listBackups(
            @Parameters(paramLabel = "BACKUP_DIRECTORY", description = "The directory given to `backup create`.")
                    Path root,
            @Option(names = "--verify", description = "Read every file and compare its checksum, not only its size.")
                    boolean verifiesChecksums,
            @Mixin OutputOptions output)
            throws IOException {
        var directory = new BackupDirectory(root);
        List<BackupSummary> backups = directory.listIds().stream()
                .map(id -> BackupSummary.inspectBackup(directory, id, verifiesChecksums))
                .toList();
        output.printResult(new BackupList(backups), _ -> BackupPrinter.printBackups(backups));
        if (backups.stream().anyMatch(backup -> backup.state() == BackupSummary.State.DAMAGED)) {
            throw new ToolException("a backup is damaged: directory=" + root);
        }
    }
}
