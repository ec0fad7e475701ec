package io.twinsite.shard.space;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.raft.LogRetention;
import io.twinsite.storage.disk.Disk;
import io.twinsite.storage.memory.MemoryDisk;
import io.twinsite.storage.wal.RetentionSpace;
import io.twinsite.storage.wal.WalOptions;
import io.twinsite.storage.wal.WriteAheadLog;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetentionPolicyTest {
    private static final WalOptions OPTIONS = new WalOptions(1, 11 * Disk.BLOCK_BYTES, 2);
    private static final int ENTRY_COUNT = 100;

    /** The log has ten segments, or 451 kB, of which 315 kB are beyond its normal size. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            # payloadBytes, unconditionalBytes, maxEntryCount, spareBytes, engineBytes, expected, expectedLimit
            3000, 100000, 100, 320000, 310000, ALL_MEMBERS,
            3000, 100000, 100, 320000, 290000, PROGRESSING_MEMBERS, SNAPSHOTS_CHEAPER
            10,   100000, 100, 320000, 120000, ALL_MEMBERS,
            10,   100000, 100, 320000, 110000, PROGRESSING_MEMBERS, SNAPSHOTS_CHEAPER
            3000, 100000, 100, 310000, 310000, NONE, DISK_SPACE
            3000, 100000, 99,  320000, 310000, NONE, HEAP
            3000, 460000, 99,  320000, 0,      ALL_MEMBERS,
            3000, 460000, 100, -1,     310000, PROGRESSING_MEMBERS, DISK_SPACE
            """)
    void appliesEachLimitAfterRestart(
            int payloadBytes,
            long unconditionalBytes,
            long maxEntryCount,
            long spareBytes,
            long engineBytes,
            LogRetention expected,
            RetentionPolicy.@Nullable Limit expectedLimit) {
        var disk = new MemoryDisk();
        appendEntries(disk, ENTRY_COUNT / 2, payloadBytes).close();
        WriteAheadLog wal = appendEntries(disk, ENTRY_COUNT / 2, payloadBytes);
        wal.setRetentionSpace(new RetentionSpace(spareBytes, engineBytes));

        var policy = new RetentionPolicy(unconditionalBytes, maxEntryCount);

        assertThat(policy.findLimit(wal, wal.getShard(0))).isEqualTo(expectedLimit);
        assertThat(policy.selectRetention(wal, expectedLimit)).isEqualTo(expected);
    }

    /** The first row has the proportions of a 24 GB disk after an absence of three minutes. */
    @ParameterizedTest
    @CsvSource({"150,", "65,", "64,DISK_SPACE"})
    void leavesSameMarginHoweverMuchIsRetained(int spareSegmentCount, RetentionPolicy.@Nullable Limit expectedLimit) {
        WriteAheadLog wal = appendEntries(new MemoryDisk(), 1_700, 3000);
        wal.setRetentionSpace(new RetentionSpace((long) spareSegmentCount * OPTIONS.segmentBytes(), Long.MAX_VALUE));
        assertThat(wal.getRetainedBytes()).isGreaterThan(160L * OPTIONS.segmentBytes());

        var policy = new RetentionPolicy(0, Long.MAX_VALUE);

        assertThat(policy.findLimit(wal, wal.getShard(0))).isEqualTo(expectedLimit);
    }

    private static WriteAheadLog appendEntries(MemoryDisk disk, int entryCount, int payloadBytes) {
        var wal = WriteAheadLog.open(disk, OPTIONS);
        var log = wal.getShard(0);
        for (int count = 0; count < entryCount; count++) {
            log.appendEntry(0, log.getLastIndex(0) + 1, 1, 0, new byte[payloadBytes]);
            log.submitBatch();
            wal.writeCommit();
            wal.syncCommit(_ -> log.pollDurableBatch());
        }
        return wal;
    }
}
