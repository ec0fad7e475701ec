package io.twinsite.distribution.bench;

import io.twinsite.bench.report.BenchReport;
import io.twinsite.distribution.fixture.TestCluster;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;

/** Runs {@code twinsite bench} at a size that suits two cores. */
final class BenchRuns {
    private static final List<String> DEFAULT_OPTIONS = List.of(
            "--json",
            "--ignore-service-level",
            "--threads=2",
            "--rate=200",
            "--warmup=0s",
            "--duration=3s",
            "--lock-duration=2s",
            "--scale=0.005");

    private BenchRuns() {}

    /** Asserts that the run passes. {@code options} replace the defaults of the same name. */
    static BenchReport runBench(TestCluster cluster, String... options) {
        var arguments = new LinkedHashMap<String, String>();
        Stream.of(List.of("bench"), DEFAULT_OPTIONS, List.of(options))
                .flatMap(List::stream)
                .forEach(option -> arguments.put(option.replaceFirst("=.*", ""), option));
        return cluster.runTwinsite(arguments.values().toArray(String[]::new))
                .assertSuccess()
                .parseJson(BenchReport.class);
    }
}
