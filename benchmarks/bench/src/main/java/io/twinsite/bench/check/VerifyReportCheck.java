package io.twinsite.bench.check;

import io.twinsite.protocol.http.VerifyReport;

/** Checks P5 against the result of {@code verify}. An incomplete one fails the run, but shows no difference. */
public final class VerifyReportCheck {
    private VerifyReportCheck() {}

    public static void checkReport(VerifyReport report, Violations violations) {
        if (report.state() == VerifyReport.State.DIFFERENT) {
            violations.addViolation(
                    ViolationKind.SITES_DIFFER,
                    () -> "verify: difference_count=%d, first=%s"
                            .formatted(
                                    report.differenceCount(),
                                    report.differences().stream().limit(1).toList()));
        } else if (report.state() != VerifyReport.State.IDENTICAL) {
            violations.addViolation(
                    ViolationKind.COMPARISON_INCOMPLETE,
                    () -> "verify did not finish: verified_partition_count=%d, partition_count=%d, notes=%s"
                            .formatted(report.verifiedPartitionCount(), report.partitionCount(), report.notes()));
        }
    }
}
