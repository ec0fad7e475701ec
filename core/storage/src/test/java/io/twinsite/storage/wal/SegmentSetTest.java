package io.twinsite.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.storage.EngineClock;
import io.twinsite.storage.disk.DiskClass;
import io.twinsite.storage.disk.DiskScheduler;
import io.twinsite.storage.disk.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SegmentSetTest implements EngineClock {
    private static final int SEGMENT_BYTES = 64 << 10;
    private static final int FILE_COUNT = 20;

    private long nowNanos;

    /** Each reading of the clock takes 1 ms, so writing a file's zeros takes a few. */
    @ParameterizedTest
    @CsvSource({"1000, 19", "0, 2"})
    void writesZerosToFewFilesWhileThatTakesMuchOfTheLogsTime(
            long fillMillis, int expectedZeroedCount, @TempDir Path directory) throws IOException {
        var disk = new FileDisk(directory);
        var scheduler = new DiskScheduler(this);
        try (var segments = new SegmentSet(disk, SEGMENT_BYTES, Runnable::run)) {
            segments.setDiskScheduler(scheduler);
            segments.startInitialSegment(disk.allocateWriteBuffer());
            fillSegments(segments, disk, fillMillis);
        }

        assertThat(scheduler.getUsage(DiskClass.LOG_FILES).byteCount() / SEGMENT_BYTES)
                .isEqualTo(expectedZeroedCount);
        assertThat(disk.listFiles())
                .hasSize(FILE_COUNT)
                .allSatisfy(
                        name -> assertThat(Files.size(directory.resolve(name))).isEqualTo(SEGMENT_BYTES));
    }

    private void fillSegments(SegmentSet segments, FileDisk disk, long fillMillis) throws IOException {
        while (disk.listFiles().size() < FILE_COUNT) {
            nowNanos += fillMillis * 1_000_000;
            segments.startNextSegment(SegmentSet.INITIAL_SEGMENT_NUMBER, disk.allocateWriteBuffer());
        }
    }

    @Override
    public long getNanos() {
        nowNanos += 1_000_000;
        return nowNanos;
    }

    @Override
    public void pause(long durationNanos) {
        nowNanos += durationNanos;
    }
}
