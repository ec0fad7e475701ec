package io.twinsite.partition.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.partition.api.Change;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.ChangePage;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.partition.testing.TestSite;
import io.twinsite.partition.testing.TestStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PurgedDeleteTest {
    private static final Key KEY = Key.of("pallet-7");
    private static final int OTHER_KEY_COUNT = 600;
    private static final Duration RETENTION = Duration.ofSeconds(10);
    private static final StoreSettings SETTINGS = TestSite.SETTINGS.withRetentions(RETENTION, null);

    private final TestSite east = new TestSite(Site.EAST, SETTINGS);
    private final TestSite west = new TestSite(Site.WEST, SETTINGS);

    @BeforeEach
    void createDocument() {
        east.putDocument(KEY, "a");
    }

    @Test
    void reportsOmissionAtBothSitesOnlyToCursorBeforeDelete() {
        var beforeDelete = east.getQueries().getEndCursor();
        east.deleteDocument(KEY);
        var afterDelete = east.getQueries().getEndCursor();
        overflowFeed();

        purgeTombstones();

        for (var site : List.of(east, west)) {
            assertThat(site.getQueries().readChanges(beforeDelete, 10).omitsDeletes())
                    .isTrue();
            assertThat(site.getQueries().readChanges(afterDelete, 10).omitsDeletes())
                    .isFalse();
        }
    }

    @Test
    void keepsExactBoundaryAcrossFailoverRestartAndSnapshot() {
        var beforeDelete = east.getQueries().getEndCursor();
        east.deleteDocument(KEY);
        var afterDelete = east.getQueries().getEndCursor();
        overflowFeed();
        purgeTombstones();

        List<Runnable> events =
                List.of(east::restartReplicas, east::flushEngines, east::restartReplicas, east::rebuildFollower);
        for (var event : events) {
            event.run();
            east.failOver(0);

            assertThat(readPages(beforeDelete)).allMatch(ChangePage::omitsDeletes);
            assertThat(readPages(afterDelete)).noneMatch(ChangePage::omitsDeletes);
        }
    }

    @Test
    void deliversPurgedDeleteThatRingRetains() {
        var cursor = east.getQueries().getEndCursor();
        east.deleteDocument(KEY);

        purgeTombstones();

        var page = east.getQueries().readChanges(cursor, 10);
        assertThat(page.omitsDeletes()).isFalse();
        assertThat(page.changes()).extracting(Change::kind).containsExactly(Change.Kind.DELETE);
    }

    @Test
    void reportsOmissionIfPurgeHappensDuringScan() {
        var cursor = east.getQueries().getEndCursor();
        east.deleteDocument(KEY);
        overflowFeed();
        var firstPage = east.getQueries().readChanges(cursor, 1);

        purgeTombstones();

        assertThat(firstPage.omitsDeletes()).isFalse();
        assertThat(readPages(firstPage.nextCursor())).allMatch(ChangePage::omitsDeletes);
    }

    @Test
    void continuesScansThatNeedNoPurgedTombstone() {
        east.deleteDocument(KEY);
        var afterDelete = east.getQueries().getEndCursor();
        overflowFeed();
        var resumedScan = east.getQueries().readChanges(afterDelete, 1).nextCursor();
        var scanFromStart = east.getQueries().readChanges(ChangeCursor.START, 1).nextCursor();

        purgeTombstones();

        for (var cursor : List.of(resumedScan, scanFromStart, ChangeCursor.START)) {
            assertThat(readPages(cursor)).noneMatch(ChangePage::omitsDeletes);
        }
    }

    @Test
    void reportsOmissionToScanFromStartOnceLaterDeleteIsPurgedAndLeavesFeed() {
        overflowFeed();
        var cursor = east.getQueries().readChanges(ChangeCursor.START, 1).nextCursor();
        east.deleteDocument(KEY);
        purgeTombstones();
        assertThat(readPages(cursor)).noneMatch(ChangePage::omitsDeletes);

        overflowFeed();

        assertThat(readPages(cursor)).allMatch(ChangePage::omitsDeletes);
    }

    private List<ChangePage> readPages(ChangeCursor cursor) {
        var pages = new ArrayList<>(List.of(east.getQueries().readChanges(cursor, 10)));
        while (pages.getLast().hasMore()) {
            pages.add(east.getQueries().readChanges(pages.getLast().nextCursor(), 10));
        }
        return pages;
    }

    private void overflowFeed() {
        IntStream.range(0, OTHER_KEY_COUNT).forEach(index -> east.putDocument(Key.of("key-" + index), "a"));
    }

    private void purgeTombstones() {
        TestStream.exchangeMutations(east, west);
        west.runFor(RETENTION.multipliedBy(2));
        TestStream.exchangeMutations(east, west);
        assertThat(east.getStatus().tombstoneCount()).isZero();
    }
}
