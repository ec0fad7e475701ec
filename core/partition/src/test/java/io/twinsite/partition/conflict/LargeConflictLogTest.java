package io.twinsite.partition.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Key;
import io.twinsite.model.KeyPrefix;
import io.twinsite.model.Site;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ConflictFilter;
import io.twinsite.partition.api.ConflictPage;
import io.twinsite.partition.api.Lineage;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.SalvagedItem;
import io.twinsite.partition.state.AppliedState;
import io.twinsite.partition.state.EntryCodec;
import io.twinsite.partition.state.Table;
import io.twinsite.partition.testing.Reply;
import io.twinsite.partition.testing.Requests;
import io.twinsite.partition.testing.TestSite;
import io.twinsite.partition.testing.TestStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries and purges a log that has zones of both levels. */
class LargeConflictLogTest {
    private static final int RECORD_COUNT = 12_000;
    private static final int RECORDS_PER_MILLISECOND = 10;
    private static final int PAGE_SIZE = 20;
    private static final KeyPrefix PREFIX = KeyPrefix.of("dock-");

    private final TestSite east = new TestSite(Site.EAST);
    private final TestSite west = new TestSite(Site.WEST);
    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @ValueSource(ints = {1, 8})
    void findsPrefixAndTimeInOnePageIfKeysRiseWithTime(int dockCount) {
        logConflicts(RECORD_COUNT, index -> createKey(index % dockCount, index));
        List<ConflictRecord> conflicts = west.listConflicts();

        for (int percent : List.of(40, 70, 99)) {
            long millis = conflicts.get(RECORD_COUNT * percent / 100).detectedMillis();
            var filter = new ConflictFilter(null, PREFIX, null, millis, Long.MAX_VALUE);
            assertThat(readFirstPage(filter).items()).hasSize(PAGE_SIZE);
        }
        var filter = new ConflictFilter(
                null, PREFIX, null, 0, conflicts.get(RECORDS_PER_MILLISECOND).detectedMillis());
        assertThat(readFirstPage(filter).items()).hasSize(RECORDS_PER_MILLISECOND);
        assertThat(readFirstPage(filter).nextCursor()).isNull();
    }

    @Test
    void findsShortTimeRangeInOnePageIfKeysAreRandom() {
        logConflicts(RECORD_COUNT, _ -> createKey(0, random.nextInt(RECORD_COUNT)));
        long millis = west.listConflicts().get(RECORD_COUNT / 2).detectedMillis();

        var page = readFirstPage(new ConflictFilter(null, PREFIX, null, millis, millis + 1));

        assertThat(page.items()).hasSize(RECORDS_PER_MILLISECOND);
        assertThat(page.nextCursor()).isNull();
    }

    @Test
    void findsRareOriginInOnePage() {
        logConflicts(RECORD_COUNT, index -> createKey(0, index));
        logLossToHolder(createKey(9, 0));
        logConflicts(RECORD_COUNT / 4, index -> createKey(1, index));

        for (KeyPrefix prefix : Arrays.asList(null, PREFIX)) {
            assertThat(readFirstPage(new ConflictFilter(null, prefix, Site.WEST, 0, Long.MAX_VALUE))
                            .items())
                    .hasSize(1);
        }
    }

    @Test
    void matchesFullScanThroughClockStepsFailoversAndPurges() {
        var expected = new ArrayList<>(ReleasedConflicts.storeVersion3Records(west, listEarlierKeys(1500)));
        List.of(east, west).forEach(site -> site.runFor(Duration.ofMinutes(1)));
        east.advanceClocks(Duration.ofMillis(1500));
        for (int round = 0; round < 12; round++) {
            int firstNumber = round * RECORD_COUNT;
            int dockCount = 1 + random.nextInt(20);
            boolean isRandom = round % 4 == 3;
            var cursor = west.getQueries().readConflictFeed(null, 1).nextCursor();
            logConflicts(
                    1500,
                    index ->
                            createKey(index % dockCount, isRandom ? random.nextInt(firstNumber) : firstNumber + index));
            logLossToHolder(createKey(random.nextInt(dockCount), firstNumber + RECORD_COUNT - 1));
            expected.addAll(readFeed(cursor));
            switch (round % 3) {
                case 0 -> {
                    var step = Duration.ofMillis(-random.nextInt(500));
                    List.of(east, west).forEach(site -> site.stepWallClocks(step));
                }
                case 1 -> west.failOver(0);
                default -> {
                    ConflictFilter filter = createRandomFilter(expected);
                    purgeConflicts(filter);
                    expected.removeIf(conflict -> matchesFilter(conflict, filter));
                }
            }
            if (round % 2 == 0) {
                west.flushEngines();
            }

            assertThat(readFeed(ChangeCursor.START)).isEqualTo(expected);
            assertThat(west.getStatus().conflictCount()).isEqualTo(expected.size());
            for (int queryCount = 0; queryCount < 15; queryCount++) {
                assertQueryMatches(createRandomFilter(expected), expected);
            }
        }
    }

    @Test
    void purgesEveryRowOfBothFormatsWithOneDeletionPerRecord() {
        ReleasedConflicts.storeVersion3Records(west, listEarlierKeys(300));
        logConflicts(RECORD_COUNT, index -> createKey(0, index));
        int firstIndex = west.getLog().getEntries().size();

        assertThat(purgeConflicts(ConflictFilter.ALL).recordCount()).isEqualTo(RECORD_COUNT + 300);

        assertThat(west.getLog().getEntries().stream()
                        .skip(firstIndex)
                        .flatMap(entry -> EntryCodec.readEffects(entry).stream())
                        .count())
                .isBetween((long) RECORD_COUNT, RECORD_COUNT * 11L / 10);
        var state = new AppliedState(0, west.getContext());
        assertThat(Table.values())
                .filteredOn(table -> table.name().startsWith("CONFLICT"))
                .allSatisfy(table -> assertThat(state.getTable(table).scanRecords(new byte[0], null, 1, 1))
                        .isEmpty());
    }

    @Test
    void limitsRateOfPurge() {
        logConflicts(RECORD_COUNT, index -> createKey(0, index));

        west.getPartition().purgeConflicts(ConflictFilter.ALL, new Reply());
        west.runFor(Duration.ofMillis(300));

        assertThat(west.getStatus().conflictCount()).isBetween(RECORD_COUNT / 3L, RECORD_COUNT - 1L);
    }

    @Test
    void keepsUncommittedRecordWithinPurgedTimeRange() {
        logConflicts(100, index -> createKey(0, index));
        west.stepWallClocks(Duration.ofMillis(-205));
        Key key = createKey(1, 0);
        west.putDocument(key, "initial");
        long token = west.lockDocument(key);
        west.executeRequest(Requests.createPut(key, "loser"));
        west.submitRequest(Requests.createPut(key, "holder", Condition.ofCas(token)));
        west.getContext().flush();

        west.getPartition().purgeConflicts(ConflictFilter.ALL, new Reply());
        west.confirmReads();
        west.getContext().flush();
        west.runUntilIdle();

        assertThat(west.listConflicts()).extracting(ConflictRecord::key).containsExactly(key);
    }

    @Test
    void salvagesEarlierRecordsFromAmongPointers() {
        var expected = ReleasedConflicts.storeVersion3Records(west, List.of(createKey(0, 1), createKey(0, 51)));
        logConflicts(50, index -> createKey(0, 2 * index));
        var state = new AppliedState(0, west.getContext());
        var rows = state.getTable(Table.CONFLICTS).scanRecords(new byte[0], null, 100, Integer.MAX_VALUE);

        var items = ConflictSalvage.decodeRows(state, rows, _ -> null, _ -> Lineage.EMPTY);

        assertThat(ConflictSalvage.mayIdIndexHoldRecords(state.getHeader())).isTrue();
        assertThat(items).hasSameSizeAs(rows);
        assertThat(items.stream().flatMap(Optional::stream).map(item -> ((SalvagedItem.Conflict) item).conflict()))
                .isEqualTo(expected);
    }

    private void logConflicts(int recordCount, IntFunction<Key> keyFactory) {
        var stream = new TestStream(east, west);
        for (int index = 0; index < recordCount; index++) {
            Key key = keyFactory.apply(index);
            east.putDocument(key, "loser");
            west.putDocument(key, "winner");
            if ((index + 1) % RECORDS_PER_MILLISECOND == 0) {
                stream.deliverAll();
                east.advanceClocks(Duration.ofMillis(1));
                west.advanceClocks(Duration.ofMillis(1));
            }
        }
        List.of(east, west).forEach(site -> site.runFor(Duration.ofMillis(200)));
    }

    private void logLossToHolder(Key key) {
        west.putDocument(key, "initial");
        long token = west.lockDocument(key);
        west.executeRequest(Requests.createPut(key, "loser"));
        west.executeRequest(Requests.createPut(key, "holder", Condition.ofCas(token)));
    }

    private Response.Purged purgeConflicts(ConflictFilter filter) {
        var reply = new Reply();
        west.getPartition().purgeConflicts(filter, reply);
        for (int stepCount = 0; stepCount < 1000 && reply.getResponse() == null; stepCount++) {
            west.runFor(Duration.ofMillis(100));
        }
        east.advanceClocks(Duration.ofMillis(
                west.getContext().getWallMillis() - east.getContext().getWallMillis()));
        return reply.getResponse(Response.Purged.class);
    }

    private ConflictFilter createRandomFilter(List<ConflictRecord> conflicts) {
        int sinceIndex = random.nextInt(conflicts.size());
        int untilIndex = Math.min(conflicts.size() - 1, sinceIndex + random.nextInt(1 << random.nextInt(15)));
        Key key = conflicts.get(random.nextInt(conflicts.size())).key();
        return new ConflictFilter(
                null,
                random.nextInt(4) == 0 ? null : KeyPrefix.of(key.toString().substring(0, random.nextInt(4, 12))),
                random.nextBoolean() ? null : List.of(Site.EAST, Site.WEST).get(random.nextInt(2)),
                conflicts.get(sinceIndex).detectedMillis(),
                conflicts.get(untilIndex).detectedMillis() + 1);
    }

    private void assertQueryMatches(ConflictFilter filter, List<ConflictRecord> conflicts) {
        List<ConflictRecord> expected = conflicts.stream()
                .filter(conflict -> matchesFilter(conflict, filter))
                .sorted(Comparator.<ConflictRecord>comparingLong(
                                conflict -> filter.selectsKeys() ? 0 : conflict.detectedMillis())
                        .thenComparing(
                                conflict -> ConflictKeys.encodeId(conflict.key(), conflict.loserVersion()),
                                Arrays::compareUnsigned))
                .toList();
        assertThat(TestSite.listConflicts(west.getQueries(), filter, 1 + random.nextInt(300)))
                .as("filter=%s", filter)
                .isEqualTo(expected);
    }

    private List<ConflictRecord> readFeed(ChangeCursor cursor) {
        var conflicts = new ArrayList<ConflictRecord>();
        for (var page = west.getQueries().readConflictFeed(cursor, 1000);
                !page.items().isEmpty();
                page = west.getQueries().readConflictFeed(page.nextCursor(), 1000)) {
            page.items().stream().filter(item -> item.gap() == null).forEach(item -> conflicts.add(item.conflict()));
        }
        return conflicts;
    }

    private ConflictPage readFirstPage(ConflictFilter filter) {
        return west.getQueries().listConflicts(filter, null, PAGE_SIZE);
    }

    private static boolean matchesFilter(ConflictRecord conflict, ConflictFilter filter) {
        return filter.matchesConflict(conflict.key(), conflict.loserVersion(), conflict.detectedMillis());
    }

    private static List<Key> listEarlierKeys(int keyCount) {
        return IntStream.range(0, keyCount)
                .mapToObj(index -> createKey(0, index))
                .toList();
    }

    private static Key createKey(int dock, int number) {
        return Key.of("dock-%d-%06d".formatted(dock, number));
    }
}
