package io.twinsite.storage.wal;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import io.twinsite.model.ByteReader;
import io.twinsite.model.MalformedDataException;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.disk.Disk;
import io.twinsite.storage.memory.MemoryDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

class WalFuzzTest {
    private static final WalOptions OPTIONS = new WalOptions(1, 8 * Disk.BLOCK_BYTES, 3);
    private static final int GROUP_ID = 0;
    private static final int MAX_COMMIT_COUNT = 10;
    private static final int MAX_FLIP_COUNT = 8;

    @FuzzTest
    void decodesRecords(byte[] commit) {
        var entryOffsets = new ArrayList<Integer>();
        try {
            WalBatch.decodeRecords(new ByteReader(commit), (_, _, _, offset) -> entryOffsets.add(offset));
        } catch (MalformedDataException | CorruptionException _) {
            return;
        }
        for (int offset : entryOffsets) {
            long payloadLength = Integer.toUnsignedLong(ByteBuffer.wrap(commit).getInt(offset + 1));
            assertTrue(offset + WalBatch.ENTRY_PREFIX_BYTES + payloadLength <= commit.length);
        }
    }

    @FuzzTest
    void recoversEverySyncedEntryOrReportsCorruption(FuzzedDataProvider data) throws IOException {
        var disk = new MemoryDisk();
        List<byte[]> payloads = commitEntries(WriteAheadLog.open(disk, OPTIONS), data);
        flipBits(disk, data);

        ShardLog recovered;
        try {
            recovered = WriteAheadLog.open(disk, OPTIONS).getShard(0);
        } catch (CorruptionException _) {
            return;
        }

        assertEquals(payloads.size(), recovered.getLastIndex(GROUP_ID));
        for (int index = 0; index < payloads.size(); index++) {
            assertArrayEquals(
                    payloads.get(index),
                    recovered.readEntry(GROUP_ID, index + 1L).payload());
        }
    }

    private static List<byte[]> commitEntries(WriteAheadLog log, FuzzedDataProvider data) {
        var payloads = new ArrayList<byte[]>();
        ShardLog shard = log.getShard(0);
        for (int remaining = data.consumeInt(1, MAX_COMMIT_COUNT); remaining > 0; remaining--) {
            int payloadBytes = data.consumeInt(1, 2 * Disk.BLOCK_BYTES);
            payloads.add(
                    ByteBuffer.allocate(payloadBytes).put(data.consumeByte()).array());
            shard.appendEntry(GROUP_ID, payloads.size(), 1, 0, payloads.getLast());
            shard.submitBatch();
            log.writeCommit();
            log.syncCommit(_ -> shard.pollDurableBatch());
        }
        return payloads;
    }

    private static void flipBits(MemoryDisk disk, FuzzedDataProvider data) throws IOException {
        for (int remaining = data.consumeInt(1, MAX_FLIP_COUNT); remaining > 0; remaining--) {
            String name = data.pickValue(disk.listFiles());
            disk.flipBit(name, data.consumeLong(0, disk.openFile(name).getSizeBytes() * Byte.SIZE - 1));
        }
    }
}
