package io.twinsite.partition.conflict;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.MutationView;
import io.twinsite.model.Resolution;
import io.twinsite.model.Site;
import io.twinsite.model.WinnerContent;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ConflictFilter;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.state.Table;
import io.twinsite.partition.testing.Reply;
import io.twinsite.partition.testing.TestSite;
import io.twinsite.partition.testing.TestStream;
import io.twinsite.storage.TableRecord;
import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class WinnerContentTest {
    private static final Key KEY = Key.of("pallet");

    /** Large enough for records to share it. */
    private static final String SHARED_BODY = new BigInteger(32_000, new Random(1)).toString(Character.MAX_RADIX);

    private final TestSite east = new TestSite(Site.EAST);
    private final TestSite west = new TestSite(Site.WEST);

    @Test
    void keepsWinnerWithFlagsAndAttributesAfterItIsReplaced() {
        east.putDocument(KEY, "loser");
        west.executeRequest(new Request.Write(KEY, new Update.Put(7, "winner".getBytes(UTF_8)), Condition.NONE));
        west.executeRequest(new Request.Write(
                KEY, new Update.Edit(List.of(AttributeEdit.ofUpsert("note", "1")), null), Condition.NONE));
        new TestStream(east, west).deliverAll();

        west.putDocument(KEY, "later");
        west.rebuildFollower();

        var content = TestSite.listConflicts(west.getFollowerQueries(), ConflictFilter.ALL, 1)
                .getFirst()
                .winnerContent()
                .content();
        assertThat(content.body()).asString(UTF_8).isEqualTo("winner");
        assertThat(content.flags()).isEqualTo(7);
        assertThat(content.userAttributes().toMap()).isEqualTo(Map.of("note", "1"));
    }

    @Test
    void recordsThatWinnerIsDelete() {
        east.putDocument(KEY, "loser");
        west.putDocument(KEY, "body");
        west.deleteDocument(KEY);

        new TestStream(east, west).deliverAll();

        assertThat(west.listConflicts())
                .extracting(ConflictRecord::winnerContent)
                .containsExactly(WinnerContent.DELETED);
    }

    @Test
    void storesHolderBodyOnceForThousandsOfLosers() {
        west.putDocument(KEY, "first");
        long token = west.lockDocument(KEY);
        deferWrites(3000);

        submitHolderWrite(token);
        west.runUntilIdle();

        assertThat(listWinnerBodies()).hasSize(3000).containsOnly(SHARED_BODY);
        assertThat(listRows(Table.CONFLICT_COPIES)).hasSize(1);
    }

    @Test
    void keepsHolderBodyAcrossFailoverAfterQueuedMutationReplacedIt() {
        west.putDocument(KEY, "first");
        long token = west.lockDocument(KEY);
        east.advanceClocks(Duration.ofSeconds(1));
        east.putDocument(KEY, "newest");
        new TestStream(east, west).deliverAll();
        deferWrites(3000);

        submitHolderWrite(token);
        while (west.getStatus().conflictCount() == 0) {
            west.getContext().flush();
            west.commitEntries(1);
        }
        west.failOver(0);
        assertThat(west.getStatus().deferredCount()).isPositive();
        west.runUntilIdle();

        assertThat(west.getBody(KEY)).isEqualTo("newest");
        assertThat(listWinnerBodies()).hasSize(3000).containsOnly(SHARED_BODY);
        purgeSince(0);
        assertThat(listRows(Table.CONFLICT_WINNERS)).isEmpty();
        assertThat(listRows(Table.CONFLICT_COPIES)).isEmpty();
    }

    @Test
    void deletesSharedBodyWithItsLastRecord() {
        west.advanceClocks(Duration.ofSeconds(1));
        west.putDocument(KEY, SHARED_BODY);
        deliverLoser();
        west.runFor(Duration.ofSeconds(1));
        long secondMillis = west.getContext().getWallMillis();
        deliverLoser();

        purgeSince(secondMillis);
        assertThat(listWinnerBodies()).containsExactly(SHARED_BODY);
        purgeSince(0);
        assertThat(listRows(Table.CONFLICT_WINNERS)).isEmpty();
        assertThat(listRows(Table.CONFLICT_COPIES)).isEmpty();
        assertThat(listRows(Table.CONFLICT_RECORDS)).isEmpty();
        deliverLoser();
        assertThat(listWinnerBodies()).containsExactly(SHARED_BODY);
    }

    @Test
    void boundsUncommittedCopiesOfLargeWinners() {
        byte[] body = new byte[1 << 20];
        new Random(1).nextBytes(body);
        for (int index = 0; index < 32; index++) {
            east.putDocument(Key.of("key-" + index), "loser");
            west.executeRequest(new Request.Write(Key.of("key-" + index), new Update.Put(0, body), Condition.NONE));
        }
        var stream = west.getPartition().getInboundStream();

        for (var mutation :
                east.getContext().getStorage().getPartition(0).getMutationLog().readMutations(1, Integer.MAX_VALUE)) {
            if (!stream.compareAndSwap(
                    MutationView.of(mutation),
                    stream.readMetadata(MutationView.of(mutation)).cas(),
                    Resolution.LOST)) {
                stream.deferMutation(mutation);
            }
        }
        for (int turn = 0; turn < 10; turn++) {
            west.getContext().flush();
        }

        assertThat(west.getContext().getResourceLimits().getPendingBytes()).isLessThan(10 << 20);
        west.runUntilIdle();
        assertThat(west.listConflicts().size()).isLessThan(32);
        west.flushEngines();
        west.runFor(Duration.ofSeconds(1));
        assertThat(west.listConflicts())
                .hasSize(32)
                .extracting(ConflictRecord::winnerContent)
                .containsOnly(WinnerContent.of(Content.ofRaw(0, body)));
    }

    @Test
    void copiesLargeWinnersWithoutWaitingForFlushAfterLocksExpire() {
        byte[] body = new byte[1 << 20];
        new Random(1).nextBytes(body);
        for (int index = 0; index < 32; index++) {
            Key key = Key.of("key-" + index);
            east.putDocument(key, "loser");
            west.executeRequest(new Request.Write(key, new Update.Put(0, body), Condition.NONE));
            west.executeRequest(new Request.Lock(key, 1_000));
        }
        new TestStream(east, west).deliverAll();

        west.runFor(Duration.ofSeconds(2));

        assertThat(west.listConflicts().size()).isEqualTo(32);
    }

    private void deliverLoser() {
        east.putDocument(KEY, "loser");
        new TestStream(east, west).deliverAll();
    }

    private void deferWrites(int writeCount) {
        for (int index = 0; index < writeCount; index++) {
            west.submitRequest(new Request.Write(KEY, new Update.Put(0, new byte[1]), Condition.NONE));
        }
        west.runUntilIdle();
    }

    private void submitHolderWrite(long token) {
        west.submitRequest(
                new Request.Write(KEY, new Update.Put(0, SHARED_BODY.getBytes(UTF_8)), Condition.ofCas(token)));
    }

    private void purgeSince(long sinceMillis) {
        west.getPartition()
                .purgeConflicts(new ConflictFilter(null, null, null, sinceMillis, Long.MAX_VALUE), new Reply());
        west.runFor(Duration.ofSeconds(1));
    }

    private List<String> listWinnerBodies() {
        return west.listConflicts().stream()
                .map(conflict -> new String(conflict.winnerContent().content().body(), UTF_8))
                .toList();
    }

    private List<TableRecord> listRows(Table table) {
        return west.getContext()
                .getStorage()
                .getPartition(0)
                .getTable(table.getId())
                .scanRecords(new byte[0], null, 10_000, Integer.MAX_VALUE);
    }
}
