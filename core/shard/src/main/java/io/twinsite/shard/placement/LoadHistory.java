package io.twinsite.shard.placement;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The recent operations per second of every partition, over a period in which each had its preferred leader. */
final class LoadHistory {
    private static final int SAMPLE_COUNT = 6;
    private static final long MIN_SAMPLE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private record Counter(long term, long operationCount) {}

    private final ArrayDeque<double[]> samples = new ArrayDeque<>();
    private List<Counter> previousCounters = List.of();
    private long previousNanos;

    void recordReports(SiteReplicas replicas, long nowNanos) {
        List<Counter> counters = readCounters(replicas);
        if (counters.isEmpty() || !listTerms(counters).equals(listTerms(previousCounters))) {
            samples.clear();
        } else if (nowNanos - previousNanos >= MIN_SAMPLE_NANOS) {
            addSample(counters, (double) (nowNanos - previousNanos) / TimeUnit.SECONDS.toNanos(1));
        } else {
            return;
        }
        previousCounters = counters;
        previousNanos = nowNanos;
    }

    void clearSamples() {
        samples.clear();
        previousCounters = List.of();
    }

    boolean isComplete() {
        return samples.size() == SAMPLE_COUNT;
    }

    List<double[]> getSamples() {
        return List.copyOf(samples);
    }

    private void addSample(List<Counter> counters, double elapsedSeconds) {
        double[] rates = new double[counters.size()];
        for (int partition = 0; partition < rates.length; partition++) {
            long count = counters.get(partition).operationCount()
                    - previousCounters.get(partition).operationCount();
            rates[partition] = (double) Math.max(0, count) / elapsedSeconds;
        }
        if (isComplete()) {
            samples.removeFirst();
        }
        samples.add(rates);
    }

    /** Returns an empty list unless every partition's preferred leader leads it and has reported a count. */
    private static List<Counter> readCounters(SiteReplicas replicas) {
        var counters = new ArrayList<Counter>();
        for (int partition = 0; partition < replicas.getPartitionCount(); partition++) {
            SiteReplicas.Replica leader = replicas.findLeader(partition).orElse(null);
            Long operationCount = leader == null ? null : replicas.findOperationCount(leader);
            if (leader == null
                    || operationCount == null
                    || leader.node() != leader.status().membership().preferredLeader()) {
                return List.of();
            }
            counters.add(new Counter(leader.status().term(), operationCount));
        }
        return counters;
    }

    private static List<Long> listTerms(List<Counter> counters) {
        return counters.stream().map(Counter::term).toList();
    }
}
