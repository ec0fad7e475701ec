package io.twinsite.partition.lock;

import static io.twinsite.partition.testing.Requests.createDelete;
import static io.twinsite.partition.testing.Requests.createEdit;
import static io.twinsite.partition.testing.Requests.createImport;
import static io.twinsite.partition.testing.Requests.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.HybridClock;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.model.Site;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ConflictFilter;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.LockStatus;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.api.Verdict;
import io.twinsite.partition.shard.StoreCounter;
import io.twinsite.partition.testing.Reply;
import io.twinsite.partition.testing.Requests;
import io.twinsite.partition.testing.TestSite;
import io.twinsite.partition.testing.TestStream;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LockTest {
    private static final Key KEY = Key.of("pallet-7");

    private final TestSite east = new TestSite(Site.EAST);
    private final Response.Written original = east.putDocument(KEY, "original");
    private final long token = east.lockDocument(KEY);

    @Test
    void reportsSentinelWhileLockedAndOriginalCasAfterwards() {
        assertThat(east.getDocument(KEY).getVisibleCas()).isEqualTo(Condition.LOCK_SENTINEL);
        assertThat(TestStream.readCas(east, KEY)).isEqualTo(Condition.LOCK_SENTINEL);
        assertThat(east.executeRequest(new Request.Lock(KEY, 1000)).getErrorCode())
                .isEqualTo(ErrorCode.LOCKED);
        assertThat(east.executeRequest(new Request.Unlock(KEY, token + 1)).getErrorCode())
                .isEqualTo(ErrorCode.LOCKED);

        east.executeRequest(new Request.Unlock(KEY, token));

        assertThat(east.getDocument(KEY).getVisibleCas()).isEqualTo(original.cas());
        assertThat(east.executeRequest(new Request.Unlock(KEY, token)).getErrorCode())
                .isEqualTo(ErrorCode.NOT_LOCKED);
    }

    @Test
    void issuesPositiveTokenAboveTheLatestPossibleTimestamp() {
        assertThat(token).isGreaterThan(HybridClock.getNextTimestamp(0, Long.MAX_VALUE) + (1L << 57));
    }

    @Test
    void countsQueuedWritesInEachReadAcrossFailover() {
        assertThat(east.getDocument(KEY).queuedWriteCount()).isZero();

        east.executeRequest(createPut(KEY, "first"));
        east.executeRequest(createPut(KEY, "second"));
        east.failOver(0);
        assertThat(east.getDocument(KEY).queuedWriteCount()).isEqualTo(2);

        east.executeRequest(new Request.Unlock(KEY, token));
        assertThat(east.getDocument(KEY).queuedWriteCount()).isZero();
    }

    @Test
    void countsQueuedWriteUntilItsApplicationCommits() {
        east.executeRequest(createPut(KEY, "deferred"));
        east.submitRequest(new Request.Unlock(KEY, token));

        var read = east.submitRequest(new Request.Get(KEY, true));
        east.confirmReads();

        assertThat(read.getResponse()).isInstanceOfSatisfying(Response.Found.class, found -> {
            assertThat(found.document().metadata().version()).isEqualTo(original.version());
            assertThat(found.queuedWriteCount()).isOne();
        });
    }

    @Test
    void appliesDeferredEditWithItsFlags() {
        var edit = new Update.Edit(List.of(AttributeEdit.ofUpsert("note", "1")), new byte[] {1}, false, 7);
        east.executeRequest(new Request.Write(KEY, edit, Condition.ofCas(original.cas())));

        east.executeRequest(new Request.Unlock(KEY, token));

        assertThat(east.getDocument(KEY).document().content().flags()).isEqualTo(7);
    }

    @Test
    void refusesInvalidLockRequests() {
        assertThat(east.executeRequest(new Request.Lock(KEY, 30_001))
                        .getFailure()
                        .message())
                .contains("duration_ms=30001", "limit=30000");
        assertThat(east.executeRequest(new Request.Lock(Key.of("absent"), 1)).getErrorCode())
                .isEqualTo(ErrorCode.NOT_FOUND);
    }

    @Test
    void appliesDeferredWriteAtExpiryWithItsArrivalTime() {
        var reply = east.executeRequest(createPut(KEY, "deferred"));
        east.runFor(Duration.ofMillis(29_900));
        assertThat(reply.getResponse()).isNull();

        east.runFor(Duration.ofMillis(200));

        assertThat(reply.getWritten().version().timestamp())
                .isEqualTo(original.version().timestamp() + 1);
        assertThat(east.getBody(KEY)).isEqualTo("deferred");
    }

    @Test
    void defersReplicatedWriteWithoutDelayingOtherKeys() {
        var west = new TestSite(Site.WEST);
        var version = west.putDocument(KEY, "remote").version();
        west.putDocument(Key.of("other"), "remote");

        TestStream.exchangeMutations(east, west);
        assertThat(east.getBody(Key.of("other"))).isEqualTo("remote");
        assertThat(east.getQueries().findVerdict(KEY, version, 2)).isEqualTo(Verdict.PENDING);
        assertThat(east.getFollowerQueries().getLockStatus(KEY)).isEqualTo(new LockStatus(true, 30_000, 0, 1, false));

        east.runFor(Duration.ofSeconds(31));
        assertThat(east.getBody(KEY)).isEqualTo("remote");
        assertThat(east.getQueries().findVerdict(KEY, version, 2)).isEqualTo(Verdict.APPLIED);
    }

    @Test
    void logsBlindWritesAsLostToHolderAndDoesNotStreamThem() {
        var put = east.executeRequest(createPut(KEY, "stale"));
        var delete = east.executeRequest(createDelete(KEY, Condition.EXISTS));
        var conditional = east.executeRequest(createPut(KEY, "conditional", Condition.ofCas(original.cas())));
        var deferredImport = east.executeRequest(createImport(KEY, null, Condition.EXISTS));

        var holder = east.executeRequest(createPut(KEY, "scan", Condition.ofCas(token)))
                .getWritten();

        assertThat(List.of(put, delete)).extracting(Reply::getErrorCode).containsOnly(ErrorCode.LOST_TO_HOLDER);
        assertThat(conditional.getErrorCode()).isEqualTo(ErrorCode.CAS_MISMATCH);
        assertThat(deferredImport.getWritten().version()).isEqualTo(holder.version());
        assertThat(east.getBody(KEY)).isEqualTo("scan");
        assertThat(TestSite.listConflicts(
                        east.getQueries(), new ConflictFilter(null, null, Site.EAST, 0, Long.MAX_VALUE), 1))
                .hasSize(2);
        assertThat(east.listConflicts())
                .extracting(conflict -> Requests.toText(conflict.loserContent()))
                .containsExactly("stale", "");
        assertThat(east.listConflicts())
                .extracting(ConflictRecord::winnerVersion)
                .containsOnly(holder.version());
        assertThat(east.getStatus().lastSequence()).isEqualTo(2);
    }

    @Test
    void appliesWriteThatArrivesAfterHolderWriteBehindLosers() {
        east.submitRequest(createPut(KEY, "stale"));
        east.submitRequest(createPut(KEY, "scan", Condition.ofCas(token)));

        east.putDocument(KEY, "later");

        assertThat(east.getBody(KEY)).isEqualTo("later");
        assertThat(east.listConflicts()).hasSize(1);
    }

    @Test
    void doesNotLetHolderImportBeatDeferredWrite() {
        east.executeRequest(createPut(KEY, "deferred"));

        east.executeRequest(createImport(KEY, "original", Condition.ofCas(token)));

        assertThat(east.getBody(KEY)).isEqualTo("deferred");
        assertThat(east.listConflicts()).isEmpty();
    }

    @Test
    void doesNotLetDeferredAttributeUpsertRecreateDocumentThatHolderDeleted() {
        var upsert = east.executeRequest(createImport(KEY, null, Condition.NONE));

        east.executeRequest(createDelete(KEY, Condition.ofCas(token)));

        assertThat(upsert.getErrorCode()).isEqualTo(ErrorCode.NOT_FOUND);
        assertThat(east.listConflicts()).isEmpty();
        assertThat(east.getMetadata(KEY).deleted()).isTrue();
    }

    @Test
    void rejectsExpiredTokenBeforeTimerRuns() {
        east.advanceClocks(Duration.ofSeconds(31));

        assertThat(east.executeRequest(createPut(KEY, "late", Condition.ofCas(token)))
                        .getErrorCode())
                .isEqualTo(ErrorCode.CAS_MISMATCH);
    }

    @Test
    void queuesLockRequestBetweenEarlierAndLaterWrites() {
        east.executeRequest(createPut(KEY, "earlier"));

        east.submitRequest(new Request.Unlock(KEY, token));
        var firstLock = east.submitRequest(new Request.Lock(KEY, 1000));
        var secondLock = east.submitRequest(new Request.Lock(KEY, 1000));
        var laterWrite = east.executeRequest(createPut(KEY, "later"));

        assertThat(Requests.toText(firstLock
                        .getResponse(Response.LockGranted.class)
                        .document()
                        .content()))
                .isEqualTo("earlier");
        assertThat(secondLock.getErrorCode()).isEqualTo(ErrorCode.LOCKED);
        assertThat(laterWrite.getResponse()).isNull();
    }

    @Test
    void keepsLockDurationAndQueueAcrossFailoverRestartSnapshotAndClockSteps() {
        var waiting = east.executeRequest(createPut(KEY, "first"));
        var queued = east.executeRequest(
                new Request.Write(KEY, createPut(KEY, "second").update(), Condition.NONE, true));
        east.executeRequest(createEdit(KEY, AttributeEdit.ofUpsert("route.dock", "4")));

        east.runFor(Duration.ofMillis(9_500));
        east.stepWallClocks(Duration.ofMinutes(10));
        east.failOver(0);
        east.runFor(Duration.ofMillis(10_500));
        east.restartReplicas();
        east.stepWallClocks(Duration.ofMinutes(-30));
        east.runFor(Duration.ofMillis(5_500));
        east.rebuildFollower();
        east.failOver(0);
        east.runFor(Duration.ofMillis(4_400));
        assertThat(east.getDocument(KEY).locked()).isTrue();
        east.runFor(Duration.ofSeconds(2));

        assertThat(waiting.getErrorCode()).isEqualTo(ErrorCode.AMBIGUOUS);
        assertThat(queued.getResponse()).isEqualTo(new Response.Queued());
        assertThat(east.getBody(KEY)).isEqualTo("second");
        assertThat(east.getDocument(KEY).document().content().userAttributes().toMap())
                .containsEntry("route", "{\"dock\":4}");
    }

    @Test
    void drainsFullQueueInBatchesBetweenOtherWrites() {
        for (int index = 1; index <= Limits.MAX_DEFERRED_LOCAL_WRITES; index++) {
            east.submitRequest(createPut(KEY, "write-" + index));
            if (index % 1000 == 0) {
                east.runUntilIdle();
            }
        }
        assertThat(east.submitRequest(createPut(KEY, "excess")).getFailure().message())
                .contains("limit=100000");

        east.submitRequest(new Request.Unlock(KEY, token));
        east.getContext().flush();
        var otherWrite = east.submitRequest(createPut(Key.of("other"), "a"));
        east.getContext().flush();
        east.commitEntries(2);

        assertThat(otherWrite.getResponse()).isInstanceOf(Response.Written.class);
        assertThat(east.getStatus().deferredCount()).isBetween(99_000L, 99_999L);
        east.runUntilIdle();
        assertThat(east.getBody(KEY)).isEqualTo("write-100000");
        assertThat(east.getStatus().lastSequence()).isEqualTo(Limits.MAX_DEFERRED_LOCAL_WRITES + 2);
    }

    @Test
    void keepsDrainRateWhenTurnsAndCommitsAreSlow() {
        for (int index = 0; index < 20_000; index++) {
            east.executeRequest(createPut(KEY, "deferred"));
        }
        east.submitRequest(new Request.Unlock(KEY, token));

        for (int elapsedMillis = 20; elapsedMillis <= 600; elapsedMillis += 20) {
            east.advanceClocks(Duration.ofMillis(20));
            east.getContext().getScheduler().recordTurn(Duration.ofMillis(20).toNanos());
            east.getContext().flush();
            east.commitEntries(elapsedMillis % 100 == 0 ? Integer.MAX_VALUE : 0);
        }

        assertThat(east.getStatus().deferredCount()).isZero();
    }

    @Test
    void drainsNewQueueWhileEarlierQueueIsStillInCommittedState() {
        for (int index = 1; index <= 20; index++) {
            east.executeRequest(createPut(KEY, "first-" + index));
        }
        east.submitRequest(new Request.Unlock(KEY, token));
        east.getContext().flush();
        east.submitRequest(new Request.Lock(KEY, 1000));
        east.advanceClocks(Duration.ofMillis(500));
        for (int index = 1; index <= 20; index++) {
            east.submitRequest(createPut(KEY, "second-" + index));
        }

        east.advanceClocks(Duration.ofSeconds(1));
        east.getContext().tick();
        east.getContext().flush();
        east.runUntilIdle();

        assertThat(east.getBody(KEY)).isEqualTo("second-20");
    }

    @Test
    void drainsQueueWhoseTailIsNotCommitted() {
        for (int index = 1; index <= 20; index++) {
            east.executeRequest(createPut(KEY, "committed-" + index));
        }
        for (int index = 1; index <= 20; index++) {
            east.submitRequest(createPut(KEY, "uncommitted-" + index));
        }

        east.submitRequest(new Request.Unlock(KEY, token));
        east.getContext().flush();
        east.runUntilIdle();

        assertThat(east.getBody(KEY)).isEqualTo("uncommitted-20");
        assertThat(east.getStatus().lastSequence()).isEqualTo(41);
    }

    @Test
    void logsEveryLoserOnceIfLeaderFailsDuringDrain() {
        for (int index = 0; index < 1000; index++) {
            east.executeRequest(createPut(KEY, "stale"));
        }
        east.submitRequest(createPut(KEY, "scan", Condition.ofCas(token)));
        east.getContext().flush();
        east.getContext().flush();

        east.failOver(1);
        assertThat(east.getStatus().deferredCount()).isBetween(1L, 999L);
        east.runUntilIdle();

        assertThat(east.getBody(KEY)).isEqualTo("scan");
        assertThat(east.listConflicts()).hasSize(1000);
    }

    @Test
    void appliesWritesBehindFiftyThousandLocksThatExpireTogether() {
        for (int index = 0; index < 50_000; index++) {
            var key = Key.of("key-" + index);
            east.submitRequest(createPut(key, "original"));
            east.submitRequest(new Request.Lock(key, 30_000));
            east.executeRequest(createPut(key, "deferred"));
        }
        east.failOver(0);

        east.runFor(Duration.ofSeconds(35));

        assertThat(east.getContext().getCounters().getCount(StoreCounter.LOCAL_WRITES))
                .isEqualTo(50_000);
        assertThat(east.getStatus().lockCount()).isZero();
    }

    @Test
    void logsNothingOnceNoLockIsHeld() {
        east.runFor(Duration.ofSeconds(31));
        int entryCount = east.getLog().getEntryCount();

        east.runFor(Duration.ofMinutes(5));

        assertThat(east.getLog().getEntryCount()).isEqualTo(entryCount);
    }

    @Test
    void reportsUnknownVerdictOnceRecordOfLossToHolderIsPurged() {
        east.executeRequest(createPut(KEY, "stale"));
        var holder = east.executeRequest(createPut(KEY, "scan", Condition.ofCas(token)))
                .getWritten();
        var loserVersion = east.listConflicts().getFirst().loserVersion();
        assertThat(east.getQueries().findLocalVerdict(KEY, loserVersion)).isEqualTo(Verdict.LOST);

        east.getPartition().purgeConflicts(ConflictFilter.ALL, new Reply());
        east.runUntilIdle();

        assertThat(east.getQueries().findLocalVerdict(KEY, loserVersion)).isEqualTo(Verdict.UNKNOWN);
        assertThat(east.getQueries().findLocalVerdict(KEY, holder.version())).isEqualTo(Verdict.PENDING);
    }
}
