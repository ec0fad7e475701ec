package io.twinsite.bench.load;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.bench.check.ViolationKind;
import io.twinsite.bench.check.Violations;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LockDeadlineCheckTest {
    private static final String METRICS = """
            twinsite_lock_drain_seconds_bucket{node="east-1",site="east",le="1.0"} 3
            twinsite_lock_drain_seconds_bucket{node="east-1",site="east",le="10.0"} 7
            twinsite_lock_drain_seconds_bucket{node="east-1",site="east",le="+Inf"} %d
            """;

    @ParameterizedTest
    @CsvSource({"0,10,false,false", "0,30,true,false", "0,30,false,true", "11,12,true,true"})
    void reportsWriteUnlessReadsOrNodesShowItTimely(
            long minSeconds, long maxSeconds, boolean areDrainsTimely, boolean isLate) {
        var violations = new Violations();
        var check = new LockDeadlineCheck(violations);

        check.recordDelay(SECONDS.toNanos(minSeconds), SECONDS.toNanos(maxSeconds), () -> "key=pallet-7");
        check.resolveUndecidedWrites(() -> areDrainsTimely);

        assertThat(violations.getCounts().containsKey(ViolationKind.LATE_DEFERRED_WRITE.getLabel()))
                .isEqualTo(isLate);
    }

    @Test
    void acceptsOnlyHistogramWithoutDrainAboveTheLimit() {
        assertThat(LockDeadlineCheck.areDrainsTimely(METRICS.replace("%d", "7")))
                .isTrue();
        assertThat(LockDeadlineCheck.areDrainsTimely(METRICS.replace("%d", "8")))
                .isFalse();
        assertThat(LockDeadlineCheck.areDrainsTimely("")).isFalse();
    }
}
