package io.twinsite.bench.demo;

import static io.twinsite.tools.terminal.Quantities.formatCount;
import static io.twinsite.tools.terminal.Quantities.formatDuration;
import static io.twinsite.tools.terminal.Quantities.formatMillis;
import static io.twinsite.tools.terminal.Terminal.printLine;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinsite.bench.BenchSession;
import io.twinsite.bench.check.CheckReport;
import io.twinsite.bench.load.Load;
import io.twinsite.bench.load.LoadShape;
import io.twinsite.bench.load.Locking;
import io.twinsite.bench.report.BenchPrinter;
import io.twinsite.bench.workload.BodySize;
import io.twinsite.bench.workload.KeySpace;
import io.twinsite.bench.workload.Workload;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.config.Sites;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ClusterStatus;
import io.twinsite.protocol.http.Explanation;
import io.twinsite.protocol.http.NodeStatus;
import io.twinsite.protocol.http.SiteStatus;
import io.twinsite.tools.Polling;
import io.twinsite.tools.Share;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.importer.Importer;
import io.twinsite.tools.importer.ImporterSettings;
import io.twinsite.tools.local.LocalCluster;
import io.twinsite.tools.report.ConflictPrinter;
import io.twinsite.tools.terminal.Terminal;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/** Takes a cluster through a link cut and a node crash under load, and checks the promises afterwards. */
public final class Demo {
    private static final int KEYS_PER_SITE = 5_000;
    private static final int LOCKED_KEY_COUNT = 100;
    private static final Duration LOCK_DURATION = Duration.ofSeconds(2);
    private static final Duration STEP_DURATION = Duration.ofSeconds(4);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(3);
    private static final long RECOVERED_LAG_MILLIS = 1000;
    private static final NodeName KILLED_NODE = new NodeName(Sites.EAST, 2);
    private static final String EXAMPLE_KEY = "pallet-7";

    private final LocalCluster cluster;
    private final int ratePerSite;
    private final long seed;
    private int stepNumber;

    public Demo(LocalCluster cluster, int ratePerSite, long seed) {
        this.cluster = cluster;
        this.ratePerSite = ratePerSite;
        this.seed = seed;
    }

    public CheckReport runSteps() {
        startSites();
        printStep("Write at both sites");
        try (var session = BenchSession.open(cluster.getClusterFile(), createWorkload(), Terminal::printLine)) {
            session.preloadDocuments();
            try (var _ = startImporter(Sites.EAST);
                    var _ = startImporter(Sites.WEST)) {
                Load load = startLoad(session);
                cutLink(load);
                killNode(load);
                repairFaults(session);
                load.finish();
            }
            printStep("Stop the writes and check every promise");
            CheckReport report = session.checkPromises();
            printCheck(report);
            showExampleConflict();
            return report;
        }
    }

    private void startSites() {
        var settings = cluster.getSettings();
        printStep("Start east and west, %d node processes each".formatted(settings.nodesPerSite()));
        cluster.start(LocalCluster.DEFAULT_START_TIMEOUT);
        printLine("%s partitions serve at each site. Link: %s."
                .formatted(formatCount(settings.partitions()), settings.link()));
    }

    private Load startLoad(BenchSession session) {
        printLine("Each site now takes %s writes/s, with reads, locks, an importer and keys that both sites write."
                .formatted(formatCount(ratePerSite)));
        Load load = session.startLoad(LoadShape.ofRate(ratePerSite)
                .setLocking(Locking.ofStandard(LOCK_DURATION))
                .disableLagMeasurement());
        observeWrites(load);
        return load;
    }

    private void cutLink(Load load) {
        printStep("Cut the link");
        cluster.getLink().cutLink();
        writeExample(Sites.EAST, "{\"truck\":12}");
        writeExample(Sites.WEST, "{\"truck\":31}");
        observeWrites(load);
        for (String site : Sites.NAMES) {
            try (var client = connectToSite(site)) {
                var request = ApiRequest.get(ApiPaths.STATUS).setParameter("scope", "site");
                var stream = client.fetchJson(request, ClusterStatus.class)
                        .sites()
                        .getFirst()
                        .replication();
                printLine("%s holds %s writes for %s; the oldest is %s old."
                        .formatted(
                                site,
                                formatCount(stream.backlogCount()),
                                Sites.getPeer(site),
                                formatMillis(stream.lagMillis())));
            }
        }
    }

    private void killNode(Load load) {
        printStep("Kill %s with SIGKILL while the link is still cut".formatted(KILLED_NODE));
        cluster.getNodeProcess(KILLED_NODE).kill();
        printLine("Its partitions elect new leaders, which also hold their backlog.");
        observeWrites(load);
    }

    private void repairFaults(BenchSession session) {
        printStep("Heal the link and restart " + KILLED_NODE);
        cluster.getLink().healLink();
        waitForSites(
                session,
                "Replication lag is under 1 s",
                site -> site.replication().lagMillis() < RECOVERED_LAG_MILLIS);
        cluster.startNodes(List.of(KILLED_NODE));
        waitForSites(
                session,
                KILLED_NODE + " has caught up",
                site -> site.nodes().stream().allMatch(Demo::isRecovered));
    }

    private static void printCheck(CheckReport report) {
        BenchPrinter.printCheck(report);
        long unpredictedCount = report.conflictRecordCount() - report.predictedLoserCount();
        if (report.isPassed() && unpredictedCount > 0) {
            printLine("The %d records beyond the prediction involve indeterminate writes, whose clients got no answer."
                    .formatted(unpredictedCount));
        }
    }

    private void showExampleConflict() {
        printStep("Look up the conflict on " + EXAMPLE_KEY);
        for (String site : Sites.NAMES) {
            try (var client = connectToSite(site)) {
                byte[] body = client.fetchBytes(ApiRequest.get(ApiPaths.DOCUMENT, EXAMPLE_KEY));
                printLine("%s reads %s".formatted(site, new String(body, UTF_8)));
            }
        }
        try (var client = connectToSite(Sites.EAST)) {
            printLine("The conflict log keeps the write that lost:");
            client.fetchJson(ApiRequest.get(ApiPaths.EXPLAIN, EXAMPLE_KEY), Explanation.class)
                    .conflicts()
                    .forEach(ConflictPrinter::printConflict);
        }
    }

    private void writeExample(String site, String body) {
        try (var client = connectToSite(site)) {
            client.fetchBytes(ApiRequest.put(ApiPaths.DOCUMENT, EXAMPLE_KEY).setBody(body));
            printLine("%s saves %s = %s".formatted(site, EXAMPLE_KEY, body));
        }
    }

    private static void observeWrites(Load load) {
        long initialCount = load.getAcknowledgedCount();
        Polling.sleep(STEP_DURATION);
        printLine("The sites acknowledged %s writes in %s."
                .formatted(formatCount(load.getAcknowledgedCount() - initialCount), formatDuration(STEP_DURATION)));
    }

    private static void waitForSites(BenchSession session, String description, Predicate<SiteStatus> condition) {
        long startNanos = System.nanoTime();
        if (!session.getObserver()
                .waitForStatus(
                        RECOVERY_TIMEOUT,
                        status -> status.sites().stream().allMatch(condition.and(SiteStatus::reachable)))) {
            throw new ToolException(
                    "timed out: condition=%s, timeout=%s".formatted(description, formatDuration(RECOVERY_TIMEOUT)));
        }
        printLine("%s after %s."
                .formatted(description, formatDuration(Duration.ofNanos(System.nanoTime() - startNanos))));
    }

    private static boolean isRecovered(NodeStatus node) {
        return node.reachable() && node.recoveringReplicaCount() == 0;
    }

    private Workload createWorkload() {
        var keys = new KeySpace(
                KeySpace.generatePrefix(),
                KEYS_PER_SITE,
                KeySpace.computeSharedCount(KEYS_PER_SITE),
                LOCKED_KEY_COUNT,
                KeySpace.STANDARD_ZIPF_EXPONENT);
        return new Workload(seed, keys, BodySize.STANDARD, /* reusesDocuments= */ false);
    }

    private Importer startImporter(String site) {
        return new Importer(
                cluster.getClusterFile(),
                new ImporterSettings(
                        site,
                        Share.WHOLE,
                        /* startsAtEnd= */ true,
                        /* rewritesBody= */ false,
                        ImporterSettings.DEFAULT_DELAY));
    }

    private ApiClient connectToSite(String site) {
        return ApiClient.forSite(cluster.getClusterFile(), site);
    }

    private void printStep(String title) {
        stepNumber++;
        printLine("");
        printLine("== %d. %s".formatted(stepNumber, title));
    }
}
