package io.twinsite.storage.segment;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.storage.disk.DiskClass;
import io.twinsite.storage.disk.DiskScheduler;
import io.twinsite.storage.disk.DiskWork;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentTableTest {
    private static final long RETIRED_NANOS = 1000;

    @TempDir
    Path directory;

    private SegmentTable segments;

    @BeforeEach
    void openTable() {
        segments = new SegmentTable(directory);
    }

    @AfterEach
    void closeTable() {
        segments.close();
    }

    @Test
    void overwritesLargestSpareFileAndDropsItsOldTail() throws IOException {
        Segment small = writeSealedSegment("small");
        Segment large = writeSealedSegment("the largest records");
        segments.retireSegment(small, RETIRED_NANOS);
        segments.retireSegment(large, RETIRED_NANOS);

        Segment recycled = writeSealedSegment("new");

        assertThat(directory.toFile().list()).containsExactlyInAnyOrder("000003.segment", "000004.segment");
        assertThat(recycled.getData().toArray(JAVA_BYTE)).asString(US_ASCII).isEqualTo("new");
        assertThat(Files.readString(directory.resolve("000004.segment"))).isEqualTo("new");
        assertThat(segments.getDiskBytes()).isEqualTo("small".length() + "new".length());
    }

    @Test
    void dropsLongTailOfRecycledFileInSteps() {
        segments.retireSegment(writeSealedSegment("x".repeat(4 << 20)), RETIRED_NANOS);
        Segment recycled = segments.recycleSegment(MemorySegment.ofArray(new byte[64]));
        appendRecord(recycled, "new");
        recycled.writeThrough(recycled.getAppendOffset(), DiskWork.ofUrgent(DiskClass.FLUSH));

        recycled.seal(DiskWork.of(DiskClass.CLEANING, 0));

        assertThat(recycled.getFileBytes()).isEqualTo("new".length());
        DiskScheduler.Usage usage = segments.getScheduler().getUsage(DiskClass.DELETION);
        assertThat(usage.byteCount()).isGreaterThan(3 << 20);
        assertThat(usage.pausedNanos()).isPositive();
    }

    @Test
    void scansNoOldRecordOfRecycledFileAfterCrash() {
        segments.retireSegment(writeSealedSegment("the old records"), RETIRED_NANOS);
        Segment recycled = segments.recycleSegment(MemorySegment.ofArray(new byte[64]));
        appendRecord(recycled, "new");
        long lastLocation = appendRecord(recycled, "er");
        recycled.writeThrough(recycled.getAppendOffset(), DiskWork.ofUrgent(DiskClass.FLUSH));

        closeTable();
        openTable();
        segments.recoverLiveRecords(consumer -> consumer.accept(lastLocation));

        Segment recovered = segments.getSegment(lastLocation);
        assertThat(recovered.getData().toArray(JAVA_BYTE)).asString(US_ASCII).startsWith("newer");
        assertThat(recovered.getLastRecordOffset()).isEqualTo("new".length());
    }

    @Test
    void givesEachSegmentAndSpareFileNewId() {
        segments.retireSegment(writeSealedSegment("old"), RETIRED_NANOS);

        assertThat(segments.createSegment(MemorySegment.NULL).getId()).isEqualTo(3);
        assertThat(segments.deleteSurplusFile(RETIRED_NANOS, 0)).isTrue();
        assertThat(segments.createSegment(MemorySegment.NULL).getId()).isEqualTo(4);
    }

    @Test
    void deletesInsteadOfRecyclingFileWhoseRecordsMayBeUnbound() {
        writeSealedSegment("before the restart");
        writeSealedSegment("also before the restart");
        closeTable();
        openTable();
        segments.listSegments().forEach(segment -> segments.retireSegment(segment, RETIRED_NANOS));

        writeSealedSegment("new");

        assertThat(segments.deleteSurplusFile(RETIRED_NANOS - 1, 0)).isTrue();
        assertThat(segments.deleteSurplusFile(RETIRED_NANOS - 1, 0)).isTrue();
        assertThat(directory.toFile().list()).containsExactly("000003.segment");
    }

    @Test
    void wrapsIdsAroundAndRecoversThem() throws IOException {
        Segment first = writeSealedSegment("first");
        closeTable();
        Files.writeString(directory.resolve((Location.MAX_SEGMENT_COUNT - 1) + ".segment"), "last");
        openTable();
        long lastLocation = Location.encodeLocation(Location.MAX_SEGMENT_COUNT - 1, 0, 4);

        segments.recoverLiveRecords(consumer -> consumer.accept(lastLocation));

        assertThat(segments.listSegments()).extracting(Segment::getLiveBytes).containsExactly(0L, 16L);
        assertThat(writeSealedSegment("next").getId()).isEqualTo(first.getId() + 1);
    }

    @Test
    void retainsLimitedNumberOfRecentSpareFiles() {
        Stream.generate(() -> writeSealedSegment("x".repeat(2 << 20)))
                .limit(SpareFiles.MAX_RETAINED_COUNT + 1)
                .toList()
                .forEach(segment -> segments.retireSegment(segment, RETIRED_NANOS));

        assertThat(segments.deleteSurplusFile(RETIRED_NANOS - 1, 0)).isTrue();
        assertThat(segments.deleteSurplusFile(RETIRED_NANOS - 1, 0)).isFalse();
        File[] files = directory.toFile().listFiles();
        assertThat(files).hasSize(SpareFiles.MAX_RETAINED_COUNT);
    }

    private Segment writeSealedSegment(String content) {
        Segment segment = segments.recycleSegment(MemorySegment.ofArray(new byte[content.length()]));
        appendRecord(segment, content);
        segment.writeThrough(segment.getAppendOffset(), DiskWork.ofUrgent(DiskClass.FLUSH));
        segment.seal(DiskWork.ofUrgent(DiskClass.FLUSH));
        return segment;
    }

    private static long appendRecord(Segment segment, String content) {
        return segment.appendRecord(content.getBytes(US_ASCII), content.length());
    }
}
