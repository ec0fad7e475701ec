package io.twinsite.shard.placement;

import static io.twinsite.model.ReplicaLayout.OVERLAPPING;
import static io.twinsite.shard.placement.ModelSite.PARTITION_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.shard.placement.PlacementNode.Availability;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class PlacementCoordinatorTest {
    private static final int NODE_COUNT = 12;
    private static final int INTERVALS_PER_MINUTE = 6;

    private final ModelSite site = new ModelSite();
    private final SplittableRandom random = new SplittableRandom(1);

    @BeforeEach
    void createNodes() {
        site.createNodes(NODE_COUNT, 3, OVERLAPPING);
    }

    @Test
    void plansOnlyOnLowestConnectedNode() {
        PlacementCoordinator coordinator = site.restartCoordinator(OVERLAPPING);

        assertThat(coordinator.pollPlanDue(new TreeSet<>(List.of(1, 2, 3)))).isFalse();
        assertThat(coordinator.pollPlanDue(new TreeSet<>(List.of(2, 3)))).isTrue();
    }

    @Test
    void replacesUnreachableNodeOnlyAfterDelay() {
        site.setAvailability(5, Availability.UNREACHABLE);
        site.runUntilSettled();
        site.advanceTime(ModelSite.REPLACEMENT_DELAY.minusSeconds(1));
        site.runUntilSettled();
        assertThat(site.copyCount).isZero();

        site.advanceTime(Duration.ofSeconds(1));
        site.runUntilSettled();

        assertThat(site.countReplicas(5)).isZero();
        assertThat(site.createPlan().evacuatedNodes()).isEmpty();
    }

    @Test
    void replacesDrainedNodeOnlyAfterTwelveDelays() {
        site.drainedNode = 5;
        site.setAvailability(5, Availability.UNREACHABLE);
        site.runUntilSettled();
        site.advanceTime(ModelSite.REPLACEMENT_DELAY.multipliedBy(12).minusSeconds(1));
        site.runUntilSettled();
        assertThat(site.copyCount).isZero();

        site.advanceTime(Duration.ofSeconds(1));
        site.runUntilSettled();

        assertThat(site.countReplicas(5)).isZero();
    }

    @Test
    void completesRemovalOnceNodeHasNoReplica() {
        site.setAvailability(5, Availability.EVACUATING);
        assertThat(site.createPlan().evacuatedNodes()).isEmpty();

        site.runUntilSettled();

        assertThat(site.createPlan().evacuatedNodes()).containsExactly(5);
    }

    @Test
    void correctsSkewOnceDespiteNoiseIdleTimeAndNewCoordinator() {
        double[] rates = createZipfRates();
        IntToDoubleFunction noisyRates = partition -> rates[partition] * random.nextDouble(0.8, 1.2);
        assertThat(computeHighestLoadRatio(rates)).isGreaterThan(1.5);

        applyLoad(5, noisyRates);
        assertThat(computeHighestLoadRatio(rates)).isLessThan(1.25);

        assertThat(applyLoad(30, noisyRates)).isZero();
        site.restartCoordinator(OVERLAPPING);
        assertThat(applyLoad(5, _ -> 0) + applyLoad(5, noisyRates)).isZero();
        assertThat(site.copyCount).isZero();
    }

    @Test
    void movesNothingUnderHeavyTailedNoise() {
        assertThat(applyLoad(60, _ -> 100 * Math.exp(1.5 * random.nextGaussian())))
                .isZero();
    }

    @Test
    void movesNothingForRepeatedBurstsShorterThanOneMinute() {
        double[] rates = createZipfRates();
        for (int interval = 0; interval < 10 * INTERVALS_PER_MINUTE; interval++) {
            boolean isBurst = interval % INTERVALS_PER_MINUTE != 0;

            assertThat(site.applyLoad(partition -> isBurst ? rates[partition] : 100))
                    .isZero();
        }
    }

    @Test
    void movesNothingForSkewAtLowRate() {
        double[] rates = createZipfRates();

        assertThat(applyLoad(5, partition -> rates[partition] / 50)).isZero();
    }

    @Test
    void leavesDominantPartitionAndMovesOthers() {
        int leader = site.memberships.getFirst().preferredLeader();

        applyLoad(10, partition -> partition == 0 ? 50_000 : 100);

        assertThat(site.memberships)
                .filteredOn(membership -> membership.preferredLeader() == leader)
                .hasSize(1);
        assertThat(site.memberships.getFirst().preferredLeader()).isEqualTo(leader);
    }

    @Test
    void movesNothingWhileNodeHasHandedOverItsLeaderships() {
        double[] rates = createZipfRates();
        site.drainedNode = 5;

        assertThat(applyLoad(5, partition -> rates[partition])).isZero();
    }

    /** Returns the number of orders. */
    private int applyLoad(int minuteCount, IntToDoubleFunction rates) {
        return IntStream.range(0, minuteCount * INTERVALS_PER_MINUTE)
                .map(_ -> site.applyLoad(rates))
                .sum();
    }

    private double[] createZipfRates() {
        double[] rates = new double[PARTITION_COUNT];
        for (int rank = 1; rank <= 100_000; rank++) {
            rates[random.nextInt(PARTITION_COUNT)] += 10_000 / Math.pow(rank, 0.99);
        }
        return rates;
    }

    private double computeHighestLoadRatio(double[] rates) {
        double[] loads = new double[NODE_COUNT + 1];
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            loads[site.memberships.get(partition).preferredLeader()] += rates[partition];
        }
        return Arrays.stream(loads).max().orElseThrow()
                * NODE_COUNT
                / Arrays.stream(loads).sum();
    }
}
