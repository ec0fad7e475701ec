package io.twinsite.distribution.replication;

import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RestoredSalvageHolderIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    @Test
    @ExpectedFailure(messagePattern = "alerts after the disk's replacement")
    void alertsIfReplacementHasSalvageDirectoryWithoutPendingFiles() {
        WipedSalvageHolderIT.replaceHolderDiskAndRequireAlert(CLUSTER, "mv \"$1\" \"$1.old\"; mkdir -p \"$1/salvage\"");
    }
}
