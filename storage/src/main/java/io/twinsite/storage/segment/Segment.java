package io.twinsite.storage.segment;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.twinsite.files.Directories;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.StorageException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One file of records. A single thread fills and reads it in a buffer; once sealed, it is an immutable mapping. */
public final class Segment {
    // Syncing in steps keeps the disk's queue short for the write-ahead log's commits.
    private static final int URGENT_STEP_BYTES = 512 << 10;
    private static final int PACED_STEP_BYTES = 256 << 10;
    private static final int PAUSE_PER_STEP_TIME = 8;
    private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private static final byte[] NO_BYTES = {};
    private static final int PAGE_BYTES = NativeMemory.getPageBytes();

    private final int id;
    private final Path path;
    private final AtomicLong liveBytes = new AtomicLong();
    private final AtomicInteger lastRecordOffset = new AtomicInteger();
    private volatile MemorySegment data;
    private volatile @Nullable Mapping mapping;
    private volatile long fileBytes;
    private int appendOffset;

    // A racy hint: a lost update only delays a refresh.
    private boolean wasResidencyQueried;

    private record Mapping(FileChannel channel, Arena arena, MemorySegment pageFlags) {}

    Segment(int id, Path path, MemorySegment buffer) {
        this.id = id;
        this.path = path;
        this.data = buffer;
    }

    public int getId() {
        return id;
    }

    public long getFileBytes() {
        return fileBytes;
    }

    /** Returns the rounded size of the records that an index refers to. */
    public long getLiveBytes() {
        return liveBytes.get();
    }

    void addLiveBytes(long delta) {
        liveBytes.addAndGet(delta);
    }

    /** Returns the offset of the last record that may be live. A crash may have torn the file after that record. */
    public int getLastRecordOffset() {
        return lastRecordOffset.get();
    }

    void raiseLastRecordOffset(int offset) {
        lastRecordOffset.accumulateAndGet(offset, Math::max);
    }

    public int getAppendOffset() {
        return appendOffset;
    }

    public boolean isSealed() {
        return mapping != null;
    }

    MemorySegment getData() {
        return data;
    }

    /** Copies {@code record} into the buffer and returns its location. */
    public long appendRecord(MemorySegment record) {
        return appendRecord(record, NO_BYTES);
    }

    long appendRecord(MemorySegment head, byte[] body) {
        int offset = appendOffset;
        int recordBytes = (int) head.byteSize() + body.length;
        MemorySegment.copy(head, 0, data, offset, head.byteSize());
        MemorySegment.copy(body, 0, data, JAVA_BYTE, offset + head.byteSize(), body.length);
        appendOffset += recordBytes;
        lastRecordOffset.setRelease(offset);
        return Location.encodeLocation(id, offset, recordBytes);
    }

    /** Makes the buffer durable up to {@code endOffset}. Leaves the disk mostly idle unless {@code isUrgent}. */
    public void writeThrough(int endOffset, BooleanSupplier isUrgent) {
        try (var channel = FileChannel.open(path, CREATE, WRITE)) {
            if (fileBytes == 0) {
                Directories.syncDirectory(path.resolveSibling("."));
            }
            long position = fileBytes;
            while (position < endOffset) {
                boolean isPaced = !isUrgent.getAsBoolean();
                long startNanos = System.nanoTime();
                long stepBytes = Math.min(isPaced ? PACED_STEP_BYTES : URGENT_STEP_BYTES, endOffset - position);
                position += channel.write(data.asSlice(position, stepBytes).asByteBuffer(), position);
                channel.force(false);
                if (isPaced && position < endOffset) {
                    LockSupport.parkNanos(
                            Math.min(MAX_PAUSE_NANOS, (System.nanoTime() - startNanos) * PAUSE_PER_STEP_TIME));
                }
            }
            fileBytes = position;
        } catch (IOException exception) {
            throw createFailure("write", exception);
        }
    }

    /** Serves all later reads from the file, which must be completely written. */
    public void seal() {
        try {
            var channel = FileChannel.open(path, READ, WRITE);
            if (appendOffset > 0) {
                // A recycled file may be longer than its new records.
                channel.truncate(appendOffset);
            }
            var arena = Arena.ofShared();
            fileBytes = channel.size();
            MemorySegment mapped = channel.map(FileChannel.MapMode.READ_ONLY, 0, fileBytes, arena);
            MemorySegment pageFlags = Arena.ofAuto().allocate(Location.MAX_SEGMENT_BYTES / PAGE_BYTES);
            NativeMemory.adviseRandomAccess(mapped);
            NativeMemory.readResidency(mapped, pageFlags);
            data = mapped;
            mapping = new Mapping(channel, arena, pageFlags);
        } catch (IOException exception) {
            throw createFailure("map", exception);
        }
    }

    /** Returns whether the record was in memory at the last refresh or has been loaded since. Makes no system call. */
    public boolean isResident(long location) {
        Mapping current = mapping;
        if (current == null) {
            return true;
        }
        if (!wasResidencyQueried) {
            wasResidencyQueried = true;
        }
        long endOffset = getEndOffset(location);
        for (long page = Location.getOffset(location) / PAGE_BYTES; page * PAGE_BYTES < endOffset; page++) {
            if ((current.pageFlags().get(JAVA_BYTE, page) & 1) == 0) {
                return false;
            }
        }
        return true;
    }

    /** Asks the kernel which pages are cached, if {@link #isResident} was called since; returns whether it asked. */
    public boolean refreshResidency() {
        Mapping current = mapping;
        if (current == null || !wasResidencyQueried) {
            return false;
        }
        wasResidencyQueried = false;
        NativeMemory.readResidency(data, current.pageFlags());
        return true;
    }

    void loadRecord(long location, ByteBuffer scratch) throws IOException {
        loadRange(Location.getOffset(location), getEndOffset(location), scratch);
    }

    /** Brings up to {@code byteCount} bytes of the file into the page cache with sequential reads. */
    public void loadPrefix(long byteCount, ByteBuffer scratch) {
        try {
            if (!data.isLoaded()) {
                loadRange(0, Math.min(byteCount, fileBytes), scratch);
            }
        } catch (IOException exception) {
            throw createFailure("read", exception);
        }
    }

    CorruptionException createCorruptionException(int offset) {
        return new CorruptionException("document record is damaged: file=%s, offset=%d".formatted(path, offset));
    }

    void closeFile() {
        Mapping current = mapping;
        try {
            if (current != null) {
                current.arena().close();
                current.channel().close();
            }
        } catch (IOException exception) {
            throw createFailure("close", exception);
        }
    }

    // Reads instead of touching the mapping: a thread that waits in a page fault would delay every JVM safepoint.
    private void loadRange(long fromOffset, long toOffset, ByteBuffer scratch) throws IOException {
        Mapping current = mapping;
        if (current != null) {
            for (long offset = fromOffset; offset < toOffset; offset += scratch.capacity()) {
                current.channel()
                        .read(scratch.clear().limit((int) Math.min(scratch.capacity(), toOffset - offset)), offset);
            }
            for (long page = fromOffset / PAGE_BYTES; page * PAGE_BYTES < toOffset; page++) {
                current.pageFlags().set(JAVA_BYTE, page, (byte) 1);
            }
        }
    }

    private long getEndOffset(long location) {
        return Math.min(fileBytes, Location.getOffset(location) + Location.getRoundedBytes(location));
    }

    private StorageException createFailure(String operation, IOException cause) {
        return new StorageException("cannot %s segment: file=%s".formatted(operation, path), cause);
    }
}
