package io.twinsite.distribution.bench;

import static io.twinsite.distribution.bench.BenchRuns.runBench;
import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.bench.BenchSession;
import io.twinsite.bench.check.CheckReport;
import io.twinsite.bench.report.BenchReport;
import io.twinsite.bench.workload.Workload;
import io.twinsite.distribution.fixture.CommandResult;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.tools.api.ApiRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class BenchIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    @Test
    void checksReusedDocumentsAndOnlyTheirNewConflicts() {
        runBench(CLUSTER, "--key-prefix=reused", "--mix=contended");

        BenchReport report = runBench(CLUSTER, "--key-prefix=reused", "--mix=contended", "--skip-preload");

        assertThat(report.check().predictedLoserCount()).isPositive();
    }

    @Test
    void mergesReportsOfTwoClients(@TempDir Path directory) throws IOException {
        BenchReport second = runBench(CLUSTER, "--client-count=2", "--client-index=1");
        BenchReport first = runBench(CLUSTER, "--client-count=2", "--client-index=0");
        Path firstFile = Files.write(directory.resolve("0.json"), ApiJson.toBytes(first));
        Path secondFile = Files.write(directory.resolve("1.json"), ApiJson.toBytes(second));

        BenchReport merged = CLUSTER.runTwinsite(
                        "bench", "merge", "--json", firstFile.toString(), secondFile.toString())
                .parseJson(BenchReport.class);

        assertThat(merged.check().operationCount())
                .isEqualTo(first.check().operationCount() + second.check().operationCount());
        assertThat(merged.load().total().acknowledgedCount())
                .isGreaterThan(first.load().total().acknowledgedCount());
    }

    @Test
    void reportsPurgedConflictRecordsAndForeignWrite() {
        var workload = Workload.ofStandard(10, 1);
        try (var session = BenchSession.open(CLUSTER.getClusterFile(), workload, _ -> {})) {
            CLUSTER.getLink().cutLink();
            session.getWorkers().upsertKeys("Writing", EAST, _ -> true);
            session.getWorkers().upsertKeys("Writing", WEST, _ -> true);
            CLUSTER.getLink().healLink();
            session.waitUntilDrained();
            CLUSTER.getClient("west")
                    .fetchBytes(ApiRequest.post(ApiPaths.CONFLICT_PURGE).setParameter("until", Instant.now()));
            CLUSTER.putDocument("east", workload.keys().formatKey(0), "{}");

            CheckReport report = session.checkPromises();

            assertThat(report.violationCounts()).containsKeys("P3 missing_conflict_record", "P1 wrong_body");
        }
    }

    @Test
    void rejectsInvalidOptionBeforeWriting() {
        CommandResult result = CLUSTER.runTwinsite("bench", "--rate=0").assertExitCode(2);

        assertThat(result.stderr()).contains("--rate must be positive: value=0");
    }
}
