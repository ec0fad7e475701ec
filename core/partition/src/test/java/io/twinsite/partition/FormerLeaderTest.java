package io.twinsite.partition;

import static io.twinsite.partition.testing.Requests.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.testing.Reply;
import io.twinsite.partition.testing.TestSite;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The answers to requests that a leader accepted before it was deposed. */
class FormerLeaderTest {
    private static final Key KEY = Key.of("pallet-7");
    private static final int FRAGMENT_BYTES = 1024;

    private final TestSite east = new TestSite(Site.EAST, TestSite.SETTINGS.withEntryFragmentBytes(FRAGMENT_BYTES));

    @Test
    void acknowledgesWriteThatSuccessorCommits() {
        var write = proposeRequest(createPut(KEY, "a"));

        east.failOver(1);

        assertThat(write.getWritten().cas()).isEqualTo(east.getMetadata(KEY).cas());
    }

    @Test
    void refusesWritesThatWereNotProposedInFull() {
        var fragmentedWrite = proposeRequest(createPut(KEY, "a".repeat(3 * FRAGMENT_BYTES)));
        var unproposedWrite = east.submitRequest(createPut(KEY, "b"));

        east.failOver(1);
        east.runUntilIdle();

        assertThat(fragmentedWrite.getErrorCode()).isEqualTo(ErrorCode.NOT_LEADER);
        assertThat(unproposedWrite.getErrorCode()).isEqualTo(ErrorCode.NOT_LEADER);
        assertThat(east.getStatus().documentCount()).isZero();
    }

    @Test
    void reportsLossOfWriteWhoseEnqueueSuccessorCommits() {
        long token = createLockedDocument();
        var write = proposeRequest(createPut(KEY, "queued"));
        east.failOver(1);
        east.runFor(Duration.ofSeconds(25));
        assertThat(write.getResponse()).isNull();

        east.executeRequest(createPut(KEY, "holder", Condition.ofCas(token)));

        assertThat(write.getErrorCode()).isEqualTo(ErrorCode.LOST_TO_HOLDER);
    }

    @Test
    void refusesWriteWhoseEnqueueIsDiscarded() {
        createLockedDocument();
        var write = proposeRequest(createPut(KEY, "queued"));

        east.failOver(0);

        assertThat(write.getErrorCode()).isEqualTo(ErrorCode.NOT_LEADER);
        assertThat(east.getStatus().deferredCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void acknowledgesQueuedWriteWhetherOrNotItsFirstApplicationCommits(int survivingEntryCount) {
        long token = createLockedDocument();
        var write = east.executeRequest(createPut(KEY, "queued"));
        proposeRequest(new Request.Unlock(KEY, token));

        east.failOver(survivingEntryCount);
        east.runFor(TestSite.LOCK_DURATION.plusSeconds(2));

        assertThat(write.getWritten().cas()).isEqualTo(east.getMetadata(KEY).cas());
        assertThat(east.getBody(KEY)).isEqualTo("queued");
    }

    private long createLockedDocument() {
        east.putDocument(KEY, "initial");
        return east.lockDocument(KEY);
    }

    private Reply proposeRequest(Request request) {
        var reply = east.submitRequest(request);
        east.getContext().flush();
        return reply;
    }
}
