package io.twinsite.simulation;

import io.twinsite.shard.placement.InitialPlacement;
import io.twinsite.simulation.check.Violation;
import io.twinsite.simulation.workload.Profile;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a range of seeds in parallel. */
@Command(
        name = "simulate",
        showDefaultValues = true,
        sortOptions = false,
        description = "Simulate both sites under faults, and check the promises. Exits with 1 if a seed fails.")
public final class SimulationMain implements Callable<Integer> {
    private static final int PROGRESS_INTERVAL_SEEDS = 500;

    @Option(names = "--seed", paramLabel = "N", description = "The first seed.")
    long firstSeed;

    @Option(names = "--count", paramLabel = "N", description = "The number of consecutive seeds.")
    long seedCount = 1;

    @Option(
            names = "--nodes-per-site",
            paramLabel = "N",
            description = "At least 3, or 0 to let each seed choose 3 to 5.")
    int nodesPerSite;

    @Option(names = "--profile", description = "Run only the seeds of one of: ${COMPLETION-CANDIDATES}.")
    @Nullable
    Profile profile;

    @Option(
            names = "--newer-disk",
            description = "Restore a site in each run, and return disks from before the restore.")
    boolean hasNewerDisks;

    @Option(names = "--threads", paramLabel = "N", description = "The number of seeds that run at once.")
    int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(
            names = "--max-failures",
            paramLabel = "N",
            description = "Start no more seeds after this many have failed.")
    int maxFailureCount = 20;

    @Option(names = "--verbose", description = "Print settings, faults and stack traces. Use it with one seed.")
    boolean isVerbose;

    @Option(names = "--coverage", description = "Print how often each fault and notable event occurred.")
    boolean printsCoverage;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    boolean isHelpRequested;

    private final AtomicLong startedCount = new AtomicLong();
    private final AtomicLong failureCount = new AtomicLong();
    private final SortedMap<String, Long> coverage = new TreeMap<>();
    private long finishedCount;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SimulationMain()).execute(arguments));
    }

    @Override
    public Integer call() throws InterruptedException, ExecutionException {
        if (seedCount < 1
                || threadCount < 1
                || maxFailureCount < 1
                || (nodesPerSite != 0 && nodesPerSite < InitialPlacement.REPLICA_COUNT)) {
            System.err.printf(
                    "counts must be positive, and nodes-per-site 0 or at least 3: count=%d, threads=%d, max-failures=%d, nodes-per-site=%d%n",
                    seedCount, threadCount, maxFailureCount, nodesPerSite);
            return CommandLine.ExitCode.USAGE;
        }
        try (var executor = Executors.newFixedThreadPool(threadCount)) {
            for (var worker :
                    executor.invokeAll(Collections.nCopies(threadCount, Executors.callable(this::runSeeds)))) {
                worker.get();
            }
        }
        if (printsCoverage) {
            coverage.forEach((name, count) -> System.out.printf("%,14d %s%n", count, name));
        }
        System.out.printf("%d of %d seeds failed.%n", failureCount.get(), finishedCount);
        return failureCount.get() == 0 ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
    }

    private void runSeeds() {
        Consumer<String> logger = isVerbose ? System.out::println : _ -> {};
        for (long offset = startedCount.getAndIncrement();
                offset < seedCount && failureCount.get() < maxFailureCount;
                offset = startedCount.getAndIncrement()) {
            if (profile == null || profile == Profile.ofSeed(firstSeed + offset)) {
                reportResult(Simulation.runSeed(firstSeed + offset, nodesPerSite, hasNewerDisks, logger));
            }
        }
    }

    private synchronized void reportResult(Simulation.Result result) {
        result.coverage().forEach((name, count) -> coverage.merge(name, count, Long::sum));
        if (result.failure() != null) {
            failureCount.incrementAndGet();
            var failure = result.failure();
            System.out.printf(
                    "seed %d failed: %s%n",
                    result.seed(), failure instanceof Violation ? failure.getMessage() : failure);
            if (isVerbose) {
                failure.printStackTrace(System.out);
            }
        }
        if (++finishedCount % PROGRESS_INTERVAL_SEEDS == 0) {
            System.err.printf("%d of %d seeds finished%n", finishedCount, seedCount);
        }
    }
}
