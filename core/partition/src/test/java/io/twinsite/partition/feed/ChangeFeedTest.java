package io.twinsite.partition.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.partition.api.Change;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.ChangePage;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.testing.Requests;
import io.twinsite.partition.testing.TestSite;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChangeFeedTest {
    private static final Key KEY = Key.of("pallet-7");

    private final TestSite east = new TestSite(Site.EAST);

    @Test
    void resumesInOrderAfterFailover() {
        east.putDocument(KEY, "a");
        east.executeRequest(Requests.createImport(KEY, null, Condition.EXISTS));
        east.deleteDocument(KEY);
        var firstPage = east.getQueries().readChanges(ChangeCursor.START, 1);

        east.failOver(0);
        var secondPage = east.getQueries().readChanges(firstPage.nextCursor(), 10);

        assertThat(firstPage.changes()).extracting(Change::kind).containsExactly(Change.Kind.PUT);
        assertThat(secondPage.changes())
                .extracting(Change::kind)
                .containsExactly(Change.Kind.IMPORT, Change.Kind.DELETE);
        assertThat(secondPage.hasMore()).isFalse();
    }

    @Test
    void retainsRecentChangesAcrossRestart() {
        east.putDocument(KEY, "a");
        var cursor = east.getQueries().getEndCursor();
        east.deleteDocument(KEY);
        east.putDocument(KEY, "b");

        east.flushEngines();
        east.restartReplicas();

        assertThat(east.getQueries().readChanges(cursor, 10).changes())
                .as("changes after a restart")
                .extracting(Change::kind)
                .containsExactly(Change.Kind.DELETE, Change.Kind.PUT);
    }

    @Test
    void retainsRecentChangesAtReplicaFromSnapshot() {
        east.putDocument(KEY, "a");
        var cursor = east.getQueries().getEndCursor();
        east.deleteDocument(KEY);
        east.putDocument(KEY, "b");

        east.rebuildFollower();
        east.failOver(0);

        assertThat(east.getQueries().readChanges(cursor, 10).changes())
                .as("changes after a snapshot")
                .extracting(Change::kind)
                .containsExactly(Change.Kind.DELETE, Change.Kind.PUT);
    }

    @Test
    void retainsImportedChangesAndVersionsAcrossRestart() {
        var site = new TestSite(Site.EAST, TestSite.SETTINGS.withMemoryBudgets(64 << 20, 128 << 10));
        IntFunction<Key> longKeys = index -> Key.of(index + "k".repeat(200));
        // The oldest changes are dropped, and the retained ones fill several blocks.
        IntStream.range(0, 700).forEach(index -> site.putDocument(longKeys.apply(index), "evicted"));
        var cursor = site.getQueries().getEndCursor();
        var replacedVersion = site.putDocument(KEY, "replaced").version();
        site.executeRequest(Requests.createImport(KEY, null, Condition.EXISTS));
        site.deleteDocument(KEY);
        IntStream.range(0, 400).forEach(index -> site.putDocument(longKeys.apply(index), "retained"));
        var expectedChanges = site.getQueries().readChanges(cursor, 1000).changes();

        site.rebuildFollower();
        site.flushEngines();
        site.restartReplicas();
        site.failOver(0);

        assertThat(site.getQueries().readChanges(cursor, 1000).changes())
                .hasSize(403)
                .isEqualTo(expectedChanges);
        assertThat(site.getQueries().isVersionRetained(KEY, replacedVersion)).isTrue();
        assertThat(site.getQueries().readChanges(ChangeCursor.START, 10).changes())
                .isNotEmpty()
                .allMatch(Change::coalesced);
    }

    @Test
    void retainsChangesBeforeAndAfterSnapshotAcrossRestartAndSecondSnapshot() {
        east.putDocument(KEY, "a");
        var cursor = east.getQueries().getEndCursor();
        east.deleteDocument(KEY);
        east.rebuildFollower();
        east.failOver(0);
        east.putDocument(KEY, "b");
        var expectedChanges = east.getQueries().readChanges(cursor, 10).changes();
        assertThat(expectedChanges).extracting(Change::kind).containsExactly(Change.Kind.DELETE, Change.Kind.PUT);

        for (int round = 0; round < 3; round++) {
            east.flushEngines();
            east.restartReplicas();
            assertThat(east.getQueries().readChanges(cursor, 10).changes()).isEqualTo(expectedChanges);
            east.rebuildFollower();
            east.failOver(0);
            assertThat(east.getQueries().readChanges(cursor, 10).changes()).isEqualTo(expectedChanges);
        }
    }

    @Test
    void notifiesListenerOnceOfNextCommittedChange() {
        var notificationCount = new AtomicInteger();
        east.putDocument(KEY, "a");
        assertThat(east.getQueries().watchChanges(notificationCount::incrementAndGet))
                .isOne();
        east.submitRequest(Requests.createImport(KEY, null, Condition.EXISTS));
        assertThat(notificationCount).hasValue(0);

        east.runUntilIdle();
        east.putDocument(KEY, "b");
        assertThat(notificationCount).hasValue(1);

        east.flushEngines();
        east.restartReplicas();
        assertThat(east.getQueries().watchChanges(() -> {})).isEqualTo(3);
    }

    @Test
    void readsRetainedChangesOnlyForOwnCursorThatNeedsNoScan() {
        var oldCursor = east.getQueries().getEndCursor();
        IntStream.range(0, 1000).forEach(_ -> east.putDocument(KEY, "a"));
        var cursor = east.getQueries().getEndCursor();
        east.putDocument(KEY, "b");
        var queries = east.getQueries();

        assertThat(queries.readRetainedChanges(cursor, 10).changes())
                .hasSize(1)
                .isEqualTo(queries.readChanges(cursor, 10).changes());
        assertThat(List.of(
                        oldCursor,
                        cursor.withStreamId(cursor.streamId() + 1),
                        queries.stampCursor(ChangeCursor.ofSequence(5000)),
                        queries.readChanges(oldCursor, 1).changes().getFirst().cursor()))
                .allSatisfy(other ->
                        assertThat(queries.readRetainedChanges(other, 10)).isNull());
    }

    @Test
    void deliversLatestChangeOfEveryKeyToOldCursorWhileWritesContinue() {
        east.putDocument(KEY, "before the cursor");
        var cursor = east.getQueries().getEndCursor();
        var expectedCasByKey = new HashMap<Key, Long>();
        var random = new SplittableRandom(1);
        Runnable writeRandomKey = () -> {
            var key = Key.of("key-" + random.nextInt(300));
            expectedCasByKey.put(key, east.putDocument(key, "a").cas());
        };
        for (int count = 0; count < 1000; count++) {
            writeRandomKey.run();
        }

        var deliveredCasByKey = new HashMap<Key, Long>();
        assertThat(east.getQueries().readChanges(cursor, 10).nextCursor().isScanning())
                .isTrue();
        ChangePage page;
        do {
            writeRandomKey.run();
            page = east.getQueries().readChanges(cursor, 10);
            page.changes().forEach(change -> deliveredCasByKey.put(change.key(), change.cas()));
            cursor = ChangeCursor.parse(page.nextCursor().toString());
        } while (page.hasMore());

        assertThat(deliveredCasByKey).isEqualTo(expectedCasByKey);
    }

    @Test
    void reportsEveryWriteAsCoalescedPutIfImportsFollowDuringScan() {
        var keys = IntStream.range(0, 1000)
                .mapToObj(index -> Key.of("key-" + index))
                .toList();
        keys.forEach(key -> east.putDocument(key, "a"));
        var page = east.getQueries().readChanges(ChangeCursor.START, 5);
        var changes = new ArrayList<>(page.changes());

        keys.subList(0, 20).forEach(key -> east.executeRequest(Requests.createImport(key, null, Condition.EXISTS)));
        while (page.hasMore()) {
            page = east.getQueries()
                    .readChanges(ChangeCursor.parse(page.nextCursor().toString()), 5);
            changes.addAll(page.changes());
        }
        east.executeRequest(Requests.createImport(keys.getFirst(), null, Condition.EXISTS));

        assertThat(changes).allMatch(change -> change.kind() == Change.Kind.PUT && change.coalesced());
        assertThat(changes).extracting(Change::key).containsAll(keys);
        assertThat(east.getQueries().readChanges(page.nextCursor(), 5).changes())
                .singleElement()
                .matches(change -> change.kind() == Change.Kind.IMPORT && !change.coalesced());
    }

    @Test
    void rejectsMalformedCursor() {
        assertThatThrownBy(() -> ChangeCursor.parse("1-2-zz")).hasMessageContaining("cursor=1-2-zz");
    }
}
