package io.twinsite.partition.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.partition.api.Lineage.Branch;
import org.junit.jupiter.api.Test;

class LineageTest {
    private static final long CLOCK_TIMESTAMP = 1_000;
    private static final Lineage COMMON =
            Lineage.EMPTY.withBranch(new Branch(1, 0, 0)).withBranch(new Branch(2, 100, 0));

    @Test
    void endsCommonWritesAtEarlierDivergence() {
        Lineage early = COMMON.withBranch(new Branch(3, 200, 0)).withBranch(new Branch(4, 400, 0));
        Lineage late = COMMON.withBranch(new Branch(5, 300, 0));

        assertThat(early.findCommonTimestamp(late, CLOCK_TIMESTAMP)).isEqualTo(200);
        assertThat(late.findCommonTimestamp(early, CLOCK_TIMESTAMP)).isEqualTo(200);
        assertThat(late.findCommonTimestamp(COMMON.retainLatest(1), CLOCK_TIMESTAMP))
                .isEqualTo(300);
    }

    @Test
    void retainsNoWriteAfterClockReturnOfDiscardedBranch() {
        Lineage discarded = COMMON.withBranch(new Branch(3, 900, 0)).withBranch(new Branch(4, 150, 0));

        assertThat(COMMON.withBranch(new Branch(5, 900, 0)).findCommonTimestamp(discarded, CLOCK_TIMESTAMP))
                .isEqualTo(150);
    }

    @Test
    void retainsNoWriteWithoutCommonBranch() {
        assertThat(COMMON.findCommonTimestamp(Lineage.EMPTY, CLOCK_TIMESTAMP)).isZero();
        assertThat(COMMON.findCommonTimestamp(Lineage.EMPTY.withBranch(new Branch(3, 0, 0)), CLOCK_TIMESTAMP))
                .isZero();
    }
}
