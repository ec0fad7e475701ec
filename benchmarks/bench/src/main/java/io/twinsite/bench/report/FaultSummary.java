package io.twinsite.bench.report;

import io.twinsite.protocol.http.Alert;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The effect of a node fault. Times that derive from the status are up to {@link Timeline#RESOLUTION} too long, and null
 * if the event was not observed.
 *
 * @param normal the operations before the fault, except in the last second, whose writes may still be in flight
 * @param onset those of the fault's first {@link Timeline#SETTLE_SECONDS}
 * @param settled those of the rest of the fault
 * @param recovery those after its end
 * @param handoverMillis from the start of the fault until the node's peers led all of the site's partitions
 * @param returnMillis from the end of the fault until the node led 90% of its earlier count
 * @param alertMillis from the start of the fault until {@code alert} named the node
 */
public record FaultSummary(
        WindowReport normal,
        WindowReport onset,
        WindowReport settled,
        WindowReport recovery,
        @Nullable Long handoverMillis,
        @Nullable Long returnMillis,
        @Nullable Long alertMillis,
        @Nullable Alert alert) {
    private static final double MIN_RETURNED_FRACTION = 0.9;

    public static FaultSummary fromTimeline(Timeline timeline, Timeline.FaultPeriod fault) {
        String node = fault.node();
        long startMillis = TimeUnit.SECONDS.toMillis(fault.startSecond());
        long endMillis = TimeUnit.SECONDS.toMillis(fault.endSecond());
        Optional<StatusSample> baseline =
                streamSamples(timeline, 0, startMillis).findFirst();
        Optional<StatusSample> handover = baseline.flatMap(initial -> streamSamples(timeline, startMillis, endMillis)
                .filter(sample -> sample.sumPeerLeaderCounts(node)
                        >= initial.sumPeerLeaderCounts(node) + initial.getLeaderCount(node))
                .findFirst());
        Optional<StatusSample> returned = baseline.flatMap(initial -> streamSamples(timeline, endMillis, Long.MAX_VALUE)
                .filter(sample -> sample.getLeaderCount(node) >= MIN_RETURNED_FRACTION * initial.getLeaderCount(node))
                .findFirst());
        Optional<StatusSample> alerted = streamSamples(timeline, startMillis, endMillis)
                .filter(sample -> sample.findAlert(node).isPresent())
                .findFirst();
        int settledSecond = Math.min(fault.startSecond() + Timeline.SETTLE_SECONDS, fault.endSecond());
        return new FaultSummary(
                timeline.mergeSeconds(0, fault.startSecond() - 1),
                timeline.mergeSeconds(fault.startSecond() - 1, settledSecond),
                timeline.mergeSeconds(settledSecond, fault.endSecond()),
                timeline.mergeSeconds(fault.endSecond(), timeline.seconds().size()),
                computeDelayMillis(handover, startMillis),
                computeDelayMillis(returned, endMillis),
                computeDelayMillis(alerted, startMillis),
                alerted.flatMap(sample -> sample.findAlert(node)).orElse(null));
    }

    /** Returns the operations from the start of the fault on. */
    public WindowReport mergeAffectedPeriods() {
        return onset.mergeWith(settled).mergeWith(recovery);
    }

    private static Stream<StatusSample> streamSamples(Timeline timeline, long startMillis, long endMillis) {
        return timeline.samples().stream()
                .filter(sample -> sample.offsetMillis() >= startMillis && sample.offsetMillis() < endMillis);
    }

    private static @Nullable Long computeDelayMillis(Optional<StatusSample> sample, long originMillis) {
        return sample.map(found -> found.offsetMillis() - originMillis).orElse(null);
    }
}
