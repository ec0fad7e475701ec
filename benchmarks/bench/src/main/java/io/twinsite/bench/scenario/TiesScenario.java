package io.twinsite.bench.scenario;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;

import io.twinsite.bench.history.Operation;
import io.twinsite.bench.history.OperationType;
import io.twinsite.bench.load.Worker;
import io.twinsite.bench.report.LoadReport;
import io.twinsite.bench.workload.KeySpace;
import io.twinsite.model.Site;
import io.twinsite.tools.Polling;
import io.twinsite.tools.link.LinkControl;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Forces equal timestamps at both sites: between two puts, and between a put and a delete at either site.
 *
 * <p>A write to a document whose version is in the future gets that version plus one (rule 1). So while the link is
 * cut, west can count up to exactly the timestamp that east has just used.
 */
final class TiesScenario implements Scenario {
    private static final int TIE_COUNT = 3_000;
    private static final Duration CLOCK_OFFSET = Duration.ofMinutes(10);

    /** A node reports its clock to each peer every 2 s, and the report still has to arrive and be evaluated. */
    private static final Duration CLOCK_EXCHANGE_DURATION = Duration.ofSeconds(5);

    private static final int MAX_STEP_COUNT = 10_000;

    private record Tie(OperationType eastWrite, OperationType westWrite) {}

    private static final List<Tie> TIES = List.of(
            new Tie(OperationType.UPSERT, OperationType.UPSERT),
            new Tie(OperationType.DELETE, OperationType.UPSERT),
            new Tie(OperationType.UPSERT, OperationType.DELETE));

    @Override
    public KeySpace createKeySpace(BenchOptions options) {
        return options.createKeySpace(0, options.scaleCount(TIE_COUNT), 0);
    }

    @Override
    public LoadReport runScenario(ScenarioRun run) {
        FaultInjector faults = run.getFaults();
        // Nodes follow a large step only if both sites make it (rule 8).
        faults.setClockOffset(faults.listNodes(EAST), CLOCK_OFFSET);
        faults.setClockOffset(faults.listNodes(WEST), CLOCK_OFFSET);
        Polling.sleep(CLOCK_EXCHANGE_DURATION);
        run.getWorkers().upsertKeys("Writing future versions", EAST, _ -> true);
        faults.resetClocks();
        Polling.sleep(CLOCK_EXCHANGE_DURATION);
        run.getSession().waitUntilDrained();

        faults.changeLink(LinkControl::cutLink);
        var tieCount = new AtomicInteger();
        run.getWorkers()
                .sweepKeys(
                        "Forcing ties",
                        _ -> true,
                        (worker, keyIndex, onCompletion) -> forceTie(worker, keyIndex, isTied -> {
                            tieCount.addAndGet(isTied ? 1 : 0);
                            onCompletion.accept(true);
                        }));
        run.expectAtLeast("forced_tie_count", tieCount.get(), run.getKeys().sharedCount() / 2);
        return LoadReport.NONE;
    }

    private static void forceTie(Worker worker, int keyIndex, Consumer<Boolean> result) {
        Tie tie = TIES.get(keyIndex % TIES.size());
        sendWrite(
                worker,
                tie.eastWrite,
                EAST,
                keyIndex,
                eastWrite -> worker.readDocument(
                        WEST,
                        keyIndex,
                        westState -> approachTimestamp(
                                worker, westState, eastWrite.vector().east(), tie.westWrite, result)));
    }

    private static void approachTimestamp(
            Worker worker, Operation state, long timestamp, OperationType lastWrite, Consumer<Boolean> result) {
        long stepCount = timestamp - state.getVersion().timestamp();
        if (!state.isSuccessful() || stepCount <= 0 || stepCount > MAX_STEP_COUNT) {
            result.accept(state.isSuccessful() && state.type() == lastWrite && stepCount == 0);
        } else {
            sendWrite(
                    worker,
                    stepCount == 1 ? lastWrite : OperationType.UPSERT,
                    WEST,
                    state.keyIndex(),
                    write -> approachTimestamp(worker, write, timestamp, lastWrite, result));
        }
    }

    private static void sendWrite(
            Worker worker, OperationType type, Site site, int keyIndex, Consumer<Operation> callback) {
        if (type == OperationType.DELETE) {
            worker.deleteDocument(site, keyIndex, callback);
        } else {
            worker.upsertDocument(site, keyIndex, callback);
        }
    }
}
