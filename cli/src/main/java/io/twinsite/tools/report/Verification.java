package io.twinsite.tools.report;

import static io.twinsite.tools.terminal.Quantities.formatCount;
import static io.twinsite.tools.terminal.Quantities.formatMillis;
import static io.twinsite.tools.terminal.Terminal.printLine;

import io.twinsite.model.Key;
import io.twinsite.protocol.config.Durations;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.VerifyReport;
import io.twinsite.protocol.http.VerifyReport.Difference;
import io.twinsite.protocol.http.VerifyReport.ReplicaView;
import io.twinsite.protocol.http.VerifyReport.State;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.terminal.ProgressBar;
import java.time.Duration;

/** Shows the progress and the result of a comparison of all replicas, which a node carries out. */
public final class Verification {
    private static final int PERCENT = 100;

    private Verification() {}

    public static ApiRequest createRequest(Duration drainTimeout) {
        return ApiRequest.post(ApiPaths.VERIFY).setParameter("timeout", Durations.format(drainTimeout));
    }

    /** Returns the final report, showing a progress bar until then. */
    public static VerifyReport fetchReport(ApiClient client, ApiRequest request) {
        try (var progressBar = new ProgressBar()) {
            return client.streamJsonLines(request, VerifyReport.class, report -> showProgress(progressBar, report))
                    .orElseThrow(() -> new ToolException("the verification ended without a report"));
        }
    }

    public static void printReport(VerifyReport report) {
        String result = switch (report.state()) {
            case IDENTICAL -> "Identical";
            case DIFFERENT -> "DIFFERENT";
            case INCOMPLETE, DRAINING, COMPARING -> "INCOMPLETE";
        };
        printLine("%s: compared %s keys on %s replicas of %d/%d partitions in %s."
                .formatted(
                        result,
                        formatCount(report.documentCount()),
                        formatCount(report.replicaCount()),
                        report.verifiedPartitionCount(),
                        report.partitionCount(),
                        formatMillis(report.elapsedMillis())));
        report.notes().forEach(note -> printLine("  " + note));
        if (report.differenceCount() > 0) {
            printLine("Differing keys (%d of %s):"
                    .formatted(report.differences().size(), formatCount(report.differenceCount())));
        }
        for (Difference difference : report.differences()) {
            printLine("%s (partition %d)"
                    .formatted(Key.formatKey(difference.key(), difference.collection()), difference.partition()));
            difference
                    .replicas()
                    .forEach(replica -> printLine("  " + replica.node() + "  " + describeReplica(replica)));
        }
    }

    private static void showProgress(ProgressBar progressBar, VerifyReport report) {
        if (report.state() == State.DRAINING) {
            Long backlogCount = report.backlogCount();
            progressBar.updateProgress(
                    0,
                    0,
                    () -> "Waiting for replication; backlog: "
                            + (backlogCount == null ? "unknown" : formatCount(backlogCount)));
        } else {
            progressBar.updateProgress(
                    (int) (PERCENT * report.scannedFraction()),
                    PERCENT,
                    () -> formatCount(report.documentCount()) + " keys compared");
        }
    }

    private static String describeReplica(ReplicaView replica) {
        if (replica.version() == null || replica.vector() == null) {
            return "no document";
        }
        return "%s, version %s, vector %s, digest %s"
                .formatted(
                        replica.deleted() ? "deleted" : "present",
                        Versions.formatVersion(replica.version()),
                        Versions.formatVector(replica.vector()),
                        replica.digest());
    }
}
