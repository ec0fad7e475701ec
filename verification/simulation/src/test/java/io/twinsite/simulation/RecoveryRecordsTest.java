package io.twinsite.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.model.Site;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.simulation.check.Invariants;
import io.twinsite.simulation.cluster.Disaster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Tests the checker. The disasters are only reported to it, so the sites never write a conflict record. */
class RecoveryRecordsTest {
    private static final int KEY_INDEX = 0;

    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(StoreSettings.DEFAULTS);

    private final Invariants invariants = new Invariants(scenario.getCluster());

    @BeforeEach
    void replicateDocumentBetweenWipeAndPartialDisaster() {
        scenario.getCluster().setApplyListener(invariants::onEntriesApplied);
        recordDisaster(Disaster.Kind.WIPE);
        scenario.putDocument(Site.WEST, KEY_INDEX);
        scenario.waitUntilQuiescent();
        recordDisaster(Disaster.Kind.PARTIAL);
    }

    @Test
    void acceptsWriteThatPrecedesWipeAndArrivesAfterIt() {
        Runnable healLink = scenario.cutLink();
        scenario.putDocument(Site.EAST, KEY_INDEX);
        scenario.getCluster().getScheduler().runFor(Duration.ofSeconds(1));
        recordDisaster(Disaster.Kind.WIPE);
        healLink.run();
        scenario.waitUntilQuiescent();

        invariants.onQuiescence();
    }

    @Test
    void rejectsWriteAfterWipeThatReplacesDocumentWithoutRecord() {
        recordDisaster(Disaster.Kind.WIPE);
        scenario.putDocument(Site.EAST, KEY_INDEX);
        scenario.waitUntilQuiescent();

        assertThatThrownBy(invariants::onQuiescence).hasMessageContaining("replaced a forgotten document");
    }

    private void recordDisaster(Disaster.Kind kind) {
        var group = scenario.getCluster().getGroup(Site.EAST, ScenarioCluster.createKey(KEY_INDEX));
        invariants.recordDisaster(new Disaster(List.of(group), kind));
    }
}
