package io.twinsite.partition.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.CollectionName;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.model.StreamOffer;
import io.twinsite.model.Version;
import io.twinsite.partition.api.Change;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.loss.LostDocuments;
import io.twinsite.storage.ChangeLog;
import io.twinsite.storage.EngineOptions;
import io.twinsite.storage.PartitionStorage;
import io.twinsite.storage.changes.ChangeView;
import io.twinsite.storage.memory.MemoryDisk;
import io.twinsite.storage.memory.MemoryEngine;
import io.twinsite.storage.segment.SegmentDisk;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Partitions share files. A fault of a file may shorten a feed, but never changes a line. */
class ChangeFileFaultTest {
    private static final int PARTITION_COUNT = 4;
    private static final int FILE_BYTES = 8192;
    private static final int RETAINED_BYTES = 4096;

    private static final FeedId FEED_ID = new FeedId(StreamOffer.INITIAL_STREAM_ID, 0, new FeedEpochs());

    enum Fault {
        FLIPPED_BIT,
        UNREADABLE_SECTOR,
        SHORT_READ,
        TRUNCATED_FILE,
        STALE_FILE,
        FULL_DISK,
        FAILED_WRITE,
        CHANGED_SHARD_COUNT
    }

    @ParameterizedTest
    @EnumSource
    void returnsNoWrongChangeAndRetainsLaterOnes(Fault fault) throws IOException {
        for (int seed = 0; seed < 20; seed++) {
            var node = new Node(seed);
            for (int round = 0; round < 20; round++) {
                node.writeChanges();
                node.restartWithFault(fault);
                node.assertCorrectFeeds();
                node.writeChanges();
                node.restart(node.disk);
                node.assertCorrectFeeds();
                node.assertLastChangeRetained();
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void returnsNoWrongChangeAfterSnapshots(Fault fault) throws IOException {
        for (int seed = 0; seed < 20; seed++) {
            var node = new Node(seed);
            for (int round = 0; round < 20; round++) {
                node.writeChanges();
                node.reimportChanges(node.random.nextInt(PARTITION_COUNT));
                node.assertCorrectFeeds();
                node.writeChanges();
                node.restartWithFault(fault);
                node.assertCorrectFeeds();
            }
        }
    }

    @Test
    void retainsChangesAfterChangeOfShardCount() {
        var node = new Node(0);
        while (node.histories.get(1).isEmpty()) {
            node.writeChanges();
        }

        node.options = node.options.withShardCount(2);
        node.restart(node.disk);

        Change first = node.histories.get(1).getFirst();
        assertThat(node.feeds.get(1).containsVersion(first.key(), first.version()))
                .as("retained changes of partition 1")
                .isTrue();
    }

    private static final class Node {
        final SplittableRandom random;
        final List<List<Change>> histories = Stream.<List<Change>>generate(ArrayList::new)
                .limit(PARTITION_COUNT)
                .toList();
        final List<ChangeFeed> feeds = new ArrayList<>();
        final List<MemoryDisk> diskCopies = new ArrayList<>();
        EngineOptions options = EngineOptions.createDefault(PARTITION_COUNT, 1);
        MemoryEngine engine = new MemoryEngine(options);
        MemoryDisk disk = new MemoryDisk();
        long timestamp;

        Node(int seed) {
            random = new SplittableRandom(seed);
            restart(disk);
        }

        void restartWithFault(Fault fault) throws IOException {
            String faultyFileName =
                    disk.listFiles().get(random.nextInt(disk.listFiles().size()));
            switch (fault) {
                case FLIPPED_BIT -> disk.flipRandomBit(random);
                case UNREADABLE_SECTOR -> disk.failRandomSector(random);
                case TRUNCATED_FILE -> disk.openSegmentFile(faultyFileName).truncateTo(random.nextInt(FILE_BYTES));
                case STALE_FILE -> {
                    diskCopies.add(disk);
                    disk = diskCopies.get(random.nextInt(diskCopies.size())).copyDisk();
                }
                case FULL_DISK -> {
                    disk.deleteFile(faultyFileName);
                    restart(disk);
                    disk.setCapacityBytes(disk.getUsedBytes() + random.nextInt(FILE_BYTES));
                    writeChanges();
                    writeChanges();
                    disk.setCapacityBytes(Long.MAX_VALUE);
                }
                case FAILED_WRITE -> {
                    disk.failAfterOperations(random.nextInt(3));
                    writeChanges();
                    disk = disk.copyAfterPowerLoss(random);
                }
                case CHANGED_SHARD_COUNT -> options = options.withShardCount(1 + random.nextInt(PARTITION_COUNT));
                case SHORT_READ -> {}
            }
            restart(fault == Fault.SHORT_READ ? createShortReadDisk(random.nextInt(FILE_BYTES)) : disk);
        }

        void restart(SegmentDisk changeDisk) {
            engine = engine.copyDurableState(options, changeDisk);
            feeds.clear();
            for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                feeds.add(openFeed(openLog(partition), engine.getPartition(partition)));
            }
        }

        /** Changes two partitions, so the others keep their stored references. */
        void writeChanges() {
            int firstPartition = random.nextInt(PARTITION_COUNT);
            for (int remaining = 1 + random.nextInt(40); remaining > 0; remaining--) {
                int partition = (firstPartition + random.nextInt(2)) % PARTITION_COUNT;
                List<Change> history = histories.get(partition);
                int sequence = history.size() + 1;
                var version = new Version(++timestamp, Site.EAST);
                var key = Key.of("k".repeat(1 + random.nextInt(250)));
                byte[] keyBytes = key.getBytes();
                openLog(partition)
                        .appendChange(
                                ChangeView.PUT,
                                CollectionName.DEFAULT,
                                keyBytes,
                                0,
                                keyBytes.length,
                                timestamp,
                                Site.EAST,
                                timestamp);
                var cursor = FEED_ID.stampCursor(ChangeCursor.ofSequence(sequence));
                history.add(new Change(cursor, key, Change.Kind.PUT, version, timestamp, false));
                engine.getPartition(partition).markApplied(sequence);
            }
            // A flush freezes one partition per tick.
            for (int tick = 0; tick <= PARTITION_COUNT; tick++) {
                engine.flushShards();
            }
        }

        /** Replaces the feed of {@code partition} with its own snapshot. */
        void reimportChanges(int partition) {
            ChangeFeed feed = feeds.get(partition);
            int sequence = histories.get(partition).size();
            var header = new ByteWriter();
            feed.writeReference(header);
            Stream.generate(feed.exportChanges()).takeWhile(Objects::nonNull).forEach(feed::importChanges);
            feed.restoreChanges(sequence, 0, new ByteReader(header.toByteArray()));
            engine.getPartition(partition).markApplied(sequence);
        }

        // The engine has no documents, so the scan that replaces lost records returns no change.
        void assertCorrectFeeds() {
            for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                List<Change> history = histories.get(partition);
                ChangeFeed feed = feeds.get(partition);
                for (int sequence = history.size() - 1; sequence >= 0; sequence--) {
                    List<Change> changes = feed.readChanges(ChangeCursor.ofSequence(sequence), 1, FEED_ID)
                            .changes();
                    Change expected = history.get(sequence);
                    assertThat(feed.containsVersion(expected.key(), expected.version()))
                            .isEqualTo(!changes.isEmpty());
                    if (changes.isEmpty()) {
                        break;
                    }
                    assertThat(changes).containsExactly(expected);
                }
            }
        }

        void assertLastChangeRetained() {
            assertThat(IntStream.range(0, PARTITION_COUNT))
                    .anyMatch(partition -> histories.get(partition).stream()
                            .filter(change -> change.cas() == timestamp)
                            .anyMatch(change -> feeds.get(partition).containsVersion(change.key(), change.version())));
        }

        /** A read that meets a bad sector may return the bytes before it instead of an error. */
        private SegmentDisk createShortReadDisk(int maxBytes) {
            return (SegmentDisk) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {SegmentDisk.class}, (_, method, arguments) -> {
                        try {
                            Object result = method.invoke(disk, arguments);
                            if (method.getName().equals("readUncached") && arguments[2] instanceof ByteBuffer target) {
                                target.position(Math.min(target.position(), maxBytes));
                            }
                            return result;
                        } catch (InvocationTargetException exception) {
                            throw exception.getTargetException();
                        }
                    });
        }

        private ChangeLog openLog(int partition) {
            return engine.getShard(partition % options.shardCount()).openChangeLog(partition, RETAINED_BYTES);
        }

        private static ChangeFeed openFeed(ChangeLog log, PartitionStorage storage) {
            var documents = storage.getDocuments();
            var feed = new ChangeFeed(log, documents, new LostDocuments(documents));
            feed.restoreChanges(storage.getAppliedIndex(), 0, new ByteReader(storage.getHeader()));
            storage.setHeaderEncoder(() -> {
                var writer = new ByteWriter();
                feed.writeReference(writer);
                return writer.toByteArray();
            });
            return feed;
        }
    }
}
