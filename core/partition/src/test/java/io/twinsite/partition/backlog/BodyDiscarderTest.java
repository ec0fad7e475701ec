package io.twinsite.partition.backlog;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.model.MutationRanges;
import io.twinsite.model.Site;
import io.twinsite.partition.testing.TestSite;
import io.twinsite.testing.ExpectedFailure;
import java.time.Duration;
import java.util.Base64;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BodyDiscarderTest {
    private static final Key KEY = Key.of("pallet");

    private final TestSite site = new TestSite(Site.EAST, TestSite.SETTINGS.withBacklogBudget(100));

    @Test
    void discardsReplacedBodiesWithinOneRange() {
        assertBacklogShrinksToOneBody(MutationRanges.MAX_BYTES / 8);
    }

    @Test
    @ExpectedFailure(messagePattern = "backlog bytes over the budget")
    void discardsReplacedBodiesThatEachFillOneRange() {
        assertBacklogShrinksToOneBody(MutationRanges.MAX_BYTES);
    }

    private void assertBacklogShrinksToOneBody(int incompressibleBytes) {
        var randomBytes = new byte[incompressibleBytes];
        new SplittableRandom(1).nextBytes(randomBytes);
        String body = Base64.getEncoder().encodeToString(randomBytes);
        for (int index = 0; index < 3; index++) {
            site.putDocument(KEY, body);
            site.flushEngines();
        }

        site.runFor(Duration.ofSeconds(5));

        assertThat(site.getPartition().getOutboundStream().getBacklogBytes())
                .as("backlog bytes over the budget")
                .isLessThan(2L * incompressibleBytes);
    }
}
