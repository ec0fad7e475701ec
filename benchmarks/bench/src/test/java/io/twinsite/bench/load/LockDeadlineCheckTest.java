package io.twinsite.bench.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.bench.check.ViolationKind;
import io.twinsite.bench.check.Violations;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LockDeadlineCheckTest {
    private final Violations violations = new Violations();

    @Test
    void acceptsWriteThatIsConfirmedAtTheLimit() {
        recordDelay(0, 10_000);

        assertThat(violations.getCounts()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "0,10001,UNCONFIRMED_DEFERRED_WRITE",
        "10000,40000,UNCONFIRMED_DEFERRED_WRITE",
        "10001,10001,LATE_DEFERRED_WRITE"
    })
    void reportsWriteThatIsNotConfirmedWithinTheLimit(long minMillis, long maxMillis, ViolationKind expectedKind) {
        recordDelay(minMillis, maxMillis);

        assertThat(violations.getCounts()).containsOnlyKeys(expectedKind.getLabel());
    }

    private void recordDelay(long minMillis, long maxMillis) {
        new LockDeadlineCheck(violations)
                .recordDelay(MILLISECONDS.toNanos(minMillis), MILLISECONDS.toNanos(maxMillis), () -> "key=pallet-7");
    }
}
