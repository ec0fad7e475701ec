package io.twinsite.replicator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FramePacingTest {
    private static final Duration TURN = Duration.ofMillis(2);

    private final SimulatedSites sites = new SimulatedSites(1, 8);

    @BeforeEach
    void completeHandshakes() {
        sites.advanceTime(Duration.ofSeconds(1));
    }

    @Test
    void sendsAboutOneFramePerIntervalOnBusyLink() {
        long initialFrameCount = sites.east.outgoingPath.sentFrameCount;
        long maxUnsentCount = 0;

        for (int turn = 1; turn <= 1000; turn++) {
            writeAndCommit(sites.east);
            writeAndCommit(sites.west);
            sites.advanceTime(TURN);
            maxUnsentCount = Math.max(maxUnsentCount, turn - countSentMutations());
        }

        assertThat(sites.east.outgoingPath.sentFrameCount - initialFrameCount)
                .as("200 intervals, and four heartbeats in each direction")
                .isBetween(200L, 208L);
        assertThat(maxUnsentCount).isLessThan(5);
        sites.drainAndVerify();
    }

    @Test
    void sendsLoneWriteInItsTurnWhileLinkAcknowledgesOtherDirection() {
        // A period of 7 turns meets every phase of the acknowledgements and the heartbeats.
        for (int writeCount = 1; writeCount <= 250; writeCount++) {
            writeAndCommit(sites.west);
            sites.advanceTime(TURN.multipliedBy(6));

            writeAndCommit(sites.east);
            sites.advanceTime(TURN);

            assertThat(countSentMutations()).isEqualTo(writeCount);
        }
        sites.drainAndVerify();
    }

    @Test
    void requestsNoPromptCommitWhileStreamKeepsUp() {
        writeSteadily(Duration.ofSeconds(2));
        long initialCount = countPromptCommits();

        writeSteadily(Duration.ofSeconds(2));

        assertThat(countPromptCommits()).isEqualTo(initialCount);
        sites.drainAndVerify();
    }

    @Test
    void requestsPromptCommitsDuringCatchUp() {
        sites.east.outgoingPath.stalled = true;
        writeSteadily(Duration.ofSeconds(1));
        sites.advanceTime(Duration.ofSeconds(2));

        sites.east.outgoingPath.stalled = false;
        sites.drainAndVerify();

        assertThat(countPromptCommits()).isGreaterThan(10);
    }

    /** Writes 10,000 documents per second at east, so that most batches exceed 8 KiB. */
    private void writeSteadily(Duration duration) {
        for (long turn = duration.dividedBy(TURN); turn > 0; turn--) {
            sites.writeRandomKeys(sites.east, 20, 1_000_000_000, 1000);
            sites.advanceTime(TURN);
        }
    }

    private long countPromptCommits() {
        return sites.west.stores.stream()
                .mapToLong(store -> store.promptCommitCount)
                .sum();
    }

    private void writeAndCommit(SimulatedSite site) {
        sites.writeRandomKeys(site, 1, 1_000_000_000, 260);
        site.commitChanges();
    }

    private long countSentMutations() {
        return sites.east.getStatus().outbound().sentCount();
    }
}
