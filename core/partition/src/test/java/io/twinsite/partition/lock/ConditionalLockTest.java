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
import org.junit.jupiter.api.Test;

class ConditionalLockTest {
    private static final Key KEY = Key.of("pallet-7");

    private final TestSite east = new TestSite(Site.EAST);
    private final long cas = east.putDocument(KEY, "original").cas();

    @Test
    void grantsLockWithCurrentCas() {
        assertThat(east.executeRequest(createLock(cas)).getResponse()).isInstanceOf(Response.LockGranted.class);
        assertThat(east.executeRequest(createLock(cas - 1)).getErrorCode()).isEqualTo(ErrorCode.LOCKED);
    }

    @Test
    void takesNoLockAfterUncommittedWrite() {
        east.submitRequest(createPut(KEY, "concurrent"));
        var staleLock = east.submitRequest(createLock(cas));
        var laterWrite = east.executeRequest(createPut(KEY, "later"));

        assertThat(staleLock.getErrorCode()).isEqualTo(ErrorCode.CAS_MISMATCH);
        assertThat(laterWrite.getResponse()).isInstanceOf(Response.Written.class);
        assertThat(east.getDocument(KEY).locked()).isFalse();
    }

    @Test
    void testsConditionAgainAfterQueuedWrites() {
        submitUnlockWithQueue(createPut(KEY, "earlier"));
        var lock = east.submitRequest(createLock(cas));
        var laterWrite = east.executeRequest(createPut(KEY, "later"));

        assertThat(lock.getErrorCode()).isEqualTo(ErrorCode.CAS_MISMATCH);
        assertThat(laterWrite.getResponse()).isInstanceOf(Response.Written.class);
        assertThat(east.getDocument(KEY).locked()).isFalse();
    }

    @Test
    void doesNotQueueStaleRequestAheadOfAnotherLock() {
        submitUnlockWithQueue(createPut(KEY, "earlier"));
        var staleLock = east.submitRequest(createLock(cas - 1));
        var otherLock = east.executeRequest(new Request.Lock(KEY, 1000));

        assertThat(staleLock.getErrorCode()).isEqualTo(ErrorCode.CAS_MISMATCH);
        assertThat(otherLock.getResponse()).isInstanceOf(Response.LockGranted.class);
    }

    @Test
    void waitsForQueuedInsertOfDeletedDocument() {
        long token = east.lockDocument(KEY);
        east.executeRequest(createDelete(KEY, Condition.EXISTS));
        east.executeRequest(createPut(KEY, "inserted", Condition.ABSENT));

        east.submitRequest(createDelete(KEY, Condition.ofCas(token)));
        var lock = east.executeRequest(new Request.Lock(KEY, 1000, Condition.EXISTS));

        assertThat(lock.getResponse()).isInstanceOf(Response.LockGranted.class);
    }

    private void submitUnlockWithQueue(Request.Write queuedWrite) {
        long token = east.lockDocument(KEY);
        east.executeRequest(queuedWrite);
        east.submitRequest(new Request.Unlock(KEY, token));
    }

    private static Request.Lock createLock(long expectedCas) {
        return new Request.Lock(KEY, 1000, Condition.ofCas(expectedCas));
    }
}
