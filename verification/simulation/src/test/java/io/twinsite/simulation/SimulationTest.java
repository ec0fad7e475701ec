package io.twinsite.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class SimulationTest {
    private static final int SEED_COUNT = 360;

    /** A seed retains up to 150 MiB, and the one with 48 nodes about 1 GiB, of a heap of 3 GiB. */
    private static final int MAX_THREAD_COUNT = 8;

    @AutoClose("shutdownNow")
    private static final ExecutorService EXECUTOR = Executors.newFixedThreadPool(
            Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors()));

    @Test
    void keepsPromisesAndExercisesEveryMechanism() {
        var results = mapSeeds(SEED_COUNT, seed -> runSeed(seed, 0));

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
                        "recovery.checked_responses",
                        "recovery.checked_writes",
                        "recovery.reinserted_items",
                        "repair.records",
                        "repair.replicas",
                        "fault.bit_flip",
                        "fault.log_read_error",
                        "node.halted_by_disk",
                        "placement.force_recovery",
                        "store.conflicts_lost",
                        "store.deferred_local_writes",
                        "store.deferred_replicated_writes",
                        "store.documents_expired",
                        "expiry.checked_reads",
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
        var traceHashes = mapSeeds(10, seed -> {
            var result = runSeed(seed, 0);
            assertThat(runSeed(seed, 0)).isEqualTo(result);
            return result.traceHash();
        });

        assertThat(traceHashes).doesNotHaveDuplicates();
    }

    @Test
    void keepsPromisesWithFortyEightNodesPerSite() {
        assertThat(runSeed(0, 48).coverage().get("store.replicated_writes_applied"))
                .isPositive();
    }

    private static <T> List<T> mapSeeds(int seedCount, LongFunction<T> mapper) {
        var results = LongStream.range(0, seedCount)
                .mapToObj(seed -> CompletableFuture.supplyAsync(() -> mapper.apply(seed), EXECUTOR))
                .toList();
        return results.stream().map(CompletableFuture::join).toList();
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
