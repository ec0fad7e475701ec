package io.twinsite.partition.lock;

import static io.twinsite.partition.testing.Requests.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.shard.DrainBudget;
import io.twinsite.partition.testing.TestSite;
import io.twinsite.partition.testing.TestStream;
import io.twinsite.testing.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class QueueAdmissionTest {
    private static final Key KEY = Key.of("pallet-7");
    private static final String LARGE_BODY = "x".repeat(1 << 20);
    private static final long WRITE_NANOS = DrainBudget.estimateDrainNanos(1, LARGE_BODY.length());

    private final TestSite east = new TestSite(Site.EAST);
    private final long token = createLockedDocument(KEY);

    @Test
    void refusesWriteThatWouldMissDeadlineAndAppliesTheAdmittedOnes() {
        leaveBudgetForWrites(3);

        assertThat(countAdmittedWrites()).isEqualTo(3);
        assertThat(east.executeRequest(createPut(KEY, LARGE_BODY)).getFailure().message())
                .contains("estimated_drain_ms=", "limit=" + DrainBudget.MAX_DRAIN_TIME.toMillis());

        east.executeRequest(new Request.Unlock(KEY, token));
        assertThat(east.getStatus().lastSequence()).isEqualTo(4);
        east.lockDocument(KEY);
        assertThat(countAdmittedWrites()).isEqualTo(3);
    }

    @Test
    void countsInheritedQueuesAndForgetsThemWithTheLeadership() {
        east.executeRequest(createPut(KEY, LARGE_BODY));
        east.failOver(0);
        leaveBudgetForWrites(3);
        east.failOver(0);
        east.failOver(0);

        assertThat(countAdmittedWrites()).isEqualTo(2);
    }

    @Test
    void countsReplicatedWritesAndRefusesNone() {
        leaveBudgetForWrites(1);
        var west = new TestSite(Site.WEST);
        west.putDocument(KEY, LARGE_BODY);
        west.putDocument(KEY, LARGE_BODY);

        TestStream.exchangeMutations(east, west);

        assertThat(countAdmittedWrites()).isZero();
        assertThat(east.getStatus().deferredCount()).isEqualTo(2);
    }

    @Test
    void admitsHolderWriteAndShortQueueBesideFullQueue() {
        leaveBudgetForWrites(-1);
        var otherKey = Key.of("other");
        createLockedDocument(otherKey);

        east.executeRequest(createPut(otherKey, "deferred"));
        east.executeRequest(createPut(KEY, LARGE_BODY, Condition.ofCas(token)));
        east.runFor(Duration.ofSeconds(31));

        assertThat(east.getBody(otherKey)).isEqualTo("deferred");
        assertThat(east.getBody(KEY)).hasSameSizeAs(LARGE_BODY);
    }

    @Test
    void admitsShortQueueBesideBacklogOfAnySize() {
        leaveBudgetForWrites(-1000);

        east.executeRequest(createPut(KEY, "deferred"));

        assertThat(east.getStatus().deferredCount()).isEqualTo(1);
    }

    @Test
    void admitsLocalWriteBehindReplicatedBacklog() {
        leaveBudgetForWrites(1);
        deferReplicatedWrites();

        assertThat(east.executeRequest(createPut(KEY, "deferred")).getResponse())
                .isNull();
    }

    @Test
    void limitsLocalWritesBehindReplicatedBacklogToShortQueue() {
        leaveBudgetForWrites(1);
        deferReplicatedWrites();
        String body = "x".repeat(200_000);

        assertThat(east.executeRequest(createPut(KEY, body)).getResponse()).isNull();
        assertThat(east.executeRequest(createPut(KEY, body)).getErrorCode()).isEqualTo(ErrorCode.OVERLOADED);
    }

    /** The write would land late, because the drain takes a time per replicated write that nothing bounds. */
    @Test
    @ExpectedFailure(messagePattern = "estimated_drain_ms")
    void admitsLocalWriteBehindReplicatedBacklogsThatExceedDeadline() {
        deferReplicatedWrites();
        for (int queueIndex = 0; queueIndex < 200; queueIndex++) {
            east.getContext().getResourceLimits().getDrainBudget().updateQueue(0, 2 * WRITE_NANOS);
        }

        assertThat(east.executeRequest(createPut(KEY, "deferred")).getResponse())
                .isNull();
    }

    private void deferReplicatedWrites() {
        var west = new TestSite(Site.WEST);
        west.putDocument(KEY, LARGE_BODY);
        west.putDocument(KEY, LARGE_BODY);
        TestStream.exchangeMutations(east, west);
    }

    private long createLockedDocument(Key key) {
        east.putDocument(key, "original");
        return east.lockDocument(key);
    }

    /** Stands in for the queues of the shard's other partitions. */
    private void leaveBudgetForWrites(int writeCount) {
        long remainingNanos = writeCount * WRITE_NANOS + WRITE_NANOS / 2;
        east.getContext()
                .getResourceLimits()
                .getDrainBudget()
                .addDrainNanos(DrainBudget.MAX_DRAIN_TIME.toNanos() - remainingNanos);
    }

    private int countAdmittedWrites() {
        for (int admittedCount = 0; admittedCount < 10; admittedCount++) {
            var reply = east.executeRequest(createPut(KEY, LARGE_BODY));
            if (reply.getResponse() != null) {
                assertThat(reply.getErrorCode()).isEqualTo(ErrorCode.OVERLOADED);
                return admittedCount;
            }
        }
        throw new AssertionError("no write was refused");
    }
}
