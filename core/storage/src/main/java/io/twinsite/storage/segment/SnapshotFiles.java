package io.twinsite.storage.segment;

import io.twinsite.storage.FreeSpace;
import io.twinsite.storage.StorageException;
import io.twinsite.storage.disk.DirectIo;
import io.twinsite.storage.disk.Disk;
import io.twinsite.storage.disk.DiskClass;
import io.twinsite.storage.disk.DiskScheduler;
import io.twinsite.storage.disk.DiskWork;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The files in which received snapshots wait until they are complete. One thread performs their I/O, in call order.
 *
 * <p>A file is a sequence of frames: a format version, a length, a CRC32C and a chunk. An empty chunk ends it.
 */
public final class SnapshotFiles {
    private static final byte FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 1 + 2 * Integer.BYTES;
    private static final String COMPLETE_SUFFIX = ".snapshot";
    private static final String PARTIAL_SUFFIX = ".snapshot-partial";
    private static final int READ_BATCH_BYTES = 512 << 10;
    private static final int READ_BUFFER_BYTES = 128 << 10;

    /** Frequent syncs avoid one large write, which would delay the write-ahead log. */
    private static final int SYNC_INTERVAL_BYTES = 1 << 20;

    private static final int MAX_QUEUED_BYTES = 32 << 20;

    /** Charged per queued chunk, so that {@link #MAX_QUEUED_BYTES} also bounds the executor's queue. */
    private static final int TASK_OVERHEAD_BYTES = 16 << 10;

    /** The partition lacks a replica meanwhile, and its leader limits the rate. */
    private static final DiskWork WORK = DiskWork.ofUrgent(DiskClass.SNAPSHOT);

    private final SegmentDisk disk;
    private final DiskScheduler scheduler;
    private final FileDeleter fileDeleter;
    private final Executor executor;
    private final Set<String> recoveredNames = ConcurrentHashMap.newKeySet();
    private final Set<Integer> oversizedPartitions = ConcurrentHashMap.newKeySet();
    private final AtomicLong queuedBytes = new AtomicLong();
    private volatile FreeSpace freeSpace = FreeSpace.UNLIMITED;

    /** The value of {@link #totalBytes} when {@link #freeSpace} was set. */
    private volatile long measuredTotalBytes;

    /** Only the executor's thread changes it. */
    private final AtomicLong totalBytes = new AtomicLong();

    // Only the executor's thread uses it.
    private @Nullable ByteBuffer readBuffer;

    /** Deletes the partial files on {@code disk}. {@code executor} must have one thread. */
    public SnapshotFiles(SegmentDisk disk, DiskScheduler scheduler, Executor executor) {
        this.disk = disk;
        this.scheduler = scheduler;
        this.fileDeleter = new FileDeleter(disk, scheduler);
        this.executor = executor;
        try {
            for (String name : disk.listFiles()) {
                if (name.endsWith(PARTIAL_SUFFIX)) {
                    disk.deleteFile(name);
                } else if (name.endsWith(COMPLETE_SUFFIX)) {
                    recoveredNames.add(name);
                }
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
        return recoveredNames.remove(partition + COMPLETE_SUFFIX) ? new SnapshotFile(partition) : null;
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

    private static int computeChecksum(byte[] chunk) {
        var checksum = new CRC32C();
        checksum.update(FORMAT_VERSION);
        checksum.update(chunk);
        return (int) checksum.getValue();
    }

    /** The snapshot of one partition. */
    public final class SnapshotFile {
        private final int partition;
        private final String partialName;
        private final String completeName;

        // Only the executor's thread uses these.
        private long writtenBytes;
        private long syncedBytes;
        private long readPosition;
        private @Nullable IOException writeFailure;

        private SnapshotFile(int partition) {
            this.partition = partition;
            partialName = partition + PARTIAL_SUFFIX;
            completeName = partition + COMPLETE_SUFFIX;
        }

        /** Appends a chunk that is not empty. {@link #readChunks} reports a failure. */
        public void appendChunk(byte[] chunk) {
            long chargedBytes = (long) chunk.length + TASK_OVERHEAD_BYTES;
            queuedBytes.addAndGet(chargedBytes);
            executor.execute(() -> {
                writeFrame(chunk);
                queuedBytes.addAndGet(-chargedBytes);
            });
        }

        /** Makes the file durable before the first read returns. A restart then recovers it. */
        public void completeFile() {
            executor.execute(() -> writeFrame(new byte[0]));
        }

        /** Reads the next chunks of a complete file. The last one of the file is empty. */
        public Future<List<byte[]>> readChunks() {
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
                totalBytes.addAndGet(-writtenBytes);
                return null;
            });
        }

        private void writeFrame(byte[] chunk) {
            if (writeFailure != null) {
                return;
            }
            var frame = ByteBuffer.allocate(HEADER_BYTES + chunk.length);
            frame.put(FORMAT_VERSION)
                    .putInt(chunk.length)
                    .putInt(computeChecksum(chunk))
                    .put(chunk);
            try (var file = disk.openSegmentFile(partialName)) {
                long stagedBytes = totalBytes.get();
                long usableBytes = freeSpace.usableBytes() - Math.max(0, stagedBytes - measuredTotalBytes);
                if (stagedBytes > usableBytes / 2) {
                    oversizedPartitions.add(partition);
                    throw new IOException("too little space to install the snapshots: stagedBytes=%d, usableBytes=%d"
                            .formatted(stagedBytes, usableBytes));
                }
                long startNanos = scheduler.getClock().getNanos();
                file.writeBytes(writtenBytes, frame.flip());
                writtenBytes += frame.capacity();
                totalBytes.addAndGet(frame.capacity());
                if (chunk.length == 0 || writtenBytes - syncedBytes >= SYNC_INTERVAL_BYTES) {
                    file.syncData();
                    syncedBytes = writtenBytes;
                }
                scheduler.finishStep(WORK, startNanos, frame.capacity());
                if (chunk.length == 0) {
                    disk.renameFile(partialName, completeName);
                    disk.syncDirectory();
                }
            } catch (IOException exception) {
                writeFailure = exception;
            }
        }

        private List<byte[]> readBatch() throws IOException {
            if (writeFailure != null) {
                throw writeFailure;
            }
            long fileBytes;
            try (var file = disk.openSegmentFile(completeName)) {
                fileBytes = file.getSizeBytes();
            }
            var chunks = new ArrayList<byte[]>();
            long endPosition = readPosition + READ_BATCH_BYTES;
            do {
                chunks.add(readFrame(fileBytes));
            } while (chunks.getLast().length > 0 && readPosition < endPosition);
            return chunks;
        }

        private byte[] readFrame(long fileBytes) throws IOException {
            var header = ByteBuffer.wrap(readBytes(HEADER_BYTES));
            boolean isSupported = header.get() == FORMAT_VERSION;
            int length = header.getInt();
            byte[] chunk = isSupported && length >= 0 && length <= fileBytes - readPosition ? readBytes(length) : null;
            if (chunk == null || computeChecksum(chunk) != header.getInt()) {
                throw new IOException("the snapshot is damaged: file=%s, position=%d"
                        .formatted(disk.describeFile(completeName), readPosition));
            }
            return chunk;
        }

        private byte[] readBytes(int length) throws IOException {
            ByteBuffer buffer = readBuffer == null ? DirectIo.allocateBuffer(READ_BUFFER_BYTES) : readBuffer;
            readBuffer = buffer;
            byte[] bytes = new byte[length];
            for (int offset = 0; offset < length; ) {
                int skippedBytes = (int) (readPosition % Disk.BLOCK_BYTES);
                int byteCount = Math.min(length - offset, READ_BUFFER_BYTES - skippedBytes);
                buffer.clear().limit(Math.ceilDiv(skippedBytes + byteCount, Disk.BLOCK_BYTES) * Disk.BLOCK_BYTES);
                long startNanos = scheduler.getClock().getNanos();
                disk.readUncached(completeName, readPosition - skippedBytes, buffer);
                scheduler.finishStep(WORK, startNanos, buffer.position());
                if (buffer.position() < skippedBytes + byteCount) {
                    throw new EOFException("the snapshot is truncated: file=" + disk.describeFile(completeName));
                }
                buffer.get(skippedBytes, bytes, offset, byteCount);
                offset += byteCount;
                readPosition += byteCount;
            }
            return bytes;
        }
    }
}
