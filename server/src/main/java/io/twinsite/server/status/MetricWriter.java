package io.twinsite.server.status;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.InfoSnapshot;
import io.prometheus.metrics.model.snapshots.InfoSnapshot.InfoDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.prometheus.metrics.model.snapshots.Unit;
import io.twinsite.model.LatencyHistogram;
import io.twinsite.shard.peer.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects one node's Prometheus metrics, under the common prefix and labels. */
final class MetricWriter {
    private static final String PREFIX = "twinsite_";

    private final Labels labels;
    private final boolean knowsAllLeaders;
    private final MetricSnapshots.Builder snapshots = MetricSnapshots.builder();

    MetricWriter(NodeReport report) {
        this(
                report.node(),
                report.shards().stream().allMatch(shard -> shard.blockedGroups().isEmpty()));
    }

    MetricWriter(NodeId node) {
        this(node, false);
    }

    private MetricWriter(NodeId node, boolean knowsAllLeaders) {
        this.labels = Labels.of("site", node.site().getName(), "node", node.toString());
        this.knowsAllLeaders = knowsAllLeaders;
    }

    MetricSnapshots buildSnapshots() {
        return snapshots.build();
    }

    void addVersion(String version) {
        snapshots.metricSnapshot(InfoSnapshot.builder()
                .name(PREFIX + "build")
                .help("The node's version.")
                .dataPoint(new InfoDataPointSnapshot(labels.add("version", version)))
                .build());
    }

    /** Reports NaN instead of zero while a replica knows no leader, because no node counts that partition. */
    void addLeaderGauge(String name, String help, @Nullable Number value) {
        addGauge(name, help, value != null && (knowsAllLeaders || value.doubleValue() != 0) ? value : null);
    }

    /** A null {@code value} is unknown, and is reported as NaN. */
    void addGauge(String name, String help, @Nullable Number value) {
        var dataPoint = GaugeDataPointSnapshot.builder()
                .labels(labels)
                .value(value == null ? Double.NaN : value.doubleValue())
                .build();
        snapshots.metricSnapshot(GaugeSnapshot.builder()
                .name(PREFIX + name)
                .help(help)
                .dataPoint(dataPoint)
                .build());
    }

    /** Reports one series for each value of the label {@code labelName}. */
    void addGauges(String name, String help, String labelName, Map<String, Number> valuesByLabel) {
        var gauge = GaugeSnapshot.builder().name(PREFIX + name).help(help);
        valuesByLabel.forEach((label, value) -> gauge.dataPoint(GaugeDataPointSnapshot.builder()
                .labels(labels.add(labelName, label))
                .value(value.doubleValue())
                .build()));
        snapshots.metricSnapshot(gauge.build());
    }

    /** Like {@link #addGauges}, for totals. */
    void addCounters(String name, String help, String labelName, Map<String, Number> valuesByLabel) {
        var counter = CounterSnapshot.builder().name(PREFIX + name).help(help);
        valuesByLabel.forEach((label, value) -> counter.dataPoint(CounterDataPointSnapshot.builder()
                .labels(labels.add(labelName, label))
                .value(value.doubleValue())
                .build()));
        snapshots.metricSnapshot(counter.build());
    }

    void addCounter(String name, String help, long value) {
        addCounterValue(name, help, (double) value);
    }

    void addCounter(String name, String help, Duration value) {
        addCounterValue(name, help, Unit.nanosToSeconds(value.toNanos()));
    }

    private void addCounterValue(String name, String help, double value) {
        var dataPoint =
                CounterDataPointSnapshot.builder().labels(labels).value(value).build();
        snapshots.metricSnapshot(CounterSnapshot.builder()
                .name(PREFIX + name)
                .help(help)
                .dataPoint(dataPoint)
                .build());
    }

    /** Reports the sum of {@code histograms}. */
    void addHistogram(String name, String help, List<LatencyHistogram> histograms) {
        var buckets = ClassicHistogramBuckets.builder();
        IntStream.range(0, LatencyHistogram.BUCKET_COUNT)
                .forEach(bucket -> buckets.bucket(
                        LatencyHistogram.getUpperBoundSeconds(bucket),
                        sumValues(histograms.stream(), histogram -> histogram.getCount(bucket))));
        var dataPoint = HistogramDataPointSnapshot.builder()
                .labels(labels)
                .classicHistogramBuckets(buckets.build())
                .sum(histograms.stream()
                        .mapToDouble(LatencyHistogram::getSumSeconds)
                        .sum())
                .build();
        snapshots.metricSnapshot(HistogramSnapshot.builder()
                .name(PREFIX + name)
                .help(help)
                .dataPoint(dataPoint)
                .build());
    }

    static <T> long sumValues(Stream<T> elements, ToLongFunction<T> getter) {
        return elements.mapToLong(getter).sum();
    }
}
