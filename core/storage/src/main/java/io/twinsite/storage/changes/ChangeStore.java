package io.twinsite.storage.changes;

import static java.util.Objects.requireNonNull;

import io.twinsite.model.ByteReader;
import io.twinsite.storage.ChangeLog;
import io.twinsite.storage.ReadScope;
import io.twinsite.storage.keyvalue.FrozenChanges;
import io.twinsite.storage.migration.RingReader;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Collects the blocks of one shard's partitions in reused pages, and writes them with each flush. */
public final class ChangeStore {
    private static final int PAGE_BYTES = 64 << 10;

    /** Limits the last flush's pages, which serve the readers that are only a little behind, and the spare ones. */
    private static final int MAX_IDLE_PAGE_COUNT = 64;

    private static final long EXPIRY_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

    private final int shardIndex;
    private final ChangeFiles files;
    private final BlockLoader loader;
    private final Executor threads;
    private final LongConsumer unflushedBytesListener;
    private final ChangeView view = new ChangeView();
    private final Map<Integer, BlockLog> logs = new TreeMap<>();
    private final ArrayDeque<BlockPage> flushedPages = new ArrayDeque<>();
    private final ArrayDeque<byte[]> spareBuffers = new ArrayDeque<>();
    private final List<BlockFile> expiredFiles = new ArrayList<>();
    private Batch openBatch = new Batch();
    private Batch frozenBatch = new Batch();
    private long nextExpiryNanos = Long.MIN_VALUE;
    private long deletedFileCount;
    private @Nullable RingReader ringReader;

    /** Only the flush thread uses it. */
    private @Nullable BlockFile currentFile;

    /** {@code threads} read and delete files. {@code unflushedBytesListener} receives the size of each full or imported block. */
    public ChangeStore(
            int shardIndex,
            ChangeFiles files,
            ReadScope readScope,
            Executor threads,
            LongConsumer unflushedBytesListener) {
        this.shardIndex = shardIndex;
        this.files = files;
        this.loader = new BlockLoader(files, readScope, threads);
        this.threads = threads;
        this.unflushedBytesListener = unflushedBytesListener;
    }

    /** See {@link io.twinsite.storage.ShardStorage#openChangeLog}. */
    public ChangeLog openLog(int partition, int maxBytes) {
        return logs.computeIfAbsent(partition, _ -> new BlockLog(partition, maxBytes, this));
    }

    public void tick(long monotonicNanos) {
        ringReader = null;
        loader.tick();
        if (monotonicNanos < nextExpiryNanos) {
            return;
        }
        nextExpiryNanos = monotonicNanos + EXPIRY_INTERVAL_NANOS;
        expiredFiles.addAll(files.expireFiles(monotonicNanos));
        if (!expiredFiles.isEmpty()) {
            startDeletion();
        }
        long newDeletedFileCount = files.getDeletedFileCount();
        if (deletedFileCount != newDeletedFileCount) {
            deletedFileCount = newDeletedFileCount;
            logs.values().forEach(BlockLog::removeLostBlocks);
        }
    }

    /** Adds the new blocks to {@code flush}, which writes them before its commit. The previous flush has completed. */
    public void freezeChanges(List<FrozenChanges> flush) {
        if (openBatch.getBlockCount() > 0) {
            Batch batch = openBatch;
            openBatch = frozenBatch;
            frozenBatch = batch;
            flush.add(new FrozenChanges(_ -> currentFile = files.writeBatch(batch, currentFile), this::recyclePages));
        }
    }

    ChangeFiles getFiles() {
        return files;
    }

    BlockLoader getLoader() {
        return loader;
    }

    /** Returns the view that the shard's logs share. */
    ChangeView getView() {
        return view;
    }

    /** Copies the {@code records} of {@code block} into the next flush, and returns the block with that location. */
    Block addBlock(int partition, Block block, byte[] records) {
        List<BlockPage> pages = openBatch.getPages();
        if (pages.isEmpty() || pages.getLast().sizeBytes + block.sizeBytes() > PAGE_BYTES) {
            pages.add(new BlockPage());
            pages.getLast().buffer = spareBuffers.isEmpty() ? new byte[PAGE_BYTES] : spareBuffers.removeLast();
        }
        BlockPage page = pages.getLast();
        Block storedBlock = block.withLocation(page, page.sizeBytes);
        System.arraycopy(records, 0, requireNonNull(page.buffer), page.sizeBytes, block.sizeBytes());
        page.sizeBytes += block.sizeBytes();
        openBatch.addBlock(partition, storedBlock);
        return storedBlock;
    }

    void countUnflushedBytes(int byteCount) {
        unflushedBytesListener.accept(byteCount);
    }

    /** Returns the changes that a header of release 0.3.0 refers to. The rings stay in memory until the next tick. */
    List<RingReader.Change> readRingChanges(long lastSequence, ByteReader reference) {
        if (ringReader == null) {
            ringReader = new RingReader(shardIndex, files::readRingFile);
        }
        return ringReader.readChanges(lastSequence, reference);
    }

    // The flush thread may be waiting for the very space that this frees.
    private void startDeletion() {
        List<BlockFile> deletedFiles = List.copyOf(expiredFiles);
        try {
            threads.execute(() -> files.deleteFiles(deletedFiles));
            expiredFiles.clear();
        } catch (RejectedExecutionException _) {
            // The queue is full, so a later tick tries again.
        }
    }

    private void recyclePages() {
        int retainedCount = Math.min(MAX_IDLE_PAGE_COUNT, frozenBatch.getPages().size());
        flushedPages.addAll(frozenBatch.getPages());
        frozenBatch.clear();
        while (flushedPages.size() > retainedCount) {
            BlockPage page = flushedPages.removeFirst();
            if (spareBuffers.size() < MAX_IDLE_PAGE_COUNT) {
                spareBuffers.add(requireNonNull(page.buffer));
            }
            page.buffer = null;
        }
    }
}
