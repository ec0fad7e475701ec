package io.twinsite.audit.run;

import io.twinsite.audit.check.Findings;
import io.twinsite.audit.client.LocalCluster;
import io.twinsite.audit.client.LocalCluster.CommandResult;
import io.twinsite.audit.history.FeedRecord;
import io.twinsite.audit.history.FeedSettings;
import io.twinsite.audit.history.History;
import io.twinsite.audit.history.Site;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Records one history: load under link faults, then under link and node faults, then the converged state. */
public final class FaultRun {
    private static final int WORKERS_PER_SITE = 64;
    private static final Duration LINK_ONLY_DURATION = Duration.ofSeconds(25);
    private static final Duration FEED_PAUSE = Duration.ofSeconds(20);

    private final LocalCluster cluster;
    private final Recorder recorder;
    private final Findings findings;
    private final SplittableRandom random;

    public FaultRun(LocalCluster cluster, Recorder recorder, Findings findings, long seed) {
        this.cluster = cluster;
        this.recorder = recorder;
        this.findings = findings;
        random = new SplittableRandom(seed);
    }

    public History recordHistory(Duration nodeFaultDuration, int partitionCount, Duration tombstoneRetention) {
        long nodeFaultsStartNanos = recorder.getNanos() + LINK_ONLY_DURATION.toNanos();
        var faults = startFaults(nodeFaultsStartNanos + nodeFaultDuration.toNanos());
        BooleanSupplier running = () -> !faults.isDone();
        var followers = createFollowers();
        var pausedFollowers = createFollowers();
        var isRecording = new AtomicBoolean(true);
        var omittedBodyCounts = new ConcurrentHashMap<Site, Long>();
        var counters = Stream.of(Site.values())
                .map(site -> Tasks.startTask(() -> omittedBodyCounts.put(
                        site, new OmissionCounter(recorder.getApi(site)).countWhile(isRecording::get))))
                .toList();
        var tasks = startWorkers(running);
        followers.forEach(follower -> tasks.add(Tasks.startTask(() -> follower.followWhile(running))));
        pausedFollowers.forEach(follower -> tasks.add(Tasks.startTask(() -> follower.pollWhile(running, FEED_PAUSE))));
        faults.join();
        tasks.forEach(CompletableFuture::join);

        recorder.logEvent("writes stopped");
        verifyConvergence();
        long convergedNanos = recorder.getNanos();

        // A read from the beginning omits a tombstone that is purged first, so it must precede the final reads.
        FeedRecord pausedFeed = FeedFollower.finishRecord(pausedFollowers);
        var finalState = new FinalState(recorder, findings);
        finalState.readDocuments();
        FeedRecord feed = FeedFollower.finishRecord(followers);
        finalState.requestVerdicts(feed.changes());
        isRecording.set(false);
        counters.forEach(CompletableFuture::join);
        return new History(
                recorder.getOperations(),
                feed,
                pausedFeed,
                new FeedSettings(
                        partitionCount,
                        tombstoneRetention
                                .minus(NodeFaults.MAX_CLOCK_DIFFERENCE)
                                .toNanos()),
                finalState.readConflicts(),
                omittedBodyCounts,
                nodeFaultsStartNanos,
                convergedNanos);
    }

    private List<FeedFollower> createFollowers() {
        return Stream.of(Site.values())
                .map(site -> new FeedFollower(site, recorder))
                .toList();
    }

    private void verifyConvergence() {
        CommandResult verification = cluster.runCommand(List.of("verify", "--timeout", "60s"));
        findings.recordCase("P5 verify succeeds within 60 s", verification.exitStatus() == 0, verification);
        recorder.logEvent("verify: " + verification.output().strip());
    }

    private CompletableFuture<Void> startFaults(long endNanos) {
        BooleanSupplier running = () -> recorder.getNanos() < endNanos;
        var linkFaults = new LinkFaults(cluster, recorder, random.split());
        var faults = Tasks.startTask(() -> {
            linkFaults.injectLongCut();
            repeatWhile(running, linkFaults::injectRandomFault);
        });
        for (Site site : Site.values()) {
            var nodeFaults = new NodeFaults(cluster, recorder, site, random.split());
            faults = CompletableFuture.allOf(faults, Tasks.startTask(() -> {
                Tasks.sleepMillis(LINK_ONLY_DURATION.toMillis());
                repeatWhile(running, () -> nodeFaults.injectRandomFault(findings));
            }));
        }
        return faults;
    }

    private List<CompletableFuture<Void>> startWorkers(BooleanSupplier running) {
        var tasks = new ArrayList<CompletableFuture<Void>>();
        var lastValueId = new AtomicLong();
        for (Site site : Site.values()) {
            for (int index = 0; index < WORKERS_PER_SITE; index++) {
                var worker = new Worker(recorder, site, random.split(), lastValueId);
                tasks.add(Tasks.startTask(() -> repeatWhile(running, worker::runStep)));
            }
        }
        return tasks;
    }

    private static void repeatWhile(BooleanSupplier running, Runnable step) {
        while (running.getAsBoolean()) {
            step.run();
        }
    }
}
