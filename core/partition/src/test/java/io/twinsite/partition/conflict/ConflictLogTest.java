package io.twinsite.partition.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.model.KeyPrefix;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ConflictFilter;
import io.twinsite.partition.api.PurgedRange;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Verdict;
import io.twinsite.partition.testing.Reply;
import io.twinsite.partition.testing.Requests;
import io.twinsite.partition.testing.TestSite;
import io.twinsite.partition.testing.TestStream;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConflictLogTest {
    private static final List<String> KEYS_BY_TIME = List.of("b", "ab", "a\0", "a", "c", "a");
    private static final Duration RETENTION = Duration.ofMinutes(1);

    private final TestSite east = new TestSite(Site.EAST);
    private final TestSite west =
            new TestSite(Site.WEST, TestSite.SETTINGS.withRetentions(Duration.ofDays(1), RETENTION));
    private final long startMillis = west.getContext().getWallMillis();

    @BeforeEach
    void logOneConflictPerSecond() {
        for (String key : KEYS_BY_TIME) {
            east.putDocument(Key.of(key), "loser");
            west.putDocument(Key.of(key), "winner");
            new TestStream(east, west).deliverAll();
            west.runFor(Duration.ofSeconds(1));
        }
    }

    @Test
    void pagesByTime() {
        assertThat(listKeys(ConflictFilter.ALL)).isEqualTo(KEYS_BY_TIME);
        assertThat(listKeys(createTimeFilter(1000, 3000))).containsExactly("ab", "a\0");
    }

    @Test
    void pagesByKeyAndPrefixInKeyOrder() {
        assertThat(listKeys(ConflictFilter.ofKey(Key.of("a")))).containsExactly("a", "a");
        assertThat(listKeys(new ConflictFilter(null, KeyPrefix.of("a"), null, 0, Long.MAX_VALUE)))
                .containsExactly("a", "a", "a\0", "ab");
    }

    @Test
    void filtersByOrigin() {
        assertThat(listKeys(new ConflictFilter(null, null, Site.EAST, 0, Long.MAX_VALUE)))
                .isEqualTo(KEYS_BY_TIME);
        assertThat(listKeys(new ConflictFilter(null, null, Site.WEST, 0, Long.MAX_VALUE)))
                .isEmpty();
    }

    @Test
    void purgesOnlyKeysWithPrefixThatEndsInZeroByte() {
        west.getPartition()
                .purgeConflicts(new ConflictFilter(null, KeyPrefix.of("a\0"), null, 0, Long.MAX_VALUE), new Reply());
        west.runUntilIdle();

        assertThat(listKeys(ConflictFilter.ALL)).containsExactly("b", "ab", "a", "c", "a");
    }

    @Test
    void countsEachRecordOnceInConcurrentPurgesAndDeclaresRange() {
        var replies = List.of(new Reply(), new Reply());

        replies.forEach(reply -> west.getPartition().purgeConflicts(createTimeFilter(1000, 3000), reply));
        west.runUntilIdle();

        assertThat(replies)
                .extracting(reply -> reply.getResponse(Response.Purged.class).recordCount())
                .containsExactly(2L, 0L);
        assertThat(listKeys(ConflictFilter.ALL)).containsExactly("b", "a", "c", "a");
        assertThat(west.getStatus().conflictCount()).isEqualTo(4);
        assertThat(west.getFollowerQueries().listPurgedRanges())
                .containsExactly(new PurgedRange(startMillis + 1000, startMillis + 2001, 2));
    }

    @Test
    void neverReportsPurgedLoserAsApplied() {
        var conflict = west.listConflicts().getFirst();

        west.runFor(RETENTION.multipliedBy(2));

        assertThat(west.listConflicts()).isEmpty();
        assertThat(west.getQueries().findVerdict(conflict.key(), conflict.loserVersion(), 1))
                .isEqualTo(Verdict.UNKNOWN);
    }

    @Test
    void reportsTimestampAboveOwnVectorEntryAsNotIssued() {
        var key = Key.of("west-only");
        long timestamp = west.putDocument(key, "body").version().timestamp();

        TestStream.exchangeMutations(east, west);

        var version = new Version(timestamp - 1, Site.EAST);
        assertThat(east.getQueries().findLocalVerdict(key, version)).isEqualTo(Verdict.NOT_ISSUED);
        assertThat(east.getQueries().findLocalVerdict(Key.of("absent"), version))
                .isEqualTo(Verdict.NOT_ISSUED);
    }

    @Test
    void keepsRecordsYoungerThanRetention() {
        west.runFor(Duration.ofSeconds(50));

        assertThat(listKeys(ConflictFilter.ALL)).isEqualTo(KEYS_BY_TIME);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "15, false", "0, true", "15, true"})
    void retentionCountsFromDetectionDespiteClockCorrection(int idleDays, boolean isFromVersion1) {
        var retention = RETENTION.plusDays(idleDays);
        var site = new TestSite(Site.WEST, TestSite.SETTINGS.withRetentions(RETENTION, retention));
        site.stepWallClocks(Duration.ofDays(-100));
        if (isFromVersion1) {
            // The floor limit samples the running time once a second.
            site.runFor(Duration.ofSeconds(2));
            ReleasedConflicts.storeVersion1Record(site, Key.of("locked"));
        } else {
            recordLossToHolder(site);
        }
        site.stepWallClocks(Duration.ofDays(100));
        site.failOver(0);
        for (int day = 0; day < idleDays; day++) {
            site.advanceClocks(Duration.ofDays(1).minusSeconds(1));
            site.runFor(Duration.ofSeconds(1));
        }

        site.runFor(Duration.ofSeconds(40));
        assertThat(site.listConflicts()).hasSize(1);

        site.restartReplicas();
        site.runFor(RETENTION.multipliedBy(2));
        assertThat(site.listConflicts()).isEmpty();
    }

    private static void recordLossToHolder(TestSite site) {
        var key = Key.of("locked");
        site.putDocument(key, "initial");
        long token = site.lockDocument(key);
        site.executeRequest(Requests.createPut(key, "loser"));
        site.executeRequest(Requests.createPut(key, "holder", Condition.ofCas(token)));
    }

    private ConflictFilter createTimeFilter(long sinceOffsetMillis, long untilOffsetMillis) {
        return new ConflictFilter(null, null, null, startMillis + sinceOffsetMillis, startMillis + untilOffsetMillis);
    }

    private List<String> listKeys(ConflictFilter filter) {
        return TestSite.listConflicts(west.getQueries(), filter, 2).stream()
                .map(conflict -> conflict.key().toString())
                .toList();
    }
}
