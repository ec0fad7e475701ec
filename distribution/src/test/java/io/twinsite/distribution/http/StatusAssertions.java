package io.twinsite.distribution.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.http.Alert;

/** Assertions on the cluster's status. */
final class StatusAssertions {
    private StatusAssertions() {}

    static void waitForAlert(TestCluster cluster, Alert.Cause cause, String expectedText) {
        Conditions.waitUntilAsserted(() -> assertThat(cluster.getStatus().alerts())
                .anyMatch(alert -> alert.cause() == cause && alert.message().contains(expectedText)));
    }
}
