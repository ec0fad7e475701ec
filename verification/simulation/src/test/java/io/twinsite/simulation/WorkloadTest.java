package io.twinsite.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Site;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.simulation.workload.OperationListener;
import io.twinsite.simulation.workload.Profile;
import io.twinsite.simulation.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class WorkloadTest {
    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(StoreSettings.DEFAULTS);

    @Test
    void startsSuspendedBurstAfterAction() {
        var scheduler = scenario.getCluster().getScheduler();
        var requests = new ArrayList<Request>();
        var workload = new Workload(scenario.getCluster(), new OperationListener() {
            @Override
            public void onRequestSent(Site site, Request request) {
                requests.add(request);
            }
        });
        workload.scheduleBurst(Profile.OVERLOAD);

        workload.runWithoutBurst(() -> scheduler.runFor(Duration.ofSeconds(20)));
        assertThat(requests).isEmpty();

        scheduler.runFor(Duration.ofSeconds(2));
        assertThat(requests).hasSizeGreaterThanOrEqualTo(2_400);
    }
}
