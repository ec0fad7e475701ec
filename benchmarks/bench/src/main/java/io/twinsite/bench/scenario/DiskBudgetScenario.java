package io.twinsite.bench.scenario;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;

import io.twinsite.bench.BenchSession;
import io.twinsite.bench.ClusterCounters;
import io.twinsite.bench.report.LoadReport;
import io.twinsite.bench.workload.KeySpace;
import io.twinsite.bench.workload.Mix;
import io.twinsite.protocol.config.ByteSize;
import io.twinsite.tools.Polling;
import io.twinsite.tools.ToolException;
import java.util.function.LongSupplier;

/** The backlog outgrows its disk budget during an outage. Local writes continue, and replaced bodies are discarded. */
final class DiskBudgetScenario implements Scenario {
    private static final ByteSize MAX_BUDGET = ByteSize.parse("1GiB");

    /** Twice the budget even if the bodies are stored at a quarter of their size. */
    private static final int WRITTEN_BYTES_PER_BUDGET_BYTE = 8;

    private static final int REPLICA_COUNT = 3;

    @Override
    public KeySpace createKeySpace(BenchOptions options) {
        return new OutageScenario().createKeySpace(options);
    }

    @Override
    public LoadReport runScenario(ScenarioRun run) {
        ByteSize budget = run.getFaults().getTuning().backlogDiskBudget();
        if (budget == null || budget.bytes() > MAX_BUDGET.bytes()) {
            throw new ToolException(
                    "start the cluster with `--set backlog_disk_budget=256MiB`: backlog_disk_budget=%s, limit=%s"
                            .formatted(budget, MAX_BUDGET));
        }
        long siteBudgetBytes = budget.bytes() * run.getFaults().listNodes(EAST).size() / REPLICA_COUNT;
        ClusterCounters initialCounters = run.fetchCounters();
        LoadReport report = Backlog.bufferWrites(
                run,
                Mix.UPSERT,
                WRITTEN_BYTES_PER_BUDGET_BYTE
                        * siteBudgetBytes
                        / run.getOptions().getBodyBytes(this));
        run.getWorkers()
                .upsertKeys(
                        "Overwriting at west",
                        WEST,
                        index -> index >= run.getKeys().getSharedIndex(0));

        LongSupplier discardedCount =
                () -> run.fetchCounters().getIncrease(ClusterCounters.DISCARDED_BODIES, initialCounters);
        Polling.waitUntil(BenchSession.MAX_CONVERGENCE_TIME, () -> discardedCount.getAsLong() > 0);
        run.expectAtLeast("discarded_body_count", discardedCount.getAsLong(), 1);
        run.expectAtMost("refused_write_count", report.total().refusedCount(), 0);
        return report;
    }
}
