package io.twinsite.bench.scenario;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.twinsite.bench.BenchSession;
import io.twinsite.bench.ClusterCounters;
import io.twinsite.bench.check.CheckReport;
import io.twinsite.bench.load.Load;
import io.twinsite.bench.load.LoadShape;
import io.twinsite.bench.load.WorkerPool;
import io.twinsite.bench.report.BenchReport;
import io.twinsite.bench.report.LoadReport;
import io.twinsite.bench.report.ServiceLevel;
import io.twinsite.bench.report.Timeline;
import io.twinsite.bench.workload.KeySpace;
import io.twinsite.bench.workload.Workload;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.config.Sites;
import io.twinsite.tools.Share;
import io.twinsite.tools.importer.Importer;
import io.twinsite.tools.importer.ImporterSettings;
import io.twinsite.tools.local.LocalCluster;
import io.twinsite.tools.terminal.Terminal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Runs one scenario from the preload to the report, and gives it what it needs on the way. */
public final class ScenarioRun {
    public static final String STANDARD = "standard";
    public static final String FAULTS = "faults";

    /** The rate of a scenario's load without {@code --rate}. */
    private static final long DEFAULT_RATE = 5_000;

    private static final double MAX_SENDS_PER_WRITE = 1.05;

    private static final Map<String, Scenario> SCENARIOS = Map.ofEntries(
            Map.entry(STANDARD, new StandardScenario()),
            Map.entry(FAULTS, new FaultsScenario()),
            Map.entry("locks", new LocksScenario()),
            Map.entry("hot-locks", new HotLocksScenario()),
            Map.entry("lock-queue", new LockQueueScenario()),
            Map.entry("import-echo", new ImportEchoScenario()),
            Map.entry("ties", new TiesScenario()),
            Map.entry("clock-steps", new ClockStepsScenario()),
            Map.entry("tombstones", new TombstonesScenario()),
            Map.entry("replay", new ReplayScenario()),
            Map.entry("catch-up", new CatchUpScenario()),
            Map.entry("two-way-replay", new TwoWayReplayScenario()),
            Map.entry("large-documents", new LargeDocumentsScenario()),
            Map.entry("same-keys", new SameKeysScenario()),
            Map.entry("transfer", new TransferScenario()),
            Map.entry("outage", new OutageScenario()),
            Map.entry("disk-budget", new DiskBudgetScenario()),
            Map.entry("overload", new OverloadScenario()),
            Map.entry("retry-storm", new RetryStormScenario()),
            Map.entry("node-fault", new NodeFaultScenario()),
            Map.entry("surge", new SurgeScenario()));

    private static final List<String> MULTI_CLIENT_SCENARIOS = List.of(STANDARD, "node-fault", "surge");

    private static final long CHANGES_PER_IMPORTER_SECOND = 100_000;

    private final BenchOptions options;
    private final ClusterFile clusterFile;
    private final BenchSession session;
    private final FaultInjector faults;
    private final List<Importer> importers = new ArrayList<>();
    private final Map<String, Long> figures = new LinkedHashMap<>();
    private final List<String> failures = new ArrayList<>();
    private long ratePerSite;
    private @Nullable Timeline timeline;

    private ScenarioRun(BenchOptions options, ClusterFile clusterFile, BenchSession session, FaultInjector faults) {
        this.options = options;
        this.clusterFile = clusterFile;
        this.session = session;
        this.faults = faults;
    }

    /** {@code localCluster} is called only by the scenarios that inject faults. */
    public static BenchReport runScenario(
            String name, BenchOptions options, ClusterFile clusterFile, Supplier<LocalCluster> localCluster) {
        Scenario scenario = SCENARIOS.get(name);
        if (scenario == null) {
            throw new IllegalArgumentException(
                    "unknown scenario: name=%s, scenarios=%s".formatted(name, new TreeSet<>(SCENARIOS.keySet())));
        }
        options.validateOptions();
        if (options.clientCount > 1 && !MULTI_CLIENT_SCENARIOS.contains(name)) {
            throw new IllegalArgumentException("the scenario does not take --client-count: scenario=%s, supported=%s"
                    .formatted(name, MULTI_CLIENT_SCENARIOS));
        }
        Workload workload = options.createWorkload(scenario);
        Terminal.printDiagnostic("Running scenario %s with seed %d.".formatted(name, options.seed));
        try (var session =
                new BenchSession(clusterFile, workload, options.getClientSettings(), Terminal::printDiagnostic)) {
            var faults = new FaultInjector(localCluster, clusterFile, session.getObserver());
            return new ScenarioRun(options, clusterFile, session, faults).createReport(name, scenario);
        }
    }

    private BenchReport createReport(String name, Scenario scenario) {
        getWorkers().getClients().forEach(client -> client.setBatchInterval(options.batchInterval));
        if (!options.skipsPreload) {
            session.preloadDocuments();
        }
        LoadReport load;
        try (faults) {
            load = scenario.runScenario(this);
        } finally {
            stopImporters();
        }
        CheckReport check = session.checkPromises();
        return new BenchReport(
                BenchReport.FORMAT_VERSION,
                failures.isEmpty() && check.isPassed(),
                name,
                options.seed,
                List.of(options.getClientSettings().share()),
                ratePerSite,
                figures,
                failures,
                check,
                load,
                timeline);
    }

    BenchOptions getOptions() {
        return options;
    }

    ClusterFile getClusterFile() {
        return clusterFile;
    }

    BenchSession getSession() {
        return session;
    }

    WorkerPool getWorkers() {
        return session.getWorkers();
    }

    KeySpace getKeys() {
        return getWorkers().getWorkload().keys();
    }

    FaultInjector getFaults() {
        return faults;
    }

    /** Returns an open loop at {@code --rate}. */
    LoadShape createShape() {
        return createShape(requireNonNullElse(options.rate, DEFAULT_RATE));
    }

    /** Returns this client's part of an open loop. The report names the rate of the last call. */
    LoadShape createShape(long totalRatePerSite) {
        ratePerSite = totalRatePerSite;
        return LoadShape.ofRate((double) totalRatePerSite / options.clientCount).setMix(options.mix);
    }

    /** Starts the importers of this client's share of the partitions at each site. */
    void startImporters(boolean rewritesBody, Duration delay) {
        var share = options.getClientSettings().share();
        ClusterFile cluster = clusterFile.rotateNodes(share.index(), share.count());
        int importerCount = countImportersPerSite();
        for (String site : Sites.NAMES) {
            for (int index = 0; index < importerCount; index++) {
                var partitions = new Share(share.index() + index * share.count(), importerCount * share.count());
                importers.add(new Importer(
                        cluster, new ImporterSettings(site, partitions, /* startsAtEnd= */ true, rewritesBody, delay)));
            }
        }
    }

    // An importer that falls behind finds stale CAS values, needs three requests per import, and does not recover.
    private int countImportersPerSite() {
        if (options.rate == null) {
            return options.concurrency == null ? 1 : options.threadCount;
        }
        long changesPerSecond = (long) Sites.NAMES.size() * options.rate / options.clientCount;
        return Math.clamp(Math.ceilDiv(changesPerSecond, CHANGES_PER_IMPORTER_SECOND), 1, options.threadCount);
    }

    long sumImporterCounter(ToLongFunction<Importer.Statistics> counter) {
        return importers.stream()
                .map(Importer::getStatistics)
                .mapToLong(counter)
                .sum();
    }

    ClusterCounters fetchCounters() {
        return ClusterCounters.fetchCounters(clusterFile);
    }

    static long measureMillisSince(long startNanos) {
        return NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }

    void setTimeline(Timeline timeline) {
        this.timeline = timeline;
    }

    void addFigure(String name, long value) {
        figures.put(name, value);
    }

    void expectAtMost(String name, long value, long limit) {
        addFigure(name, value);
        expectCondition(value <= limit, "%s is too high: value=%d, limit=%d".formatted(name, value, limit));
    }

    void expectAtLeast(String name, long value, long minimum) {
        addFigure(name, value);
        expectCondition(value >= minimum, "%s is too low: value=%d, minimum=%d".formatted(name, value, minimum));
    }

    /** Like {@link #expectAtMost}, for a figure that depends on the machine's speed. */
    void expectTimedAtMost(String name, long value, long limit) {
        expectAtMost(name, value, options.ignoresServiceLevel ? Long.MAX_VALUE : limit);
    }

    /** Like {@link #expectAtLeast}, for a figure that depends on the machine's speed. */
    void expectTimedAtLeast(String name, long value, long minimum) {
        expectAtLeast(name, value, options.ignoresServiceLevel ? Long.MIN_VALUE : minimum);
    }

    void expectCondition(boolean isMet, String failure) {
        if (!isMet) {
            failures.add(failure);
        }
    }

    /** Allows a small excess, because a change of leader repeats the mutations that were in flight. */
    void expectEachWriteSentOnce(ClusterCounters initialCounters, Load load) {
        long sentCount = fetchCounters().getIncrease(ClusterCounters.SENT_MUTATIONS, initialCounters);
        long writeCount = load.getAcknowledgedCount();
        addFigure("acknowledged_write_count", writeCount);
        expectAtMost("sent_mutation_count", sentCount, Math.round(writeCount * MAX_SENDS_PER_WRITE));
    }

    void expectServiceLevel(LoadReport load) {
        if (!options.ignoresServiceLevel) {
            failures.addAll(ServiceLevel.findMisses(load));
        }
    }

    private void stopImporters() {
        if (!importers.isEmpty()) {
            addFigure("import_count", sumImporterCounter(Importer.Statistics::importCount));
            addFigure("pending_import_count", sumImporterCounter(Importer.Statistics::pendingCount));
            importers.forEach(Importer::close);
        }
    }
}
