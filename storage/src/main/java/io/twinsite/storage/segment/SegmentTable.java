package io.twinsite.storage.segment;

import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.EngineClock;
import io.twinsite.storage.StorageException;
import io.twinsite.storage.segment.SpareFiles.SpareFile;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;

/** The segments of an engine by ID. The ID of a retired segment is reused, with its file or after its deletion. Thread-safe. */
public final class SegmentTable implements AutoCloseable {
    private static final String FILE_SUFFIX = ".segment";
    private static final int ID_DIGIT_COUNT = 6;

    private final SegmentDisk disk;
    private final EngineClock clock;
    private final AtomicReferenceArray<Segment> segmentsById = new AtomicReferenceArray<>(Location.MAX_SEGMENT_COUNT);
    private final SequencedSet<Segment> segmentsByAge = new LinkedHashSet<>();
    private final BitSet usedIds = new BitSet();
    private final SpareFiles spareFiles;
    private final int recoveredIdLimit;

    public SegmentTable(Path directory) {
        this(new SegmentDirectory(directory), EngineClock.SYSTEM);
    }

    /** Maps the existing files. They count as garbage until {@link #recoverLiveRecords} reports otherwise. */
    public SegmentTable(SegmentDisk disk, EngineClock clock) {
        this.disk = disk;
        this.clock = clock;
        this.spareFiles = new SpareFiles(disk, clock);
        try {
            for (String name : disk.listFiles()) {
                if (name.matches("[0-9]".repeat(ID_DIGIT_COUNT) + Pattern.quote(FILE_SUFFIX))) {
                    recoverFile(name);
                }
            }
        } catch (IOException exception) {
            throw new StorageException("cannot open segments: directory=" + disk.describeFile(""), exception);
        }
        recoveredIdLimit = usedIds.length();
    }

    public EngineClock getClock() {
        return clock;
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
        return addSegment(usedIds.nextClearBit(1), buffer);
    }

    /** Like {@link #createSegment}, for a segment that will become full. It overwrites a spare file if there is one. */
    public synchronized Segment recycleSegment(MemorySegment buffer) {
        SpareFile spare = spareFiles.takeLargestFile();
        return spare == null ? createSegment(buffer) : addSegment(spare.segmentId(), buffer);
    }

    /** Removes a segment that no index, durable or not, refers to. Its file becomes a spare. */
    public void retireSegment(Segment segment, long nowNanos) {
        segment.closeFile();
        synchronized (this) {
            removeSegment(segment);
            if (segment.isMissing()) {
                usedIds.clear(segment.getId());
                return;
            }
        }
        spareFiles.addFile(
                new SpareFile(segment.getId(), getFileName(segment.getId()), segment.getFileBytes(), nowNanos));
    }

    /** Removes an unsealed segment that no index has referred to, and deletes what was written of it. */
    public void discardSegment(Segment segment) {
        String name = getFileName(segment.getId());
        try {
            disk.deleteFile(name);
        } catch (NoSuchFileException _) {
            // The first write creates the file.
        } catch (IOException exception) {
            throw new StorageException("cannot delete segment: file=" + disk.describeFile(name), exception);
        }
        synchronized (this) {
            removeSegment(segment);
            usedIds.clear(segment.getId());
        }
    }

    /** Deletes a spare file that exceeds their limit or was retired by {@code cutoffNanos}; returns false if none does. */
    public boolean deleteSurplusFile(long cutoffNanos, boolean isUrgent) {
        SpareFile deleted = spareFiles.deleteSurplusFile(cutoffNanos, isUrgent);
        if (deleted != null) {
            synchronized (this) {
                usedIds.clear(deleted.segmentId());
            }
        }
        return deleted != null;
    }

    /** Returns the size of the segments and the spare files. */
    public long getDiskBytes() {
        return listSegments().stream().mapToLong(Segment::getFileBytes).sum() + spareFiles.getTotalBytes();
    }

    public void retainRecord(long location) {
        getSegment(location).addLiveBytes(Location.getRoundedBytes(location));
    }

    public void releaseRecord(long location) {
        getSegment(location).addLiveBytes(-Location.getRoundedBytes(location));
    }

    /** Retains the locations that {@code locationSource} reports. A missing or short file becomes a damaged segment. */
    public void recoverLiveRecords(Consumer<LongConsumer> locationSource) {
        // Summing locally keeps the recovery threads from contending for the segments' counters.
        long[] liveBytes = new long[recoveredIdLimit];
        int[] lastOffsets = new int[recoveredIdLimit];
        locationSource.accept(location -> {
            Segment segment = segmentsById.get(Location.getSegmentId(location));
            if (segment == null || segment.getFileBytes() == 0) {
                getOrAddMissingSegment(Location.getSegmentId(location))
                        .addLiveBytes(Location.getRoundedBytes(location));
                return;
            }
            int offset = Location.getOffset(location);
            if (offset >= segment.getFileBytes()) {
                segment.markDamaged();
            }
            liveBytes[segment.getId()] += Location.getRoundedBytes(location);
            lastOffsets[segment.getId()] = Math.max(lastOffsets[segment.getId()], offset);
        });
        for (Segment segment : listSegments()) {
            if (!segment.isMissing()) {
                segment.addLiveBytes(liveBytes[segment.getId()]);
                segment.raiseLastRecordOffset(lastOffsets[segment.getId()]);
            }
        }
    }

    @Override
    public void close() {
        listSegments().forEach(Segment::closeFile);
    }

    private void recoverFile(String name) throws IOException {
        boolean isEmpty;
        try (var file = disk.openSegmentFile(name)) {
            isEmpty = file.getSizeBytes() == 0;
        }
        if (isEmpty) {
            disk.deleteFile(name);
        } else {
            addSegment(Integer.parseInt(name.replace(FILE_SUFFIX, "")), MemorySegment.NULL)
                    .seal();
        }
    }

    private synchronized Segment getOrAddMissingSegment(int id) {
        Segment segment = segmentsById.get(id);
        if (segment == null) {
            segment = addSegment(id, MemorySegment.NULL);
            segment.markMissing();
        }
        return segment;
    }

    private Segment addSegment(int id, MemorySegment buffer) {
        var segment = new Segment(id, getFileName(id), disk, clock, buffer);
        segmentsById.set(id, segment);
        segmentsByAge.add(segment);
        usedIds.set(id);
        return segment;
    }

    private void removeSegment(Segment segment) {
        segmentsById.set(segment.getId(), null);
        segmentsByAge.remove(segment);
    }

    private static String getFileName(int id) {
        return String.format(Locale.ROOT, "%0" + ID_DIGIT_COUNT + "d%s", id, FILE_SUFFIX);
    }
}
