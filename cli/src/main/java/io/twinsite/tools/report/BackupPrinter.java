package io.twinsite.tools.report;

import static io.twinsite.tools.terminal.Quantities.formatBytes;
import static io.twinsite.tools.terminal.Quantities.formatCount;
import static java.util.Objects.requireNonNullElse;

import io.twinsite.tools.backup.BackupSummary;
import io.twinsite.tools.backup.RestoreReport;
import io.twinsite.tools.terminal.Table;
import io.twinsite.tools.terminal.Terminal;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Formats the results of the backup commands. */
public final class BackupPrinter {
    private BackupPrinter() {}

    public static void printBackups(List<BackupSummary> backups) {
        var table = new Table(
                "BACKUP",
                "STATE",
                "SITE",
                "STARTED",
                "FINISHED",
                "DOCUMENTS",
                "DELETES",
                "CONFLICTS",
                "SIZE",
                "REQUIRES");
        for (BackupSummary backup : backups) {
            boolean isFinished = backup.finishedAt() != null;
            table.addRow(
                    backup.id(),
                    backup.state().name().toLowerCase(Locale.ROOT),
                    requireNonNullElse(backup.site(), "-"),
                    requireNonNullElse(backup.startedAt(), "-"),
                    requireNonNullElse(backup.finishedAt(), "-"),
                    isFinished ? formatCount(backup.documentCount()) : "-",
                    backup.requiredIds().isEmpty() ? "-" : formatCount(backup.deletedCount()),
                    isFinished ? formatCount(backup.conflictCount()) : "-",
                    isFinished ? formatBytes(backup.sizeBytes()) : "-",
                    backup.requiredIds().isEmpty()
                            ? "-"
                            : backup.requiredIds().stream().map(String::valueOf).collect(Collectors.joining(",")));
        }
        table.print();
        backups.forEach(backup -> backup.problems()
                .forEach(problem -> Terminal.printLine("Backup %d: %s".formatted(backup.id(), problem))));
    }

    public static String formatPlan(RestoreReport plan) {
        String text = String.join(
                "\n",
                "  create  %s absent or deleted documents%s"
                        .formatted(formatCount(plan.created().count()), formatKeys(plan.created())),
                "  replace %s documents that differ%s"
                        .formatted(formatCount(plan.replaced().count()), formatKeys(plan.replaced())),
                "  keep    %s identical documents, and %s that the backup lacks"
                        .formatted(formatCount(plan.identicalCount()), formatCount(plan.extraCount())));
        return plan.expiredCount() == 0
                ? text
                : text
                        + "\n  ignore  %s documents that have expired since the backup"
                                .formatted(formatCount(plan.expiredCount()));
    }

    /** Returns a colon and the sample's keys, or nothing if it is empty. */
    public static String formatKeys(RestoreReport.KeySample sample) {
        String suffix = sample.count() > sample.firstKeys().size() ? ", ..." : "";
        return sample.count() == 0 ? "" : ": " + Terminal.escapeText(String.join(", ", sample.firstKeys())) + suffix;
    }
}
