package io.twinsite.bench.demo;

import static io.twinsite.bench.check.ViolationKind.DROPPED_WRITE;
import static io.twinsite.bench.check.ViolationKind.UNCONFIRMED_DEFERRED_WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.bench.check.CheckReport;
import io.twinsite.bench.check.ViolationKind;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DemoVerdictTest {
    @Test
    void failsAndNamesMachineIfStarvedNodesMissOnlyTimeLimits() {
        assertThat(describeRun(7.5, UNCONFIRMED_DEFERRED_WRITE))
                .startsWith("FAILED: only time limits")
                .contains("short of CPUs", "7.5 times");
    }

    @Test
    void blamesNoMachineForLostData() {
        assertThat(describeRun(7.5, UNCONFIRMED_DEFERRED_WRITE, DROPPED_WRITE))
                .isEqualTo("FAILED: see the violations above.");
    }

    @Test
    void blamesNoMachineWithSpareCpus() {
        assertThat(describeRun(0.1, UNCONFIRMED_DEFERRED_WRITE)).isEqualTo("FAILED: see the violations above.");
    }

    @Test
    void passesStarvedRunWithoutViolations() {
        assertThat(describeRun(7.5)).startsWith("PASSED");
    }

    private static String describeRun(double waitRatio, ViolationKind... kinds) {
        var counts = Stream.of(kinds).collect(Collectors.toMap(ViolationKind::getLabel, _ -> 1L));
        return DemoVerdict.describeReport(new CheckReport(1, 1, 1, 0, 0, 0, 0, counts, List.of()), waitRatio);
    }
}
