package io.twinsite.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.storage.disk.Disk;
import io.twinsite.storage.disk.DiskFile;
import io.twinsite.storage.disk.FileDisk;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Observes the log's calls to real files, which fail once they are closed. */
class WalFileAccessTest {
    private static final int BLOCKS_PER_SEGMENT = 64;
    private static final WalOptions OPTIONS = new WalOptions(1, BLOCKS_PER_SEGMENT * Disk.BLOCK_BYTES, 2);

    @TempDir
    private Path directory;

    /** Receives the name of each method of a file, once it has returned. */
    private Consumer<String> callListener = _ -> {};

    @Test
    void reportsNoDamageIfScrubReadsSegmentThatIsBeingRetired() throws IOException {
        try (var log = openLog()) {
            var damageReports = new ArrayList<Boolean>();
            callListener = methodName -> {
                if (methodName.equals("close")) {
                    log.createScrubber().verifyNextRange();
                    damageReports.add(log.hasDamagedSegment());
                }
            };

            commitEntries(log, 4 * BLOCKS_PER_SEGMENT, /* isCompacting= */ true);

            assertThat(log.getShard(0).getFirstIndex(0)).isGreaterThan(BLOCKS_PER_SEGMENT);
            assertThat(damageReports).containsOnly(false);
            callListener = _ -> {};
        }
    }

    @Test
    void readsManyCommitsAtOnceAndFreesPagesOfRetainedSegmentsInRecovery() throws IOException {
        int segmentCount = 10;
        try (var log = openLog()) {
            commitEntries(log, segmentCount * (BLOCKS_PER_SEGMENT - 1), /* isCompacting= */ false);
        }
        List<String> calls = new ArrayList<>();
        callListener = calls::add;

        try (var log = openLog()) {
            assertThat(log.getShard(0).countEntries()).isEqualTo(segmentCount * (BLOCKS_PER_SEGMENT - 1L));
            assertThat(calls).filteredOn("readInto"::equals).hasSizeBetween(segmentCount, 3 * segmentCount);
            assertThat(calls)
                    .filteredOn("evictPages"::equals)
                    .hasSize(segmentCount - OPTIONS.retainedSegmentCount() - 1);
        }
    }

    @Test
    void deletesRetainedSegmentsGraduallyWithoutFurtherWrites() throws IOException {
        try (var log = openLog()) {
            commitEntries(log, 30 * BLOCKS_PER_SEGMENT, /* isCompacting= */ false);
            long retainedBytes = log.getRetainedBytes();

            runTicks(log, 20);
            assertThat(log.getRetainedBytes()).isZero();
            assertThat(log.getReclaimableBytes()).isGreaterThan(retainedBytes / 2);

            runTicks(log, 300);
            assertThat(log.getReclaimableBytes()).isZero();
            assertThat(new FileDisk(directory).listFiles())
                    .hasSizeLessThanOrEqualTo(OPTIONS.retainedSegmentCount() + 2 + SegmentSet.MAX_SPARE_FILE_COUNT);
        }
    }

    private WriteAheadLog openLog() throws IOException {
        return WriteAheadLog.open(observeCalls(Disk.class, new FileDisk(directory)), OPTIONS);
    }

    private <T> T observeCalls(Class<T> type, T target) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    try {
                        Object result = method.invoke(target, arguments);
                        callListener.accept(method.getName());
                        return result instanceof DiskFile file ? observeCalls(DiskFile.class, file) : result;
                    } catch (InvocationTargetException exception) {
                        throw exception.getCause();
                    }
                }));
    }

    private static void commitEntries(WriteAheadLog log, int entryCount, boolean isCompacting) {
        ShardLog shard = log.getShard(0);
        for (int count = 0; count < entryCount; count++) {
            shard.appendEntry(0, shard.getLastIndex(0) + 1, 1, 0, new byte[] {1});
            shard.submitBatch();
            commitBatches(log);
            runTicks(log, isCompacting ? 1 : 0);
        }
    }

    private static void runTicks(WriteAheadLog log, int tickCount) {
        for (int count = 0; count < tickCount; count++) {
            log.getShard(0).reclaimSpace((groupId, index) -> log.getShard(0).compactLog(groupId, index, 1));
            commitBatches(log);
        }
    }

    private static void commitBatches(WriteAheadLog log) {
        log.writeCommit();
        log.syncCommit(_ -> log.getShard(0).pollDurableBatch());
    }
}
