package io.twinsite.storage.changes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.CollectionName;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.storage.ChangeLog;
import io.twinsite.storage.EngineClock;
import io.twinsite.storage.FreeSpace;
import io.twinsite.storage.NotResidentException;
import io.twinsite.storage.ReadScope;
import io.twinsite.storage.disk.DiskScheduler;
import io.twinsite.storage.keyvalue.FrozenChanges;
import io.twinsite.storage.memory.MemoryDisk;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ChangeStoreTest {
    private static final int MIN_BYTES = 8 << 10;
    private static final int MAX_BLOCK_COUNT = 2000;
    private static final ChangeRetention RETENTION =
            new ChangeRetention(Duration.ofMinutes(15), MIN_BYTES, 2 << 10, MAX_BLOCK_COUNT);
    private static final int CHANGES_PER_MINUTE = 500;
    private static final long START_TIMESTAMP = 1_799_474_045_000_000_000L;

    private final ReadScope scope = new ReadScope();
    private final List<Runnable> pendingLoads = new ArrayList<>();
    private MemoryDisk disk = new MemoryDisk();
    private ChangeFiles files;
    private ChangeStore store;
    private long nowNanos;

    ChangeStoreTest() {
        restartStore();
    }

    @Test
    void retainsChangesForThePeriodAndThenDeletesTheirFiles() {
        ChangeLog log = openLog(0);

        writeForMinutes(log, 60);

        assertThat(log.getLastSequence() - log.getFirstSequence() + 1)
                .isBetween(15L * CHANGES_PER_MINUTE, 17L * CHANGES_PER_MINUTE);
        assertCorrectChanges(log);
        assertThat(disk.getUsedBytes()).isEqualTo(files.getDiskBytes()).isLessThan(17L * CHANGES_PER_MINUTE * 16);
    }

    @Test
    void retainsMinimumSizeOfIdleNodeForEver() {
        ChangeLog log = openLog(0);
        writeForMinutes(log, 10);

        advanceTime(Duration.ofDays(30));

        assertThat(disk.getUsedBytes()).isBetween((long) MIN_BYTES, 2L * MIN_BYTES);
        assertCorrectChanges(log);
    }

    @Test
    void retainsChangesBeyondThePeriodOnlyWhileReaderExtendsIt() {
        ChangeLog log = openLog(0);
        writeForMinutes(log, 5);
        long sequence = log.getLastSequence();

        for (int round = 0; round < 6; round++) {
            log.extendRetention(sequence);
            writeForMinutes(log, 10);
        }
        assertThat(log.getFirstSequence()).isBetween(2L, sequence);
        assertCorrectChanges(log);

        writeForMinutes(log, 6);
        assertThat(log.getFirstSequence()).isGreaterThan(sequence);
    }

    @Test
    void deletesOldestFilesAsTheDiskFillsEvenIfReaderNeedsThem() {
        ChangeLog log = openLog(0);
        writeForMinutes(log, 14);
        log.extendRetention(1);
        long usedBytes = disk.getUsedBytes();

        files.setFreeSpace(new FreeSpace(usedBytes, false));
        advanceTime(Duration.ofSeconds(1));
        assertThat(disk.getUsedBytes()).isBetween(usedBytes / 3, usedBytes / 2);

        files.setFreeSpace(new FreeSpace(Long.MAX_VALUE, true));
        advanceTime(Duration.ofSeconds(1));
        assertThat(disk.getUsedBytes()).isLessThan(2L * MIN_BYTES);
        assertCorrectChanges(log);
    }

    @Test
    void boundsNumberOfIndexedBlocks() {
        ChangeLog log = openLog(0);

        for (int index = 0; index < 2 * MAX_BLOCK_COUNT; index++) {
            appendChanges(log, 1);
            flushLog(log);
        }
        advanceTime(Duration.ofSeconds(1));

        assertThat(log.getFirstSequence()).isBetween(MAX_BLOCK_COUNT + 1L, MAX_BLOCK_COUNT + 100L);
    }

    @Test
    void keepsChangesOfOtherPartitionsDuringImportOfLargerSnapshot() {
        ChangeLog exporter = openLog(0);
        appendChanges(exporter, 100_000);
        byte[] reference = flushLog(exporter);
        List<byte[]> items = exportItems(exporter);
        disk = new MemoryDisk();
        restartStore();
        ChangeLog other = openLog(1);
        writeForMinutes(other, 1);

        ChangeLog importer = openLog(0);
        items.forEach(importer::importBlock);
        assertThat(importer.restoreChanges(100_000, new ByteReader(reference))).isFalse();
        writeForMinutes(importer, 10);

        assertThat(List.of(other, importer)).allSatisfy(log -> {
            assertThat(log.getFirstSequence()).isOne();
            assertCorrectChanges(log);
        });
    }

    @Test
    void keepsChangesOfEarlierSnapshotDuringImportOfLargerOne() {
        List<Integer> changeCounts = List.of(1, 100_000);
        var imports = new ArrayList<Supplier<ChangeLog>>();
        for (int changeCount : changeCounts) {
            int partition = imports.size();
            ChangeLog exporter = openLog(partition);
            appendChanges(exporter, changeCount);
            byte[] reference = flushLog(exporter);
            List<byte[]> items = exportItems(exporter);
            imports.add(() -> {
                ChangeLog importer = openLog(partition);
                items.forEach(importer::importBlock);
                assertThat(importer.restoreChanges(changeCount, new ByteReader(reference)))
                        .isFalse();
                writeForMinutes(importer, 1);
                return importer;
            });
        }
        disk = new MemoryDisk();
        restartStore();

        List<ChangeLog> importers = imports.stream().map(Supplier::get).toList();

        assertThat(importers).allSatisfy(log -> {
            assertThat(log.getFirstSequence()).isOne();
            assertCorrectChanges(log);
        });
    }

    @Test
    void ignoresItemsThatAreNotBlocks() {
        ChangeLog log = openLog(0);
        var random = new SplittableRandom(1);
        for (int size = 0; size < 200; size++) {
            byte[] item = new byte[size];
            random.nextBytes(item);
            log.importBlock(item);
        }

        flushLog(log);

        assertThat(disk.listFiles()).isEmpty();
    }

    @Test
    void restoresOnlyTheBranchThatTheHeaderRefersTo() {
        ChangeLog log = openLog(0);
        appendChanges(log, 10);
        byte[] commonReference = flushLog(log);
        appendChanges(log, 10);
        byte[] reference = flushLog(log);
        var _ = log.restoreChanges(10, new ByteReader(commonReference));
        IntStream.range(0, 10)
                .forEach(_ ->
                        log.appendChange(ChangeView.PUT, CollectionName.DEFAULT, new byte[1], 0, 1, 1, Site.WEST, 1));
        flushLog(log);

        restartStore();
        ChangeLog restored = restoreLog(0, 20, reference);

        assertThat(restored.getFirstSequence()).isOne();
        assertCorrectChanges(restored);
    }

    @Test
    void retainsFlushedChangesAfterPowerLossDuringNextFlush() {
        for (int seed = 0; seed < 40; seed++) {
            disk = new MemoryDisk();
            restartStore();
            ChangeLog log = openLog(0);
            appendChanges(log, 1 + 10 * seed);
            long sequence = log.getLastSequence();
            byte[] reference = flushLog(log);
            disk.failAfterOperations(seed % 5);
            appendChanges(log, 100);
            flushLog(log);

            disk = disk.copyAfterPowerLoss(new SplittableRandom(seed));
            restartStore();
            log = restoreLog(0, sequence, reference);
            appendChanges(log, 100);
            reference = flushLog(log);
            restartStore();
            log = restoreLog(0, sequence + 100, reference);

            assertThat(log.getFirstSequence()).isOne();
            assertCorrectChanges(log);
        }
    }

    @Test
    void readsAndSearchesFilesOnlyOnOtherThreads() {
        ChangeLog log = openLog(0);
        writeForMinutes(log, 3);
        Supplier<Boolean> search = () -> log.containsVersion(createKey(7), new Version(getTimestamp(7), Site.EAST));
        Supplier<Boolean> failingSearch =
                () -> log.containsVersion(createKey(8), new Version(getTimestamp(7), Site.EAST));
        Supplier<ChangeLog.Slice> read = () -> log.readChanges(7, 3);

        for (Supplier<?> query : List.of(search, failingSearch, read)) {
            assertThatThrownBy(() -> scope.runRead(true, query)).isInstanceOf(NotResidentException.class);
        }
        runPendingLoads();
        disk.listFiles().forEach(disk::failInode);

        assertThat(scope.runRead(true, search)).isTrue();
        assertThat(scope.runRead(true, failingSearch)).isFalse();
        assertThat(scope.runRead(true, read).count()).isEqualTo(3);
    }

    @Test
    void repeatsReadsAndKeepsChangesAfterTransientFailure() {
        ChangeLog log = openLog(0);
        writeForMinutes(log, 3);
        Supplier<Boolean> search = () -> log.containsVersion(createKey(7), new Version(getTimestamp(7), Site.EAST));
        Supplier<ChangeLog.Slice> read = () -> log.readChanges(CHANGES_PER_MINUTE + 1, 3);

        disk.setOutOfDescriptors(true);
        for (int second = 0; second < 20; second++) {
            for (Supplier<?> query : List.of(search, read)) {
                assertThatThrownBy(() -> scope.runRead(true, query)).isInstanceOf(NotResidentException.class);
            }
            advanceTime(Duration.ofSeconds(1));
        }
        assertThat(read.get()).as("blocking read").isNull();
        disk.setOutOfDescriptors(false);

        assertThat(runUntilResident(search)).isTrue();
        assertThat(runUntilResident(read).count()).isEqualTo(3);
        assertThat(log.getFirstSequence()).isOne();
    }

    @Test
    void dropsChangesWhoseReadsFailForOverOneMinute() {
        ChangeLog log = openLog(0);
        writeForMinutes(log, 3);

        disk.setOutOfDescriptors(true);

        assertThat(runUntilResident(() -> log.readChanges(1, 1))).isNull();
        assertThat(log.getFirstSequence()).isGreaterThan(1);
    }

    @Test
    void evictsNoChangesForFailedWrites() {
        ChangeLog idleLog = openLog(0);
        writeForMinutes(idleLog, 1);
        List<String> fileNames = disk.listFiles();
        long usedBytes = disk.getUsedBytes();
        disk.setCapacityBytes(usedBytes + 100);

        writeForMinutes(openLog(1), 20);

        assertThat(disk.listFiles()).isEqualTo(fileNames);
        assertThat(files.getDiskBytes()).isEqualTo(usedBytes);
        assertThat(idleLog.getFirstSequence()).isOne();
        assertCorrectChanges(idleLog);
    }

    @Test
    void servesEveryReaderIfTheirBlocksExceedTheCache() {
        var logs =
                new ArrayList<>(IntStream.range(0, 600).mapToObj(this::openLog).toList());
        for (ChangeLog log : logs) {
            appendChanges(log, 1500);
            flushLog(log);
        }

        int roundCount = 0;
        for (; !logs.isEmpty() && roundCount < 10; roundCount++) {
            logs.removeIf(log -> {
                try {
                    return scope.runRead(true, () -> log.readChanges(1, 10)) != null;
                } catch (NotResidentException _) {
                    return false;
                }
            });
            assertThat(pendingLoads).hasSizeLessThan(300);
            runPendingLoads();
        }

        assertThat(logs).isEmpty();
    }

    @Test
    void allocatesLessThanOneBytePerChange() {
        ChangeLog log = openLog(0);
        byte[] key = createKey(1).getBytes();
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long allocatedBytes = 0;

        for (int round = 0; round < 4; round++) {
            long startBytes = threads.getCurrentThreadAllocatedBytes();
            for (int index = 0; index < 100_000; index++) {
                log.appendChange(
                        ChangeView.PUT, CollectionName.DEFAULT, key, 0, key.length, getTimestamp(index), Site.EAST, 1);
            }
            allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
            flushLog(log);
        }

        assertThat(allocatedBytes).isLessThan(100_000);
    }

    /** Release 0.3.0 wrote these rings of 2 KiB. Partition 0 has wrapped around, and 1 and 2 came from snapshots. */
    @Test
    void convertsRingsOfEarlierReleaseAndLaterDeletesThem() throws IOException {
        for (String name : List.of("0.changes", "0.imported")) {
            try (var input = getClass().getResourceAsStream("/rings-0.3.0/" + name)) {
                disk.openSegmentFile(name).writeBytes(0, ByteBuffer.wrap(input.readAllBytes()));
            }
        }
        restartStore();
        var ringReferences = List.of(
                "bb1d00000064796dcc06",
                "df1d0000001440637ecb0ab2020000000ab7a920a1",
                "00ffffffffffffffff05dd0300000005231fec08",
                "bb1d00000064796dcc07");
        long[] lastSequences = {100, 20, 5, 100};
        var references = new ArrayList<byte[]>();
        for (int partition = 0; partition < lastSequences.length; partition++) {
            ChangeLog log = store.openLog(partition, Integer.MAX_VALUE);
            var reference = new ByteReader(HexFormat.of().parseHex(ringReferences.get(partition)));
            assertThat(log.restoreChanges(lastSequences[partition], reference)).isTrue();
        }
        IntStream.range(0, lastSequences.length)
                .forEach(partition -> references.add(flushLog(store.openLog(partition, Integer.MAX_VALUE))));
        advanceTime(Duration.ofMinutes(16));
        assertThat(disk.listFiles()).allMatch(name -> name.endsWith(".blocks"));

        restartStore();
        var firstSequences = new ArrayList<Long>();
        for (int partition = 0; partition < lastSequences.length; partition++) {
            ChangeLog log = restoreLog(partition, lastSequences[partition], references.get(partition));
            firstSequences.add(log.getFirstSequence());
            for (long sequence = log.getFirstSequence(); sequence <= log.getLastSequence(); sequence++) {
                ChangeView view = readChange(log, sequence);
                assertThat(view.decodeKey()).isEqualTo(Key.of("key-" + partition + "-" + sequence));
                assertThat(view.getKind()).isEqualTo(sequence % 3);
                assertThat(view.getSite()).isEqualTo(sequence % 2 == 0 ? Site.EAST : Site.WEST);
                assertThat(view.getTimestamp()).isEqualTo(1000L * partition + sequence);
                assertThat(view.getCas()).isEqualTo(5000 + sequence);
            }
        }
        // The ring retained partition 0 from sequence 53 on. The last reference has a wrong checksum.
        assertThat(firstSequences.getFirst()).isLessThanOrEqualTo(53);
        assertThat(firstSequences).endsWith(1L, 1L, 101L);
    }

    private void restartStore() {
        files = new ChangeFiles(disk, new DiskScheduler(EngineClock.SYSTEM), RETENTION);
        store = new ChangeStore(0, files, scope, pendingLoads::add, _ -> {});
        store.tick(nowNanos);
    }

    private ChangeLog openLog(int partition) {
        return restoreLog(partition, 0, new byte[0]);
    }

    private ChangeLog restoreLog(int partition, long lastSequence, byte[] reference) {
        ChangeLog log = store.openLog(partition, Integer.MAX_VALUE);
        assertThat(log.restoreChanges(lastSequence, new ByteReader(reference))).isFalse();
        return log;
    }

    private void writeForMinutes(ChangeLog log, int minuteCount) {
        for (int minute = 0; minute < minuteCount; minute++) {
            appendChanges(log, CHANGES_PER_MINUTE);
            flushLog(log);
            advanceTime(Duration.ofMinutes(1));
        }
    }

    private void advanceTime(Duration duration) {
        nowNanos += duration.toNanos();
        scope.expireLoads(nowNanos);
        store.tick(nowNanos);
        runPendingLoads();
    }

    private <T> T runUntilResident(Supplier<T> read) {
        for (int second = 0; second < 70; second++) {
            try {
                return scope.runRead(true, read);
            } catch (NotResidentException _) {
                advanceTime(Duration.ofSeconds(1));
            }
        }
        return scope.runRead(true, read);
    }

    private void runPendingLoads() {
        pendingLoads.forEach(Runnable::run);
        pendingLoads.clear();
    }

    /** Returns the reference that the flush would store. */
    private byte[] flushLog(ChangeLog log) {
        var reference = new ByteWriter();
        log.writeReference(reference);
        var flush = new ArrayList<FrozenChanges>();
        store.freezeChanges(flush);
        flush.forEach(changes -> changes.batchWriter().accept(null));
        flush.forEach(changes -> changes.onDurable().run());
        return reference.toByteArray();
    }

    private static List<byte[]> exportItems(ChangeLog log) {
        var items = new ArrayList<byte[]>();
        var export = log.exportBlocks();
        for (byte[] item = export.get(); item != null; item = export.get()) {
            items.add(item);
        }
        return items;
    }

    private static void appendChanges(ChangeLog log, int count) {
        LongStream.rangeClosed(log.getLastSequence() + 1, log.getLastSequence() + count)
                .forEach(sequence -> {
                    byte[] key = createKey(sequence).getBytes();
                    long timestamp = getTimestamp(sequence);
                    log.appendChange(
                            ChangeView.PUT,
                            CollectionName.DEFAULT,
                            key,
                            0,
                            key.length,
                            timestamp,
                            Site.EAST,
                            timestamp + sequence % 2);
                });
    }

    private static void assertCorrectChanges(ChangeLog log) {
        assertThat(log.readChanges(log.getFirstSequence() - 1, 1)).isNull();
        assertThat(log.getFirstSequence()).isLessThanOrEqualTo(log.getLastSequence());
        long sequence = log.getFirstSequence();
        while (sequence <= log.getLastSequence()) {
            for (var view = new ChangeView().wrap(log.readChanges(sequence, 333).records());
                    view.readNext();
                    sequence++) {
                assertThat(view.decodeKey()).isEqualTo(createKey(sequence));
                assertThat(view.getTimestamp()).isEqualTo(getTimestamp(sequence));
                assertThat(view.getCas()).isEqualTo(getTimestamp(sequence) + sequence % 2);
            }
        }
    }

    private static ChangeView readChange(ChangeLog log, long sequence) {
        var view = new ChangeView().wrap(log.readChanges(sequence, 1).records());
        assertThat(view.readNext()).isTrue();
        return view;
    }

    private static Key createKey(long sequence) {
        return Key.of("shipment-" + sequence);
    }

    /** Every fifth timestamp is earlier than its predecessors, like that of a replicated write. */
    private static long getTimestamp(long sequence) {
        return START_TIMESTAMP + (sequence % 5 == 0 ? -sequence : sequence) * (1 << 16);
    }
}
