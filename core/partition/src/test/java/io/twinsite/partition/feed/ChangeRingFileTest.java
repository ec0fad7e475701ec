package io.twinsite.partition.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Attributes;
import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.model.StreamOffer;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.api.Change;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.loss.LostDocuments;
import io.twinsite.storage.EngineOptions;
import io.twinsite.storage.PartitionStorage;
import io.twinsite.storage.engine.BufferedShard;
import io.twinsite.storage.memory.MemoryDisk;
import io.twinsite.storage.memory.MemoryEngine;
import io.twinsite.storage.segment.SegmentDisk;
import io.twinsite.testing.ExpectedFailure;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Partitions share the rings of their shards. A fault of a ring's file may shorten a feed, but never changes a line. */
class ChangeRingFileTest {
    private static final int PARTITION_COUNT = 4;
    private static final int RING_BYTES = 8192;
    private static final String FILE_NAME = "0.changes";

    /** Six records with such keys fill a sector exactly, so sectors of different runs can be adjacent. */
    private static final int ALIGNED_KEY_BYTES = 56;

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
            node.faultyFileName = seed % 4 < 2 ? FILE_NAME : "0.imported";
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
    @ExpectedFailure(messagePattern = "retained changes of partition 1")
    void retainsChangesAfterChangeOfShardCount() {
        var node = new Node(0);
        while (node.histories.get(1).isEmpty()) {
            node.writeChanges();
        }

        node.options = node.options.withShardCount(2);
        node.restart(node.disk);

        assertThat(node.feeds.get(1).exportChanges())
                .as("retained changes of partition 1")
                .isNotEmpty();
    }

    private static final class Node {
        final SplittableRandom random;
        final boolean areRecordsAligned;
        final List<List<Change>> histories = Stream.<List<Change>>generate(ArrayList::new)
                .limit(PARTITION_COUNT)
                .toList();
        final List<ChangeFeed> feeds = new ArrayList<>();
        final List<MemoryDisk> diskCopies = new ArrayList<>();
        EngineOptions options = EngineOptions.createDefault(PARTITION_COUNT, 1);
        MemoryEngine engine = new MemoryEngine(options);
        MemoryDisk disk = new MemoryDisk();
        String faultyFileName = FILE_NAME;
        long timestamp;

        Node(int seed) {
            random = new SplittableRandom(seed);
            areRecordsAligned = seed % 2 == 0;
            restart(disk);
        }

        void restartWithFault(Fault fault) throws IOException {
            switch (fault) {
                case FLIPPED_BIT -> disk.flipRandomBit(random);
                case UNREADABLE_SECTOR -> disk.failRandomSector(random);
                case TRUNCATED_FILE -> disk.openSegmentFile(faultyFileName).truncateTo(random.nextInt(RING_BYTES));
                case STALE_FILE -> {
                    diskCopies.add(disk);
                    disk = diskCopies.get(random.nextInt(diskCopies.size())).copyDisk();
                }
                case FULL_DISK -> {
                    if (disk.listFiles().contains(faultyFileName)) {
                        disk.deleteFile(faultyFileName);
                    }
                    restart(disk);
                    disk.setCapacityBytes(random.nextInt(RING_BYTES));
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
            restart(fault == Fault.SHORT_READ ? createShortReadDisk(random.nextInt(RING_BYTES)) : disk);
        }

        void restart(SegmentDisk ringDisk) {
            engine = engine.copyDurableState(options);
            List<ChangeRings> rings = IntStream.range(0, options.shardCount())
                    .mapToObj(shardIndex -> {
                        var shard = (BufferedShard) engine.getShard(shardIndex);
                        shard.setRingDisk(ringDisk);
                        return ChangeRings.open(shard, RING_BYTES);
                    })
                    .toList();
            feeds.clear();
            for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                feeds.add(openFeed(rings.get(partition % rings.size()), engine.getPartition(partition)));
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
                var key = Key.of("k".repeat(areRecordsAligned ? ALIGNED_KEY_BYTES : 1 + random.nextInt(250)));
                var metadata = new DocumentMetadata(
                        version, VersionVector.EMPTY, false, timestamp, sequence, Attributes.EMPTY);
                feeds.get(partition).recordChange(key, Change.Kind.PUT, metadata);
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
            feed.writeRingReference(header);
            feed.exportChanges().forEach(feed::importChanges);
            feed.resetSequences(sequence, 0);
            feed.readRingReference(new ByteReader(header.toByteArray()));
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

        private static ChangeFeed openFeed(ChangeRings rings, PartitionStorage storage) {
            var documents = storage.getDocuments();
            var feed = new ChangeFeed(rings, documents, new LostDocuments(documents));
            feed.resetSequences(storage.getAppliedIndex(), 0);
            feed.readRingReference(new ByteReader(storage.getHeader()));
            storage.setHeaderEncoder(() -> {
                var writer = new ByteWriter();
                feed.writeRingReference(writer);
                return writer.toByteArray();
            });
            return feed;
        }
    }
}
