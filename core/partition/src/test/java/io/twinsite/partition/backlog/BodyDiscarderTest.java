package io.twinsite.partition.backlog;

import static io.twinsite.model.Mutation.Kind.DISCARDED;
import static io.twinsite.model.Mutation.Kind.PUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.model.Mutation;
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
    void discardsReplacedBodiesThatEachFillOneRange() {
        assertBacklogShrinksToOneBody(MutationRanges.MAX_BYTES);
    }

    @Test
    void discardsEachLargeBodyOnceItIsReplacedAmongSmallWrites() {
        String body = createBody(MutationRanges.MAX_BYTES);
        for (int index = 0; index < 5; index++) {
            site.putDocument(KEY, body);
            site.putDocument(Key.of("label-" + index), "{}");
            site.flushEngines();
            site.runFor(Duration.ofSeconds(3));

            assertThat(getBacklogBytes()).isLessThan(2L * MutationRanges.MAX_BYTES);
        }

        assertThat(site.getPartition().getOutboundStream().readMutations(1, Integer.MAX_VALUE))
                .filteredOn(mutation -> mutation.key().equals(KEY))
                .extracting(Mutation::kind)
                .containsExactly(DISCARDED, DISCARDED, DISCARDED, DISCARDED, PUT);
    }

    @Test
    @ExpectedFailure(messagePattern = "backlog bytes over the budget")
    void discardsAlternatingBodiesThatTogetherExceedOneRange() {
        int incompressibleBytes = Limits.MAX_BODY_BYTES / 4 * 3;
        String body = createBody(incompressibleBytes);
        for (int index = 0; index < 4; index++) {
            site.putDocument(Key.of("manifest-" + index % 2), body);
            site.flushEngines();
        }

        site.runFor(Duration.ofSeconds(5));

        assertThat(getBacklogBytes()).as("backlog bytes over the budget").isLessThan(3L * incompressibleBytes);
    }

    private void assertBacklogShrinksToOneBody(int incompressibleBytes) {
        String body = createBody(incompressibleBytes);
        for (int index = 0; index < 3; index++) {
            site.putDocument(KEY, body);
            site.flushEngines();
        }

        site.runFor(Duration.ofSeconds(5));

        assertThat(getBacklogBytes()).as("backlog bytes over the budget").isLessThan(2L * incompressibleBytes);
    }

    private long getBacklogBytes() {
        return site.getPartition().getOutboundStream().getBacklogBytes();
    }

    private static String createBody(int incompressibleBytes) {
        var randomBytes = new byte[incompressibleBytes];
        new SplittableRandom(1).nextBytes(randomBytes);
        return Base64.getEncoder().encodeToString(randomBytes);
    }
}
