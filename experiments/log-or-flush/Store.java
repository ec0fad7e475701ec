import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.stream.Stream;

/** What both designs share: the log's commits, the index, and a cleaner that sorts records and merges imports. */
abstract class Store {
    /** The share of a 512-byte log sector that holds records. */
    private static final double SECTOR_PAYLOAD_FRACTION = 496.0 / 512;

    private static final int MAX_SOURCE_COUNT = 8;
    private static final int MAX_COMMIT_BYTES = 256 << 10;

    /** The index, by key. The two locations are equal once an import is merged. */
    final long[] contentLocations = new long[Settings.KEY_COUNT], attributeLocations = new long[Settings.KEY_COUNT];

    final PageCacheModel pageCache = new PageCacheModel();
    final SequencedSet<Segment> sealedSegments = new LinkedHashSet<>();
    final Path directory;

    long writeCount;
    long diskBytes;

    /** The size of the live documents with their imports merged. */
    long mergedLiveBytes;

    /** The log before this write count has a gap. */
    long retainedFromTime;

    private final Segment[] segmentsById = new Segment[1 << 19];
    private final short[] mergedLengths = new short[Settings.KEY_COUNT];
    private final ByteBuffer logBuffer = allocateBuffer(), outputBuffer = allocateBuffer();
    private final List<ByteBuffer> sourceBuffers =
            Stream.generate(Store::allocateBuffer).limit(MAX_SOURCE_COUNT).toList();
    private long[] moves = new long[1 << 20];
    private int lastSegmentId;
    private int commitOffset;
    private Segment logSegment;

    Store(Path directory) {
        this.directory = directory;
        logSegment = createSegment(true, logBuffer);
    }

    /** Takes a full log segment, which is still in its buffer. */
    abstract void sealLogSegment(Segment segment) throws IOException;

    /** Returns whether the index's journal records the changes that refer to the log. */
    abstract boolean isLogIndexed();

    abstract boolean isCleanable(Segment segment);

    void putDocument(int key, int version, int bodyBytes) throws IOException {
        setLocation(contentLocations, key, appendRecord(Records.PUT_HEAD_BYTES + bodyBytes, key, version, 0));
        int mergedLength = Records.PUT_HEAD_BYTES + bodyBytes + Records.ATTRIBUTE_BYTES;
        mergedLiveBytes += mergedLength - mergedLengths[key];
        mergedLengths[key] = (short) mergedLength;
        if (++writeCount % Settings.WRITES_PER_COMMIT == 0) {
            commitLog();
        }
    }

    void importDocument(int key, int importCount) {
        setLocation(attributeLocations, key, appendRecord(Records.IMPORT_BYTES, key, 0, importCount));
    }

    Segment getSegment(long location) {
        return segmentsById[Records.getSegmentId(location)];
    }

    void writeSegment(Segment segment, Counter counter) throws IOException {
        segment.writeFile();
        segment.sealTime = writeCount;
        counter.count += segment.fileBytes;
        diskBytes += segment.fileBytes;
        sealedSegments.add(segment);
        pageCache.setCapacityBytes(mergedLiveBytes * Settings.SPACE_PERCENT / 100 / 6);
        if (Settings.CACHES_LOG_WRITES || !segment.isLog) {
            pageCache.accessRange(segment, 0, segment.fileBytes);
        }
    }

    /** Copies the live records of {@code sources} into one new segment in scan order, and deletes the sources. */
    void rewriteSegments(List<Segment> sources, Counter counter) throws IOException {
        int moveCount = 0;
        for (int index = 0; index < sources.size(); index++) {
            Segment source = sources.get(index);
            if (source.isWritten()) {
                source.buffer = source.readBytes(0, source.fileBytes, sourceBuffers.get(index));
                Counter.CLEANER_READ_BYTES.count += source.fileBytes;
            }
            moveCount = collectLiveKeys(source, moveCount);
        }
        Arrays.sort(moves, 0, moveCount);
        Segment output = createSegment(false, outputBuffer);
        for (int index = 0; index < moveCount; index++) {
            if (index == 0 || moves[index] != moves[index - 1]) {
                moveDocument((int) moves[index], output);
            }
        }
        writeSegment(output, counter);
        for (Segment source : sources) {
            removeSegment(source);
        }
    }

    private int collectLiveKeys(Segment source, int firstIndex) {
        int moveCount = firstIndex;
        int endOffset = source.isWritten() ? source.fileBytes : source.buffer.position();
        for (int offset = 0, length; offset < endOffset; offset += length) {
            length = source.buffer.getInt(offset + Records.LENGTH);
            int key = source.buffer.getInt(offset + Records.KEY);
            long location = Records.encodeLocation(source.id, offset, length);
            if (key >= 0 && (contentLocations[key] == location || attributeLocations[key] == location)) {
                moves = moveCount < moves.length ? moves : Arrays.copyOf(moves, 2 * moveCount);
                moves[moveCount++] = (long) Workload.getScanRank(key) << 32 | key;
            }
        }
        return moveCount;
    }

    /** Merges an import only if both records are in the sources, so it needs no further read. */
    private void moveDocument(int key, Segment output) {
        long content = contentLocations[key], attributes = attributeLocations[key];
        boolean movesContent = isSource(content), movesAttributes = isSource(attributes);
        int offset = output.buffer.position();
        long first = movesContent ? content : attributes;
        Records.appendCopy(output.buffer, getSegment(first).buffer, Records.getOffset(first));
        if (movesContent && movesAttributes && content != attributes) {
            Records.mergeImport(output.buffer, offset, getSegment(attributes).buffer, Records.getOffset(attributes));
        }
        long location = Records.encodeLocation(output.id, offset, output.buffer.position() - offset);
        if (movesContent) {
            setLocation(contentLocations, key, location);
        }
        if (movesAttributes) {
            setLocation(attributeLocations, key, location);
        }
        Counter.INDEX_CHANGES.count++;
    }

    private boolean isSource(long location) {
        return location != 0 && getSegment(location).buffer != null;
    }

    private void removeSegment(Segment segment) throws IOException {
        if (segment.liveBytes != 0) {
            throw new IllegalStateException("a cleaned segment has live_bytes=" + segment.liveBytes);
        }
        segmentsById[segment.id] = null;
        if (sealedSegments.remove(segment)) {
            retainedFromTime = segment.isLog ? Math.max(retainedFromTime, segment.sealTime) : retainedFromTime;
            diskBytes -= segment.fileBytes;
            pageCache.removeSegment(segment);
            segment.deleteFile();
        }
    }

    private long appendRecord(int length, int key, int version, int importCount) {
        long location = Records.encodeLocation(logSegment.id, logBuffer.position(), length);
        Records.appendRecord(logBuffer, length, key, version, importCount);
        Counter.INDEX_CHANGES.count += isLogIndexed() ? 1 : 0;
        return location;
    }

    /** Adds a record with the key -1 for the commit's padding and its sector headers. */
    private void commitLog() throws IOException {
        int payloadBytes = logBuffer.position() - commitOffset + Records.FIXED_BYTES;
        int unitCount = (int) Math.ceil(payloadBytes / SECTOR_PAYLOAD_FRACTION / Settings.COMMIT_UNIT_BYTES);
        int paddingBytes = unitCount * Settings.COMMIT_UNIT_BYTES - payloadBytes + Records.FIXED_BYTES;
        Records.appendRecord(logBuffer, paddingBytes, -1, 0, 0);
        if (logBuffer.position() > Settings.SEGMENT_BYTES - MAX_COMMIT_BYTES) {
            sealLogSegment(logSegment);
            cleanSegments();
            logSegment = createSegment(true, logBuffer);
        }
        commitOffset = logBuffer.position();
    }

    /** Selects by benefit per cost, as Twinsite's {@code CompactionPlanner} does. */
    private void cleanSegments() throws IOException {
        while (diskBytes + Settings.SEGMENT_BYTES > mergedLiveBytes * Settings.SPACE_PERCENT / 100
                && writeCount > Settings.KEY_COUNT) {
            var sources = new ArrayList<Segment>();
            long liveBytes = 0;
            for (Segment candidate : sealedSegments.stream()
                    .filter(this::isCleanable)
                    .sorted(Comparator.comparingDouble(this::getBenefitPerCost).reversed())
                    .limit(MAX_SOURCE_COUNT)
                    .toList()) {
                liveBytes += candidate.liveBytes;
                if (liveBytes > Settings.SEGMENT_BYTES) {
                    break;
                }
                sources.add(candidate);
            }
            rewriteSegments(sources, Counter.CLEANER_WRITTEN_BYTES);
        }
    }

    private double getBenefitPerCost(Segment segment) {
        return (double) (segment.fileBytes - segment.liveBytes)
                * (writeCount - segment.sealTime + 1)
                / (segment.liveBytes + 1);
    }

    private void setLocation(long[] locations, int key, long location) {
        long other = (locations == contentLocations ? attributeLocations : contentLocations)[key];
        if (locations[key] != 0 && locations[key] != other) {
            getSegment(locations[key]).liveBytes -= Records.getLength(locations[key]);
        }
        if (location != other) {
            getSegment(location).liveBytes += Records.getLength(location);
        }
        locations[key] = location;
    }

    private Segment createSegment(boolean isLog, ByteBuffer buffer) {
        return segmentsById[++lastSegmentId] = new Segment(directory, lastSegmentId, isLog, buffer);
    }

    private static ByteBuffer allocateBuffer() {
        return ByteBuffer.allocateDirect(Settings.SEGMENT_BYTES);
    }
}
