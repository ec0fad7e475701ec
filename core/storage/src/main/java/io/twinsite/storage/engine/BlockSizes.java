package io.twinsite.storage.engine;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import java.util.Arrays;

/** Sums the sizes of retained mutations per block of sequences, so that trimming reads no entry. */
final class BlockSizes {
    private static final int SEQUENCES_PER_BLOCK = 512;

    private long[] blockBytes = new long[0];
    private long firstBlock;
    private long totalBytes;

    static BlockSizes readFrom(ByteReader reader) {
        var sizes = new BlockSizes();
        sizes.firstBlock = reader.readVarLong();
        sizes.blockBytes = new long[reader.readCount()];
        Arrays.setAll(sizes.blockBytes, _ -> reader.readVarLong());
        sizes.totalBytes = Arrays.stream(sizes.blockBytes).sum();
        return sizes;
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(firstBlock);
        writer.writeVarLong(blockBytes.length);
        for (long byteCount : blockBytes) {
            writer.writeVarLong(byteCount);
        }
    }

    long getTotalBytes() {
        return totalBytes;
    }

    void addBytes(long sequence, long delta) {
        int index = Math.toIntExact(sequence / SEQUENCES_PER_BLOCK - firstBlock);
        if (index >= blockBytes.length) {
            blockBytes = Arrays.copyOf(blockBytes, index + 1 + index / 4);
        }
        // A prorated block may count fewer bytes than its entries hold.
        long appliedDelta = Math.max(delta, -blockBytes[index]);
        blockBytes[index] += appliedDelta;
        totalBytes += appliedDelta;
    }

    /** Subtracts the first block's trimmed entries at its mean entry size. {@code newFirstSequence} must be retained. */
    void prorateFirstBlock(long oldFirstSequence, long newFirstSequence, long nextSequence) {
        long startSequence = Math.max(oldFirstSequence, firstBlock * SEQUENCES_PER_BLOCK);
        long endSequence = Math.min(nextSequence, (firstBlock + 1) * SEQUENCES_PER_BLOCK);
        addBytes(newFirstSequence, -blockBytes[0] * (newFirstSequence - startSequence) / (endSequence - startSequence));
    }

    /** Drops the blocks before the one that holds {@code sequence}. */
    void dropBlocksBefore(long sequence) {
        long block = sequence / SEQUENCES_PER_BLOCK;
        if (block > firstBlock) {
            int droppedCount = (int) Math.min(block - firstBlock, blockBytes.length);
            totalBytes -= Arrays.stream(blockBytes, 0, droppedCount).sum();
            blockBytes = Arrays.copyOfRange(blockBytes, droppedCount, blockBytes.length);
            firstBlock = block;
        }
    }
}
