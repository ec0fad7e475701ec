package io.twinsite.storage.logstructured;

import io.twinsite.model.RecordView;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.ScanOrder;
import io.twinsite.storage.ScrubProgress;
import io.twinsite.storage.ScrubTracker;
import io.twinsite.storage.disk.DirectIo;
import io.twinsite.storage.disk.DiskWork;
import io.twinsite.storage.index.PartitionIndex;
import io.twinsite.storage.segment.Location;
import io.twinsite.storage.segment.LogSegment;
import io.twinsite.storage.segment.NativeMemory;
import io.twinsite.storage.segment.RecordCodec;
import io.twinsite.storage.segment.Segment;
import io.twinsite.storage.segment.SegmentTable;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads every segment from the disk once per pass, sequentially and at a limited rate, and evacuates the segments in
 * which it or any other reader found damage. It runs on the garbage collector's thread, so no segment is retired under it.
 * It and the compactor also add the version state that the index of an earlier release lacks.
 */
final class SegmentScrubber {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentScrubber.class);
    private static final int READ_BUFFER_BYTES = 256 << 10;

    private final SegmentTable segments;
    private final List<PartitionIndex> indexes;
    private final SegmentCompactor compactor;
    private final ReclamationEpochs epochs;
    private final ScrubTracker tracker;
    private final long intervalNanos;
    private final RecordCodec codec = new RecordCodec();
    private final ByteBuffer readBuffer = DirectIo.allocateBuffer(READ_BUFFER_BYTES);
    private final ArrayDeque<Segment> uncheckedSegments = new ArrayDeque<>();
    private final Map<Segment, Evacuation> evacuationBySegment = new HashMap<>();
    private int passSegmentCount;
    private long nextPassNanos;
    private long nextCheckNanos;
    private boolean isPassRunning;

    private record Evacuation(long endNanos, long remainingBytes, DamageReport report) {}

    /** The first pass starts after one {@code flushInterval}. */
    SegmentScrubber(
            SegmentTable segments,
            List<PartitionIndex> indexes,
            SegmentCompactor compactor,
            ReclamationEpochs epochs,
            ScrubTracker tracker,
            Duration flushInterval) {
        this.epochs = epochs;
        this.segments = segments;
        this.indexes = indexes;
        this.compactor = compactor;
        this.intervalNanos = flushInterval.toNanos();
        this.tracker = tracker;
        this.nextCheckNanos = segments.getClock().getNanos() + intervalNanos;
    }

    /** May be called from any thread. */
    ScrubProgress getProgress() {
        return tracker.getProgress();
    }

    /** Evacuates at most one of the {@code sealed} segments, and checks at most one segment. */
    void scrubIfDue(List<Segment> sealed, long nowNanos, DiskWork work) {
        evacuationBySegment.keySet().removeIf(segment -> segment.getLiveBytes() == 0);
        sealed.stream()
                .filter(segment -> isEvacuationDue(segment, nowNanos))
                .findFirst()
                .ifPresent(this::evacuateSegment);
        if (nowNanos < nextCheckNanos) {
            return;
        }
        if (!isPassRunning) {
            startPass(sealed, nowNanos);
        }
        if (!uncheckedSegments.isEmpty() && uncheckedSegments.element().isBuffered()) {
            return;
        }
        long checkedBytes = checkNextSegment(work);
        if (!uncheckedSegments.isEmpty()) {
            tracker.recordPosition(uncheckedSegments.element().getId());
        }
        nextCheckNanos = nowNanos + ScrubTracker.getReadNanos(checkedBytes);
        tracker.recordStep(checkedBytes, 1 - (double) uncheckedSegments.size() / Math.max(1, passSegmentCount));
        isPassRunning = !uncheckedSegments.isEmpty();
        if (!isPassRunning) {
            tracker.completePass();
            nextCheckNanos = Math.max(nextCheckNanos, nextPassNanos);
        }
    }

    private void startPass(List<Segment> sealed, long nowNanos) {
        long firstId = tracker.takeSavedPosition();
        Stream<Segment> inLog = segments.listSegments().stream().filter(segment -> segment instanceof LogSegment);
        Stream.concat(sealed.stream(), inLog)
                .distinct()
                .filter(segment -> segment.getId() >= firstId)
                .sorted(Comparator.comparingInt(Segment::getId))
                .forEach(uncheckedSegments::add);
        // A shard with few writes would keep its open segment, whose file nothing reads, indefinitely.
        if (getProgress().completedPassCount() > 0) {
            for (Segment segment : segments.listSegments()) {
                if (segment.isBuffered()) {
                    segment.requestSeal();
                    uncheckedSegments.add(segment);
                    // Makes every shard flush, even an idle one.
                    epochs.startEpoch();
                }
            }
        }
        isPassRunning = true;
        // A whole pass follows one that a restart interrupted.
        nextPassNanos = firstId > 0 ? nowNanos : nowNanos + ScrubTracker.FLUSH_INTERVALS_PER_PASS * intervalNanos;
        passSegmentCount = uncheckedSegments.size();
    }

    // Repairs shrink the segment. Evacuating it again reports the records that the last report had no room for.
    private boolean isEvacuationDue(Segment segment, long nowNanos) {
        if (!segment.isDamaged() || segment.getLiveBytes() == 0) {
            return false;
        }
        Evacuation last = evacuationBySegment.get(segment);
        return last == null
                || last.report().canContinue()
                || (segment.getLiveBytes() < last.remainingBytes() && nowNanos - last.endNanos() >= intervalNanos);
    }

    private void evacuateSegment(Segment segment) {
        Evacuation last = evacuationBySegment.get(segment);
        DamageReport report = last == null ? new DamageReport(indexes) : last.report();
        long remainingBytes = compactor.evacuateSegment(segment, report);
        segment.setUnreportedDamageCount(report.getUnreportedCount());
        if (remainingBytes == 0) {
            LOGGER.info("moved all records of a suspect segment: file={}", segment.describeFile());
        } else if (last == null) {
            LOGGER.warn("a segment has damaged records, which wait for their repair: file={}", segment.describeFile());
        }
        evacuationBySegment.put(segment, new Evacuation(segments.getClock().getNanos(), remainingBytes, report));
    }

    /** Returns the number of bytes read. */
    private long checkNextSegment(DiskWork work) {
        Segment segment = uncheckedSegments.poll();
        // A segment without live records may have been retired and unmapped.
        if (segment == null || segment.getLiveBytes() == 0) {
            return 0;
        }
        evacuationBySegment.remove(segment);
        MemorySegment buffer = NativeMemory.allocateMemory(Math.max(1, segment.getFileBytes()));
        try {
            if (segment instanceof LogSegment logSegment) {
                logSegment.verifySectors(buffer, readBuffer, work);
            } else {
                // Live bytes only fall, so a smaller sum shows an index entry whose record is not in the file.
                compactor.verifyLiveBytes(segment, sumIntactLiveBytes(segment, buffer, work));
            }
        } catch (CorruptionException _) {
            segment.markDamaged();
        } finally {
            NativeMemory.freeMemory(buffer);
        }
        return segment.getFileBytes();
    }

    private long sumIntactLiveBytes(Segment segment, MemorySegment buffer, DiskWork work) {
        Segment onDisk = segment.readUncached(buffer, readBuffer, work);
        var dutyCycle = new DutyCycle(segments.getClock(), work.urgency().getAsDouble());
        long liveBytes = 0;
        boolean hasChangedIndex = false;
        int offset = 0;
        while (offset <= segment.getLastRecordOffset()) {
            RecordView head = codec.viewHeadAt(onDisk, offset);
            int recordBytes = head.getRecordBytes();
            long position = ScanOrder.getPosition(head);
            PartitionIndex index = indexes.get(head.getPartition());
            codec.verifyBody(onDisk, offset);
            long location = Location.encodeLocation(segment.getId(), offset, recordBytes);
            if (index.isRecordLive(position, location)) {
                liveBytes += Location.getRoundedBytes(location);
                hasChangedIndex |= segment.mayLackVersionState()
                        && index.restoreVersionState(location, codec.viewStoredHead(onDisk, location));
            }
            offset += recordBytes;
            dutyCycle.pauseIfDue();
        }
        if (hasChangedIndex) {
            // Makes every shard flush, even an idle one.
            epochs.startEpoch();
        }
        return liveBytes;
    }
}
