package io.twinsite.partition.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.partition.api.Lineage.Branch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LineageTest {
    private static final long CLOCK_TIMESTAMP = 1_000;
    private static final Lineage COMMON =
            Lineage.EMPTY.withBranch(createBranch(1, 0)).withBranch(createBranch(2, 100));

    @Test
    void endsCommonWritesAtEarlierDivergence() {
        Lineage early = COMMON.withBranch(createBranch(3, 200)).withBranch(createBranch(4, 400));
        Lineage late = COMMON.withBranch(createBranch(5, 300));

        assertThat(early.findCommonTimestamp(late, CLOCK_TIMESTAMP)).isEqualTo(200);
        assertThat(late.findCommonTimestamp(early, CLOCK_TIMESTAMP)).isEqualTo(200);
        assertThat(late.findCommonTimestamp(COMMON.retainLatest(1), CLOCK_TIMESTAMP))
                .isEqualTo(300);
    }

    @Test
    void retainsNoWriteAfterClockReturnOfDiscardedBranch() {
        Lineage discarded = COMMON.withBranch(createBranch(3, 900)).withBranch(createBranch(4, 150));

        assertThat(COMMON.withBranch(createBranch(5, 900)).findCommonTimestamp(discarded, CLOCK_TIMESTAMP))
                .isEqualTo(150);
    }

    @Test
    void retainsNoWriteWithoutCommonBranch() {
        assertThat(COMMON.findCommonTimestamp(Lineage.EMPTY, CLOCK_TIMESTAMP)).isZero();
        assertThat(COMMON.findCommonTimestamp(Lineage.EMPTY.withBranch(createBranch(3, 0)), CLOCK_TIMESTAMP))
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 32})
    void keepsEndOfSelectedBranchInSummary(int latestCount) {
        Lineage discarded = COMMON;
        for (int index = 0; index < 100; index++) {
            discarded = discarded.withBranch(createBranch(10 + index, 200 + index));
        }

        Lineage summary =
                discarded.summarizeBranches(discarded.findBranchIndex(Branch::startTimestamp, 150), latestCount);

        assertThat(summary.branches()).hasSize(2 + latestCount);
        assertThat(COMMON.withBranch(createBranch(3, 900))
                        .findCommonTimestamp(Lineage.decode(summary.encode()), CLOCK_TIMESTAMP))
                .isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({"100, false", "101, true", "109, true", "110, false", "500, false"})
    void isIdleOnlyBetweenBranches(long timestamp, boolean isIdle) {
        assertThat(COMMON.isIdleAt(timestamp)).isEqualTo(isIdle);
        assertThat(COMMON.isActiveAt(timestamp)).isEqualTo(!isIdle);
    }

    private static Branch createBranch(long id, long startTimestamp) {
        return new Branch(id, startTimestamp, 0, 0, 0, startTimestamp + 10);
    }
}
