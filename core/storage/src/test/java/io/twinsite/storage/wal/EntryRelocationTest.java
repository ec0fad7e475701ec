package io.twinsite.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.storage.disk.Disk;
import io.twinsite.storage.memory.MemoryDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EntryRelocationTest {
    private static final int BLOCKED_GROUP = 0;
    private static final int BUSY_GROUP = 1;
    private static final int PAYLOAD_BYTES = 100 << 10;
    private static final WalOptions OPTIONS = new WalOptions(1, 256 << 10, 3);

    private final SplittableRandom random = new SplittableRandom(1);
    private final MemoryDisk disk = new MemoryDisk();
    private final List<WalEntry> expectedEntries = new ArrayList<>();
    private WriteAheadLog log = WriteAheadLog.open(disk, OPTIONS);
    private ShardLog shard = log.getShard(0);

    @BeforeEach
    void putState() {
        shard.putState(BLOCKED_GROUP, new byte[1]);
    }

    /** The larger group exceeds the retained size by itself. */
    @ParameterizedTest
    @ValueSource(ints = {1, 10})
    void boundsLogBesideGroupThatCannotCompact(int entryCount) {
        for (int count = 0; count < entryCount; count++) {
            appendBlockedEntry(1 + count / 3, PAYLOAD_BYTES);
        }

        for (int turn = 0; turn < 400; turn++) {
            runBusyTurn();
            assertThat(log.getDiskBytes()).isLessThan(40L * OPTIONS.segmentBytes());
        }

        assertEntries(shard);
        assertEntries(reopenAfterPowerLoss());
    }

    @Test
    void stopsRelocatingWhileNothingElseIsWritten() {
        for (int count = 0; count < 20; count++) {
            appendBlockedEntry(1, PAYLOAD_BYTES);
        }
        runIdleTurns(100);
        int expectedSegmentNumber = log.getActiveSegmentNumber();

        runIdleTurns(100);

        assertThat(log.getActiveSegmentNumber()).isEqualTo(expectedSegmentNumber);
    }

    @Test
    void keepsEntriesThroughChangesAndPowerLossDuringRelocation() {
        for (int turn = 1; turn < 300; turn++) {
            long firstIndex = shard.getFirstIndex(BLOCKED_GROUP);
            if (expectedEntries.size() - firstIndex < 8) {
                appendBlockedEntry(turn, PAYLOAD_BYTES);
            } else if (random.nextInt(10) == 0) {
                expectedEntries.removeLast();
                appendBlockedEntry(turn, PAYLOAD_BYTES);
            } else if (random.nextInt(20) == 0) {
                shard.compactLog(BLOCKED_GROUP, firstIndex + 3, shard.getTerm(BLOCKED_GROUP, firstIndex + 3));
            }

            runBusyTurn();

            assertEntries(shard);
            assertEntries(reopenAfterPowerLoss());
        }
    }

    @Test
    void keepsGapOfLostCommit() throws IOException {
        for (int count = 0; count < 3; count++) {
            appendBlockedEntry(1, 1);
        }
        disk.openFile(LogFile.createUnshared(1).getName())
                .writeBlocks(2 * Disk.BLOCK_BYTES, ByteBuffer.allocate(Disk.BLOCK_BYTES));
        expectedEntries.set(1, null);
        log = WriteAheadLog.open(disk, OPTIONS);
        shard = log.getShard(0);

        for (int turn = 0; turn < 50; turn++) {
            runBusyTurn();
        }

        assertThat(disk.listFiles()).doesNotContain(LogFile.createUnshared(1).getName());
        for (ShardLog shardLog : List.of(shard, reopenAfterPowerLoss())) {
            assertThat(shardLog.getLastLostIndex(BLOCKED_GROUP)).isEqualTo(2);
            assertEntries(shardLog);
        }
    }

    private void appendBlockedEntry(long term, int payloadBytes) {
        byte[] payload = new byte[payloadBytes];
        random.nextBytes(payload);
        expectedEntries.add(new WalEntry(term, 0, payload));
        shard.appendEntry(BLOCKED_GROUP, expectedEntries.size(), term, 0, payload);
        commitBatches();
    }

    private void runBusyTurn() {
        shard.appendEntry(BUSY_GROUP, shard.getLastIndex(BUSY_GROUP) + 1, 1, 0, new byte[PAYLOAD_BYTES]);
        commitBatches();
        runIdleTurns(1);
    }

    private void runIdleTurns(int turnCount) {
        for (int turn = 0; turn < turnCount; turn++) {
            shard.reclaimSpace((groupId, index) -> {
                if (groupId == BUSY_GROUP) {
                    shard.compactLog(groupId, index, 1);
                } else {
                    shard.relocateEntries(groupId);
                }
            });
            commitBatches();
        }
    }

    private void commitBatches() {
        shard.submitBatch();
        log.writeCommit();
        log.syncCommit(_ -> shard.pollDurableBatch());
    }

    private ShardLog reopenAfterPowerLoss() {
        return WriteAheadLog.open(disk.copyAfterPowerLoss(random), OPTIONS).getShard(0);
    }

    private void assertEntries(ShardLog actual) {
        assertThat(actual.isLogEndUncertain(BLOCKED_GROUP)).isFalse();
        assertThat(actual.getFirstIndex(BLOCKED_GROUP)).isEqualTo(shard.getFirstIndex(BLOCKED_GROUP));
        assertThat(actual.getLastIndex(BLOCKED_GROUP)).isEqualTo(expectedEntries.size());
        for (long index = actual.getFirstIndex(BLOCKED_GROUP); index <= expectedEntries.size(); index++) {
            WalEntry expected = expectedEntries.get((int) index - 1);
            WalEntry entry = actual.readEntry(BLOCKED_GROUP, index);
            if (expected == null) {
                assertThat(entry).isNull();
            } else {
                assertThat(entry.term()).isEqualTo(expected.term());
                assertThat(entry.payload()).isEqualTo(expected.payload());
            }
        }
    }
}
