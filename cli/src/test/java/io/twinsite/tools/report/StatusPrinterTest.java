package io.twinsite.tools.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.protocol.http.Alert;
import io.twinsite.protocol.http.ClusterStatus;
import io.twinsite.protocol.http.NodeStatus;
import io.twinsite.protocol.http.ReplicationSummary;
import io.twinsite.protocol.http.SiteStatus;
import io.twinsite.testing.ExpectedFailure;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("replaces System.out")
class StatusPrinterTest {
    @Test
    @ExpectedFailure(messagePattern = "east-1 +up ")
    void printsUnhealthyNodeInAnotherStateThanUp() {
        var node = new NodeStatus("east-1", true, "test", 2, 1000, 0, 1, 0, 0, 0, 500, 1000, 0, 0, null);
        var replication = new ReplicationSummary(
                ReplicationSummary.LinkState.CONNECTED, true, 0, 0, 0, 0, 0, 0, 0, null, null, null);
        var site = new SiteStatus(
                "east", true, 1, 1, 0, 0, 0, 0, 0, replication, null, 0, List.of(), List.of(), List.of(node));
        var alert = new Alert(Alert.Cause.NODE_UNHEALTHY, "east", "east-1 is unhealthy");

        String output = captureOutput(new ClusterStatus("east-1", false, List.of(alert), List.of(site)));

        assertThat(output).doesNotContainPattern("east-1 +up ");
    }

    private static String captureOutput(ClusterStatus status) {
        var output = new ByteArrayOutputStream();
        PrintStream originalStream = System.out;
        System.setOut(new PrintStream(output, true, UTF_8));
        try {
            StatusPrinter.printStatus(status);
        } finally {
            System.setOut(originalStream);
        }
        return output.toString(UTF_8);
    }
}
