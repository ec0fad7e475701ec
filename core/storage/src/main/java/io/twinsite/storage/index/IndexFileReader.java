package io.twinsite.storage.index;

import static io.twinsite.storage.disk.Disk.BLOCK_BYTES;
import static io.twinsite.storage.disk.ParityStripe.STRIPE_BYTES;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.StorageException;
import io.twinsite.storage.disk.MediaErrors;
import io.twinsite.storage.disk.ParityStripe;
import io.twinsite.storage.segment.SegmentDisk;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and verifies index files for one thread. It bypasses the page cache, because nothing is read twice. */
final class IndexFileReader implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(IndexFileReader.class);
    private static final int MAX_READ_BYTES = 1 << 20;

    private final SegmentDisk disk;
    private final LongConsumer damageListener;
    private final IndexBuffer readBuffer = new IndexBuffer();
    private byte[] stripeBytes = {};

    /** {@code damageListener} receives the number of a file that is damaged, even if its parity restores it. */
    IndexFileReader(SegmentDisk disk, LongConsumer damageListener) {
        this.disk = disk;
        this.damageListener = damageListener;
    }

    /**
     * Returns the content of {@code block}, until the next call.
     *
     * @throws CorruptionException if it is damaged, and the parity does not restore it
     */
    MemorySegment readBlock(IndexBlock block) {
        String name = IndexFiles.getDataName(block.fileNumber());
        MemorySegment content = readRange(name, block.offset(), block.sizeBytes());
        if (IndexBlock.computeChecksum(content) != block.checksum()) {
            byte[] restored = restoreBlock(block);
            content = MemorySegment.ofArray(restored);
            if (IndexBlock.computeChecksum(content) != block.checksum()) {
                throw new CorruptionException("an index file is missing or damaged: file=%s, offset=%d"
                        .formatted(disk.describeFile(name), block.offset()));
            }
            damageListener.accept(block.fileNumber());
        }
        return content;
    }

    /** Reports the file as damaged unless it and its parity agree on the stripe at {@code offset}. */
    void verifyStripe(IndexFiles.FileExtent file, long offset) {
        try {
            ParityStripe stripe = readStripe(file.fileNumber(), offset);
            if (stripe.getCoveredBytes() >= Math.min(STRIPE_BYTES, file.sizeBytes() - offset)
                    && stripe.findDamagedSectors(stripeBytes).isEmpty()) {
                return;
            }
        } catch (StorageException failure) {
            // Whatever the cause, the next start may not be able to read the file either.
            LOGGER.warn("cannot scrub an index file: fileNumber={}", file.fileNumber(), failure);
        }
        damageListener.accept(file.fileNumber());
    }

    /** Frees the buffers. A later read allocates them again. */
    @Override
    public void close() {
        readBuffer.freeMemory();
        stripeBytes = new byte[0];
    }

    private byte[] restoreBlock(IndexBlock block) {
        byte[] content = new byte[block.sizeBytes()];
        for (long offset = block.offset(); offset < block.getEndOffset(); ) {
            int offsetInStripe = (int) (offset % STRIPE_BYTES);
            ParityStripe stripe = readStripe(block.fileNumber(), offset - offsetInStripe);
            stripe.findDamagedSectors(stripeBytes).stream()
                    .forEach(sector -> stripe.tryRestoreSector(stripeBytes, sector));
            int byteCount = (int) Math.min(stripe.getCoveredBytes() - offsetInStripe, block.getEndOffset() - offset);
            if (byteCount <= 0) {
                break;
            }
            System.arraycopy(stripeBytes, offsetInStripe, content, (int) (offset - block.offset()), byteCount);
            offset += byteCount;
        }
        return content;
    }

    /** Returns the parity of the stripe at {@code offset}, and reads the data that it covers into {@link #stripeBytes}. */
    private ParityStripe readStripe(long fileNumber, long offset) {
        var stripe = ParityStripe.decodeStripe(readRange(
                        IndexFiles.getParityName(fileNumber),
                        ParityStripe.getParityBytes(offset),
                        ParityStripe.getEncodedBytes(STRIPE_BYTES))
                .toArray(JAVA_BYTE));
        int byteCount = stripe.getCoveredBytes();
        int paddedBytes = alignUp(byteCount);
        stripeBytes = stripeBytes.length < paddedBytes ? new byte[paddedBytes] : stripeBytes;
        MemorySegment data = readRange(IndexFiles.getDataName(fileNumber), offset, byteCount);
        MemorySegment.copy(data, JAVA_BYTE, 0, stripeBytes, 0, byteCount);
        Arrays.fill(stripeBytes, byteCount, paddedBytes, (byte) 0);
        return stripe;
    }

    /** Returns zeros for the bytes that are missing or unreadable. */
    private MemorySegment readRange(String name, long offset, int byteCount) {
        int leadingBytes = (int) (offset % BLOCK_BYTES);
        int alignedBytes = alignUp(leadingBytes + byteCount);
        MemorySegment memory = readBuffer.reserveBytes((long) alignedBytes + BLOCK_BYTES);
        MemorySegment target = memory.asSlice(Math.floorMod(-memory.address(), BLOCK_BYTES), alignedBytes);
        for (int start = 0; start < alignedBytes; start += MAX_READ_BYTES) {
            readAligned(
                    name,
                    offset - leadingBytes + start,
                    target.asSlice(start, Math.min(MAX_READ_BYTES, alignedBytes - start)));
        }
        return target.asSlice(leadingBytes, byteCount);
    }

    private void readAligned(String name, long offset, MemorySegment target) {
        ByteBuffer buffer = target.asByteBuffer();
        try {
            disk.readUncached(name, offset, buffer);
        } catch (IOException exception) {
            if (!(exception instanceof NoSuchFileException) && !MediaErrors.isFileDamage(exception)) {
                throw new StorageException("cannot read an index file: file=" + disk.describeFile(name), exception);
            }
            if (target.byteSize() > BLOCK_BYTES) {
                for (long start = 0; start < target.byteSize(); start += BLOCK_BYTES) {
                    readAligned(name, offset + start, target.asSlice(start, BLOCK_BYTES));
                }
                return;
            }
        }
        target.asSlice(buffer.position()).fill((byte) 0);
    }

    private static int alignUp(int byteCount) {
        return Math.ceilDiv(byteCount, BLOCK_BYTES) * BLOCK_BYTES;
    }
}
