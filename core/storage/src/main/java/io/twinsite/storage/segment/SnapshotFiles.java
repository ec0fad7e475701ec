package io.twinsite.storage.segment;

import io.twinsite.storage.FreeSpace;
import io.twinsite.storage.StorageException;
import io.twinsite.storage.disk.DirectIo;
import io.twinsite.storage.disk.Disk;
import io.twinsite.storage.disk.DiskClass;
import io.twinsite.storage.disk.DiskScheduler;
import io.twinsite.storage.disk.DiskWork;
import io.twinsite.storage.segment.StagedSegments.Extent;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The files in which received snapshots wait until they are complete. One thread performs their I/O, in call order.
 *
 * <p>A file is a sequence of frames: a format version, a length, a CRC32C and a chunk. An empty chunk ends it. A frame of the
 * second version names an extent of the file's {@link StagedSegments} instead of a chunk.
 */
public final class SnapshotFiles {
    private static final byte CHUNK_VERSION = 1;
    private static final byte EXTENT_VERSION = 2;
    private static final int HEADER_BYTES = 1 + 2 * Integer.BYTES;
    private static final String COMPLETE_SUFFIX = ".snapshot";
    private static final String PARTIAL_SUFFIX = ".snapshot-partial";
    private static final int READ_BATCH_BYTES = 2 << 20;
    private static final int READ_BUFFER_BYTES = 128 << 10;

    /** Frequent syncs avoid one large write, which would delay the write-ahead log. */
    private static final int SYNC_INTERVAL_BYTES = 1 << 20;

    /** A snapshot gets segments once it has this fraction of one's size, so that small ones add no files. */
    private static final int MIN_SEGMENT_DIVISOR = 32;

    /** Partitions differ in size, and have grown during the absence. */
    private static final double SIZE_ESTIMATE_FACTOR = 1.25;

    private static final int MAX_QUEUED_BYTES = 32 << 20;

    /** Charged per queued chunk, so that {@link #MAX_QUEUED_BYTES} also bounds the executor's queue. */
    private static final int TASK_OVERHEAD_BYTES = 16 << 10;

    /** The partition lacks a replica meanwhile. */
    private static final DiskWork WORK = DiskWork.ofUrgent(DiskClass.SNAPSHOT);

    private final SegmentDisk disk;
    private final DiskScheduler scheduler;
    private final FileDeleter fileDeleter;
    private final Executor executor;
    private final @Nullable SegmentTable segments;
    private final int segmentBytes;
    private final Map<String, SnapshotFile> recoveredFilesByName = new ConcurrentHashMap<>();
    private final Set<Integer> oversizedPartitions = ConcurrentHashMap.newKeySet();
    private final AtomicLong queuedBytes = new AtomicLong();
    private volatile FreeSpace freeSpace = FreeSpace.UNLIMITED;

    /** The value of {@link #totalBytes} when {@link #freeSpace} was set. */
    private volatile long measuredTotalBytes;

    /** Only the executor's thread changes it. */
    private final AtomicLong totalBytes = new AtomicLong();

    // Only the executor's thread uses it.
    private @Nullable ByteBuffer readBuffer;

    /** A chunk, or else records that are in a segment. The last frame of a file is an empty chunk. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Frame(byte[] chunk, @Nullable StoredRecords records) {
        public int getSizeBytes() {
            return records == null ? chunk.length : records.bytes().length;
        }
    }

    /** For an engine without segments. */
    public SnapshotFiles(SegmentDisk disk, DiskScheduler scheduler, Executor executor) {
        this(disk, scheduler, executor, null, 0);
    }

    /** Deletes the partial files on {@code disk}. {@code executor} must have one thread. */
    public SnapshotFiles(
            SegmentDisk disk,
            DiskScheduler scheduler,
            Executor executor,
            @Nullable SegmentTable segments,
            int segmentBytes) {
        this.segments = segments;
        this.segmentBytes = segmentBytes;
        this.disk = disk;
        this.scheduler = scheduler;
        this.fileDeleter = new FileDeleter(disk, scheduler);
        this.executor = executor;
        try {
            List<String> names = disk.listFiles();
            for (String name : names) {
                if (name.endsWith(PARTIAL_SUFFIX)) {
                    disk.deleteFile(name);
                } else if (name.matches("[0-9]{1,9}" + Pattern.quote(COMPLETE_SUFFIX))) {
                    recoveredFilesByName.put(
                            name, new SnapshotFile(Integer.parseInt(name.replace(COMPLETE_SUFFIX, ""))));
                }
            }
            for (String name : names) {
                recoverMarker(name);
            }
            // After a process crash, the listing includes changes that are not durable yet.
            disk.syncDirectory();
        } catch (IOException exception) {
            throw new StorageException("cannot open staged snapshots: directory=" + disk.describeFile(""), exception);
        }
    }

    public void setFreeSpace(FreeSpace newFreeSpace) {
        measuredTotalBytes = totalBytes.get();
        freeSpace = newFreeSpace;
    }

    /** Returns whether the disk is full, or the last file of {@code partition} did not fit. */
    public boolean lacksSpace(int partition) {
        return freeSpace.isScarce() || oversizedPartitions.contains(partition);
    }

    /** Returns whether all files together may take {@code liveFraction} of the size of the node's documents. */
    public boolean hasSpaceForShare(double liveFraction) {
        long liveBytes = segments == null ? 0 : segments.getLiveBytes();
        double expectedBytes = liveFraction * (double) liveBytes * SIZE_ESTIMATE_FACTOR;
        return fitsInSpace(expectedBytes);
    }

    public boolean isQueueFull() {
        return queuedBytes.get() >= MAX_QUEUED_BYTES;
    }

    /** The partition's previous file must have been deleted. */
    public SnapshotFile createFile(int partition) {
        oversizedPartitions.remove(partition);
        return new SnapshotFile(partition);
    }

    /** Returns, once, the complete file that an earlier run left for {@code partition}, or null. */
    public @Nullable SnapshotFile takeRecoveredFile(int partition) {
        return recoveredFilesByName.remove(partition + COMPLETE_SUFFIX);
    }

    /** The install and the collection of the replaced state need twice the space of the files. */
    private boolean fitsInSpace(double stagedBytes) {
        return stagedBytes
                <= ((double) freeSpace.usableBytes() - Math.max(0, stagedBytes - (double) measuredTotalBytes)) / 2;
    }

    // The segments of a partial file are garbage.
    private void recoverMarker(String name) throws IOException {
        int partition = StagedSegments.parseMarkerPartition(name);
        SnapshotFile file = recoveredFilesByName.get(partition + COMPLETE_SUFFIX);
        if (file != null) {
            Objects.requireNonNull(file.stagedSegments).recoverSegment(name);
        } else if (partition >= 0) {
            disk.deleteFile(name);
        }
    }

    private <T> Future<T> submitTask(Callable<T> task) {
        var result = new CompletableFuture<T>();
        executor.execute(() -> {
            try {
                result.complete(task.call());
            } catch (Exception exception) {
                result.completeExceptionally(exception);
            }
        });
        return result;
    }

    private static int computeChecksum(byte version, byte[] chunk) {
        var checksum = new CRC32C();
        checksum.update(version);
        checksum.update(chunk);
        return (int) checksum.getValue();
    }

    @FunctionalInterface
    private interface Write {
        void run() throws IOException;
    }

    /** The snapshot of one partition. */
    public final class SnapshotFile {
        private final int partition;
        private final String partialName;
        private final String completeName;
        private final @Nullable StagedSegments stagedSegments;

        // Only the executor's thread uses these.
        private long writtenBytes;
        private long recordBytes;
        private long syncedBytes;
        private long readPosition;

        /** The bytes from {@link #readPosition} on that the last read has already fetched. */
        private ByteBuffer unreadBytes = ByteBuffer.allocate(0);

        private @Nullable IOException writeFailure;

        private SnapshotFile(int partition) {
            this.partition = partition;
            partialName = partition + PARTIAL_SUFFIX;
            completeName = partition + COMPLETE_SUFFIX;
            stagedSegments = segments == null ? null : new StagedSegments(segments, disk, partition, segmentBytes);
        }

        /** Returns whether a snapshot that has {@code receivedBytes} so far should use {@link #appendRecords}. */
        public boolean takesRecords(long receivedBytes) {
            return stagedSegments != null && receivedBytes >= segmentBytes / MIN_SEGMENT_DIVISOR;
        }

        /** Appends concatenated records to a segment. */
        public void appendRecords(ByteBuffer records) {
            enqueueWrite(records.remaining(), () -> writeRecords(records));
        }

        /** Appends a chunk that is not empty. {@link #readFrames} reports a failure. */
        public void appendChunk(byte[] chunk) {
            enqueueWrite(chunk.length, () -> writeFrame(CHUNK_VERSION, chunk));
        }

        /** Makes the file durable before the first read returns. A restart then recovers it. */
        public void completeFile() {
            enqueueWrite(0, this::writeEnd);
        }

        /** Reads the next frames of a complete file. */
        public Future<List<Frame>> readFrames() {
            return submitTask(this::readBatch);
        }

        /** Deletes the file durably. */
        public Future<?> deleteFile() {
            return submitTask(() -> {
                // A complete file must not be truncated under its own name.
                if (disk.listFiles().contains(completeName)) {
                    disk.renameFile(completeName, partialName);
                    disk.syncDirectory();
                }
                fileDeleter.deleteFile(partialName, /* urgency= */ writtenBytes > SYNC_INTERVAL_BYTES ? 0 : 1);
                if (stagedSegments != null) {
                    stagedSegments.releaseSegments();
                }
                totalBytes.addAndGet(-writtenBytes - recordBytes);
                return null;
            });
        }

        private void enqueueWrite(int byteCount, Write write) {
            long chargedBytes = (long) byteCount + TASK_OVERHEAD_BYTES;
            queuedBytes.addAndGet(chargedBytes);
            executor.execute(() -> {
                try {
                    if (writeFailure == null) {
                        requireSpace();
                        write.run();
                    }
                } catch (IOException exception) {
                    writeFailure = exception;
                }
                queuedBytes.addAndGet(-chargedBytes);
            });
        }

        private void requireSpace() throws IOException {
            long stagedBytes = totalBytes.get();
            if (!fitsInSpace((double) stagedBytes)) {
                oversizedPartitions.add(partition);
                throw new IOException("too little space to install the snapshots: stagedBytes=%d, usableBytes=%d"
                        .formatted(stagedBytes, freeSpace.usableBytes()));
            }
        }

        private void writeRecords(ByteBuffer records) throws IOException {
            Extent extent = Objects.requireNonNull(stagedSegments).appendRecords(records, SYNC_INTERVAL_BYTES, WORK);
            recordBytes += extent.byteCount();
            totalBytes.addAndGet(extent.byteCount());
            var payload = ByteBuffer.allocate(3 * Integer.BYTES);
            payload.putInt(extent.segmentId()).putInt(extent.offset()).putInt(extent.byteCount());
            writeFrame(EXTENT_VERSION, payload.array());
        }

        private void writeEnd() throws IOException {
            if (stagedSegments != null) {
                stagedSegments.completeSegments();
            }
            writeFrame(CHUNK_VERSION, new byte[0]);
            disk.renameFile(partialName, completeName);
            disk.syncDirectory();
        }

        private void writeFrame(byte version, byte[] payload) throws IOException {
            var frame = ByteBuffer.allocate(HEADER_BYTES + payload.length);
            frame.put(version)
                    .putInt(payload.length)
                    .putInt(computeChecksum(version, payload))
                    .put(payload);
            try (var file = disk.openSegmentFile(partialName)) {
                long startNanos = scheduler.getClock().getNanos();
                file.writeBytes(writtenBytes, frame.flip());
                writtenBytes += frame.capacity();
                totalBytes.addAndGet(frame.capacity());
                if (payload.length == 0 || writtenBytes - syncedBytes >= SYNC_INTERVAL_BYTES) {
                    file.syncData();
                    syncedBytes = writtenBytes;
                }
                scheduler.finishStep(WORK, startNanos, frame.capacity());
            }
        }

        private List<Frame> readBatch() throws IOException {
            if (writeFailure != null) {
                throw writeFailure;
            }
            long fileBytes;
            try (var file = disk.openSegmentFile(completeName)) {
                fileBytes = file.getSizeBytes();
            }
            var frames = new ArrayList<Frame>();
            long batchBytes = 0;
            do {
                frames.add(readFrame(fileBytes));
                batchBytes += frames.getLast().getSizeBytes();
            } while (frames.getLast().getSizeBytes() > 0 && batchBytes < READ_BATCH_BYTES);
            return frames;
        }

        private Frame readFrame(long fileBytes) throws IOException {
            var header = ByteBuffer.wrap(readBytes(HEADER_BYTES));
            byte version = header.get();
            boolean isSupported = version == CHUNK_VERSION || (version == EXTENT_VERSION && stagedSegments != null);
            int length = header.getInt();
            byte[] chunk = isSupported && length >= 0 && length <= fileBytes - readPosition ? readBytes(length) : null;
            if (chunk == null || computeChecksum(version, chunk) != header.getInt()) {
                throw new IOException("the snapshot is damaged: file=%s, position=%d"
                        .formatted(disk.describeFile(completeName), readPosition));
            }
            if (version == CHUNK_VERSION) {
                return new Frame(chunk, null);
            }
            var payload = ByteBuffer.wrap(chunk);
            var extent = new Extent(payload.getInt(), payload.getInt(), payload.getInt());
            return new Frame(chunk, Objects.requireNonNull(stagedSegments).readRecords(extent));
        }

        private byte[] readBytes(int length) throws IOException {
            byte[] bytes = new byte[length];
            for (int offset = 0; offset < length; ) {
                if (!unreadBytes.hasRemaining()) {
                    fetchBytes(length - offset);
                }
                int byteCount = Math.min(length - offset, unreadBytes.remaining());
                unreadBytes.get(bytes, offset, byteCount);
                offset += byteCount;
                readPosition += byteCount;
            }
            return bytes;
        }

        /** Reads whole blocks, so {@link #readPosition} is at the start of one unless the file has ended. */
        private void fetchBytes(int minBytes) throws IOException {
            ByteBuffer buffer = readBuffer == null ? DirectIo.allocateBuffer(READ_BUFFER_BYTES) : readBuffer;
            readBuffer = buffer;
            buffer.clear()
                    .limit(Math.min(READ_BUFFER_BYTES, Math.ceilDiv(minBytes, Disk.BLOCK_BYTES) * Disk.BLOCK_BYTES));
            if (readPosition % Disk.BLOCK_BYTES == 0) {
                long startNanos = scheduler.getClock().getNanos();
                disk.readUncached(completeName, readPosition, buffer);
                scheduler.finishStep(WORK, startNanos, buffer.position());
            }
            if (buffer.position() == 0) {
                throw new EOFException("the snapshot is truncated: file=" + disk.describeFile(completeName));
            }
            unreadBytes =
                    ByteBuffer.allocate(buffer.position()).put(buffer.flip()).flip();
        }
    }
}
