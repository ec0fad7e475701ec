package io.twinsite.storage.segment;

import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.EngineClock;
import io.twinsite.storage.StorageException;
import io.twinsite.storage.disk.DiskScheduler;
import io.twinsite.storage.disk.MediaErrors;
import io.twinsite.storage.segment.SpareFiles.SpareFile;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The segments of an engine by ID. Thread-safe. */
public final class SegmentTable implements AutoCloseable {
    private static final String FILE_SUFFIX = ".segment";
    private static final int ID_DIGIT_COUNT = 6;
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentTable.class);

    private final SegmentDisk disk;
    private final DiskScheduler scheduler;
    private final AtomicReferenceArray<Segment> segmentsById = new AtomicReferenceArray<>(Location.MAX_SEGMENT_COUNT);
    private final SequencedSet<Segment> segmentsByAge = new LinkedHashSet<>();
    private final SegmentIds ids = new SegmentIds();
    private final FileDeleter fileDeleter;
    private final SpareFiles spareFiles;
    /** The IDs of the files that predate the restart. */
    private final List<Integer> recoveredIds = new ArrayList<>();
    /** The inverse of {@link #recoveredIds}. */
    private final int[] recoveredIndexById = new int[Location.MAX_SEGMENT_COUNT];

    public SegmentTable(Path directory) {
        this(new SegmentDirectory(directory), new DiskScheduler(EngineClock.SYSTEM));
    }

    /** Maps the existing files. They count as garbage until {@link #recoverLiveRecords} reports otherwise. */
    public SegmentTable(SegmentDisk disk, DiskScheduler scheduler) {
        this.disk = disk;
        this.scheduler = scheduler;
        this.fileDeleter = new FileDeleter(disk, scheduler);
        this.spareFiles = new SpareFiles(fileDeleter);
        try {
            for (String name : disk.listFiles()) {
                if (name.matches("[0-9]".repeat(ID_DIGIT_COUNT) + Pattern.quote(FILE_SUFFIX))) {
                    recoverFile(name);
                }
            }
        } catch (IOException exception) {
            throw new StorageException("cannot open segments: directory=" + disk.describeFile(""), exception);
        }
    }

    public DiskScheduler getScheduler() {
        return scheduler;
    }

    public EngineClock getClock() {
        return scheduler.getClock();
    }

    public Segment getSegment(long location) {
        Segment segment = segmentsById.get(Location.getSegmentId(location));
        if (segment == null) {
            throw new CorruptionException(
                    "segment is missing: file=" + disk.describeFile(getFileName(Location.getSegmentId(location))));
        }
        return segment;
    }

    /** Returns the segments, oldest first. The order of those that predate the restart is arbitrary. */
    public synchronized List<Segment> listSegments() {
        return List.copyOf(segmentsByAge);
    }

    /** Adds an empty segment that uses {@code buffer} until it is sealed. Performs no I/O. */
    public synchronized Segment createSegment(MemorySegment buffer) {
        return addSegment(allocateId(), buffer, /* bindsRecords= */ true);
    }

    /** Like {@link #createSegment}, for a segment that will become full. It overwrites a spare file if there is one. */
    public Segment recycleSegment(MemorySegment buffer) {
        return recycleSegment(buffer, Long.MAX_VALUE);
    }

    /** Takes no spare file that is larger than {@code maxFileBytes}. */
    public synchronized Segment recycleSegment(MemorySegment buffer, long maxFileBytes) {
        SpareFile spare = spareFiles.takeLargestFile(maxFileBytes);
        if (spare == null) {
            return createSegment(buffer);
        }
        Segment segment = addSegment(spare.segmentId(), buffer, /* bindsRecords= */ true);
        segment.setRecycledFileBytes(spare.sizeBytes());
        return segment;
    }

    /** Removes a segment that no index, durable or not, refers to. Its file becomes a spare, or returns to the log. */
    public void retireSegment(Segment segment, long nowNanos) {
        if (segment instanceof LogSegment logSegment) {
            releaseLogSegment(logSegment);
            return;
        }
        segment.closeFile();
        removeSegment(segment);
        // A missing segment keeps its ID, because a file that cannot be opened or deleted may have its name.
        if (!segment.isMissing()) {
            // The old records of a recycled file are harmless only if they are bound to another ID.
            int id = segment.bindsRecords() && !segment.isDamaged() ? changeFileId(segment.getId()) : segment.getId();
            spareFiles.addFile(
                    new SpareFile(id, getFileName(id), segment.getFileBytes(), nowNanos, id != segment.getId()));
        }
    }

    /** Removes an unsealed segment that no index has referred to, and deletes what was written of it. */
    public void discardSegment(Segment segment) {
        removeSegment(segment);
        discardFile(segment.getId());
    }

    /** Deletes the file of an allocated ID that has no segment. */
    void discardFile(int id) {
        fileDeleter.deleteFile(getFileName(id), /* urgency= */ 1);
        releaseId(id);
    }

    /** Adds the complete file of an allocated ID. See {@link Segment#setHeld}. */
    Segment addHeldSegment(int id) throws IOException {
        var segment = new Segment(id, getFileName(id), disk, scheduler, MemorySegment.NULL, /* bindsRecords= */ false);
        segment.setHeld(true);
        segment.mapFile();
        addSegment(segment);
        return segment;
    }

    Segment holdRecoveredSegment(int id) {
        Segment segment = getOrAddMissingSegment(id);
        segment.setHeld(true);
        return segment;
    }

    /** Deletes a spare file that exceeds their limit or was retired by {@code cutoffNanos}; returns false if none does. */
    public boolean deleteSurplusFile(long cutoffNanos, double urgency) {
        SpareFile deleted = spareFiles.deleteSurplusFile(cutoffNanos, urgency);
        if (deleted != null) {
            releaseId(deleted.segmentId());
        }
        return deleted != null;
    }

    /** Returns the size of the segments and the spare files. */
    public long getDiskBytes() {
        return listSegments().stream().mapToLong(Segment::getDiskBytes).sum() + spareFiles.getTotalBytes();
    }

    public long getLiveBytes() {
        return listSegments().stream().mapToLong(Segment::getLiveBytes).sum();
    }

    /** Retains records of {@code roundedBytes} in total, which are in the segment of {@code location}. */
    public void retainRecords(long location, long roundedBytes) {
        getSegment(location).addLiveBytes(roundedBytes);
    }

    public void releaseRecord(long location) {
        getSegment(location).addLiveBytes(-Location.getRoundedBytes(location));
    }

    /** Retains the locations that {@code locationSource} reports. A missing or short file becomes a damaged segment. */
    public void recoverLiveRecords(Consumer<LongConsumer> locationSource) {
        // Summing locally keeps the recovery threads from contending for the segments' counters.
        long[] liveBytes = new long[recoveredIds.size()];
        int[] lastOffsets = new int[recoveredIds.size()];
        locationSource.accept(location -> {
            Segment segment = segmentsById.get(Location.getSegmentId(location));
            if (segment == null || segment.getFileBytes() == 0) {
                getOrAddMissingSegment(Location.getSegmentId(location))
                        .addLiveBytes(Location.getRoundedBytes(location));
                return;
            }
            int offset = Location.getOffset(location);
            if (segment.getFileStart(offset) >= segment.getFileBytes()) {
                segment.markDamaged();
            }
            int index = recoveredIndexById[segment.getId()];
            liveBytes[index] += Location.getRoundedBytes(location);
            lastOffsets[index] = Math.max(lastOffsets[index], offset);
        });
        for (int index = 0; index < recoveredIds.size(); index++) {
            Segment segment = segmentsById.get(recoveredIds.get(index));
            segment.addLiveBytes(liveBytes[index]);
            segment.raiseLastRecordOffset(lastOffsets[index]);
        }
    }

    @Override
    public void close() {
        listSegments().forEach(Segment::closeFile);
    }

    /** Adds a segment of the log that predates the restart, unless its ID is invalid or taken. */
    synchronized boolean tryRecoverSegment(LogSegment segment) {
        if (segment.getId() >= Location.MAX_SEGMENT_COUNT || segmentsById.get(segment.getId()) != null) {
            return false;
        }
        ids.recoverId(segment.getId());
        addRecoveredId(segment.getId());
        addSegment(segment);
        return true;
    }

    /** Requires that the ID is allocated. */
    synchronized void addSegment(Segment segment) {
        segmentsById.set(segment.getId(), segment);
        segmentsByAge.add(segment);
    }

    void releaseLogSegment(LogSegment segment) {
        segment.closeFile();
        removeSegment(segment);
        try {
            segment.releaseFile();
            releaseId(segment.getId());
        } catch (IOException exception) {
            // The file may still have its ID, and the next start then finds it without live records.
            LOGGER.warn("cannot return a file to the write-ahead log: file={}", segment.describeFile(), exception);
        }
    }

    private void addRecoveredId(int id) {
        recoveredIndexById[id] = recoveredIds.size();
        recoveredIds.add(id);
    }

    private void recoverFile(String name) throws IOException {
        int id = Integer.parseInt(name.replace(FILE_SUFFIX, ""));
        if (id >= Location.MAX_SEGMENT_COUNT) {
            return;
        }
        Segment segment = recoverSegment(id);
        try {
            boolean isEmpty;
            try (var file = disk.openSegmentFile(name)) {
                isEmpty = file.getSizeBytes() == 0;
            }
            if (isEmpty) {
                discardSegment(segment);
            } else {
                segment.mapFile();
                addRecoveredId(id);
            }
        } catch (IOException exception) {
            if (!MediaErrors.isFileDamage(exception)) {
                throw exception;
            }
            segment.markUnreadable(exception);
        }
    }

    private synchronized Segment getOrAddMissingSegment(int id) {
        Segment segment = segmentsById.get(id);
        if (segment == null) {
            segment = recoverSegment(id);
            segment.markMissing();
        }
        return segment;
    }

    private Segment recoverSegment(int id) {
        ids.recoverId(id);
        return addSegment(id, MemorySegment.NULL, /* bindsRecords= */ false);
    }

    private Segment addSegment(int id, MemorySegment buffer, boolean bindsRecords) {
        var segment = new Segment(id, getFileName(id), disk, scheduler, buffer, bindsRecords);
        addSegment(segment);
        return segment;
    }

    private synchronized void removeSegment(Segment segment) {
        segmentsById.set(segment.getId(), null);
        segmentsByAge.remove(segment);
    }

    /** Renames a retired segment's file for a new ID and returns that, or {@code oldId} if the file is unchanged. */
    private int changeFileId(int oldId) {
        int newId = allocateId();
        try {
            disk.renameFile(getFileName(oldId), getFileName(newId));
        } catch (IOException _) {
            // The file is lost or the disk is full. The deletion that follows reports any other failure.
            releaseId(newId);
            return oldId;
        }
        releaseId(oldId);
        return newId;
    }

    synchronized int allocateId() {
        return ids.allocateId();
    }

    private synchronized void releaseId(int id) {
        ids.releaseId(id);
    }

    static String getFileName(int id) {
        return String.format(Locale.ROOT, "%0" + ID_DIGIT_COUNT + "d%s", id, FILE_SUFFIX);
    }
}
