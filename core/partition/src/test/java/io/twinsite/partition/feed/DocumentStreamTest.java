package io.twinsite.partition.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.CollectionName;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.partition.api.FailoverLog;
import io.twinsite.partition.feed.DocumentStream.Interruption;
import io.twinsite.partition.feed.DocumentStream.Item;
import io.twinsite.partition.feed.DocumentStream.LargeItem;
import io.twinsite.partition.feed.DocumentStream.Page;
import io.twinsite.partition.feed.DocumentStream.Position;
import io.twinsite.partition.feed.DocumentStream.Step;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.partition.testing.TestSite;
import io.twinsite.partition.testing.TestStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DocumentStreamTest {
    private static final Key KEY = Key.of("pallet-7");
    private static final int KEY_COUNT = 1500;
    private static final int PAGE_BYTES = 4096;
    private static final Duration RETENTION = Duration.ofSeconds(10);
    private static final StoreSettings SETTINGS = TestSite.SETTINGS.withRetentions(RETENTION, null);

    private final TestSite east = new TestSite(Site.EAST, SETTINGS);
    private final TestSite west = new TestSite(Site.WEST, SETTINGS);
    private long memoryLimitBytes = Long.MAX_VALUE;
    private long memoryBytes;

    @ParameterizedTest
    @ValueSource(longs = {0, 20_000, Long.MAX_VALUE})
    void backfillsInSequenceOrderWithinAnyMemoryLimit(long limitBytes) {
        memoryLimitBytes = limitBytes;
        List<Key> keys = overflowFeed();

        List<Item> items = readUntil(openStream(Position.START), getLog().lastSequence());

        assertThat(items).extracting(item -> item.document().key()).containsExactlyElementsOf(keys);
        assertThat(items)
                .allMatch(item -> getBody(item).equals(item.document().key().decodeText()));
        assertThat(memoryBytes).isZero();
    }

    @Test
    void resumesInsideBackfillAfterFailoverWithoutRepeats() {
        List<Key> keys = overflowFeed();
        DocumentStream stream = openStream(Position.START);
        var items = new ArrayList<>(readFirstPage(stream).items());

        east.failOver(0);
        items.addAll(readUntil(openStream(stream.getPosition()), getLog().lastSequence()));

        assertThat(items).extracting(item -> item.document().key()).containsExactlyElementsOf(keys);
    }

    @Test
    void passesEndSequenceToIncludeReplacedDocument() {
        east.putDocument(KEY, "old");
        long endSequence = getLog().lastSequence();
        east.putDocument(KEY, "new");
        east.putDocument(Key.of("later"), "later");

        List<Item> items = readUntil(openStream(Position.START), endSequence);

        assertThat(items).extracting(DocumentStreamTest::getBody).containsExactly("new");
    }

    @Test
    void refusesPositionWhoseOmittedChangeWasReplacedByForgottenOne() {
        east.putDocument(KEY, "old");
        FailoverLog restoredLog = getLog();
        east.putDocument(KEY, "new");
        DocumentStream stream = openStream(Position.START);

        stream.applyStep(stream.readStep(east.getQueries(), 1, PAGE_BYTES));

        assertThat(stream.getPosition().sequence()).isEqualTo(restoredLog.lastSequence());
        assertThat(stream.getPosition().canResume(getLog(), true)).isTrue();
        assertThat(stream.getPosition().canResume(restoredLog, true)).isFalse();
    }

    @Test
    void refusesPositionBeyondForkAlthoughNewBranchHasPassedIt() {
        var branches = List.of(new FailoverLog.Branch(2, 50), new FailoverLog.Branch(1, 0));
        var log = new FailoverLog(branches, 1, 90, 0);

        assertThat(new Position(1, 50, 50, 50).canResume(log, true)).isTrue();
        assertThat(new Position(1, 51, 51, 51).canResume(log, true)).isFalse();
        assertThat(new Position(3, 10, 10, 10).canResume(log, true)).isFalse();
    }

    @Test
    void deliversRetainedDeleteAfterItsPurge() {
        east.putDocument(KEY, "a");
        east.deleteDocument(KEY);
        purgeTombstones();

        List<Item> items = readUntil(openStream(Position.START), getLog().lastSequence());

        assertThat(items)
                .singleElement()
                .matches(item -> item.document().metadata().deleted());
    }

    @Test
    void interruptsBackfillWhenNeededTombstoneIsPurged() {
        east.putDocument(KEY, "a");
        DocumentStream stream = openStream(Position.START);
        readFirstPage(stream);
        overflowFeed();
        east.deleteDocument(KEY);
        readFirstPage(stream);

        purgeTombstones();

        assertThat(stream.readStep(east.getQueries(), Long.MAX_VALUE, PAGE_BYTES))
                .isEqualTo(Interruption.PURGED_DELETE);
        assertThat(stream.getPosition().canResume(getLog(), true)).isFalse();
        assertThat(stream.getPosition().canResume(getLog(), false)).isTrue();
        assertThat(readUntil(openStream(Position.START), getLog().lastSequence()))
                .hasSize(KEY_COUNT);
    }

    @Test
    void asksForMemoryBeforeLargeDocument() {
        east.putDocument(KEY, "x".repeat(2 * PAGE_BYTES));
        DocumentStream stream = openStream(Position.START);

        var request = (LargeItem) stream.readStep(east.getQueries(), Long.MAX_VALUE, PAGE_BYTES);
        var page = (Page) stream.readStep(east.getQueries(), Long.MAX_VALUE, request.sizeBytes());

        assertThat(getBody(page.items().getFirst())).hasSize(2 * PAGE_BYTES);
    }

    @Test
    void listsEpochThatIssuedNoSequence() {
        var epochs = new FeedEpochs();
        epochs.addEpoch(50, 1);
        long branchId = new FeedId(0, 0, epochs).listBranches().getFirst().id();
        epochs.addEpoch(50, 2);
        var writer = new ByteWriter();
        epochs.writeTo(writer);

        epochs.readFrom(new ByteReader(writer.toByteArray()));

        var log = new FailoverLog(new FeedId(0, 0, epochs).listBranches(), 1, 60, 0);
        assertThat(log.getCurrentId()).isNotEqualTo(branchId);
        assertThat(log.findSharedSequence(branchId)).isEqualTo(50);
    }

    private FailoverLog getLog() {
        return east.getQueries().getFailoverLog();
    }

    private DocumentStream openStream(Position position) {
        assertThat(position.canResume(getLog(), true)).isTrue();
        return new DocumentStream(position, getLog(), true, CollectionName::isDefault, sizeBytes -> {
            memoryBytes = sizeBytes <= memoryLimitBytes ? sizeBytes : memoryBytes;
            return sizeBytes <= memoryLimitBytes;
        });
    }

    private Page readFirstPage(DocumentStream stream) {
        while (true) {
            if (runStep(stream, Long.MAX_VALUE) instanceof Page page) {
                return page;
            }
        }
    }

    private List<Item> readUntil(DocumentStream stream, long endSequence) {
        var items = new ArrayList<Item>();
        while (!stream.hasReached(endSequence)) {
            if (runStep(stream, endSequence) instanceof Page page) {
                items.addAll(page.items());
            }
        }
        return items;
    }

    private Step runStep(DocumentStream stream, long endSequence) {
        Step step = stream.readStep(east.getQueries(), endSequence, PAGE_BYTES);
        assertThat(step).isNotInstanceOfAny(Interruption.class, LargeItem.class);
        stream.applyStep(step);
        return step;
    }

    private static String getBody(Item item) {
        return new String(item.document().content().body(), StandardCharsets.UTF_8);
    }

    /** Returns the keys in the order of their writes. */
    private List<Key> overflowFeed() {
        var keys = new ArrayList<>(IntStream.range(0, KEY_COUNT)
                .mapToObj(index -> Key.of("key-" + index))
                .toList());
        Collections.shuffle(keys, new Random(1));
        keys.forEach(key -> east.putDocument(key, key.decodeText()));
        assertThat(getLog().firstSequence()).isGreaterThan(KEY_COUNT / 2);
        return keys;
    }

    private void purgeTombstones() {
        TestStream.exchangeMutations(east, west);
        west.runFor(RETENTION.multipliedBy(2));
        TestStream.exchangeMutations(east, west);
        assertThat(east.getStatus().tombstoneCount()).isZero();
    }
}
