package io.twinsite.server.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.replicator.api.ReplicatorStatus.StreamState;
import io.twinsite.replicator.api.ReplicatorStatus.StreamStatus;
import io.twinsite.server.status.LagReport.PartitionLag;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InboundLagTrackerTest {
    private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();
    private static final List<LagReport> IDLE_SITE = createReports(createLag(0, 0L), createLag(1, 0L));

    private final InboundLagTracker tracker = new InboundLagTracker(2);

    @Test
    void addsAgeOfMeasurementToHighestLag() {
        tracker.recordReports(0, IDLE_SITE, createReports(createLag(0, 100L), createLag(1, 43_000L)));

        assertThat(tracker.findLag(SECOND_NANOS)).contains(Duration.ofSeconds(44));
    }

    @Test
    void findsNoLagUntilEveryPartitionIsMeasured() {
        tracker.recordReports(0, IDLE_SITE, createReports(createLag(0, 0L), createLag(1, null)));
        assertThat(tracker.findLag(0)).isEmpty();

        tracker.recordReports(0, createReports(createLag(0, 0L)), IDLE_SITE);
        assertThat(tracker.findLag(0)).isEmpty();
    }

    @Test
    void keepsLastMeasurementOfPartitionThatChangesLeader() {
        tracker.recordReports(0, IDLE_SITE, IDLE_SITE);

        tracker.recordReports(SECOND_NANOS, IDLE_SITE, createReports(createLag(0, 0L)));
        tracker.recordReports(2 * SECOND_NANOS, IDLE_SITE, createReports(createLag(1, 0L)));

        assertThat(tracker.findLag(2 * SECOND_NANOS)).contains(Duration.ofSeconds(1));
    }

    @Test
    void takesHigherLagOfTwoLeaders() {
        tracker.recordReports(0, IDLE_SITE, createReports(createLag(0, 9000L), createLag(0, 0L), createLag(1, 0L)));

        assertThat(tracker.findLag(0)).contains(Duration.ofSeconds(9));
    }

    @Test
    void findsNoLagOnlyAtSiteThatWentBackward() {
        List<LagReport> mergingSite = createReports(createLag(0, 0L), new PartitionLag(1, 0L, true));

        tracker.recordReports(0, IDLE_SITE, mergingSite);
        assertThat(tracker.findLag(0)).contains(Duration.ZERO);

        tracker.recordReports(0, mergingSite, IDLE_SITE);
        assertThat(tracker.findLag(0)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "STREAMING, 5, 70, 70",
        "PAUSED, 0, 0, 0",
        "STREAMING, 5, 0,",
        "HANDSHAKING, 0, 0,",
        "LINK_STALLED, 0, 0,",
        "NO_REMOTE_LEADER, 0, 0,"
    })
    void reportsLagOnlyForOpenAndMeasuredStream(StreamState state, long backlogCount, long lagMillis, Long expected) {
        assertThat(LagReport.findLagMillis(new StreamStatus(0, state, backlogCount, 0, backlogCount, lagMillis)))
                .isEqualTo(expected);
    }

    private static PartitionLag createLag(int partition, Long lagMillis) {
        return new PartitionLag(partition, lagMillis, false);
    }

    private static List<LagReport> createReports(PartitionLag... partitions) {
        return List.of(new LagReport(List.of(partitions)));
    }
}
