package io.twinsite.partition.lock;

import static io.twinsite.partition.testing.Requests.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.shard.ResourceLimits;
import io.twinsite.partition.testing.TestSite;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The shard's other partitions leave room for one lock. */
class LockLimitTest {
    private static final Key FIRST = Key.of("first");
    private static final Key SECOND = Key.of("second");

    private final TestSite east = new TestSite(Site.EAST);
    private long token;

    @BeforeEach
    void reachLockLimit() {
        east.putDocument(FIRST, "original");
        east.putDocument(SECOND, "original");
        east.getContext().getResourceLimits().addLocks(ResourceLimits.MAX_LOCK_COUNT - 1);
        token = east.lockDocument(FIRST);
    }

    @Test
    void refusesLockUntilAnotherEnds() {
        assertThat(east.executeRequest(new Request.Lock(SECOND, 1_000)).getErrorCode())
                .isEqualTo(ErrorCode.OVERLOADED);
        east.executeRequest(createPut(FIRST, "deferred"));

        east.executeRequest(new Request.Unlock(FIRST, token));

        assertThat(east.getBody(FIRST)).isEqualTo("deferred");
        assertThat(east.lockDocument(SECOND)).isPositive();
    }

    @Test
    void stopsCountingLocksOfEndedLeadership() {
        var limits = east.getContext().getResourceLimits();

        east.failOver(0);

        assertThat(limits.checkLock()).isNull();
    }
}
