package io.twinsite.tools.report;

import static io.twinsite.tools.terminal.Quantities.formatCount;
import static io.twinsite.tools.terminal.Terminal.printDiagnostic;
import static io.twinsite.tools.terminal.Terminal.printLine;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinsite.model.Key;
import io.twinsite.protocol.http.ConflictExportLine.Summary;
import io.twinsite.protocol.http.ConflictFeedLine;
import io.twinsite.protocol.http.ConflictJson;
import io.twinsite.protocol.http.ConflictPage;
import io.twinsite.tools.terminal.Quantities;
import java.time.Duration;
import java.util.Base64;

/** Prints conflict records. */
public final class ConflictPrinter {
    private static final int MAX_PREVIEW_LENGTH = 72;

    private ConflictPrinter() {}

    public static void printPage(ConflictPage page) {
        page.conflicts().forEach(ConflictPrinter::printConflict);
        if (page.conflicts().isEmpty()) {
            printLine(
                    page.notes().isEmpty() ? "No conflict records match." : "No matching conflict records were found.");
        }
        page.notes().forEach(note -> printLine("Incomplete: " + note));
        if (page.nextCursor() != null) {
            printLine("More records may follow; repeat the command with --cursor=" + page.nextCursor());
        }
    }

    public static void printConflict(ConflictJson conflict) {

        printLine("%s  lost at %s, detected %s"
                .formatted(
                        Key.formatKey(conflict.key(), conflict.collection()),
                        conflict.lostAt(),
                        conflict.detectedAt()));
        printLine("  loser   " + Versions.formatVersion(conflict.loser().version()));
        printLine("    body  " + describeBody(conflict.loser()));
        printLine("  winner  " + describeWinner(conflict));
        printLine("    body  " + describeBody(conflict.winner()));
        printLine("  reason  " + conflict.reason());
        printLine("  id      " + conflict.id());
    }

    public static void printFeedLine(ConflictFeedLine line) {
        if (line.conflict() != null) {
            printConflict(line.conflict());
        } else if (line.gap() != null) {
            printLine(
                    "Gap in partition %d at %s: %s".formatted(line.partition(), line.site(), describeGap(line.gap())));
        }
    }

    public static void printExportSummary(Summary summary) {
        printDiagnostic("Records exported: %s (bodies discarded: %s, bodies still in transit: %s)"
                .formatted(
                        formatCount(summary.conflictCount()),
                        formatCount(summary.discardedBodyCount()),
                        formatCount(summary.pendingBodyCount())));
        summary.purgedRanges()
                .forEach(range -> printDiagnostic(
                        "Records that %s detected before %s were purged.".formatted(range.site(), range.until())));
        summary.notes().forEach(note -> printDiagnostic("Note: " + note));
    }

    private static String describeGap(String gap) {
        return switch (gap) {
            case "purge" -> "records were purged before they were read";
            case "recovery" -> "a recovery may have lost records; those that remain follow from the start";
            case "upgrade" -> "records from before the upgrade are only in `conflicts list`";
            default -> gap;
        };
    }

    private static String describeWinner(ConflictJson conflict) {
        var version = conflict.winner().version();
        if (version.timestamp() == 0) {
            return "(a delete whose tombstone was purged)";
        }
        var margin = Duration.ofNanos(
                version.timestamp() - conflict.loser().version().timestamp());
        return "%s (%s %s)"
                .formatted(
                        Versions.formatVersion(version),
                        Quantities.formatDuration(margin.abs()),
                        margin.isNegative() ? "earlier" : "later");
    }

    private static String describeBody(ConflictJson.Loser loser) {
        if (loser.deleted()) {
            return "(the losing write was a delete)";
        }
        if (loser.request() != null) {
            return "(none: the edit could not be evaluated; --json shows its request)";
        }
        if (loser.bodyBase64() == null) {
            return loser.bodyPending() ? "(still in transit)" : "(discarded to stay within the backlog's disk budget)";
        }
        return formatPreview(loser.bodyBase64());
    }

    private static String describeBody(ConflictJson.Winner winner) {
        if (winner.bodyBase64() == null) {
            return winner.bodyState() == ConflictJson.BodyState.UNAVAILABLE
                    ? "(unavailable: it was damaged)"
                    : "(not recorded: the conflict predates the upgrade)";
        }
        return Boolean.TRUE.equals(winner.deleted())
                ? "(the winning write was a delete)"
                : formatPreview(winner.bodyBase64());
    }

    private static String formatPreview(String bodyBase64) {
        byte[] body = Base64.getDecoder().decode(bodyBase64);
        String text = new String(body, UTF_8);
        return text.length() <= MAX_PREVIEW_LENGTH
                ? text
                : "%s... (%s)".formatted(text.substring(0, MAX_PREVIEW_LENGTH), Quantities.formatBytes(body.length));
    }
}
