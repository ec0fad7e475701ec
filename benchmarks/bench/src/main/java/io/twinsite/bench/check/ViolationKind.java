package io.twinsite.bench.check;

import java.util.Locale;

/** The ways in which a run can break a promise. */
public enum ViolationKind {
    DROPPED_WRITE("P1"),
    WRONG_BODY("P1"),
    UNEXPLAINED_VERSION("P1"),
    VERSION_DECREASED("P2"),
    CAS_DECREASED("P2"),
    NOT_LINEARIZABLE("P2"),
    CONDITION_IGNORED("P2"),
    FALSE_CONDITION_FAILURE("P2"),
    MISSING_CONFLICT_RECORD("P3"),
    DUPLICATE_CONFLICT_RECORD("P3"),
    SPURIOUS_CONFLICT_RECORD("P3"),
    LATE_DEFERRED_WRITE("P4"),
    UNCONFIRMED_DEFERRED_WRITE("P4"),
    SITES_DIFFER("P5"),
    COMPARISON_INCOMPLETE("P5"),
    SLOW_CONVERGENCE("P5");

    private final String promise;

    ViolationKind(String promise) {
        this.promise = promise;
    }

    public String getLabel() {
        return promise + " " + name().toLowerCase(Locale.ROOT);
    }
}
