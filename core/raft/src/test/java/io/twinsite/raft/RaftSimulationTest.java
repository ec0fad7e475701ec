package io.twinsite.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Runs {@link RandomSimulation}. The properties {@code raft.firstSeed} and {@code raft.seedCount} select other seeds. */
class RaftSimulationTest {
    private static final long DEFAULT_SEED_COUNT = 200;

    @Test
    void staysSafeUnderFaultsAndRecoversAfterwards() {
        long firstSeed = Long.getLong("raft.firstSeed", 0);
        long seedCount = Long.getLong("raft.seedCount", DEFAULT_SEED_COUNT);
        Map<String, Long> eventCounts = Collections.synchronizedMap(new TreeMap<>());

        LongStream.range(firstSeed, firstSeed + seedCount)
                .parallel()
                .mapToObj(RandomSimulation::runSeed)
                .forEach(counts -> counts.forEach((name, count) -> eventCounts.merge(name, count, Long::sum)));

        if (seedCount >= DEFAULT_SEED_COUNT) {
            assertThat(eventCounts)
                    .containsKeys(
                            "read",
                            "late round",
                            "ambiguous proposal",
                            "disk damaged",
                            "forced recovery",
                            "import aborted",
                            "import finished",
                            "state cleared");
        }
    }

    @Test
    void reproducesRunFromSeed() {
        assertThat(RandomSimulation.runSeed(7))
                .isEqualTo(RandomSimulation.runSeed(7))
                .isNotEqualTo(RandomSimulation.runSeed(8));
    }

    @Test
    void reportsEachViolatedInvariantByName() {
        var invariants = new Invariants();
        invariants.checkElectionSafety(0, 1, 1);
        invariants.checkStateMachineSafety(0, 0, List.of(5L), 0);

        assertThatThrownBy(() -> invariants.checkElectionSafety(0, 1, 2)).hasMessageStartingWith("ElectionSafety");
        assertThatThrownBy(() -> invariants.checkStateMachineSafety(0, 0, List.of(6L), 0))
                .hasMessageStartingWith("StateMachineSafety");
        assertThatThrownBy(() -> invariants.checkLinearizableRead(0, 0, 2, 1))
                .hasMessageStartingWith("LinearizableRead");
    }
}
