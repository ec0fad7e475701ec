package io.twinsite.storage.changes;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.CollectionName;
import io.twinsite.model.Key;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.storage.ChangeLog;
import io.twinsite.storage.migration.RingReader;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A partition's chain of blocks, followed by the open block, which is sealed when it is full or a header refers to it. */
final class BlockLog implements ChangeLog {
    /** With one more record, a block still fits in 16 KiB. */
    private static final int MAX_BLOCK_BYTES = 15 << 10;

    private static final int MIN_BLOCK_COUNT = 8;
    private static final int MAX_LOADED_BLOCK_COUNT = 32;

    /** Limits the delay that a busy partition's changes add to its snapshot. */
    private static final int MAX_EXPORTED_BYTES = 64 << 20;

    private static final BlockPage NO_PAGE = new BlockPage();

    private final int partition;
    private final int maxBytes;
    private final ChangeStore store;
    private final List<Block> blocks = new ArrayList<>();

    /** Recovered and imported blocks, from which {@link #restoreChanges} selects a chain. */
    private List<Block> candidates;

    private final ChangeWriter openBlock = new ChangeWriter();
    private int minTime = Integer.MAX_VALUE;
    private int maxTime = Integer.MIN_VALUE;
    private long sealedBytes;
    private long lastSequence;
    private boolean wasRestored;

    // Where the last read of the open block ended, so that a reader that follows the log skips no records.
    private int readCount;
    private int readPosition;

    BlockLog(int partition, int maxBytes, ChangeStore store) {
        this.partition = partition;
        this.maxBytes = maxBytes;
        this.store = store;
        this.candidates = store.getFiles().takeRecoveredBlocks(partition);
    }

    @Override
    public void appendChange(
            int kind,
            CollectionName collection,
            byte[] keyBuffer,
            int keyOffset,
            int keyLength,
            long timestamp,
            Site site,
            long cas) {
        openBlock.writeChange(kind, collection, keyBuffer, keyOffset, keyLength, timestamp, site, cas);
        lastSequence++;
        if (kind != ChangeView.IMPORT) {
            minTime = Math.min(minTime, Block.toTime(timestamp));
            maxTime = Math.max(maxTime, Block.toTime(timestamp));
        }
        if (openBlock.getSizeBytes() >= Math.min(MAX_BLOCK_BYTES, maxBytes / MIN_BLOCK_COUNT)) {
            store.countUnflushedBytes(openBlock.getSizeBytes());
            sealBlock();
        }
    }

    @Override
    public long getFirstSequence() {
        return blocks.isEmpty() ? getOpenSequence() : blocks.getFirst().getFirstSequence();
    }

    @Override
    public long getLastSequence() {
        return lastSequence;
    }

    @Override
    public @Nullable Slice readChanges(long sequence, int maxCount) {
        if (sequence < getFirstSequence() || sequence > lastSequence) {
            return null;
        }
        if (sequence >= getOpenSequence()) {
            return readOpenBlock((int) (sequence - getOpenSequence()), maxCount);
        }
        int index = findBlockIndex(sequence);
        Block block = blocks.get(index);
        ChangeView view = store.getView();
        byte[] buffer = block.page().buffer;
        if (buffer != null) {
            view.wrap(buffer, block.offset(), block.sizeBytes());
        } else {
            byte[] records = loadRecords(listBlocksToLoad(index, sequence + maxCount - 1), index + 1);
            if (records == null) {
                return null;
            }
            view.wrap(records);
        }
        view.skipChanges(sequence - block.getFirstSequence());
        return copyChanges(view, (int) Math.min(maxCount, block.lastSequence() - sequence + 1));
    }

    @Override
    public void extendRetention(long sequence) {
        if (sequence >= getFirstSequence() && sequence < getOpenSequence()) {
            BlockFile file = blocks.get(findBlockIndex(sequence)).page().file;
            if (file != null) {
                store.getFiles().extendRetention(file);
            }
        }
    }

    @Override
    public boolean containsVersion(Key key, Version version) {
        if (openBlock.getCount() > 0 && wrapOpenBlock().findVersion(key, version)) {
            return true;
        }
        var storedBlocks = new ArrayList<Block>();
        for (Block block : blocks) {
            if (block.mayContainTimestamp(version.timestamp())) {
                byte[] buffer = block.page().buffer;
                if (buffer == null) {
                    storedBlocks.add(block);
                } else if (store.getView()
                        .wrap(buffer, block.offset(), block.sizeBytes())
                        .findVersion(key, version)) {
                    return true;
                }
            }
        }
        try {
            return !storedBlocks.isEmpty() && store.getLoader().searchBlocks(storedBlocks, key, version);
        } catch (UncheckedIOException _) {
            return false;
        }
    }

    @Override
    public void writeReference(ByteWriter writer) {
        sealBlock();
        if (!blocks.isEmpty()) {
            writer.writeLong(blocks.getLast().checksum());
        }
    }

    @Override
    public boolean restoreChanges(long newLastSequence, ByteReader reference) {
        // Only the header that was stored before the start can refer to this node's rings.
        boolean isRingReference = !wasRestored && reference.getRemainingBytes() > Long.BYTES;
        List<Block> chain = reference.getRemainingBytes() == Long.BYTES
                ? findChain(newLastSequence, reference.readLong())
                : List.of();
        // A partition is empty during an import, and while its damaged state is suspended.
        if (newLastSequence > 0) {
            candidates = new ArrayList<>();
        }
        wasRestored = true;
        clearOpenBlock();
        removeOldestBlocks(blocks.size());
        chain.forEach(this::appendBlock);
        lastSequence = newLastSequence;
        if (isRingReference) {
            List<RingReader.Change> changes = store.readRingChanges(newLastSequence, reference);
            lastSequence -= changes.size();
            changes.forEach(this::appendRingChange);
        }
        return isRingReference;
    }

    @Override
    public Supplier<byte @Nullable []> exportBlocks() {
        sealBlock();
        var remainingBlocks = new ArrayDeque<Block>();
        long sizeBytes = 0;
        for (int index = blocks.size() - 1; index >= 0 && sizeBytes < MAX_EXPORTED_BYTES; index--) {
            remainingBlocks.addFirst(blocks.get(index));
            sizeBytes += blocks.get(index).sizeBytes();
        }
        return () -> exportNextBlock(remainingBlocks);
    }

    @Override
    public void importBlock(byte[] item) {
        try {
            var reader = new ByteReader(item);
            Block block = Block.readFrom(reader, NO_PAGE, 0);
            byte[] records = reader.readRaw(reader.getRemainingBytes());
            if (block.matchesRecords(records)) {
                candidates.add(store.addBlock(partition, block, records));
                store.countUnflushedBytes(records.length);
            }
        } catch (MalformedDataException _) {
            // Release 0.3.0 staged this snapshot, with records of its rings.
        }
    }

    void removeLostBlocks() {
        candidates.removeIf(block -> block.page().isLost());
        int count = 0;
        while (count < blocks.size() && blocks.get(count).page().isLost()) {
            count++;
        }
        removeOldestBlocks(count);
    }

    /** Returns the records of the first of {@code loadedBlocks}, or null. Their loss removes the oldest {@code lostCount}. */
    private byte @Nullable [] loadRecords(List<Block> loadedBlocks, int lostCount) {
        try {
            byte[] records = store.getLoader().readRecords(loadedBlocks);
            if (records == null) {
                removeOldestBlocks(lostCount);
            }
            return records;
        } catch (UncheckedIOException _) {
            return null;
        }
    }

    private long getOpenSequence() {
        return lastSequence - openBlock.getCount() + 1;
    }

    private ChangeView wrapOpenBlock() {
        return store.getView().wrap(openBlock.getBuffer(), 0, openBlock.getSizeBytes());
    }

    private Slice readOpenBlock(int skippedCount, int maxCount) {
        ChangeView view = wrapOpenBlock();
        if (readCount > 0 && readCount <= skippedCount) {
            view.seekPosition(readPosition);
            view.skipChanges(skippedCount - readCount);
        } else {
            view.skipChanges(skippedCount);
        }
        Slice slice = copyChanges(view, Math.min(maxCount, openBlock.getCount() - skippedCount));
        readCount = skippedCount + slice.count();
        readPosition = view.getPosition();
        return slice;
    }

    private static Slice copyChanges(ChangeView view, int count) {
        int fromPosition = view.getPosition();
        view.skipChanges(count);
        return new Slice(count, view.copyRecords(fromPosition));
    }

    private int findBlockIndex(long sequence) {
        int lowIndex = 0;
        int highIndex = blocks.size() - 1;
        while (lowIndex < highIndex) {
            int middleIndex = (lowIndex + highIndex) >>> 1;
            if (blocks.get(middleIndex).lastSequence() < sequence) {
                lowIndex = middleIndex + 1;
            } else {
                highIndex = middleIndex;
            }
        }
        return lowIndex;
    }

    private List<Block> listBlocksToLoad(int firstIndex, long endSequence) {
        return blocks.subList(firstIndex, blocks.size()).stream()
                .limit(MAX_LOADED_BLOCK_COUNT)
                .takeWhile(block -> block.getFirstSequence() <= endSequence && block.page().buffer == null)
                .toList();
    }

    private void sealBlock() {
        if (openBlock.getCount() == 0) {
            return;
        }
        int sizeBytes = openBlock.getSizeBytes();
        long previousChecksum = blocks.isEmpty() ? 0 : blocks.getLast().checksum();
        long checksum = Block.computeChecksum(openBlock.getBuffer(), 0, sizeBytes, lastSequence, previousChecksum);
        var block = new Block(
                NO_PAGE,
                0,
                sizeBytes,
                lastSequence,
                openBlock.getCount(),
                minTime,
                maxTime,
                previousChecksum,
                checksum);
        appendBlock(store.addBlock(partition, block, openBlock.getBuffer()));
        clearOpenBlock();
    }

    private void clearOpenBlock() {
        openBlock.clear();
        minTime = Integer.MAX_VALUE;
        maxTime = Integer.MIN_VALUE;
        readCount = 0;
    }

    private void appendBlock(Block block) {
        blocks.add(block);
        sealedBytes += block.sizeBytes();
        while (sealedBytes > maxBytes && blocks.size() > 1) {
            removeOldestBlocks(1);
        }
    }

    private void removeOldestBlocks(int count) {
        List<Block> removedBlocks = blocks.subList(0, count);
        removedBlocks.forEach(block -> sealedBytes -= block.sizeBytes());
        removedBlocks.clear();
    }

    // A replay or an import writes equal blocks again. The later copy is kept, because the earlier one may be torn.
    private List<Block> findChain(long endSequence, long endChecksum) {
        var blocksByChecksum = new HashMap<Long, Block>();
        for (List<Block> source : List.of(blocks, candidates)) {
            source.forEach(block -> blocksByChecksum.put(block.checksum(), block));
        }
        var chain = new ArrayList<Block>();
        long sequence = endSequence;
        for (Block block = blocksByChecksum.get(endChecksum);
                block != null && block.lastSequence() == sequence;
                block = blocksByChecksum.get(block.previousChecksum())) {
            chain.add(block);
            sequence -= block.count();
        }
        return chain.reversed();
    }

    private void appendRingChange(RingReader.Change change) {
        byte[] key = change.key().getBytes();
        Version version = change.version();
        appendChange(
                change.kind(),
                CollectionName.DEFAULT,
                key,
                0,
                key.length,
                version.timestamp(),
                version.site(),
                change.cas());
    }

    // Omits a lost block, so the importer's chain starts after it.
    private byte @Nullable [] exportNextBlock(ArrayDeque<Block> remainingBlocks) {
        while (!remainingBlocks.isEmpty()) {
            Block block = remainingBlocks.getFirst();
            byte[] buffer = block.page().buffer;
            byte[] records = buffer != null
                    ? Arrays.copyOfRange(buffer, block.offset(), block.offset() + block.sizeBytes())
                    : loadRecords(
                            remainingBlocks.stream()
                                    .limit(MAX_LOADED_BLOCK_COUNT)
                                    .takeWhile(next -> next.page().buffer == null)
                                    .toList(),
                            /* lostCount= */ 0);
            remainingBlocks.removeFirst();
            if (records != null) {
                var item = new ByteWriter();
                block.writeTo(item);
                item.writeRaw(records, 0, records.length);
                return item.toByteArray();
            }
        }
        return null;
    }
}
