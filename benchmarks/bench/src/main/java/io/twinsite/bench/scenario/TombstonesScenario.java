package io.twinsite.bench.scenario;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;

import io.twinsite.bench.history.Outcome;
import io.twinsite.bench.report.LoadReport;
import io.twinsite.bench.workload.KeySpace;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.protocol.config.Durations;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.tools.Polling;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.kv.KvRequest;
import io.twinsite.tools.link.LinkControl;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;

/**
 * East deletes every document, half of them just before the link is cut and half during the cut, after west has
 * updated them. The cut outlasts the tombstone retention. Afterwards every tombstone is purged, and no document returns.
 */
final class TombstonesScenario implements Scenario {
    private static final int DOCUMENT_COUNT = 100_000;
    private static final Duration MAX_RETENTION = Duration.ofMinutes(1);
    private static final int RETENTIONS_PER_OUTAGE = 3;
    private static final Duration PURGE_TIMEOUT = Duration.ofMinutes(3);

    @Override
    public KeySpace createKeySpace(BenchOptions options) {
        return options.createKeySpace(0, options.scaleCount(DOCUMENT_COUNT), 0);
    }

    @Override
    public LoadReport runScenario(ScenarioRun run) {
        Duration retention = run.getFaults().getTuning().tombstoneRetention();
        if (retention.compareTo(MAX_RETENTION) > 0) {
            throw new ToolException(
                    "start the cluster with `--set tombstone_retention=5s`: tombstone_retention=%s, limit=%s"
                            .formatted(Durations.format(retention), Durations.format(MAX_RETENTION)));
        }
        IntPredicate isEven = keyIndex -> keyIndex % 2 == 0;
        deleteKeys(run, isEven);
        run.getFaults().changeLink(LinkControl::cutLink);
        run.getWorkers().upsertKeys("Updating at west", WEST, isEven.negate());
        deleteKeys(run, isEven.negate());
        Polling.sleep(retention.multipliedBy(RETENTIONS_PER_OUTAGE));

        run.getFaults().restoreLink();
        long healNanos = System.nanoTime();
        Polling.waitUntil(PURGE_TIMEOUT, () -> countDocumentsAndTombstones(run) == 0);
        run.addFigure("millis_until_purged", ScenarioRun.measureMillisSince(healNanos));
        run.getSession().waitUntilDrained();
        run.expectAtMost("remaining_documents_and_tombstones", countDocumentsAndTombstones(run), 0);
        return LoadReport.NONE;
    }

    private static void deleteKeys(ScenarioRun run, IntPredicate filter) {
        run.getWorkers()
                .sweepKeys(
                        "Deleting at east",
                        filter,
                        (worker, keyIndex, onCompletion) -> worker.deleteDocument(
                                EAST,
                                keyIndex,
                                delete -> onCompletion.accept(
                                        delete.isSuccessful() || delete.outcome() == Outcome.NOT_FOUND)));
    }

    /** These polls stay out of the history. */
    private static int countDocumentsAndTombstones(ScenarioRun run) {
        var count = new AtomicInteger();
        for (Site site : Site.values()) {
            run.getWorkers().sweepKeys("Waiting for the purge", _ -> true, (worker, keyIndex, onCompletion) -> {
                var request = KvRequest.ofGet(Key.of(run.getKeys().formatKey(keyIndex)));
                worker.getClient(site).submitRequest(request, PURGE_TIMEOUT, response -> {
                    boolean isAbsent = response.partitionOrStatus() == KvStatus.NOT_FOUND && response.cas() == 0;
                    count.addAndGet(isAbsent ? 0 : 1);
                    onCompletion.accept(true);
                });
            });
        }
        return count.get();
    }
}
