package io.twinsite.bench.scenario;

import io.twinsite.bench.report.LoadReport;
import io.twinsite.bench.workload.BodySize;
import io.twinsite.bench.workload.KeySpace;

/** A sequence of loads and faults, with expectations beyond the promises that every run is checked against. */
interface Scenario {
    KeySpace createKeySpace(BenchOptions options);

    default long getDefaultBodyBytes() {
        return BodySize.STANDARD.meanBytes();
    }

    /** Runs on preloaded documents, and returns the load that the report shows. */
    LoadReport runScenario(ScenarioRun run);
}
