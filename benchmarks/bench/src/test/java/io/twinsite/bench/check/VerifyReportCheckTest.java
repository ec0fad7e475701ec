package io.twinsite.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.protocol.http.VerifyReport;
import io.twinsite.protocol.http.VerifyReport.State;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class VerifyReportCheckTest {
    @Test
    void reportsDifferenceOnlyIfVerificationFoundOne() {
        assertThat(findViolations(State.IDENTICAL)).isEmpty();
        assertThat(findViolations(State.DIFFERENT)).containsExactly("P5 sites_differ");
        for (State state : List.of(State.INCOMPLETE, State.DRAINING, State.COMPARING)) {
            assertThat(findViolations(state)).containsExactly("P5 comparison_incomplete");
        }
    }

    private static Set<String> findViolations(State state) {
        var violations = new Violations();
        VerifyReportCheck.checkReport(
                new VerifyReport(state, 0L, 0, 1, 0, 0, 0, 0, List.of(), List.of(), 0), violations);
        return violations.getCounts().keySet();
    }
}
