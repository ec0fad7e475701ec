package io.twinsite.partition.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.model.KeyPrefix;
import io.twinsite.model.Site;
import io.twinsite.model.WinnerContent;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.ConflictFeedPage;
import io.twinsite.partition.api.ConflictFilter;
import io.twinsite.partition.testing.Reply;
import io.twinsite.partition.testing.TestSite;
import io.twinsite.partition.testing.TestStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConflictFeedTest {
    private final TestSite east = new TestSite(Site.EAST);
    private TestSite west = new TestSite(Site.WEST);
    private ChangeCursor cursor = ChangeCursor.START;

    @Test
    void resumesInCommitOrderAfterFailover() {
        addConflicts("old");
        cursor = west.getQueries().readConflictFeed(null, 1).nextCursor();
        addConflicts("e", "d", "c");
        assertThat(readFeed()).containsExactly("e", "d", "c");

        west.failOver(0);
        addConflicts("b", "a");

        assertThat(readFeed()).containsExactly("b", "a");
    }

    @Test
    void declaresOnlyPurgesOfUnreadRecords() {
        addConflicts("purged-1");
        assertThat(readFeed()).containsExactly("purged-1");
        addConflicts("a", "purged-2", "purged-3", "b", "purged-4");

        west.getPartition()
                .purgeConflicts(new ConflictFilter(null, KeyPrefix.of("purged"), null, 0, Long.MAX_VALUE), new Reply());
        west.runUntilIdle();

        assertThat(readFeed()).containsExactly("a", "PURGE", "b", "PURGE");
        assertThat(readFeed()).isEmpty();
    }

    @Test
    void restartsCursorOfReplacedStream() {
        addConflicts("a");

        cursor = ChangeCursor.ofSequence(5).withStreamId(1L << Integer.SIZE);

        assertThat(readFeed()).containsExactly("RECOVERY", "a");
    }

    @Test
    void declaresRecordsFromBeforeClusterVersion2() {
        ReleasedConflicts.storeVersion1Record(west, Key.of("a"));
        addConflicts("b");

        assertThat(readFeed()).containsExactly("UPGRADE", "b");
        assertThat(west.listConflicts())
                .extracting(conflict -> conflict.winnerContent().state())
                .containsExactly(WinnerContent.State.NOT_RECORDED, WinnerContent.State.PRESENT);
    }

    private void addConflicts(String... keys) {
        for (String key : keys) {
            east.putDocument(Key.of(key), "loser");
            west.putDocument(Key.of(key), "winner");
        }
        new TestStream(east, west).deliverAll();
    }

    private List<String> readFeed() {
        var lines = new ArrayList<String>();
        ConflictFeedPage page;
        do {
            page = west.getQueries().readConflictFeed(cursor, 2);
            page.items()
                    .forEach(item -> lines.add(String.valueOf(
                            item.conflict() == null
                                    ? item.gap()
                                    : item.conflict().key())));
            cursor = page.nextCursor();
        } while (page.hasMore());
        return lines;
    }
}
