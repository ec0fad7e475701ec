package io.twinsite.shard.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.partition.api.Change;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.ChangePage;
import io.twinsite.partition.api.ConflictFeedPage;
import io.twinsite.replicator.api.ReplicatorSettings;
import io.twinsite.shard.replication.PartitionHost.Backup;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RecoveryFeedTest {
    private final PartitionPair pair = new PartitionPair(1, PartitionPair.STORE_SETTINGS, ReplicatorSettings.DEFAULTS);
    private final PartitionHost east = pair.east;
    private final PartitionHost west = pair.west;

    @Test
    void reportsDeleteOfDocumentThatRebuildRemoves() {
        writeAndConverge("extra", "1");
        west.getDocumentTable().removeDocument(Key.of("extra"));
        pair.setLinkStalled(true);
        east.startRebuild();
        pair.advanceTime(Duration.ofSeconds(1));
        ChangeCursor cursor = east.getQueries().getEndCursor();

        pair.waitUntilConverged();

        assertThat(readPage(cursor).changes()).extracting(Change::kind).containsExactly(Change.Kind.DELETE);
        assertThat(readPage(cursor).historyReplaced()).isFalse();
        east.failOver();
        east.evictChanges();
        assertThat(readPage(cursor).omitsDeletes()).isTrue();
    }

    @Test
    void reportsDeleteOfRestoredDocumentWhoseTombstoneWasPurged() {
        writeAndConverge("deleted", "1");
        Backup backup = east.createBackup();
        writeAndConverge("deleted", null);
        pair.advanceTime(Duration.ofSeconds(5));
        east.restoreBackup(backup);
        ChangeCursor cursor = east.getQueries().getEndCursor();

        pair.waitUntilConverged();

        assertThat(readPage(cursor).changes()).extracting(Change::kind).containsExactly(Change.Kind.DELETE);
    }

    @Test
    void reportsGapInConflictFeedAfterRestore() {
        Backup backup = east.createBackup();
        writeAndConverge("pallet", "1");
        ChangeCursor cursor = east.getQueries().readConflictFeed(null, 1).nextCursor();

        east.restoreBackup(backup);
        pair.waitUntilConverged();

        ConflictFeedPage page = east.getQueries().readConflictFeed(cursor, 1);
        assertThat(page.items()).extracting(ConflictFeedPage.Item::gap).containsExactly(ConflictFeedPage.Gap.RECOVERY);
        assertThat(east.getQueries().readConflictFeed(page.nextCursor(), 1).items())
                .isEmpty();
    }

    @Test
    void reportsReplacedHistoryToEveryCursorFromBeforeWipe() {
        writeAndConverge("pallet", "1");
        ChangeCursor reissuedCursor = east.getQueries().getEndCursor();
        writeAndConverge("pallet", "2");
        ChangeCursor cursorBeyondEnd = east.getQueries().getEndCursor();

        east.restoreBackup(PartitionHost.createEmptyBackup());
        pair.waitUntilConverged();

        assertThat(readPage(reissuedCursor).historyReplaced()).isTrue();
        assertThat(readPage(cursorBeyondEnd).historyReplaced()).isTrue();
        ChangePage page = readPage(ChangeCursor.START);
        assertThat(page.historyReplaced()).isFalse();
        assertThat(readPage(page.changes().getLast().cursor()).historyReplaced())
                .isFalse();
        assertThat(readPage(page.nextCursor()).historyReplaced()).isFalse();
    }

    @Test
    void keepsCursorOfLaterRecoveryUntilSiteDetectsItsRestore() {
        writeAndConverge("pallet", "1");
        Backup backup = east.createBackup();
        east.forceRecovery();
        pair.waitUntilConverged();
        ChangeCursor cursor = east.getQueries().getEndCursor();

        east.restoreBackup(backup);
        assertThat(readPage(cursor).nextCursor()).isEqualTo(cursor);
        pair.waitUntilConverged();

        assertThat(readPage(cursor).historyReplaced()).isTrue();
    }

    @Test
    void keepsCursorWhenOtherSiteIsRestoredOnce() {
        writeAndConverge("pallet", "1");
        Backup backup = west.createBackup();
        writeAndConverge("pallet", "2");
        ChangeCursor cursor = east.getQueries().getEndCursor();

        west.restoreBackup(backup);
        pair.waitUntilConverged();

        assertThat(readPage(cursor).historyReplaced()).isFalse();
    }

    @Test
    void keepsCursorWhenOtherSiteIsRestoredToNewerBackupAfterOlderOne() {
        writeAndConverge("pallet", "0");
        Backup olderBackup = west.createBackup();
        for (int index = 1; index <= 20; index++) {
            writeAndConverge("pallet", Integer.toString(index));
        }
        Backup newerBackup = west.createBackup();
        ChangeCursor cursor = east.getQueries().getEndCursor();

        west.restoreBackup(olderBackup);
        pair.waitUntilConverged();
        west.restoreBackup(newerBackup);
        pair.waitUntilConverged();

        assertThat(readPage(cursor).historyReplaced()).isFalse();
    }

    private ChangePage readPage(ChangeCursor cursor) {
        return east.getQueries().readChanges(ChangeCursor.parse(cursor.toString()), 10);
    }

    private void writeAndConverge(String key, String body) {
        west.writeDocument(key, body);
        pair.waitUntilConverged();
    }
}
