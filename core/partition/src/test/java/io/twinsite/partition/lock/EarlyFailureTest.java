package io.twinsite.partition.lock;

import static io.twinsite.partition.testing.Requests.createDelete;
import static io.twinsite.partition.testing.Requests.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.testing.TestSite;
import io.twinsite.partition.testing.TestStream;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class EarlyFailureTest {
    private static final Key KEY = Key.of("pallet-7");
    private static final Request INSERT = createPut(KEY, "inserted", Condition.ABSENT);

    private final TestSite east = new TestSite(Site.EAST);
    private final Request staleReplace =
            createPut(KEY, "stale", Condition.ofCas(east.putDocument(KEY, "old").cas()));
    private final long currentCas = east.putDocument(KEY, "original").cas();
    private final long token = east.lockDocument(KEY);

    @Test
    void failsInsertAfterReadIndexAndDoesNotRecreateDocumentThatHolderDeletes() {
        var insert = east.submitRequest(INSERT);
        assertThat(insert.getResponse()).isNull();

        east.confirmReads();
        assertThat(insert.getErrorCode()).isEqualTo(ErrorCode.EXISTS);

        east.executeRequest(createDelete(KEY, Condition.ofCas(token)));
        assertThat(east.getMetadata(KEY).deleted()).isTrue();
    }

    @Test
    void failsInsertBehindQueuedPutAfterFailover() {
        east.executeRequest(createPut(KEY, "deferred"));
        east.failOver(0);

        assertThat(east.executeRequest(INSERT).getErrorCode()).isEqualTo(ErrorCode.EXISTS);
    }

    @Test
    void queuesInsertBehindLocalDeleteAfterFailover() {
        east.executeRequest(createDelete(KEY, Condition.EXISTS));
        east.failOver(0);

        assertInsertIsAppliedAtUnlock();
    }

    @Test
    void queuesInsertBehindReplicatedDelete() {
        var west = new TestSite(Site.WEST);
        TestStream.exchangeMutations(east, west);
        west.deleteDocument(KEY);
        TestStream.exchangeMutations(east, west);

        assertInsertIsAppliedAtUnlock();
    }

    @Test
    void holdsEachMismatchForOneSecondWithoutQueuingIt() {
        var first = east.executeRequest(staleReplace);
        east.runFor(Duration.ofMillis(900));
        var second = east.executeRequest(createPut(KEY, "loop", Condition.ofCas(Condition.LOCK_SENTINEL)));
        assertThat(first.getResponse()).isNull();
        assertThat(east.getStatus().deferredCount()).isZero();

        east.runFor(Duration.ofMillis(200));
        assertThat(first.getErrorCode()).isEqualTo(ErrorCode.CAS_MISMATCH);
        assertThat(second.getResponse()).isNull();

        east.runFor(Duration.ofMillis(900));
        assertThat(second.getErrorCode()).isEqualTo(ErrorCode.CAS_MISMATCH);
    }

    @Test
    void sendsHeldMismatchAtRelease() {
        var reply = east.executeRequest(staleReplace);

        east.executeRequest(new Request.Unlock(KEY, token));

        assertThat(reply.getErrorCode()).isEqualTo(ErrorCode.CAS_MISMATCH);
    }

    @Test
    void sendsHeldMismatchAtReleaseAlthoughAnotherLockFollows() {
        east.executeRequest(createPut(KEY, "deferred"));
        var reply = east.executeRequest(staleReplace);

        east.submitRequest(new Request.Unlock(KEY, token));
        east.lockDocument(KEY);

        assertThat(reply.getErrorCode()).isEqualTo(ErrorCode.CAS_MISMATCH);
    }

    @Test
    void answersHeldMismatchAsRetryableAtFailover() {
        var reply = east.executeRequest(staleReplace);

        east.failOver(0);

        assertThat(reply.getErrorCode()).isEqualTo(ErrorCode.NOT_LEADER);
    }

    @Test
    void queuesWriteWithCurrentCas() {
        east.executeRequest(createPut(KEY, "current", Condition.ofCas(currentCas)));

        east.runFor(Duration.ofSeconds(31));

        assertThat(east.getBody(KEY)).isEqualTo("current");
    }

    private void assertInsertIsAppliedAtUnlock() {
        var insert = east.executeRequest(INSERT);
        assertThat(insert.getResponse()).isNull();

        east.executeRequest(new Request.Unlock(KEY, token));

        assertThat(insert.getResponse()).isInstanceOf(Response.Written.class);
        assertThat(east.getBody(KEY)).isEqualTo("inserted");
    }
}
