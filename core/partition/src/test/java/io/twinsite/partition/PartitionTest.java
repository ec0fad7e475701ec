package io.twinsite.partition;

import static io.twinsite.partition.testing.Requests.createDelete;
import static io.twinsite.partition.testing.Requests.createPut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.Mutation;
import io.twinsite.model.Site;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.shard.ResourceLimits;
import io.twinsite.partition.testing.Reply;
import io.twinsite.partition.testing.TestSite;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartitionTest {
    private static final Key KEY = Key.of("pallet-7");

    private final TestSite east = new TestSite(Site.EAST);

    @Test
    void answersAndStreamsWriteOnlyAfterCommit() {
        var reply = east.submitRequest(createPut(KEY, "dock=1"));
        east.getContext().flush();
        assertThat(reply.getResponse()).isNull();
        assertThat(east.getPartition().getOutboundStream().readMutations(1, 1)).isEmpty();

        east.commitEntries(1);

        assertThat(east.getPartition().getOutboundStream().readMutations(1, 1))
                .extracting(Mutation::version)
                .containsExactly(reply.getWritten().version());
        assertThat(east.getBody(KEY)).isEqualTo("dock=1");
    }

    @Test
    void proposesOneEntryPerTurn() {
        int entryCount = east.getLog().getEntryCount();

        for (int index = 0; index < 10; index++) {
            east.submitRequest(createPut(KEY, "dock=" + index));
        }
        east.runUntilIdle();

        assertThat(east.getLog().getEntryCount()).isEqualTo(entryCount + 1);
    }

    @Test
    void enforcesConditions() {
        assertThat(east.executeRequest(createPut(KEY, "a", Condition.EXISTS)).getErrorCode())
                .isEqualTo(ErrorCode.NOT_FOUND);
        long cas = east.executeRequest(createPut(KEY, "b", Condition.ABSENT))
                .getWritten()
                .cas();
        assertThat(east.executeRequest(createPut(KEY, "c", Condition.ABSENT)).getErrorCode())
                .isEqualTo(ErrorCode.EXISTS);
        assertThat(east.executeRequest(createPut(KEY, "d", Condition.ofCas(cas - 1)))
                        .getErrorCode())
                .isEqualTo(ErrorCode.CAS_MISMATCH);
        assertThat(east.executeRequest(createDelete(KEY, Condition.ofCas(cas)))
                        .getWritten()
                        .cas())
                .isGreaterThan(cas);
        assertThat(east.executeRequest(createDelete(KEY, Condition.EXISTS)).getErrorCode())
                .isEqualTo(ErrorCode.NOT_FOUND);
        assertThat(east.getMetadata(KEY).deleted()).isTrue();
    }

    @Test
    void doesNotReportFailureThatDependsOnAbandonedWrite() {
        var write = east.submitRequest(createPut(KEY, "a"));
        east.getContext().flush();
        var insert = east.submitRequest(createPut(KEY, "b", Condition.ABSENT));
        east.confirmReads();

        east.failOver(0);

        assertThat(write.getErrorCode()).isEqualTo(ErrorCode.NOT_LEADER);
        assertThat(insert.getErrorCode()).isEqualTo(ErrorCode.NOT_LEADER);
        assertThat(east.getStatus().documentCount()).isZero();
    }

    @Test
    void answersNeitherReadNorFailureWithoutReadIndex() {
        var read = east.submitRequest(new Request.Get(KEY, true));
        var replace = east.submitRequest(createPut(KEY, "a", Condition.EXISTS));

        east.failOver(0);

        assertThat(read.getErrorCode()).isEqualTo(ErrorCode.NOT_LEADER);
        assertThat(replace.getErrorCode()).isEqualTo(ErrorCode.NOT_LEADER);
    }

    @Test
    void readsNeitherUncommittedWriteNorUncommittedLock() {
        long cas = east.putDocument(KEY, "committed").cas();
        east.submitRequest(createPut(KEY, "uncommitted"));
        east.submitRequest(new Request.Lock(KEY, 1000));
        east.getContext().flush();

        var read = east.submitRequest(new Request.Get(KEY, true));
        east.confirmReads();

        assertThat(read.getResponse(Response.Found.class).getVisibleCas()).isEqualTo(cas);
    }

    @Test
    void keepsHybridClockAcrossRestartWithClockStep() {
        var before = east.putDocument(KEY, "a");
        east.flushEngines();

        east.stepWallClocks(Duration.ofMinutes(-5));
        east.restartReplicas();

        assertThat(east.putDocument(Key.of("other"), "b").version()).isGreaterThan(before.version());
    }

    @Test
    void refusesOversizedBodyAtOnce() {
        var update = new Update.Put(0, new byte[Limits.MAX_BODY_BYTES + 1]);

        var failure = east.submitRequest(new Request.Write(KEY, update, Condition.NONE))
                .getFailure();

        assertThat(failure.code()).isEqualTo(ErrorCode.TOO_LARGE);
        assertThat(failure.message()).contains("body_bytes=20971521", "limit=20971520");
    }

    @Test
    void refusesRequestsBeyondMemoryBudgetAndRecovers() {
        var site = new TestSite(Site.EAST, TestSite.SETTINGS.withMemoryBudgets(1000, 4096));
        site.submitRequest(createPut(KEY, "accepted"));

        assertThat(site.executeRequest(createPut(KEY, "refused")).getErrorCode())
                .isEqualTo(ErrorCode.OVERLOADED);
        assertThat(site.getBody(KEY)).isEqualTo("accepted");
    }

    @Test
    void refusesRequestsBeyondActiveLimitAtOnceAndRecovers() {
        for (int round = 0; round < 2; round++) {
            for (int index = 0; index < ResourceLimits.MAX_ACTIVE_REQUESTS_PER_PARTITION / 2; index++) {
                east.submitRequest(new Request.Get(KEY, true));
                east.submitRequest(createPut(KEY, round + "-" + index));
            }

            var failure = east.submitRequest(createPut(KEY, "refused")).getFailure();
            east.runUntilIdle();

            assertThat(failure.code()).isEqualTo(ErrorCode.OVERLOADED);
            assertThat(failure.message()).contains("active_requests=4096", "limit=4096");
            assertThat(east.getBody(KEY)).isEqualTo(round + "-2047");
        }
    }

    @Test
    void admitsOnlyTheHoldersReleasesBeyondActiveLimit() {
        var unlockedKey = Key.of("pallet-8");
        east.putDocument(KEY, "initial");
        east.putDocument(unlockedKey, "initial");
        long writeToken = east.lockDocument(KEY);
        long unlockToken = east.lockDocument(unlockedKey);
        var deferredReply = east.submitRequest(createPut(unlockedKey, "deferred"));
        fillActiveRequests();

        var refusedReplies = List.of(
                east.submitRequest(createPut(KEY, "no token")),
                east.submitRequest(createPut(KEY, "wrong token", Condition.ofCas(unlockToken))),
                east.submitRequest(new Request.Unlock(unlockedKey, writeToken)));
        var writeReply = east.submitRequest(createPut(KEY, "scan", Condition.ofCas(writeToken)));
        var unlockReply = east.submitRequest(new Request.Unlock(unlockedKey, unlockToken));
        var repeatedReply = east.submitRequest(new Request.Unlock(unlockedKey, unlockToken));
        east.runUntilIdle();

        assertThat(refusedReplies).extracting(Reply::getErrorCode).containsOnly(ErrorCode.OVERLOADED);
        assertThat(repeatedReply.getErrorCode()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(writeReply.getResponse()).isInstanceOf(Response.Written.class);
        assertThat(unlockReply.getResponse()).isInstanceOf(Response.Unlocked.class);
        assertThat(deferredReply.getResponse()).isInstanceOf(Response.Written.class);
    }

    @Test
    void acceptsRequestsOnlyAsLeaderBelowActiveLimit() {
        var partition = east.getPartition();
        assertThat(partition.isAcceptingRequests()).isTrue();

        fillActiveRequests();
        assertThat(partition.isAcceptingRequests()).isFalse();
        east.runUntilIdle();
        assertThat(partition.isAcceptingRequests()).isTrue();

        east.failOver(0);
        assertThat(partition.isAcceptingRequests()).isFalse();
    }

    private void fillActiveRequests() {
        for (int index = 0; index < ResourceLimits.MAX_ACTIVE_REQUESTS_PER_PARTITION; index++) {
            east.submitRequest(new Request.Get(KEY, true));
        }
    }

    @Test
    void refusesRequestsDuringLeadershipTransfer() {
        east.getLog().setTransferringLeadership(true);

        assertThat(east.submitRequest(createPut(KEY, "a")).getErrorCode()).isEqualTo(ErrorCode.NOT_LEADER);
    }

    @Test
    void refusesUnknownEntryFormat() {
        var partition = east.getPartition();
        partition.onLeadershipLost();

        assertThatThrownBy(() -> partition.apply(2, new byte[] {99, 0}, 2))
                .isInstanceOf(MalformedDataException.class)
                .hasMessageContaining("version=99");
    }
}
