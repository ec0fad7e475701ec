package io.twinsite.storage.segment;

import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.disk.DiskWork;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The segments into which one staged snapshot writes its documents, so that its install only indexes them. An empty
 * marker file per segment tells a restart which snapshot holds it. Used on the thread of {@link SnapshotFiles}.
 */
final class StagedSegments {
    private static final Pattern MARKER_NAME = Pattern.compile("([0-9]{1,9})-([0-9]{1,6})\\.snapshot-segment");

    private final SegmentTable segments;
    private final SegmentDisk disk;
    private final int partition;
    private final int segmentBytes;
    private final List<Integer> ids = new ArrayList<>();
    private final List<Segment> heldSegments = new ArrayList<>();
    private int appendOffset;
    private int syncedOffset;

    /** A run of records in a segment. */
    record Extent(int segmentId, int offset, int byteCount) {}

    StagedSegments(SegmentTable segments, SegmentDisk disk, int partition, int segmentBytes) {
        this.segments = segments;
        this.disk = disk;
        this.partition = partition;
        this.segmentBytes = segmentBytes;
    }

    /** Returns the partition of a marker file, or -1 if {@code name} is none. */
    static int parseMarkerPartition(String name) {
        var matcher = MARKER_NAME.matcher(name);
        return matcher.matches() ? Integer.parseInt(matcher.group(1)) : -1;
    }

    /** Holds the segment of a marker that an earlier run left, before the garbage collector starts. */
    void recoverSegment(String markerName) {
        int id = Integer.parseInt(MARKER_NAME.matcher(markerName).replaceAll("$2"));
        ids.add(id);
        heldSegments.add(segments.holdRecoveredSegment(id));
    }

    Extent appendRecords(ByteBuffer records, int syncIntervalBytes, DiskWork work) throws IOException {
        int byteCount = records.remaining();
        long startNanos = segments.getClock().getNanos();
        if (ids.isEmpty() || appendOffset + byteCount > segmentBytes) {
            syncLastSegment();
            ids.add(segments.allocateId());
            appendOffset = 0;
            syncedOffset = 0;
            disk.openSegmentFile(getMarkerName(ids.getLast())).close();
        }
        var extent = new Extent(ids.getLast(), appendOffset, byteCount);
        try (var file = disk.openSegmentFile(SegmentTable.getFileName(extent.segmentId()))) {
            file.writeBytes(appendOffset, records);
        }
        appendOffset += byteCount;
        if (appendOffset - syncedOffset >= syncIntervalBytes) {
            syncLastSegment();
        }
        segments.getScheduler().finishStep(work, startNanos, byteCount);
        return extent;
    }

    /** Makes the segments and their markers durable, and lets indexes refer to them. */
    void completeSegments() throws IOException {
        if (!ids.isEmpty()) {
            syncLastSegment();
            disk.syncDirectory();
        }
        for (int id : ids) {
            heldSegments.add(segments.addHeldSegment(id));
        }
    }

    StoredRecords readRecords(Extent extent) throws IOException {
        int index = ids.indexOf(extent.segmentId());
        if (index < 0) {
            throw new IOException("a staged segment has no marker: partition=%d, segmentId=%d"
                    .formatted(partition, extent.segmentId()));
        }
        Segment segment = heldSegments.get(index);
        int endOffset = extent.offset() + extent.byteCount();
        if (!segment.isResident(extent.offset(), endOffset)) {
            Prefetcher.loadRange(segment, extent.offset(), endOffset);
        }
        byte[] records = new byte[extent.byteCount()];
        try {
            segment.copyBytes(extent.offset(), records, records.length, ByteBuffer.wrap(records));
        } catch (CorruptionException damage) {
            throw new IOException(damage.getMessage(), damage);
        }
        return new StoredRecords(records, segment, extent.offset());
    }

    /** Requires that no restart can install the snapshot. The garbage collector takes the segments that an index may use. */
    void releaseSegments() {
        var deleter = new FileDeleter(disk, segments.getScheduler());
        for (int index = 0; index < ids.size(); index++) {
            deleter.deleteFile(getMarkerName(ids.get(index)), /* urgency= */ 1);
            if (index < heldSegments.size()) {
                heldSegments.get(index).setHeld(false);
            } else {
                segments.discardFile(ids.get(index));
            }
        }
    }

    private void syncLastSegment() throws IOException {
        if (syncedOffset < appendOffset) {
            try (var file = disk.openSegmentFile(SegmentTable.getFileName(ids.getLast()))) {
                file.syncData();
            }
            syncedOffset = appendOffset;
        }
    }

    private String getMarkerName(int id) {
        return partition + "-" + id + ".snapshot-segment";
    }
}
