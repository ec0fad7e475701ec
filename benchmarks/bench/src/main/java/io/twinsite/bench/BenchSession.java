package io.twinsite.bench;

import static io.twinsite.tools.terminal.Quantities.formatCount;

import io.twinsite.bench.check.CheckReport;
import io.twinsite.bench.check.HistoryChecker;
import io.twinsite.bench.check.VerifyReportCheck;
import io.twinsite.bench.check.ViolationKind;
import io.twinsite.bench.check.Violations;
import io.twinsite.bench.history.History;
import io.twinsite.bench.load.Load;
import io.twinsite.bench.load.LoadShape;
import io.twinsite.bench.load.WorkerPool;
import io.twinsite.bench.workload.KeySpace;
import io.twinsite.bench.workload.Workload;
import io.twinsite.model.Site;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.config.Durations;
import io.twinsite.protocol.http.VerifyReport;
import io.twinsite.tools.Share;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.report.Verification;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Consumer;

/** One client's run: preload the documents, apply any number of loads, and check the whole history once. */
public final class BenchSession implements AutoCloseable {
    /** The limit of P5. */
    public static final Duration MAX_CONVERGENCE_TIME = Duration.ofSeconds(60);

    private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(10);

    private final ClusterFile cluster;
    private final Workload workload;
    private final ClientSettings settings;
    private final Consumer<String> progress;
    private final Violations violations = new Violations();
    private final History history;
    private final WorkerPool workers;
    private final ClusterObserver observer;
    private final ApiClient conflictClient;
    private final ConflictLogReader conflictLogs;

    /** Connects to both sites. {@code progress} receives one sentence for each phase. */
    public BenchSession(ClusterFile cluster, Workload workload, ClientSettings settings, Consumer<String> progress) {
        this.cluster = cluster;
        this.workload = workload;
        this.settings = settings;
        this.progress = progress;
        Share share = settings.share();
        this.observer = new ClusterObserver(ApiClient.forCluster(cluster.rotateNodes(share.index(), share.count())));
        // Halfway to the next client's node, because the export of the conflict logs is the largest HTTP request.
        this.conflictClient = ApiClient.forCluster(cluster.rotateNodes(2 * share.index() + 1, 2 * share.count()));
        this.conflictLogs = new ConflictLogReader(
                conflictClient, workload.keys(), workload.reusesDocuments() ? Instant.now() : null);
        this.history = new History(settings.historyDirectory());
        this.workers = new WorkerPool(cluster, workload, settings.threadCount(), history);
    }

    public static BenchSession open(ClusterFile cluster, Workload workload, Consumer<String> progress) {
        return new BenchSession(cluster, workload, ClientSettings.DEFAULTS, progress);
    }

    public WorkerPool getWorkers() {
        return workers;
    }

    public ClusterObserver getObserver() {
        return observer;
    }

    /** Writes every document at its home site, and waits until the other site has it. */
    public void preloadDocuments() {
        KeySpace keys = workload.keys();
        progress.accept("Preloading %s documents.".formatted(formatCount(keys.getTotalCount())));
        workers.sweepKeys(
                "Preloading",
                _ -> true,
                (worker, keyIndex, onCompletion) -> worker.upsertDocument(
                        keys.getHomeSite(keyIndex), keyIndex, write -> onCompletion.accept(write.isSuccessful())));
        waitUntilDrained();
    }

    /** Waits for replication to drain, or throws {@link ToolException}. */
    public void waitUntilDrained() {
        if (!observer.waitUntilDrained(DRAIN_TIMEOUT)) {
            throw new ToolException("replication did not drain: timeout=%s; see `twinsite status`"
                    .formatted(Durations.format(DRAIN_TIMEOUT)));
        }
    }

    public Load startLoad(LoadShape shape) {
        return Load.start(shape, workers, violations, settings.isFirstClient() ? observer.client() : null);
    }

    /** Checks everything that this session has done. Every load must have finished, and the link must be up. */
    public CheckReport checkPromises() {
        progress.accept("Waiting for the sites to converge.");
        if (!observer.waitUntilDrained(MAX_CONVERGENCE_TIME)) {
            violations.addViolation(
                    ViolationKind.SLOW_CONVERGENCE,
                    () -> "replication did not drain: limit=" + Durations.format(MAX_CONVERGENCE_TIME));
        }
        progress.accept("Reading the documents and the conflict logs at both sites.");
        readFinalStates();
        readConflictLogs();
        if (settings.isFirstClient() && !settings.skipsVerification()) {
            progress.accept("Comparing all replicas.");
            verifyReplicas();
        }
        progress.accept("Checking the history.");
        return new HistoryChecker(
                        workload.keys()::formatKey,
                        workload.reusesDocuments(),
                        ClusterCounters.hasPurgedTombstones(cluster),
                        violations)
                .checkHistory(history);
    }

    @Override
    public void close() {
        workers.close();
        observer.client().close();
        conflictClient.close();
        history.close();
    }

    private void readFinalStates() {

        for (Site site : Site.values()) {
            workers.sweepAccessedKeys(
                    "Reading at " + site.getName(),
                    (worker, keyIndex, onCompletion) ->
                            worker.readFinalState(site, keyIndex, read -> onCompletion.accept(read.isSuccessful())));
        }
        workers.flushHistory();
    }

    private void readConflictLogs() {
        History.Recorder recorder = history.createRecorder();
        conflictLogs.readRecords().forEach(recorder::recordOperation);
        recorder.flush();
    }

    private void verifyReplicas() {
        VerifyReport report =
                Verification.fetchReport(observer.client(), Verification.createRequest(MAX_CONVERGENCE_TIME));
        VerifyReportCheck.checkReport(report, violations);
    }
}
