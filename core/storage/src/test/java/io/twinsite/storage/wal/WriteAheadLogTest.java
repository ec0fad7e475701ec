package io.twinsite.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.storage.StorageException;
import io.twinsite.storage.disk.Disk;
import io.twinsite.storage.memory.MemoryDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WriteAheadLogTest {
    private static final int BLOCKS_PER_SEGMENT = 8;
    private static final long BLOCK_BITS = (long) Disk.BLOCK_BYTES * Byte.SIZE;
    private static final WalOptions OPTIONS = new WalOptions(2, BLOCKS_PER_SEGMENT * Disk.BLOCK_BYTES, 3);
    private static final String FIRST_FILE = LogFile.createUnshared(1).getName();
    private static final byte[] PAYLOAD = {1, 2, 3};

    private final MemoryDisk disk = new MemoryDisk();
    private final WriteAheadLog log = WriteAheadLog.open(disk, OPTIONS);
    private final ShardLog shard = log.getShard(0);

    @Test
    void commitsBatchesOfAllShardsWithOneWriteAndOneSync() {
        submitEntry(0);
        submitEntry(1);
        disk.failAfterOperations(2);

        log.writeCommit();
        assertThat(shard.pollDurableBatch()).isZero();
        log.syncCommit(_ -> {});

        assertThat(shard.pollDurableBatch()).isOne();
        assertThat(log.getShard(1).pollDurableBatch()).isOne();
        assertThat(log.getShard(1).readEntry(1, 1).payload()).isEqualTo(PAYLOAD);
        assertThat(shard.getPendingBytes()).isZero();
    }

    @Test
    void correctsFlippedBitInAnyCommitIncludingTheLast() throws IOException {
        commitEntries(2);

        for (long bitIndex = 0; bitIndex < 3 * BLOCK_BITS; bitIndex += 61) {
            MemoryDisk damagedDisk = disk.copyDisk();
            damagedDisk.flipBit(FIRST_FILE, bitIndex);
            ShardLog reopened = WriteAheadLog.open(damagedDisk, OPTIONS).getShard(0);
            assertThat(reopened.isLogEndUncertain(0)).isFalse();
            assertThat(reopened.readEntry(0, 1).payload()).isEqualTo(PAYLOAD);
            assertThat(reopened.readEntry(0, 2).payload()).isEqualTo(PAYLOAD);
        }
    }

    @Test
    void startsRepeatedlyWithoutRetiringSegmentsOnNearlyFullDisk() throws IOException {
        var options = new WalOptions(2, 64 * Disk.BLOCK_BYTES, 3);
        commitEntries(2);
        log.close();
        disk.setCapacityBytes(3L * options.segmentBytes());

        for (int startCount = 0; startCount < 20; startCount++) {
            try (var reopened = WriteAheadLog.open(disk, options)) {
                assertThat(reopened.getShard(0).isLogEndUncertain(0)).isFalse();
                assertThat(reopened.getShard(0).readEntry(0, 2).payload()).isEqualTo(PAYLOAD);
            }
        }
    }

    @Test
    void ignoresFlippedBitInUnusedSpace() throws IOException {
        commitEntries(2);

        disk.flipBit(FIRST_FILE, 6 * BLOCK_BITS);

        assertThat(WriteAheadLog.open(disk, OPTIONS).getShard(0).getLastIndex(0))
                .isEqualTo(2);
    }

    @Test
    void attributesLostCommitToGroupsThatItMayCover() throws IOException {
        shard.putState(0, PAYLOAD);
        shard.putState(2, PAYLOAD);
        shard.putState(4, PAYLOAD);
        submitEntry(2);
        submitEntry(4);
        commitEntries(2);
        submitEntry(2);
        commitEntries(1);
        zeroBlock(2);

        var reopenedLog = WriteAheadLog.open(disk, OPTIONS);
        ShardLog reopened = reopenedLog.getShard(0);

        assertThat(reopened.getLastLostIndex(0)).isEqualTo(2);
        assertThat(reopened.readEntry(0, 2)).isNull();
        assertThat(reopened.readEntry(0, 3).payload()).isEqualTo(PAYLOAD);
        assertThat(reopened.getLastLostIndex(2)).isZero();
        assertThat(IntStream.of(0, 2, 4).filter(reopened::isLogEndUncertain)).containsExactly(4);

        reopened.putState(4, PAYLOAD);
        reopened.submitBatch();
        reopenedLog.writeCommit();
        ShardLog confirmed = WriteAheadLog.open(disk, OPTIONS).getShard(0);

        assertThat(confirmed.isLogEndUncertain(4)).isFalse();
        assertThat(confirmed.readEntry(4, 1).payload()).isEqualTo(PAYLOAD);
    }

    @Test
    void retiresSegmentInWhichScrubFindsDamage() throws IOException {
        shard.putState(0, PAYLOAD);
        commitEntries(2);
        zeroBlock(1);

        log.createScrubber().verifyNextRange();
        assertThat(log.hasDamagedSegment()).isTrue();
        for (int tickIndex = 0; tickIndex < 5; tickIndex++) {
            shard.reclaimSpace((groupId, index) -> shard.compactLog(groupId, index, 1));
            log.getShard(1).reclaimSpace((_, _) -> {});
            log.writeCommit();
            log.syncCommit(shardIndex -> log.getShard(shardIndex).pollDurableBatch());
        }

        var reopened = WriteAheadLog.open(disk, OPTIONS);
        assertThat(reopened.hasDamagedSegment()).isFalse();
        assertThat(reopened.getShard(0).getState(0)).isEqualTo(PAYLOAD);
        assertThat(reopened.getShard(0).getLastIndex(0)).isEqualTo(2);
    }

    @Test
    void reportsLostLastCommitOfClosedSegment() throws IOException {
        commitEntries(BLOCKS_PER_SEGMENT);

        zeroBlock(BLOCKS_PER_SEGMENT - 1);

        assertLogEndUncertain(disk);
    }

    @Test
    void treatsUnreadableSectorAsLostCommit() throws IOException {
        commitEntries(2);
        disk.failSector(FIRST_FILE, 2L * Disk.BLOCK_BYTES);

        assertLogEndUncertain(disk);
    }

    @Test
    void reportsMissingSegment() throws IOException {
        commitEntries(2 * BLOCKS_PER_SEGMENT);

        disk.deleteFile(FIRST_FILE);

        assertLogEndUncertain(disk);
    }

    @Test
    void reportsDamageWhenEntryIsReadBack() throws IOException {
        commitEntries(1);

        disk.flipBit(FIRST_FILE, BLOCK_BITS + 200);
        disk.flipBit(FIRST_FILE, BLOCK_BITS + 300);

        assertThat(shard.readEntry(0, 1)).isNull();
        assertThat(log.hasDamagedSegment()).isTrue();
    }

    @Test
    void refusesUnknownFormatVersion() throws IOException {
        byte[] header = new SegmentHeader(1, 0).encodeHeader();
        ByteBuffer.wrap(header).putInt(0, 99);
        new WalSegment(disk, LogFile.createUnshared(1))
                .appendCommit(List.of(ByteBuffer.wrap(header)), header.length, disk.allocateWriteBuffer());

        assertThatThrownBy(() -> WriteAheadLog.open(disk, OPTIONS))
                .isExactlyInstanceOf(StorageException.class)
                .hasMessageContaining("version=99");
    }

    @Test
    void acknowledgesNothingAfterFailedSync() {
        disk.failNextSync();

        assertThatThrownBy(() -> commitEntries(1)).hasMessageContaining("sync failed");
        assertThatThrownBy(() -> log.syncCommit(_ -> {})).hasMessageContaining("sync failed");
        assertThatThrownBy(() -> commitEntries(1)).hasMessageContaining("sync failed");
        assertThat(shard.pollDurableBatch()).isZero();
    }

    @Test
    void keepsAcknowledgedEntriesWhenDiskFillsAndResumesWithSpace() {
        disk.setCapacityBytes(disk.getUsedBytes());

        assertThatThrownBy(() -> commitEntries(100)).hasMessageContaining("waits for disk space");

        assertThat(WriteAheadLog.open(disk.copyDisk(), OPTIONS).getShard(0).getLastIndex(0))
                .isPositive()
                .isEqualTo(shard.pollDurableBatch());

        disk.setCapacityBytes(Long.MAX_VALUE);
        log.writeCommit();
        log.syncCommit(_ -> {});
        commitEntries(1);

        assertThat(WriteAheadLog.open(disk.copyDisk(), OPTIONS).getShard(0).getLastIndex(0))
                .isEqualTo(shard.getLastIndex(0))
                .isEqualTo(shard.pollDurableBatch());
    }

    @Test
    void recyclesSegmentsAndKeepsStateOfIdleGroupAcrossShardCountChange() {
        log.getShard(1).putState(7, PAYLOAD);
        submitEntry(7);

        for (int entryIndex = 0; entryIndex < 500; entryIndex++) {
            commitEntries(1);
            for (ShardLog shardLog : List.of(shard, log.getShard(1))) {
                shardLog.reclaimSpace((groupId, index) -> shardLog.compactLog(groupId, index, 1));
            }
        }

        assertThat(disk.listFiles()).hasSizeLessThanOrEqualTo(OPTIONS.retainedSegmentCount() + 2);
        ShardLog reopened = WriteAheadLog.open(disk, new WalOptions(1, OPTIONS.segmentBytes(), 3))
                .getShard(0);
        assertThat(reopened.getGroupIds()).containsExactly(7);
        assertThat(reopened.getState(7)).isEqualTo(PAYLOAD);
        assertThat(reopened.getFirstIndex(7)).isEqualTo(2);
        assertThat(reopened.getLastIndex(0)).isEqualTo(500);
    }

    @Test
    void keepsStateOfEveryGroupWhenReleaseTakesSeveralCalls() {
        int[] groupIds = IntStream.range(0, 200).map(index -> 2 * index).toArray();
        for (int groupId : groupIds) {
            shard.putState(groupId, PAYLOAD);
        }

        for (int entryIndex = 0; entryIndex < 100; entryIndex++) {
            commitEntries(1);
            for (ShardLog shardLog : List.of(shard, log.getShard(1))) {
                shardLog.reclaimSpace((groupId, index) -> shardLog.compactLog(groupId, index, 1));
            }
        }

        assertThat(disk.listFiles()).doesNotContain(FIRST_FILE);
        assertThat(WriteAheadLog.open(disk, OPTIONS).getShard(0).getGroupIds()).isEqualTo(groupIds);
    }

    private void submitEntry(int groupId) {
        ShardLog shardLog = log.getShard(groupId % OPTIONS.shardCount());
        shardLog.appendEntry(groupId, shardLog.getLastIndex(groupId) + 1, 1, 0, PAYLOAD);
        shardLog.submitBatch();
    }

    private void commitEntries(int commitCount) {
        for (int commitIndex = 0; commitIndex < commitCount; commitIndex++) {
            submitEntry(0);
            log.writeCommit();
            log.syncCommit(shardIndex -> log.getShard(shardIndex).pollDurableBatch());
        }
    }

    private void zeroBlock(long blockIndex) throws IOException {
        disk.openFile(FIRST_FILE).writeBlocks(blockIndex * Disk.BLOCK_BYTES, ByteBuffer.allocate(Disk.BLOCK_BYTES));
    }

    private static void assertLogEndUncertain(MemoryDisk damagedDisk) {
        var reopened = WriteAheadLog.open(damagedDisk, OPTIONS);
        assertThat(reopened.getShard(0).isLogEndUncertain(0)).isTrue();
    }
}
