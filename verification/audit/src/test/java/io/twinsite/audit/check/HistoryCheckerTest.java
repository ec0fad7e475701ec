package io.twinsite.audit.check;

import static io.twinsite.audit.check.HistoryBuilder.RETENTION;
import static io.twinsite.audit.check.HistoryBuilder.createRequest;
import static io.twinsite.audit.history.Site.EAST;
import static io.twinsite.audit.history.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.audit.history.Bodies;
import io.twinsite.audit.history.Request;
import io.twinsite.audit.history.Request.Condition;
import io.twinsite.audit.history.Request.Kind;
import io.twinsite.audit.history.Response;
import io.twinsite.audit.history.Response.Outcome;
import io.twinsite.audit.history.Version;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Shows that a correct history passes, and that every check fails on a history that breaks it. */
class HistoryCheckerTest {
    private static final Version EAST_10 = new Version(10, EAST);
    private static final Version EAST_20 = new Version(20, EAST);
    private static final Version WEST_30 = new Version(30, WEST);
    private static final Version EAST_40 = new Version(40, EAST);
    private static final Request PUT_20 = createRequest(Kind.PUT, EAST, 20);
    private static final Request VERDICT_20 = createRequest(Kind.VERDICT, EAST, 20);
    private static final String EXPIRATION_CHECK = "Feed cursor expires only before a purgeable delete";
    private static final long TOKEN = -7;

    private final HistoryBuilder history = new HistoryBuilder().addPut(EAST_10).addChange(WEST, EAST_10);

    @Test
    void acceptsResolvedConflict() {
        addConcurrentWrites()
                .addConflict(WEST, EAST_20, WEST_30)
                .addFinalReads(WEST_30, WEST_30)
                .addOperation(VERDICT_20, Outcome.LOST);

        assertThat(history.findFailedChecks()).isEmpty();
    }

    @Test
    void acceptsAmbiguousWriteWithOrWithoutEffect() {
        history.startNodeFaults();
        history.addOperation(PUT_20, Outcome.AMBIGUOUS)
                .addOperation(createRequest(Kind.PUT, EAST, 40), Outcome.AMBIGUOUS);
        history.addChange(EAST, EAST_20).addChange(WEST, EAST_20).addFinalReads(EAST_20, EAST_20);

        assertThat(history.findFailedChecks()).isEmpty();
    }

    @Test
    void detectsStaleRead() {
        history.addPut(EAST_20).addRead(EAST, EAST_10);

        assertFailed("P2 version never decreases", "P2 CAS follows real time");
    }

    @Test
    void detectsStaleBodyBehindSentinel() {
        history.addPut(EAST_20).addRead(EAST, Response.createSuccess(Response.LOCK_SENTINEL, null, 10));

        assertFailed("P2 body is that of the current version");
    }

    @Test
    void detectsReusedCas() {
        history.addOperation(PUT_20, Response.createSuccess(10, EAST_20, 0));

        assertFailed("P2 one write per CAS", "P2 one version per CAS");
    }

    @Test
    void detectsIgnoredConditions() {
        history.addPut(EAST_20, Condition.ABSENT, 0).addPut(EAST_40, Condition.CAS, 10);

        assertFailed("P2 insert replaces no document", "P2 conditional write replaces only its CAS");
    }

    @Test
    void detectsFalseCasMismatch() {
        history.addOperation(PUT_20.withCondition(Condition.CAS, 10), Outcome.CONDITION_FAILED)
                .addRead(EAST, EAST_10);

        assertFailed("P2 condition fails only after a change");
    }

    @Test
    void detectsRefusedWriteThatTookEffect() {
        history.addOperation(PUT_20, Outcome.REFUSED).addRead(EAST, EAST_20).addConflict(WEST, EAST_20, WEST_30);

        assertFailed(
                "P1 body is that of an accepted write",
                "P3 record holds the losing write",
                "P5 link faults fail no write");
    }

    @Test
    void detectsCorruptBody() {
        byte[] body = Bodies.createBody(10);
        assertThat(Bodies.identifyBody(body)).isEqualTo(10);
        body[body.length - 1]++;

        history.addRead(EAST, Response.createSuccess(10, EAST_10, Bodies.identifyBody(body)));

        assertFailed("P1 body is that of an accepted write");
    }

    @Test
    void detectsMissingDocument() {
        history.addRead(EAST, new Response(Outcome.NOT_FOUND, ""));

        assertFailed("P1 only a delete removes a document");
    }

    @Test
    void detectsSilentLossFromFeed() {
        addConcurrentWrites().addFinalReads(WEST_30, WEST_30);

        assertThat(history.findFailedChecks()).containsExactly("P1 write that was not applied has a record");
    }

    @Test
    void detectsSilentLossFromVector() {
        history.addPut(EAST_20).addRead(WEST, new Response(Outcome.OK, 30, WEST_30, 10, 0, ""));

        assertFailed("P1 write that was not applied has a record");
    }

    @Test
    void acceptsOmittedPutAppliedThroughSuccessor() {
        addSkippedPut().reportOmittedBody(EAST).addOperation(VERDICT_20, Outcome.APPLIED);

        assertThat(history.findFailedChecks()).isEmpty();
    }

    @Test
    void detectsSkippedPutWhoseBodyWasNotOmitted() {
        addSkippedPut().reportOmittedBody(WEST);

        assertFailed("Rule 9 skipped writes do not exceed the omitted bodies");
    }

    @Test
    void detectsOmittedLoserWithoutRecordAlthoughItsSuccessorWins() {
        addConcurrentWrites()
                .reportOmittedBody(EAST)
                .addPut(EAST_40)
                .addChange(WEST, EAST_40)
                .addFinalReads(EAST_40, EAST_40);

        assertThat(history.findFailedChecks()).containsExactly("P1 write that was not applied has a record");
    }

    @Test
    void detectsSilentLossOfFirstWrite() {
        var firstWrites = new HistoryBuilder().addPut(EAST_20).addPut(WEST_30).reportOmittedBody(EAST);

        assertThat(firstWrites.findFailedChecks()).contains("P1 write that was not applied has a record");
    }

    @Test
    void detectsRecordOfPutAppliedThroughSuccessor() {
        addSkippedPut().reportOmittedBody(EAST).addConflict(WEST, EAST_20, WEST_30);

        assertFailed("Rule 9 write applied through its successor has no record");
    }

    @Test
    void detectsSkippedDelete() {
        history.addChange(EAST, Kind.DELETE, EAST_20)
                .addPut(EAST_40)
                .addChange(WEST, EAST_40)
                .reportOmittedBody(EAST);

        assertFailed("Rule 9 only a put is applied through its successor");
    }

    @Test
    void detectsMissingVerdictOfCurrentVersion() {
        history.addPut(EAST_20).addOperation(VERDICT_20, Outcome.NOT_RETAINED).addRead(EAST, EAST_20);

        assertFailed("P1 only a replaced or purged write without a record has no verdict");
    }

    @Test
    void detectsWriteThatIsNotRetainedBeforeItReachesPeer() {
        history.addPut(EAST_20)
                .addPut(EAST_40)
                .addOperation(VERDICT_20, Outcome.NOT_RETAINED)
                .addRead(WEST, EAST_10);

        assertFailed("P1 applied verdict implies visibility");
    }

    @Test
    void detectsDuplicateRecord() {
        addConcurrentWrites().addConflict(WEST, EAST_20, WEST_30).addConflict(EAST, EAST_20, WEST_30);

        assertFailed(
                "P3 loser is recorded once",
                "P3 record is at the winner's site",
                "Rule 5 loser to a holder is never visible");
    }

    @Test
    void detectsRecordOfWinner() {
        addConcurrentWrites().addConflict(EAST, WEST_30, EAST_20);

        assertFailed("P3 applied write has no record", "P3 winner is above loser");
    }

    @Test
    void detectsFalseAppliedVerdict() {
        history.addPut(EAST_20)
                .addOperation(VERDICT_20, Outcome.APPLIED)
                .addRead(WEST, EAST_10)
                .addConflict(WEST, EAST_20, WEST_30);

        assertFailed("P1 verdict matches the conflict log", "P1 applied verdict implies visibility");
    }

    @Test
    void detectsDivergence() {
        history.addPut(EAST_20).addFinalReads(EAST_20, EAST_10);

        assertFailed("P5 highest version wins at both sites", "Feed ends at the final state");
    }

    @Test
    void detectsUndocumentedResponseAndMissingFinalRead() {
        history.addOperation(PUT_20, Outcome.UNDOCUMENTED);

        assertFailed("Responses are documented", "P5 final state is readable");
    }

    @Test
    void detectsLostLock() {
        addLock().addPut(EAST_40).addOperation(PUT_20.withCondition(Condition.TOKEN, TOKEN), Outcome.CONDITION_FAILED);

        assertFailed("P4 lock excludes others and hides the CAS", "P4 token is valid until expiry");
    }

    @Test
    void detectsLateDeferredWrite() {
        addLock().addOperation(PUT_20, Response.createSuccess(20, EAST_20, 0), Duration.ofSeconds(41));

        assertFailed("P4 write lands within 10 s of expiry");
    }

    @Test
    void detectsDroppedDeferredWrites() {
        history.addOperation(PUT_20, Outcome.QUEUED)
                .addOperation(createRequest(Kind.PUT, EAST, 40), Outcome.LOST_TO_HOLDER)
                .addFinalReads(EAST_10, EAST_10);

        assertFailed("P4 queued write lands", "Rule 5 loser to a holder has a record");
    }

    @Test
    void detectsImportThatChangesVersion() {
        history.addOperation(PUT_20, Response.createSuccess(20, EAST_20, 0)).addChange(EAST, Kind.IMPORT, EAST_20);

        assertFailed("Rule 6 exactly the imports keep the version", "Feed names the kind of change");
    }

    @Test
    void detectsReorderedFeed() {
        history.addChange(EAST, EAST_40).addChange(EAST, EAST_20);

        assertFailed("Feed is in order", "Feed skips no change");
    }

    @Test
    void acceptsExpiredCursorBeforePurgedDelete() {
        addDelete().expireCursor(WEST, EAST_10, RETENTION).addFinalReadsOfAbsentKey();

        assertThat(history.findFailedChecks()).isEmpty();
    }

    @Test
    void detectsDeleteThatFeedOmitsSilently() {
        addDelete().addFinalReadsOfAbsentKey();

        assertThat(history.findFailedChecks()).containsExactly("Feed ends at the final state");
    }

    @Test
    void detectsExpiredCursorWithoutDelete() {
        history.expireCursor(WEST, EAST_10, RETENTION).addChange(WEST, EAST_10).addFinalReads(EAST_10, EAST_10);

        assertThat(history.findFailedChecks()).containsExactly(EXPIRATION_CHECK);
    }

    @Test
    void detectsExpiredCursorBeforeRetentionHasPassed() {
        addDelete().expireCursor(WEST, EAST_10, RETENTION.dividedBy(2));

        assertFailed(EXPIRATION_CHECK);
    }

    @Test
    void detectsExpiredCursorAfterDeliveredDelete() {
        addDelete().expireCursor(EAST, EAST_20, RETENTION);

        assertFailed(EXPIRATION_CHECK);
    }

    @Test
    void detectsDocumentMissingFromReadAfterExpiredCursor() {
        addDelete()
                .addPut(EAST_40)
                .addChange(WEST, EAST_40)
                .expireCursor(WEST, EAST_10, RETENTION)
                .addFinalReads(EAST_40, EAST_40);

        assertFailed("Feed ends at the final state");
    }

    @Test
    void detectsReadAfterExpiredCursorThatContradictsEarlierRead() {
        addDelete().expireCursor(WEST, EAST_10, RETENTION).addChange(WEST, Kind.PUT, EAST_40, 5);

        assertFailed("Feed reads agree on the order of versions");
    }

    @Test
    void detectsDeleteThatOnlyPausedReaderMisses() {
        history.stopPausedReaders();
        addDelete().addChange(WEST, Kind.DELETE, EAST_20).addFinalReadsOfAbsentKey();

        assertThat(history.findFailedChecks()).containsExactly("Feed ends at the final state");
    }

    @Test
    void detectsExpiredCursorOfPausedReaderWithoutDelete() {
        history.stopPausedReaders().expirePausedCursor(WEST, EAST_10, RETENTION).addFinalReads(EAST_10, EAST_10);

        assertFailed(EXPIRATION_CHECK);
    }

    private HistoryBuilder addDelete() {
        return history.addOperation(createRequest(Kind.DELETE, EAST, 0), Response.createSuccess(20, EAST_20, 0))
                .addChange(EAST, Kind.DELETE, EAST_20);
    }

    private HistoryBuilder addConcurrentWrites() {
        return history.addPut(EAST_20).addPut(WEST_30).addChange(EAST, WEST_30);
    }

    private HistoryBuilder addSkippedPut() {
        return history.addPut(EAST_20).addPut(EAST_40).addChange(WEST, EAST_40).addFinalReads(EAST_40, EAST_40);
    }

    private HistoryBuilder addLock() {
        return history.addOperation(createRequest(Kind.LOCK, EAST, 30), Response.createSuccess(TOKEN, null, 0));
    }

    private void assertFailed(String... checkNames) {
        assertThat(history.findFailedChecks()).contains(checkNames);
    }
}
