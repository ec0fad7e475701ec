package io.twinsite.tools.report;

import static io.twinsite.tools.terminal.Terminal.printLine;

import io.twinsite.model.Key;
import io.twinsite.protocol.http.Explanation;
import io.twinsite.protocol.http.Explanation.SiteView;
import io.twinsite.protocol.http.MetadataJson;
import io.twinsite.protocol.http.WriteResult;
import io.twinsite.tools.terminal.Quantities;
import io.twinsite.tools.terminal.Terminal;

/** Prints the state of one document. */
public final class DocumentPrinter {
    private DocumentPrinter() {}

    public static String formatWrite(String action, WriteResult result) {
        return "%s: version %s, CAS %d".formatted(action, Versions.formatVersion(result.version()), result.cas());
    }

    public static void printExplanation(Explanation explanation) {
        printLine("%s (partition %d): %s"
                .formatted(
                        Key.formatKey(explanation.key(), explanation.collection()),
                        explanation.partition(),
                        explanation.summary()));
        explanation.sites().forEach(DocumentPrinter::printSite);
        printLine("");
        String emptyText = explanation.notes().isEmpty() ? "none" : "unknown";
        printLine(
                explanation.conflicts().isEmpty()
                        ? "Conflict records: " + emptyText
                        : "Conflict records, newest first:");
        explanation.conflicts().forEach(ConflictPrinter::printConflict);
        explanation.notes().forEach(note -> printLine("Incomplete: " + note));
    }

    private static void printSite(SiteView view) {
        MetadataJson metadata = view.metadata();
        printLine("");
        printLine("%s (leader %s)".formatted(view.site(), view.leader()));
        if (metadata == null) {
            printField("state", "no document");
        } else {
            printField("state", metadata.deleted() ? "deleted" : "present");
            if (metadata.expiresAt() != null) {
                printField(metadata.deleted() ? "expired at" : "expires at", metadata.expiresAt());
            }
            printField("version", Versions.formatVersion(metadata.version()));
            printField("vector", Versions.formatVector(metadata.vector()));
            printField("cas", metadata.locked() ? "hidden while locked" : metadata.cas());
            printField("attributes", Terminal.formatJson(metadata.attributes()));
        }
        long lockMillis = view.lockRemainingMillis();
        printField("lock", lockMillis == 0 ? "none" : "held, expires in " + Quantities.formatMillis(lockMillis));
        printField("queued writes", Quantities.formatCount(view.queuedWriteCount()));
    }

    private static void printField(String name, String value) {
        printLine("  %-14s %s".formatted(name, value));
    }
}
