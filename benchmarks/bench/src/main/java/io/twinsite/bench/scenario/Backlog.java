package io.twinsite.bench.scenario;

import static io.twinsite.model.Site.EAST;

import io.twinsite.bench.load.Load;
import io.twinsite.bench.load.LoadShape;
import io.twinsite.bench.report.LoadReport;
import io.twinsite.bench.workload.Mix;
import io.twinsite.model.Site;
import io.twinsite.tools.Polling;
import io.twinsite.tools.link.LinkControl;
import io.twinsite.tools.terminal.ProgressBar;
import java.time.Duration;
import java.util.List;

/** Builds the backlog that the catch-up scenarios start from. */
final class Backlog {
    private static final int CONCURRENCY = 4_096;

    /** Keeps the overshoot of a small backlog small. */
    private static final int MIN_WRITES_PER_REQUEST_SLOT = 100;

    private static final Duration STALL_TIMEOUT = Duration.ofMinutes(1);

    private Backlog() {}

    /** Cuts the link, and writes at east as fast as possible until it has acknowledged {@code writeCount} writes. */
    static LoadReport bufferWrites(ScenarioRun run, Mix mix, long writeCount) {
        run.getFaults().changeLink(LinkControl::cutLink);
        return writeAtSaturation(run, mix, writeCount, List.of(EAST));
    }

    /** Writes as fast as possible until {@code sites} together have acknowledged {@code writeCount} writes. */
    static LoadReport writeAtSaturation(ScenarioRun run, Mix mix, long writeCount, List<Site> sites) {
        int concurrency = Math.clamp(writeCount / MIN_WRITES_PER_REQUEST_SLOT, 1, CONCURRENCY);
        LoadShape shape = LoadShape.ofConcurrency(concurrency).setMix(mix).disableLagMeasurement();
        Load load = run.getSession().startLoad(sites.size() == 1 ? shape.setOnlySite(sites.getFirst()) : shape);
        try (var progressBar = new ProgressBar()) {
            while (load.getAcknowledgedCount() < writeCount && waitForProgress(load)) {
                progressBar.updateProgress(load.getAcknowledgedCount(), writeCount, () -> "Buffering writes");
            }
        }
        LoadReport report = load.finish();
        run.expectAtLeast("buffered_write_count", load.getAcknowledgedCount(), writeCount);
        return report;
    }

    private static boolean waitForProgress(Load load) {
        long initialCount = load.getAcknowledgedCount();
        return Polling.waitUntil(STALL_TIMEOUT, () -> load.getAcknowledgedCount() > initialCount);
    }
}
