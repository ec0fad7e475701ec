package io.twinsite.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
    private static final int SEED_COUNT = 300;

    @Test
    void keepsPromisesAndExercisesEveryMechanism() {
        var results = LongStream.range(0, SEED_COUNT)
                .parallel()
                .mapToObj(seed -> runSeed(seed, 0))
                .toList();

        var exercisedNames = results.stream()
                .flatMap(result -> result.coverage().entrySet().stream())
                .filter(entry -> entry.getValue() > 0)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
        assertThat(exercisedNames)
                .contains(
                        "admission.queued_millis",
                        "engine.prefetches",
                        "engine.segments_deleted",
                        "fault.old_disk",
                        "fault.site_power_loss",
                        "fault.two_empty_disks",
                        "repair.records",
                        "repair.replicas",
                        "fault.bit_flip",
                        "fault.log_read_error",
                        "node.halted_by_disk",
                        "placement.force_recovery",
                        "store.conflicts_lost",
                        "store.deferred_local_writes",
                        "store.deferred_replicated_writes",
                        "store.imports",
                        "store.large_writes",
                        "store.locks_expired",
                        "store.overload_refusals",
                        "store.streams_replaced",
                        "store.tombstones_purged",
                        "stream.dictionaries",
                        "feed.expired_cursors",
                        "verdict.applied_through_successor",
                        "verdict.body_discarded",
                        "verdict.timestamp_tie");
    }

    @Test
    void reproducesRunFromItsSeed() {
        var traceHashes = LongStream.range(0, 10)
                .parallel()
                .map(seed -> {
                    var result = runSeed(seed, 0);
                    assertThat(runSeed(seed, 0)).isEqualTo(result);
                    return result.traceHash();
                })
                .toArray();

        assertThat(traceHashes).doesNotHaveDuplicates();
    }

    @Test
    void keepsPromisesWithFortyEightNodesPerSite() {
        assertThat(runSeed(0, 48).coverage().get("store.replicated_writes_applied"))
                .isPositive();
    }

    private static Simulation.Result runSeed(long seed, int nodesPerSite) {
        var result = Simulation.runSeed(seed, nodesPerSite, _ -> {});
        if (result.failure() != null) {
            throw new AssertionError(
                    "reproduce with: bin/simulate --seed %d --nodes-per-site %d --verbose"
                            .formatted(seed, nodesPerSite),
                    result.failure());
        }
        return result;
    }
}
