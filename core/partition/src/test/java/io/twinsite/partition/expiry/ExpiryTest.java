package io.twinsite.partition.expiry;

import static io.twinsite.partition.testing.Requests.createImport;
import static io.twinsite.partition.testing.Requests.createPut;
import static io.twinsite.partition.testing.Requests.toBytes;
import static io.twinsite.partition.testing.Requests.toText;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ClusterVersion;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.partition.api.BodyEdit;
import io.twinsite.partition.api.BodyScan;
import io.twinsite.partition.api.Change;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Expiry;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.document.RequestValidator;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.partition.shard.SweepRate;
import io.twinsite.partition.testing.TestSite;
import io.twinsite.partition.testing.TestStream;
import io.twinsite.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpiryTest {
    private static final Key KEY = Key.of("session-7");
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final Duration LIFETIME = Duration.ofSeconds(10);
    private static final long EXPIRY_MILLIS = START_MILLIS + LIFETIME.toMillis();
    private static final Expiry EXPIRY = Expiry.ofTime(EXPIRY_MILLIS);
    private static final Expiry LATER_EXPIRY = Expiry.ofTime(EXPIRY_MILLIS + 3_600_000);
    private static final Duration SWEEP_TIME = Duration.ofSeconds(3);
    private static final Duration RETENTION = Duration.ofSeconds(20);
    private static final StoreSettings SETTINGS = TestSite.SETTINGS.withRetentions(RETENTION, null);

    private final TestSite east = new TestSite(Site.EAST, SETTINGS);
    private final TestSite west = new TestSite(Site.WEST, SETTINGS);
    private Response.Written written;

    @BeforeEach
    void createDocument() {
        written = east.executeRequest(createPut(KEY, "{}").withExpiry(EXPIRY)).getWritten();
        TestStream.exchangeMutations(east, west);
    }

    @Test
    void expiresAtBothSitesWithSameVersionAndStreamsNothing() {
        for (var site : List.of(east, west)) {
            site.confirmTime();
            long lastSequence = site.getStatus().lastSequence();

            site.runFor(LIFETIME.plus(SWEEP_TIME));

            assertThat(site.getStatus().documentCount()).isZero();
            assertThat(site.getStatus().tombstoneCount()).isOne();
            assertThat(site.getStatus().lastSequence()).isEqualTo(lastSequence);
            assertThat(site.getMetadata(KEY).version()).isEqualTo(written.version());
            assertThat(site.getMetadata(KEY).cas()).isGreaterThan(written.cas());
            assertThat(site.getFollowerQueries()
                            .readChanges(ChangeCursor.START, 10)
                            .changes())
                    .extracting(Change::kind)
                    .containsExactly(Change.Kind.PUT, Change.Kind.EXPIRE);
        }
    }

    @Test
    void sweepsAfterRestartSnapshotAndFailover() {
        east.flushEngines();
        east.restartReplicas();
        east.rebuildFollower();
        east.failOver(0);

        east.runFor(LIFETIME.plus(SWEEP_TIME));

        assertThat(east.getStatus().documentCount()).isZero();
    }

    @Test
    void limitsRateOfSweepUnlessAsManyDocumentsAreCreated() {
        int documentCount = 3 * SweepRate.BASE_ITEMS_PER_SECOND;
        for (int index = 0; index < documentCount; index++) {
            east.executeRequest(createPut(Key.of("old-" + index), "{}").withExpiry(EXPIRY));
        }
        east.advanceClocks(LIFETIME);

        east.runFor(Duration.ofSeconds(1));
        long remainingCount = east.getStatus().documentCount();
        for (int index = 0; index < documentCount; index++) {
            east.executeRequest(createPut(Key.of("new-" + index), "{}").withExpiry(LATER_EXPIRY));
        }

        assertThat(remainingCount).isBetween(2L * SweepRate.BASE_ITEMS_PER_SECOND - 128, documentCount - 1L);
        assertThat(east.getContext()
                        .getSweepRate()
                        .chargeItems(1, east.getContext().getMonotonicNanos()))
                .isZero();
    }

    @Test
    void answersAbsentOnlyAfterExpiryHasCommitted() {
        east.advanceClocks(LIFETIME.minusMillis(1));
        assertThat(isLive(east)).isTrue();
        east.advanceClocks(Duration.ofMillis(1));

        var reply = east.submitRequest(Request.Get.ofContent(KEY));
        east.confirmReads();
        east.confirmReads();
        assertThat(reply.getResponse()).isNull();
        east.runUntilIdle();
        east.stepWallClocks(Duration.ofSeconds(-1));
        east.failOver(0);

        assertThat(reply.getResponse(Response.Found.class).document().metadata().deleted())
                .isTrue();
        assertThat(isLive(east)).isFalse();
    }

    @Test
    void treatsUnsweptDocumentAsAbsentInEveryRequest() {
        List<Request> requests = List.of(
                createPut(KEY, "b", Condition.EXISTS),
                createPut(KEY, "b", Condition.ofCas(written.cas())),
                createImport(KEY, null, Condition.EXISTS),
                Request.Write.ofTouch(KEY, LATER_EXPIRY, true),
                new Request.Lock(KEY, 1000, Condition.ofCas(1)));
        east.advanceClocks(LIFETIME);

        for (var request : requests) {
            east.executeRequest(createPut(KEY, "{}").withExpiry(EXPIRY)).getWritten();
            assertThat(east.executeRequest(request).getErrorCode()).isEqualTo(ErrorCode.NOT_FOUND);
        }
        west.advanceClocks(LIFETIME);
        west.executeRequest(createPut(KEY, "b").withExpiry(Expiry.PRESERVE)).getWritten();

        assertThat(getExpiryMillis(west)).isEqualTo(Content.NO_EXPIRY);
    }

    @Test
    void keepsTimeThroughImportsEditsAndPreservingWrites() {
        east.executeRequest(createImport(KEY, null, Condition.EXISTS).withExpiry(Expiry.NONE))
                .getWritten();
        var rewrite =
                createImport(KEY, "{}", Condition.ofCas(east.getMetadata(KEY).cas()));
        assertThat(east.executeRequest(rewrite.withExpiry(Expiry.NONE))
                        .getWritten()
                        .imported())
                .isTrue();
        east.executeRequest(createPut(KEY, "1").withExpiry(LATER_EXPIRY.preserveExisting()))
                .getWritten();
        east.executeRequest(new Request.Write(KEY, new Update.Increment(1, false, 0), Condition.NONE));

        assertThat(east.getBody(KEY)).isEqualTo("2");
        assertThat(getExpiryMillis(east)).isEqualTo(EXPIRY_MILLIS);

        east.putDocument(KEY, "c");

        assertThat(getExpiryMillis(east)).isEqualTo(Content.NO_EXPIRY);
    }

    @Test
    void streamsRewriteThatChangesOnlyTimeAndLocalAttributes() {
        var rewrite = createImport(KEY, "{}", Condition.ofCas(written.cas())).withExpiry(LATER_EXPIRY);

        assertThat(east.executeRequest(rewrite).getWritten().imported()).isFalse();
        TestStream.exchangeMutations(east, west);

        assertThat(getExpiryMillis(west)).isEqualTo(LATER_EXPIRY.millis());
    }

    @Test
    void roundsDurationUpToSecond() {
        east.advanceClocks(Duration.ofMillis(1));

        var found = east.executeRequest(Request.Write.ofTouch(KEY, Expiry.ofDuration(60_000), true))
                .getResponse(Response.Found.class);

        assertThat(toText(found.document().content())).isEqualTo("{}");
        assertThat(found.document().content().expiryMillis()).isEqualTo(START_MILLIS + 61_000);
        assertThat(found.getVisibleCas()).isEqualTo(east.getMetadata(KEY).cas()).isGreaterThan(written.cas());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnsTouchedVersionAlthoughPutSharesItsEntry(boolean isLocked) {
        long token = isLocked ? east.lockDocument(KEY) : 0;
        var reply = east.submitRequest(Request.Write.ofTouch(KEY, LATER_EXPIRY, true));
        east.submitRequest(createPut(KEY, "b").withExpiry(EXPIRY));

        east.executeRequest(new Request.Unlock(KEY, token));

        Content content = reply.getResponse(Response.Found.class).document().content();
        assertThat(content.expiryMillis()).isEqualTo(LATER_EXPIRY.millis());
        assertThat(toText(content)).isEqualTo("{}");
        assertThat(getExpiryMillis(east)).isEqualTo(EXPIRY_MILLIS);
    }

    @Test
    void returnsOwnCasFromQueuedTouchAlthoughImportSharesItsEntry() {
        long token = east.lockDocument(KEY);
        var touchReply = east.submitRequest(Request.Write.ofTouch(KEY, LATER_EXPIRY, true));
        var importReply = east.submitRequest(createImport(KEY, null, Condition.EXISTS));

        east.executeRequest(new Request.Unlock(KEY, token));

        assertThat(touchReply.getResponse(Response.Found.class).getVisibleCas())
                .isLessThan(importReply.getWritten().cas());
    }

    @Test
    void returnsDocumentFromQueuedTouchThatNextLeaderApplied() {
        east.lockDocument(KEY);
        var reply = east.executeRequest(Request.Write.ofTouch(KEY, LATER_EXPIRY, true));

        east.failOver(0);
        east.runFor(TestSite.LOCK_DURATION.plus(SWEEP_TIME));

        assertThat(reply.getResponse(Response.Found.class)).isEqualTo(east.getDocument(KEY));
        assertThat(getExpiryMillis(east)).isEqualTo(LATER_EXPIRY.millis());
    }

    @Test
    void beatsNoTouchThatIsStillOnLink() {
        west.executeRequest(Request.Write.ofTouch(KEY, LATER_EXPIRY, false)).getWritten();
        runBothSites(LIFETIME.plus(SWEEP_TIME));
        assertThat(isLive(east)).isFalse();

        TestStream.exchangeMutations(east, west);

        for (var site : List.of(east, west)) {
            assertThat(site.getBody(KEY)).isEqualTo("{}");
            assertThat(site.listConflicts()).isEmpty();
        }
    }

    @Test
    void letsHolderWriteAfterExpiryTime() {
        long token = east.lockDocument(KEY);

        east.runFor(LIFETIME.plus(SWEEP_TIME));

        assertThat(isLive(east)).isTrue();
        east.executeRequest(createPut(KEY, "b", Condition.ofCas(token)).withExpiry(LATER_EXPIRY))
                .getWritten();
        assertThat(getExpiryMillis(east)).isEqualTo(LATER_EXPIRY.millis());
    }

    @Test
    void appliesQueuedTouchAfterFailover() {
        east.lockDocument(KEY);
        var reply = east.executeRequest(Request.Write.ofTouch(KEY, Expiry.ofDuration(3_600_000), false));

        east.failOver(0);
        east.runFor(TestSite.LOCK_DURATION.plus(SWEEP_TIME));

        reply.getWritten();
        assertThat(isLive(east)).isTrue();
        assertThat(getExpiryMillis(east)).isEqualTo(START_MILLIS + 3_600_000);
    }

    @Test
    void refusesQueuedLockAfterExpiryTime() {
        long token = east.lockDocument(KEY);
        east.executeRequest(createImport(KEY, null, Condition.EXISTS));
        east.runFor(LIFETIME);

        east.submitRequest(new Request.Unlock(KEY, token));
        var reply = east.executeRequest(new Request.Lock(KEY, 1000));

        assertThat(reply.getErrorCode()).isEqualTo(ErrorCode.NOT_FOUND);
    }

    @Test
    void purgesFromReceiverOneRetentionAfterExpiry() {
        runBothSites(LIFETIME.plus(RETENTION).minusSeconds(1));
        assertThat(west.getStatus().tombstoneCount()).isOne();

        runBothSites(RETENTION);
        assertThat(east.getStatus().tombstoneCount()).isOne();
        assertThat(west.getStatus().tombstoneCount()).isZero();
        TestStream.exchangeMutations(east, west);

        assertThat(east.getStatus().tombstoneCount()).isZero();
    }

    @Test
    void removesUnexpiredCopyOnPurgeMarker() {
        west.confirmTime();
        west.runFor(LIFETIME.plus(RETENTION).plus(RETENTION));

        TestStream.exchangeMutations(east, west);

        assertThat(east.getStatus().documentCount() + east.getStatus().tombstoneCount())
                .isZero();
        assertThat(east.getQueries()
                        .readChanges(ChangeCursor.START, 10)
                        .changes()
                        .getLast()
                        .kind())
                .isEqualTo(Change.Kind.EXPIRE);
    }

    @Test
    void ignoresForwardStepUntilBothSitesAgree() {
        east.executeRequest(Request.Write.ofTouch(KEY, LATER_EXPIRY, false));
        TestStream.exchangeMutations(east, west);

        east.stepWallClocks(Duration.ofDays(1));
        east.runFor(SWEEP_TIME);
        assertThat(isLive(east)).isTrue();
        east.confirmTime();
        assertThat(isLive(east)).isFalse();

        // The other site's time was corrected before its sweep.
        TestStream.exchangeMutations(east, west);

        assertThat(isLive(west)).isFalse();
    }

    @Test
    void assumesDowntimeOfUpToOneHourForRequestsWithoutLink() {
        var distantKey = Key.of("shipment-7");
        east.executeRequest(createPut(distantKey, "{}")
                .withExpiry(Expiry.ofDuration(Duration.ofHours(2).toMillis())));

        restartWithoutLink(Duration.ofDays(1));

        assertThat(east.getStatus().documentCount()).isEqualTo(2);
        assertThat(isLive(east)).isFalse();
        assertThat(east.getBody(distantKey)).isEqualTo("{}");
    }

    @Test
    @ExpectedFailure(messagePattern = "live at west")
    void convergesIfClocksOfNewClusterAreCorrectedBetweenSweeps() {
        // Both clocks have been a day ahead since the cluster was created.
        east.confirmTime();
        east.runFor(LIFETIME.plus(SWEEP_TIME));

        east.stepWallClocks(Duration.ofDays(-1));
        west.stepWallClocks(Duration.ofDays(-1));
        west.confirmTime();
        runBothSites(Duration.ofMinutes(1));
        TestStream.exchangeMutations(east, west);

        assertThat(isLive(west)).as("live at west").isEqualTo(isLive(east));
    }

    @Test
    @ExpectedFailure(messagePattern = "live before its expiry time")
    void expiresNothingEarlyAfterStartWithWrongClockWithoutLink() {
        restartWithoutLink(Duration.ofMinutes(30));

        assertThat(isLive(east)).as("live before its expiry time").isTrue();
    }

    // The node's inputs differ from those of the previous test only in the size of the step.
    @Test
    @ExpectedFailure(messagePattern = "live after its expiry time")
    void expiresOnTimeAfterLongDowntimeWithoutLink() {
        east.executeRequest(
                Request.Write.ofTouch(KEY, Expiry.ofDuration(Duration.ofHours(2).toMillis()), false));

        restartWithoutLink(Duration.ofHours(3));

        assertThat(isLive(east)).as("live after its expiry time").isFalse();
    }

    @Test
    void discardsScanOfBodyThatHasExpired() {
        String body = "{\"old\":\"" + "x".repeat(2 * BodyScan.STEP_BYTES) + "\"}";
        east.executeRequest(createPut(KEY, body).withExpiry(EXPIRY));
        var edit = new BodyEdit(BodyEdit.Operation.UPSERT, "new", toBytes("1"), false);
        var scan = east.getPartition()
                .startScan(new Request.Write(KEY, new Update.Patch(List.of(), List.of(edit)), Condition.NONE));
        assertThat(scan.runStep()).isFalse();

        east.advanceClocks(LIFETIME);
        east.executeRequest(scan.getWrite()).getWritten();

        assertThat(east.getBody(KEY)).isEqualTo("{\"new\":1}");
    }

    @Test
    void refusesInvalidExpiry() {
        var tooLate = createPut(KEY, "b").withExpiry(Expiry.ofTime(Expiry.MAX_MILLIS + 1));
        var imported = createImport(KEY, null, Condition.EXISTS).withExpiry(EXPIRY);

        assertThat(east.executeRequest(tooLate).getFailure().message()).contains("expiry_ms=4294967295001");
        assertThat(east.executeRequest(imported).getFailure().message()).contains("an import");
        assertThat(RequestValidator.validateClusterVersion(createPut(KEY, "b").withExpiry(EXPIRY), new ClusterVersion())
                        .message())
                .contains("both sites must be upgraded before expiry");
    }

    private void restartWithoutLink(Duration wallClockStep) {
        east.stepWallClocks(wallClockStep);
        east.forgetOtherSitesTime();
        east.restartReplicas();
        east.runFor(SWEEP_TIME);
    }

    private void runBothSites(Duration duration) {
        east.runFor(duration);
        west.runFor(duration);
    }

    private static boolean isLive(TestSite site) {
        return !site.getMetadata(KEY).deleted();
    }

    private static long getExpiryMillis(TestSite site) {
        return site.getDocument(KEY).document().content().expiryMillis();
    }
}
