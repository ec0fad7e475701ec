package io.twinsite.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.twinsite.bench.check.CheckReport;
import io.twinsite.tools.Share;
import io.twinsite.tools.ToolException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result of one run of {@code twinsite bench}.
 *
 * @param passed whether there is no failure and no violation
 * @param clients the clients whose results this report covers
 * @param ratePerSite the writes per second that all clients together offered to each site; 0 for a closed loop
 * @param figures the measurements that are specific to a scenario, and the number of imports
 * @param failures the missed limits of the service level, and the unmet expectations of a scenario
 * @param timeline null unless the scenario records one
 */
public record BenchReport(
        int formatVersion,
        boolean passed,
        String scenario,
        long seed,
        List<Share> clients,
        long ratePerSite,
        Map<String, Long> figures,
        List<String> failures,
        CheckReport check,
        LoadReport load,
        @Nullable Timeline timeline) {
    public static final int FORMAT_VERSION = 1;

    /** Combines the reports of all clients of one run. */
    public static BenchReport mergeReports(List<BenchReport> reports) {
        BenchReport merged = reports.stream().reduce(BenchReport::mergeWith).orElseThrow();
        int clientCount = merged.clients.getFirst().count();
        List<Share> expected = IntStream.range(0, clientCount)
                .mapToObj(index -> new Share(index, clientCount))
                .toList();
        if (merged.clients.size() != clientCount || !merged.clients.containsAll(expected)) {
            throw new ToolException("each client must have exactly one report: client_count=%d, client_indexes=%s"
                    .formatted(
                            clientCount,
                            merged.clients.stream().map(Share::index).sorted().toList()));
        }
        return merged;
    }

    /** Returns null unless the scenario has a node fault. */
    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public @Nullable FaultSummary getFaultSummary() {
        return timeline == null || timeline.fault() == null
                ? null
                : FaultSummary.fromTimeline(timeline, timeline.fault());
    }

    private BenchReport mergeWith(BenchReport other) {
        if (ratePerSite != other.ratePerSite) {
            throw new ToolException("the reports are from different runs: rate=%d, other_rate=%d"
                    .formatted(ratePerSite, other.ratePerSite));
        }
        var mergedFigures = new LinkedHashMap<>(figures);
        other.figures.forEach((name, value) -> mergedFigures.merge(name, value, Long::sum));
        LoadReport mergedLoad = load.mergeWith(other.load);
        CheckReport mergedCheck = check.mergeWith(other.check);
        List<String> misses = timeline != null
                ? Stream.concat(failures.stream(), other.failures.stream()).toList()
                : ratePerSite == 0 ? List.of() : ServiceLevel.findMisses(mergedLoad);
        return new BenchReport(
                FORMAT_VERSION,
                misses.isEmpty() && mergedCheck.isPassed(),
                scenario,
                seed,
                Stream.concat(clients.stream(), other.clients.stream()).toList(),
                ratePerSite,
                mergedFigures,
                misses,
                mergedCheck,
                mergedLoad,
                timeline == null || other.timeline == null ? null : timeline.mergeWith(other.timeline));
    }
}
