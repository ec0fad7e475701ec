package io.twinsite.partition.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ByteReader;
import io.twinsite.model.CollectionName;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.model.StreamOffer;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.loss.LostDocuments;
import io.twinsite.storage.ChangeLog;
import io.twinsite.storage.EngineOptions;
import io.twinsite.storage.ShardStorage;
import io.twinsite.storage.changes.ChangeView;
import io.twinsite.storage.memory.MemoryEngine;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uses the default retention. In 40 minutes the partition gets 40 MB of changes. */
class ScanRetentionTest {
    private static final FeedId FEED_ID = new FeedId(StreamOffer.INITIAL_STREAM_ID, 0, new FeedEpochs());
    private static final int CHANGES_PER_MINUTE = 4000;

    private final MemoryEngine engine = new MemoryEngine(EngineOptions.createDefault(1, 1));
    private final ShardStorage shard = engine.getShard(0);
    private final ChangeLog log = shard.openChangeLog(0, Integer.MAX_VALUE);
    private long nowNanos;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void endsScanOfFortyMinutesInRetainedChangesUnlessItsReaderHasLeft(boolean isReading) {
        var documents = engine.getPartition(0).getDocuments();
        var feed = new ChangeFeed(log, documents, new LostDocuments(documents));
        feed.restoreChanges(1000, 0, new ByteReader(new byte[0]));
        var scanCursor = new ChangeCursor(0, 1000, "00000000");

        for (int minute = 0; minute < 40; minute++) {
            writeForOneMinute();
            if (isReading) {
                assertThat(feed.readChanges(scanCursor, 10, FEED_ID).runs()).isEmpty();
            }
        }

        ChangeCursor endCursor = feed.readChanges(scanCursor, 10, FEED_ID).nextCursor();
        assertThat(feed.readChanges(endCursor, 10, FEED_ID).changes()).hasSize(isReading ? 10 : 0);
    }

    private void writeForOneMinute() {
        for (int index = 0; index < CHANGES_PER_MINUTE; index++) {
            byte[] key = Key.of(index + "k".repeat(240)).getBytes();
            log.appendChange(ChangeView.PUT, CollectionName.DEFAULT, key, 0, key.length, 1, Site.EAST, 1);
        }
        engine.getPartition(0).markApplied(log.getLastSequence());
        engine.flushShards();
        nowNanos += Duration.ofMinutes(1).toNanos();
        shard.tick(nowNanos, _ -> {});
    }
}
