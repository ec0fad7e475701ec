package io.twinsite.tools.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.protocol.http.ClockSummary;
import io.twinsite.protocol.http.ClusterStatus;
import io.twinsite.protocol.http.MemberState;
import io.twinsite.protocol.http.NodeStatus;
import io.twinsite.protocol.http.ReplicationSummary;
import io.twinsite.protocol.http.SiteStatus;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Isolated("replaces System.out")
class StatusPrinterTest {
    @ParameterizedTest
    @CsvSource({
        "ACTIVE, false, up",
        ", false, up",
        "ACTIVE, true, unhealthy",
        "DRAINED, false, drained",
        "LEAVING, false, leaving"
    })
    void printsStateOfNode(MemberState memberState, boolean isUnhealthy, String expectedState) {
        var node = new NodeStatus(
                "east-1", true, "test", 2, 1000, 0, 1, 0, 0, 0, 500, 1000, 0, 0, null, memberState, isUnhealthy);
        var replication = new ReplicationSummary(
                ReplicationSummary.LinkState.CONNECTED, true, 0, 0, 0, 0, 0, 0, 0, null, null, null);
        var site = new SiteStatus(
                "east",
                true,
                1,
                1,
                0,
                0,
                0,
                0,
                0,
                replication,
                new ClockSummary(null, null, null),
                0,
                List.of(),
                List.of(),
                List.of(node));

        String output = captureOutput(new ClusterStatus("east-1", false, List.of(), List.of(site)));

        assertThat(output).containsPattern("east-1 +" + expectedState + " ");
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
