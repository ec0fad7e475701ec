package io.twinsite.storage.index;

import io.twinsite.storage.keyvalue.FrozenChanges;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Collects the index blocks of one shard's flush into one file, and sets the fraction of every partition that it
 * checkpoints. Idle partitions thus keep no old file alive, and the bytes per change do not depend on the size of the
 * index (journal/index-files.md). Confined to the shard's thread.
 */
public final class IndexFlusher implements AutoCloseable {
    /** A higher ratio writes fewer bytes, and makes recovery read and replay more. */
    static final int CHANGES_PER_CHECKPOINT_ENTRY = 2;

    /** Bounds the number of files if each flush has few changes. */
    private static final int MAX_FLUSHES_PER_CYCLE = 2048;

    // A file and a block each cost recovery a read, so each counts as a minimum number of changes: 2,048 and 128 at the
    // default flush size.
    private static final int FLUSH_BYTES_PER_FILE_CHANGE = 16 << 10;
    private static final int FLUSH_BYTES_PER_BLOCK_CHANGE = 256 << 10;
    private static final double GOLDEN_RATIO = 1.618033988749895;
    private static final long NO_FILE = -1;

    private final IndexFiles files;
    private final List<PartitionIndex> indexes;
    private final long flushBytes;
    private final IndexBuffer output = new IndexBuffer();

    private long dueChangeCount;
    private double checkpointFraction;
    private long fileNumber = NO_FILE;
    private long oldestFileNumber;

    /** {@code indexes} are the shard's, and are recovered. */
    public IndexFlusher(IndexFiles files, List<PartitionIndex> indexes, long flushBytes) {
        this.files = files;
        this.indexes = indexes;
        this.flushBytes = flushBytes;
        oldestFileNumber = findOldestFileNumber();
    }

    /** Returns whether recovery needs a damaged file or the rows of an earlier release. Flushes replace them. */
    public boolean isRewriteDue() {
        return oldestFileNumber <= files.getRewriteFileNumber();
    }

    /** Call it before the first partition is frozen. A rewrite needs space before it frees any. */
    public void beginFlush(boolean isSpaceScarce) {
        long entryCount = 0;
        long changeCount = 0;
        for (PartitionIndex index : indexes) {
            long partitionChangeCount = index.takeChangeCount();
            changeCount += chargeChanges(partitionChangeCount, FLUSH_BYTES_PER_BLOCK_CHANGE);
            entryCount += index.getEntryCount();
        }
        long changesPerCycle = (entryCount + 1) * CHANGES_PER_CHECKPOINT_ENTRY;
        if (changeCount > 0) {
            dueChangeCount += Math.max(
                    chargeChanges(changeCount, FLUSH_BYTES_PER_FILE_CHANGE), changesPerCycle / MAX_FLUSHES_PER_CYCLE);
        }
        dueChangeCount = Math.min(dueChangeCount, changesPerCycle);
        long maxChangeCount = Math.ceilDiv(flushBytes, ChangeCodec.MAX_BYTES) * CHANGES_PER_CHECKPOINT_ENTRY;
        long paidChangeCount =
                isRewriteDue() && !isSpaceScarce ? maxChangeCount : Math.min(dueChangeCount, maxChangeCount);
        dueChangeCount = Math.max(0, dueChangeCount - paidChangeCount);
        checkpointFraction = Math.min(1, (double) paidChangeCount / changesPerCycle);
    }

    /** Adds the file's write to {@code flush}, after the last partition is frozen. It is durable before the commit. */
    public void freezeChanges(List<FrozenChanges> flush, BooleanSupplier isUrgent) {
        if (fileNumber != NO_FILE) {
            long number = fileNumber;
            MemorySegment content = output.getContent();
            flush.add(new FrozenChanges(_ -> files.writeFile(number, content, isUrgent), () -> {}));
        }
        flush.add(new FrozenChanges(_ -> {}, this::completeFlush));
        fileNumber = NO_FILE;
        oldestFileNumber = findOldestFileNumber();
    }

    @Override
    public void close() {
        output.freeMemory();
    }

    IndexFiles getFiles() {
        return files;
    }

    IndexBuffer getOutput() {
        return output;
    }

    long getOrAssignFileNumber() {
        if (fileNumber == NO_FILE) {
            fileNumber = files.allocateFileNumber();
        }
        return fileNumber;
    }

    double getCheckpointFraction() {
        return checkpointFraction;
    }

    /** Returns the size from which a checkpoint is worth a block of its own. */
    long getMinCheckpointEntryCount() {
        return CHANGES_PER_CHECKPOINT_ENTRY * flushBytes / FLUSH_BYTES_PER_BLOCK_CHANGE;
    }

    /**
     * Returns how far, from 0 to 1, a partition starts toward its next checkpoint. It differs between partitions, which
     * spreads their checkpoints over the flushes, and between starts, so that frequent ones postpone none forever.
     */
    double getInitialPhase(int partition) {
        return (partition + files.getLastRecoveredFileNumber()) * GOLDEN_RATIO % 1;
    }

    private long chargeChanges(long changeCount, int flushBytesPerChange) {
        return changeCount == 0 ? 0 : Math.max(changeCount, flushBytes / flushBytesPerChange);
    }

    private void completeFlush() {
        output.clear();
        files.recordCommit();
    }

    private long findOldestFileNumber() {
        long oldestNumber = Long.MAX_VALUE;
        for (PartitionIndex index : indexes) {
            oldestNumber = Math.min(oldestNumber, index.getOldestFileNumber());
        }
        return oldestNumber;
    }
}
