package io.twinsite.distribution.sdk;

import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class NodeSdkFailoverIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    @Test
    @ExpectedFailure(messagePattern = "failed calls after the failover: \\w*TimeoutError")
    void answersCallsThatStartBeforeFailover() {
        Examples.runNodeSdkTests(CLUSTER, "failover.test.js").assertSuccess();
    }
}
