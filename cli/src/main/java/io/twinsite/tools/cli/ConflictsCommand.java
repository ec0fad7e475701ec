package io.twinsite.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinsite.files.Directories;
import io.twinsite.protocol.config.Sites;
import io.twinsite.protocol.config.Validation;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ConflictExportLine.Summary;
import io.twinsite.protocol.http.ConflictPage;
import io.twinsite.protocol.http.ConflictRestoreResult;
import io.twinsite.protocol.http.PurgeResult;
import io.twinsite.protocol.http.TimeBound;
import io.twinsite.protocol.http.WriteResult;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.api.ConflictCursors;
import io.twinsite.tools.api.ConflictFollower;
import io.twinsite.tools.api.ConflictQueries;
import io.twinsite.tools.report.ConflictPrinter;
import io.twinsite.tools.report.DocumentPrinter;
import io.twinsite.tools.terminal.CommandLines.SiteConverter;
import io.twinsite.tools.terminal.Terminal;
import java.io.BufferedWriter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "conflicts", description = "List, follow, export, restore or purge the writes that lost a conflict.")
final class ConflictsCommand {
    private static final Duration PURGE_TIMEOUT = Duration.ofHours(1);

    @Mixin
    private final ClusterOptions clusterOptions = new ClusterOptions();

    @Command(name = "list", description = "List losing writes from both sites' logs.")
    void listConflicts(
            @Mixin ConflictFilterOptions filter,
            @Option(
                            names = "--limit",
                            paramLabel = "N",
                            defaultValue = "" + ConflictPage.DEFAULT_LIMIT,
                            description = "Most records to list (default: ${DEFAULT-VALUE}).")
                    int limit,
            @Option(names = "--cursor", paramLabel = "CURSOR", description = "Continue an earlier listing.") @Nullable
                    String cursor,
            @Mixin OutputOptions output) {
        Validation.requireInRange("--limit", limit, 1, ConflictPage.MAX_LIMIT);
        try (var client = filter.connectToLogs(clusterOptions)) {
            ConflictPage page = new ConflictQueries(client, filter.toFilter()).fetchPage(limit, cursor);
            output.printResult(page, ConflictPrinter::printPage);
        }
    }

    @Command(name = "follow", description = "Print losing writes as both sites record them, until interrupted.")
    void followConflicts(
            @Option(
                            names = "--site",
                            paramLabel = "SITE",
                            converter = SiteConverter.class,
                            description = "Only this site's log (default: both).")
                    @Nullable
                    String site,
            @Option(names = "--from-start", description = "Start at the oldest record instead of now.")
                    boolean fromStart,
            @Option(
                            names = "--cursor-file",
                            paramLabel = "FILE",
                            description = "Keep the position in this file, and resume from it if it exists.")
                    @Nullable
                    Path cursorFile,
            @Mixin OutputOptions output)
            throws IOException, InterruptedException {
        var follower = new ConflictFollower(
                clusterOptions::readClusterFile, new ConflictCursors(cursorFile, !fromStart), line -> {
                    if (line.conflict() != null || line.gap() != null) {
                        output.printResult(line, ConflictPrinter::printFeedLine);
                    }
                    if (System.out.checkError()) {
                        throw new IllegalStateException("cannot write to standard output");
                    }
                });
        follower.followSites(site == null ? Sites.NAMES : List.of(site));
    }

    @Command(
            name = "export",
            description =
                    "Write losing writes as JSON Lines, ending with a summary of what is missing. Exits with 1 if records may be missing.")
    void exportConflicts(
            @Mixin ConflictFilterOptions filter,
            @Option(
                            names = {"-o", "--output"},
                            paramLabel = "FILE",
                            description = "New file to write (default: standard output).")
                    @Nullable
                    Path file)
            throws IOException {
        Summary summary;
        try (var client = filter.connectToLogs(clusterOptions);
                Writer writer = openWriter(file)) {
            summary = new ConflictQueries(client, filter.toFilter()).exportRecords(writer);
        }
        if (file != null) {
            // A purge may follow, which makes this file the only copy.
            try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                channel.force(true);
            }
            Directories.syncDirectory(file.toAbsolutePath().resolveSibling(""));
        }
        ConflictPrinter.printExportSummary(summary);
        if (!summary.complete()) {
            throw new ToolException("the export is incomplete");
        }
    }

    @Command(
            name = "restore",
            description = "Write a losing write back as a new conditional write. The record stays in the log.")
    void restoreConflict(
            @Parameters(paramLabel = "ID", description = "The record's ID, from `conflicts list`.") String id,
            @Option(
                            names = "--save-replaced",
                            paramLabel = "FILE",
                            description =
                                    "New file for the replaced document (default: replaced-CAS.json, unless the record keeps it).")
                    @Nullable
                    Path file,
            @Mixin CasOptions cas,
            @Mixin OtherSiteOptions otherSite,
            @Mixin SiteOptions site,
            @Mixin ConfirmationOptions confirmation,
            @Mixin OutputOptions output)
            throws IOException {
        try (var client = site.connectToSite(clusterOptions)) {
            var preview = client.fetchJson(
                    cas.addCondition(otherSite.addParameter(ApiRequest.post(ApiPaths.CONFLICT_RESTORE, id)))
                            .setParameter("dry_run", true),
                    ConflictRestoreResult.class);
            var replaced = ReplacedDocument.fromPreview(preview, file);
            confirmation.confirmAction("This replaces the current document at both sites with the losing write. "
                    + replaced.describeRetention());
            replaced.saveDocument();
            var result = client.fetchJson(
                    replaced.addCondition(otherSite.addParameter(ApiRequest.post(ApiPaths.CONFLICT_RESTORE, id))),
                    ConflictRestoreResult.class);
            output.printResult(
                    result,
                    DocumentPrinter.formatWrite("Restored the write", new WriteResult(result.version(), result.cas())));
        }
    }

    @Command(name = "purge", description = "Permanently remove old records.")
    void purgeConflicts(
            @Option(
                            names = "--until",
                            required = true,
                            paramLabel = "TIME",
                            description = "Remove records detected before this RFC 3339 time or age, such as 30d.")
                    String until,
            @Option(
                            names = "--site",
                            paramLabel = "SITE",
                            converter = SiteConverter.class,
                            description = "Only this site's log (default: both).")
                    @Nullable
                    String site,
            @Mixin ConfirmationOptions confirmation,
            @Mixin OutputOptions output) {
        // An invalid time must fail before the prompt.
        var _ = TimeBound.parse(until);
        try (var client = clusterOptions.connectToSiteOrAny(site)) {
            confirmation.confirmAction(
                    "This permanently removes the conflict records older than %s at %s. They hold the only copy of each losing write; `conflicts export` saves them."
                            .formatted(until, site == null ? "both sites" : site));
            var request = ApiRequest.post(ApiPaths.CONFLICT_PURGE)
                    .setParameter("until", until)
                    .setParameter("scope", site == null ? "all" : "site");
            var result = client.fetchJson(request.setTimeout(PURGE_TIMEOUT), PurgeResult.class);
            output.printResult(result, "Records purged: " + result.purgedCount());
            if (result.retainedCount() > 0) {
                Terminal.printDiagnostic(
                        "Records retained, because their bodies are in transit or a clock step or downtime makes them seem older: "
                                + result.retainedCount());
            }
        }
    }

    /** Unlike {@link System#out}, the writer reports a full disk or a closed pipe. */
    private static Writer openWriter(@Nullable Path file) throws IOException {
        return file == null
                ? new BufferedWriter(new OutputStreamWriter(new FileOutputStream(FileDescriptor.out), UTF_8))
                : Files.newBufferedWriter(file, StandardOpenOption.CREATE_NEW);
    }
}
