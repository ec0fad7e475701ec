package io.twinsite.distribution.replication;

import io.twinsite.distribution.fixture.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RestoredSalvageNodeIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    @Test
    void alertsIfReplacementHasSalvageDirectoryWithoutPendingFiles() {
        WipedSalvageNodeIT.replaceSalvageNodeDiskAndRequireAlert(
                CLUSTER, "mv \"$1\" \"$1.old\"; mkdir -p \"$1/salvage\"");
    }
}
