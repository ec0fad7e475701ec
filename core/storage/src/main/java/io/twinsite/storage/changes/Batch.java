package io.twinsite.storage.changes;

import static java.util.Objects.requireNonNull;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.storage.segment.SegmentFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.zip.CRC32C;

/**
 * The blocks of one flush. In a file, it has a CRC32C of the directory, the directory's size, the directory, and then the
 * blocks' records in the same order. Opening a file therefore reads no records.
 */
final class Batch {
    private static final int HEAD_BYTES = 2 * Integer.BYTES;
    private static final int MAX_DIRECTORY_BYTES = 64 << 20;

    private final ByteWriter directory = new ByteWriter();
    private final List<BlockPage> pages = new ArrayList<>();
    private int blockCount;

    Batch() {
        clear();
    }

    /**
     * Passes the blocks of {@code file} and their partitions to {@code consumer}, up to the first batch whose directory
     * is not intact.
     */
    static void readBatches(FileReader reader, BlockFile file, ObjIntConsumer<Block> consumer) throws IOException {
        long position = 0;
        while (position + HEAD_BYTES < file.sizeBytes) {
            var head = new ByteReader(reader.readAhead(position, HEAD_BYTES));
            int checksum = head.readInt();
            int directoryBytes = head.readInt();
            position += HEAD_BYTES;
            if (directoryBytes <= 0 || directoryBytes > Math.min(MAX_DIRECTORY_BYTES, file.sizeBytes - position)) {
                return;
            }
            byte[] entries = reader.readAhead(position, directoryBytes);
            if (checksum != computeChecksum(entries, 0, directoryBytes)) {
                return;
            }
            var page = new BlockPage();
            page.file = file;
            page.filePosition = position + directoryBytes;
            for (var entryReader = new ByteReader(entries); entryReader.hasRemaining(); ) {
                int partition = entryReader.readVarInt();
                Block block = Block.readFrom(entryReader, page, page.sizeBytes);
                page.sizeBytes += block.sizeBytes();
                consumer.accept(block, partition);
            }
            position = page.filePosition + page.sizeBytes;
        }
    }

    List<BlockPage> getPages() {
        return pages;
    }

    int getBlockCount() {
        return blockCount;
    }

    /** Lists {@code block}, whose records must be the last ones of the last page. */
    void addBlock(int partition, Block block) {
        directory.writeVarLong(partition);
        block.writeTo(directory);
        blockCount++;
    }

    long computeSizeBytes() {
        return directory.getSize()
                + pages.stream().mapToLong(page -> page.sizeBytes).sum();
    }

    /** Writes and syncs the batch, and then gives the pages their location in {@code file}. */
    void writeTo(SegmentFile output, BlockFile file, long position) throws IOException {
        int directoryBytes = directory.getSize() - HEAD_BYTES;
        directory.setInt(0, computeChecksum(directory.getBuffer(), HEAD_BYTES, directoryBytes));
        directory.setInt(Integer.BYTES, directoryBytes);
        output.writeBytes(position, ByteBuffer.wrap(directory.getBuffer(), 0, directory.getSize()));
        long pagePosition = position + directory.getSize();
        for (BlockPage page : pages) {
            page.filePosition = pagePosition;
            output.writeBytes(pagePosition, ByteBuffer.wrap(requireNonNull(page.buffer), 0, page.sizeBytes));
            pagePosition += page.sizeBytes;
        }
        output.syncData();
        pages.forEach(page -> page.file = file);
    }

    void clear() {
        directory.clear();
        directory.writeLong(0);
        pages.clear();
        blockCount = 0;
    }

    private static int computeChecksum(byte[] buffer, int offset, int length) {
        var checksum = new CRC32C();
        checksum.update(buffer, offset, length);
        return (int) checksum.getValue();
    }
}
