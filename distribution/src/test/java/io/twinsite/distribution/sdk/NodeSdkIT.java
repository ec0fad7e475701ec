package io.twinsite.distribution.sdk;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class NodeSdkIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    @Test
    void performsDocumentLockAndAttributeOperations() {
        Examples.runNodeSdkTests(CLUSTER, "sdk.test.js").assertSuccess();
    }

    @Test
    void runsTheScannerExample() {
        CLUSTER.putDocument("east", "pallet 7", "{}");

        assertThat(Examples.runNodeScanner(CLUSTER, "pallet 7", "B7")
                        .assertSuccess()
                        .stdout())
                .contains("verdict: applied");

        assertThat(CLUSTER.getDocument("west", "pallet 7")).isEqualTo("{\"dock\":\"B7\"}");
    }
}
