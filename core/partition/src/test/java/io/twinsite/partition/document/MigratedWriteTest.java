package io.twinsite.partition.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ClusterVersion;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.partition.testing.Reply;
import io.twinsite.partition.testing.TestSite;
import io.twinsite.partition.testing.TestStream;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Rule 13. */
class MigratedWriteTest {
    private static final Key KEY = Key.of("pallet-7");
    private static final Duration RETENTION = Duration.ofSeconds(100);
    private static final StoreSettings SETTINGS = TestSite.SETTINGS.withRetentions(RETENTION, null);

    private final TestSite east = new TestSite(Site.EAST, SETTINGS);
    private final TestSite west = new TestSite(Site.WEST, SETTINGS);
    private final long oldTimestamp =
            east.getContext().getWallNanos() - Duration.ofDays(30).toNanos();

    @Test
    void keepsTimestampAndChangesNothingWhenRepeatedAtEitherSite() {
        east.executeRequest(createPut("copied", oldTimestamp));
        TestStream.exchangeMutations(east, west);

        for (TestSite site : new TestSite[] {east, west}) {
            assertFailure(site.executeRequest(createPut("again", oldTimestamp)), ErrorCode.NOT_NEWER);
            assertThat(site.getMetadata(KEY).version()).isEqualTo(new Version(oldTimestamp, Site.EAST));
            assertThat(site.getBody(KEY)).isEqualTo("copied");
        }
    }

    @Test
    void losesToLiveWriteThatHasNotCrossedLink() {
        west.putDocument(KEY, "live");
        east.executeRequest(createPut("copied", oldTimestamp));

        TestStream.exchangeMutations(east, west);

        assertThat(east.getBody(KEY)).isEqualTo("live");
        assertThat(west.listConflicts()).hasSize(1);
    }

    @Test
    void retainsTombstoneOfAbsentKeyFromItsArrival() {
        east.executeRequest(new Request.Write(KEY, new Update.Delete(), Condition.ofMigration(oldTimestamp, false)));

        runBothSites(RETENTION.multipliedBy(3).dividedBy(4));

        assertFailure(east.executeRequest(createPut("older", oldTimestamp - 1)), ErrorCode.NOT_NEWER);
        runBothSites(RETENTION);
        assertFailure(east.executeRequest(createPut("older", oldTimestamp - 1)), ErrorCode.BELOW_PURGE_FLOOR);
    }

    @Test
    void datesOverrideJustAbovePurgedTombstone() {
        east.putDocument(KEY, "live");
        long deleteTimestamp = east.deleteDocument(KEY).timestamp();
        runBothSites(RETENTION.multipliedBy(2));
        Request.Write override =
                createPut("copied", oldTimestamp).withCondition(Condition.ofMigration(oldTimestamp, true));

        assertFailure(east.executeRequest(createPut("copied", oldTimestamp)), ErrorCode.BELOW_PURGE_FLOOR);
        east.executeRequest(override);

        assertThat(east.getMetadata(KEY).timestamp()).isEqualTo(deleteTimestamp + 1);
        assertFailure(east.executeRequest(override), ErrorCode.NOT_NEWER);
    }

    @Test
    void landsFromQueueWithItsTimestampAfterFailover() {
        east.executeRequest(createPut("first", oldTimestamp));
        long token = east.lockDocument(KEY);
        east.executeRequest(createPut("second", oldTimestamp + 5));

        east.failOver(0);
        east.executeRequest(new Request.Unlock(KEY, token));

        assertThat(east.getBody(KEY)).isEqualTo("second");
        assertThat(east.getMetadata(KEY).timestamp()).isEqualTo(oldTimestamp + 5);
    }

    @Test
    void yieldsToLockHolderWithoutConflictRecord() {
        east.executeRequest(createPut("first", oldTimestamp));
        long token = east.lockDocument(KEY);
        Reply queued = east.executeRequest(createPut("second", oldTimestamp + 5));

        east.executeRequest(createPut("holder", 1).withCondition(Condition.ofCas(token)));

        assertFailure(queued, ErrorCode.NOT_NEWER);
        assertThat(east.getBody(KEY)).isEqualTo("holder");
        assertThat(east.listConflicts()).isEmpty();
    }

    @Test
    void refusesInvalidTimestampAndOldClusterVersion() {
        for (long timestamp :
                new long[] {0, -1, oldTimestamp + Duration.ofDays(31).toNanos()}) {
            assertFailure(east.executeRequest(createPut("copied", timestamp)), ErrorCode.INVALID);
        }
        assertThat(RequestValidator.validateClusterVersion(createPut("copied", oldTimestamp), new ClusterVersion()))
                .isNotNull();
    }

    private void runBothSites(Duration duration) {
        TestStream.exchangeMutations(east, west);
        east.runFor(duration);
        west.runFor(duration);
        TestStream.exchangeMutations(east, west);
    }

    private static Request.Write createPut(String body, long sourceTimestamp) {
        return new Request.Write(
                KEY, new Update.Put(0, body.getBytes(UTF_8)), Condition.ofMigration(sourceTimestamp, false));
    }

    private static void assertFailure(Reply reply, ErrorCode expectedCode) {
        assertThat(reply.getResponse(Response.Failure.class).code()).isEqualTo(expectedCode);
    }
}
