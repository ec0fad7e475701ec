package io.twinsite.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ConflictFilter;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Verdict;
import io.twinsite.partition.testing.Reply;
import io.twinsite.partition.testing.Requests;
import io.twinsite.partition.testing.TestSite;
import io.twinsite.partition.testing.TestStream;
import io.twinsite.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a partition keeps, and what it must not keep, of a time that was ahead. */
class FutureVersionTest {
    private static final Key KEY = Key.of("pallet");
    private static final Key OTHER_KEY = Key.of("other");
    private static final Duration STEP = Duration.ofMinutes(5);
    private static final Duration YEAR = Duration.ofDays(365);
    private static final Duration RETENTION = Duration.ofSeconds(2);

    private final TestSite east = new TestSite(Site.EAST, TestSite.SETTINGS.withRetentions(RETENTION, null));
    private final TestSite west = new TestSite(Site.WEST);

    @BeforeEach
    void writeDocument() {
        east.confirmTime();
        east.putDocument(KEY, "first");
        new TestStream(east, west).deliverAll();
    }

    @Test
    void capsArrivalTimeOfQueuedWriteAcrossFailover() {
        long token = east.lockDocument(KEY);
        queueWritesInFuture(1);

        east.failOver(0);
        east.executeRequest(new Request.Unlock(KEY, token));

        assertNotInFuture(east.getMetadata(KEY).version());
        assertThat(east.getBody(KEY)).isEqualTo("queued");
    }

    @Test
    void givesLosersDistinctVersionsBelowHolderAfterTwoReturns() {
        long token = east.lockDocument(KEY);
        queueWritesInFuture(3);
        east.executeRequest(Requests.createPut(KEY, "between"));
        queueWritesInFuture(3);

        var holderVersion = east.executeRequest(Requests.createPut(KEY, "holder", Condition.ofCas(token)))
                .getWritten()
                .version();

        assertNotInFuture(holderVersion);
        assertThat(east.listConflicts())
                .map(ConflictRecord::loserVersion)
                .hasSize(7)
                .doesNotHaveDuplicates()
                .allMatch(holderVersion::isNewerThan);
    }

    @Test
    void keepsFutureCasOfPurgedTombstoneOutOfVersions() {
        east.stepWallClocks(STEP);
        long importCas = east.executeRequest(Requests.createImport(KEY, null, Condition.EXISTS))
                .getWritten()
                .cas();
        east.stepWallClocks(STEP.negated());
        west.deleteDocument(KEY);
        new TestStream(west, east).deliverAll();
        east.runFor(RETENTION.multipliedBy(2));
        assertThat(east.getStatus().tombstoneCount()).isZero();

        var written = east.putDocument(KEY, "again");

        assertThat(written.cas()).isGreaterThan(importCas + 1);
        assertNotInFuture(written.version());
    }

    @Test
    void trustsStepAfterTwoWeeksAndThenDatesOnlyAbsentKeysByPurgeFloor() {
        east.stepWallClocks(YEAR);
        west.stepWallClocks(YEAR);
        west.putDocument(OTHER_KEY, "future");
        west.deleteDocument(OTHER_KEY);
        var tombstoneVersion = west.getMetadata(OTHER_KEY).version();
        new TestStream(west, east).deliverAll();

        runForWeek();
        assertThat(east.getStatus().tombstoneCount()).isOne();
        east.failOver(0);
        runForWeek();
        assertThat(east.getStatus().tombstoneCount()).isZero();
        east.stepWallClocks(YEAR.negated());

        assertNotInFuture(east.putDocument(KEY, "second").version());
        assertThat(east.putDocument(OTHER_KEY, "again").version()).isGreaterThan(tombstoneVersion);
    }

    @Test
    void purgesNoTombstoneAboveLowestRecentTime() {
        east.runFor(RETENTION);
        east.stepWallClocks(STEP.negated());
        east.runFor(RETENTION);
        east.stepWallClocks(STEP);
        west.deleteDocument(KEY);
        new TestStream(west, east).deliverAll();

        east.runFor(STEP.dividedBy(2));
        assertThat(east.getStatus().tombstoneCount()).isOne();
        east.runFor(STEP);
        assertThat(east.getStatus().tombstoneCount()).isZero();
    }

    @Test
    void erasesOnlyItsOwnVerdictWhenFutureLoserIsPurged() {
        west.stepWallClocks(STEP);
        east.stepWallClocks(STEP.plusSeconds(1));
        var applied = west.putDocument(OTHER_KEY, "applied").version();
        west.putDocument(OTHER_KEY, "successor");
        var loser = west.putDocument(KEY, "loser").version();
        east.putDocument(KEY, "winner");
        east.stepWallClocks(STEP.negated());
        new TestStream(west, east).deliverAll();

        east.getPartition().purgeConflicts(ConflictFilter.ALL, new Reply());
        east.runFor(RETENTION.multipliedBy(2));

        assertThat(east.getQueries().findVerdict(KEY, loser, 3)).isEqualTo(Verdict.UNKNOWN);
        assertThat(east.getQueries().findVerdict(OTHER_KEY, applied, 3)).isEqualTo(Verdict.APPLIED);
        east.runFor(STEP.plus(RETENTION));
        assertThat(east.getQueries().findVerdict(KEY, loser, 3)).isEqualTo(Verdict.UNKNOWN);
    }

    @Test
    void countsFutureVersionsAcrossFailoverUntilTheirTimeArrives() {
        assertThat(east.getPartition().getFutureVersionCount()).isZero();
        west.stepWallClocks(STEP);
        west.putDocument(OTHER_KEY, "first");
        west.putDocument(OTHER_KEY, "second");
        new TestStream(west, east).deliverAll();

        east.failOver(0);

        assertThat(east.getPartition().getFutureVersionCount()).isNull();
        east.runFor(Duration.ofSeconds(2));
        assertThat(east.getPartition().getFutureVersionCount()).isOne();
        east.runFor(STEP);
        assertThat(east.getPartition().getFutureVersionCount()).isZero();
    }

    @Test
    @ExpectedFailure(messagePattern = "timestamp of a new key")
    void datesNewKeyByClockThatWasCorrectedAfterPurge() {
        east.runFor(Duration.ofSeconds(1));
        west.deleteDocument(KEY);
        new TestStream(west, east).deliverAll();
        east.runFor(RETENTION.multipliedBy(2));

        east.stepWallClocks(STEP.negated());
        east.runFor(RETENTION);

        assertThat(east.putDocument(OTHER_KEY, "new").version().timestamp())
                .as("timestamp of a new key")
                .isLessThan(east.getContext().getWallNanos() + RETENTION.toNanos());
    }

    @Test
    void ordersWritesToNewKeyByTimeAbovePurgeFloorInFuture() {
        east.runFor(Duration.ofSeconds(1));
        west.deleteDocument(KEY);
        var tombstoneVersion = west.getMetadata(KEY).version();
        new TestStream(west, east).deliverAll();
        east.runFor(RETENTION.multipliedBy(2));
        east.stepWallClocks(STEP.negated());
        east.runFor(RETENTION);

        east.putDocument(OTHER_KEY, "older");
        var olderVersion = east.putDocument(OTHER_KEY, "older").version();
        east.runFor(Duration.ofMillis(100));
        var newerVersion = east.putDocument(KEY, "newer").version();
        east.runFor(Duration.ofMillis(100));
        long token = east.lockDocument(OTHER_KEY);
        var holderVersion = east.executeRequest(Requests.createPut(OTHER_KEY, "holder", Condition.ofCas(token)))
                .getWritten()
                .version();

        // The other site has the same floor, and so gives a write the same timestamp.
        assertThat(List.of(tombstoneVersion, olderVersion, newerVersion, holderVersion))
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @Test
    void datesQueuedWriteByClockIfTombstoneWasPurgedMeanwhile() {
        long token = east.lockDocument(KEY);
        east.executeRequest(Requests.createDelete(KEY, Condition.NONE));
        east.executeRequest(Requests.createPut(KEY, "queued", Condition.ABSENT));
        Duration queueDuration = TestSite.SETTINGS.clockSkewBound().multipliedBy(2);
        east.runFor(queueDuration);
        west.advanceClocks(queueDuration);
        west.putDocument(OTHER_KEY, "purged");
        west.deleteDocument(OTHER_KEY);
        new TestStream(west, east).deliverAll();
        east.runFor(RETENTION.multipliedBy(2));

        east.executeRequest(Requests.createDelete(KEY, Condition.ofCas(token)));

        assertThat(east.getBody(KEY)).isEqualTo("queued");
        assertNotInFuture(east.getMetadata(KEY).version());
    }

    private void runForWeek() {
        east.advanceClocks(Duration.ofDays(7));
        east.runFor(RETENTION.multipliedBy(2));
    }

    private void queueWritesInFuture(int writeCount) {
        east.stepWallClocks(STEP);
        for (int index = 0; index < writeCount; index++) {
            east.executeRequest(Requests.createPut(KEY, "queued"));
        }
        east.stepWallClocks(STEP.negated());
        east.runFor(Duration.ofSeconds(2));
    }

    private void assertNotInFuture(Version version) {
        assertThat(version.timestamp())
                .isLessThan(
                        east.getContext().getWallNanos() + Duration.ofMillis(1).toNanos());
    }
}
