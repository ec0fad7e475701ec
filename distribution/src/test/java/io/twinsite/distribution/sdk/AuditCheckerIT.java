package io.twinsite.distribution.sdk;

import static io.twinsite.distribution.fixture.Commands.CHECKOUT;
import static io.twinsite.distribution.fixture.Commands.createCommand;
import static io.twinsite.distribution.fixture.Commands.runCommand;

import org.junit.jupiter.api.Test;

/** Runs the unit tests of the checker in {@code verification/audit-nodejs/}, which need neither a cluster nor npm packages. */
class AuditCheckerIT {
    @Test
    void rejectsEachTamperedHistory() {
        Examples.assumeNodeIsInstalled();

        runCommand(createCommand("node", "--test", "verification/audit-nodejs/check/checker.test.js")
                        .directory(CHECKOUT.toFile()))
                .assertSuccess();
    }
}
