package io.twinsite.bench.demo;

import io.twinsite.bench.check.CheckReport;
import io.twinsite.bench.check.ViolationKind;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Words the result of a demo. A shortage of CPUs can explain a failure, and never turns it into a pass. */
public final class DemoVerdict {
    /** At this ratio, waiting for a CPU doubles the duration of every computation. */
    private static final double STARVED_WAIT_RATIO = 1;

    private static final Set<String> TIME_LIMIT_LABELS = Stream.of(
                    ViolationKind.LATE_DEFERRED_WRITE,
                    ViolationKind.UNCONFIRMED_DEFERRED_WRITE,
                    ViolationKind.SLOW_CONVERGENCE,
                    ViolationKind.COMPARISON_INCOMPLETE)
            .map(ViolationKind::getLabel)
            .collect(Collectors.toUnmodifiableSet());

    private DemoVerdict() {}

    /** {@code waitRatio} is the result of {@link CpuWaitMonitor#getWaitRatio}. */
    public static String describeReport(CheckReport report, double waitRatio) {
        if (report.isPassed()) {
            return "PASSED: all replicas are identical, and every losing write is recorded exactly once.";
        }
        return describeStarvation(waitRatio)
                .filter(_ ->
                        TIME_LIMIT_LABELS.containsAll(report.violationCounts().keySet()))
                .map(cause -> "FAILED: only time limits were missed; the check found no lost or wrong data.\n" + cause)
                .orElse("FAILED: see the violations above.");
    }

    /** Returns nothing if the nodes had enough CPU time. */
    public static Optional<String> describeStarvation(double waitRatio) {
        return waitRatio < STARVED_WAIT_RATIO
                ? Optional.empty()
                : Optional.of(String.format(
                        Locale.ROOT,
                        "This machine is short of CPUs: the nodes waited for one %.1f times as long as they ran."
                                + " Stop other programs, or pass a lower --rate and --partitions.",
                        waitRatio));
    }
}
