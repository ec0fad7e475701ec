package io.twinsite.simulation.check;

import java.util.Arrays;
import java.util.stream.Collectors;

/** A broken promise or invariant. */
public final class Violation extends AssertionError {
    private static final long serialVersionUID = 1L;

    /** Each element of {@code evidence} gets its own line of the message. */
    public Violation(String description, Object... evidence) {
        super(description + Arrays.stream(evidence).map(item -> "\n    " + item).collect(Collectors.joining()));
    }

    static void checkThat(boolean condition, String description, Object... evidence) {
        if (!condition) {
            throw new Violation(description, evidence);
        }
    }
}
