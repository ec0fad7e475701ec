package io.twinsite.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Attributes;
import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.ContentView;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.MetadataView;
import io.twinsite.model.RecordView;
import io.twinsite.model.RecordWriter;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.storage.ScanOrder;
import io.twinsite.storage.segment.Location;
import io.twinsite.storage.segment.Segment;
import io.twinsite.storage.segment.SegmentTable;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartitionIndexTest {
    private static final Key KEY = Key.of("pallet-7");
    private static final long FINGERPRINT = 42;
    private static final Version VERSION = new Version(1L << 40, Site.EAST);

    private final SegmentTable segments;
    private final PartitionIndex index;
    private final IndexUpdateQueue queue;

    PartitionIndexTest(@TempDir Path directory) {
        segments = new SegmentTable(directory);
        index = new PartitionIndex(0, segments);
        queue = new IndexUpdateQueue(List.of(index));
    }

    @AfterEach
    void closeIndex() {
        index.close();
    }

    // A get has prefetched only the content's record, so it must not need the other one later.
    @Test
    void keepsVersionStateForGetAfterImportsSegmentIsFoundDamaged() {
        Segment contentSegment = putRecord(/* hasContent= */ true);
        putRecord(/* hasContent= */ false).markDamaged();
        var metadata = new MetadataView();

        assertThat(index.tryReadVersionState(ScanOrder.getPosition(KEY), FINGERPRINT, metadata))
                .isTrue();
        assertThat(metadata.version()).isEqualTo(VERSION);
        IndexEntry entry = index.findContentEntry(ScanOrder.getPosition(KEY), FINGERPRINT);
        assertThat(segments.getSegment(entry.metadataLocation())).isSameAs(contentSegment);
    }

    private Segment putRecord(boolean hasContent) {
        var metadata = new DocumentMetadata(
                VERSION, VersionVector.EMPTY.withVersion(VERSION), false, VERSION.timestamp(), 1, Attributes.EMPTY);
        var writer = new ByteWriter();
        RecordWriter.writeRecord(writer, 0, KEY, metadata, hasContent ? new ContentView() : null);
        Segment segment = segments.createSegment(MemorySegment.NULL);
        queue.enqueueRecord(
                0,
                FINGERPRINT,
                Location.encodeLocation(segment.getId(), 0, writer.getSize()),
                hasContent,
                new RecordView().wrap(new ByteReader(writer.toByteArray())));
        queue.applyQueuedEntries();
        return segment;
    }
}
