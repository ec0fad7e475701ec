package io.twinsite.storage.memory;

import io.twinsite.storage.disk.Disk;
import io.twinsite.storage.disk.DiskFile;
import io.twinsite.storage.segment.SegmentFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** A file of a {@link MemoryDisk}, with an undo record for each unsynced sector. */
final class MemoryFile implements DiskFile, SegmentFile {
    private static final double[] SECTOR_LOSS_PROBABILITIES = {0, 0.1, 0.5, 1};

    private final MemoryDisk disk;
    private final SortedMap<Integer, byte[]> syncedSectorsByPosition = new TreeMap<>();
    private final BitSet unreadableSectors = new BitSet();
    private final List<MemoryMapping> mappings = new ArrayList<>();
    private byte[] content;
    private int syncedSizeBytes;

    MemoryFile(MemoryDisk disk, byte[] content) {
        this.disk = disk;
        this.content = content;
        this.syncedSizeBytes = content.length;
    }

    @Override
    public long getSizeBytes() {
        return content.length;
    }

    @Override
    public byte[] readBytes(long position, int length) throws IOException {
        checkReadable(position, position + length);
        return copyRange(position, length);
    }

    @Override
    public Future<?> prefetchRange(long fromPosition, long toPosition) {
        return CompletableFuture.allOf();
    }

    @Override
    public Future<?> evictPages() {
        return CompletableFuture.allOf();
    }

    @Override
    public void writeBlocks(long position, ByteBuffer buffer) throws IOException {
        int start = Math.toIntExact(position);
        int end = start + buffer.remaining();
        if (start % Disk.BLOCK_BYTES != 0 || end % Disk.BLOCK_BYTES != 0) {
            throw new IllegalArgumentException("write is not block-aligned: start=%d, end=%d".formatted(start, end));
        }
        writeBytes(position, buffer);
        syncedSizeBytes = content.length;
    }

    @Override
    public void writeBytes(long position, ByteBuffer buffer) throws IOException {
        int start = Math.toIntExact(position);
        int end = start + buffer.remaining();
        disk.beginOperation(end - content.length);
        if (end > content.length) {
            content = Arrays.copyOf(content, end);
        }
        prepareSectors(start, end);
        buffer.get(content, start, end - start);
        for (MemoryMapping mapping : mappings) {
            mapping.updateContent(content, start, end);
            mapping.markCached(start, end);
        }
    }

    @Override
    public void truncateTo(long sizeBytes) throws IOException {
        if (sizeBytes < content.length) {
            disk.beginOperation(0);
            prepareSectors((int) sizeBytes, content.length);
            content = Arrays.copyOf(content, (int) sizeBytes);
        }
    }

    @Override
    public void syncData() throws IOException {
        disk.waitForDevice();
        disk.beginOperation(0);
        if (disk.consumeSyncFailure()) {
            revertSectors(content, () -> true);
            throw new IOException("Input/output error");
        }
        syncedSectorsByPosition.clear();
        syncedSizeBytes = content.length;
    }

    @Override
    public void close() {}

    void flipBit(long bitIndex) {
        content[(int) (bitIndex / Byte.SIZE)] ^= (byte) (1 << (bitIndex % Byte.SIZE));
        updateMappings();
    }

    /** Returns whether {@code changeFinder} has returned a new value for any position. */
    boolean replaceBytes(Function<byte[], SortedMap<Integer, Byte>> changeFinder) {
        SortedMap<Integer, Byte> changes = changeFinder.apply(content);
        changes.forEach((position, value) -> content[position] = value);
        updateMappings();
        return !changes.isEmpty();
    }

    void failSector(long position) {
        int start = (int) position / Disk.SECTOR_BYTES * Disk.SECTOR_BYTES;
        unreadableSectors.set(start / Disk.SECTOR_BYTES);
        Arrays.fill(content, start, Math.min(content.length, start + Disk.SECTOR_BYTES), (byte) 0);
        updateMappings();
    }

    boolean isReadable(long fromPosition, long toPosition) {
        long sector = unreadableSectors.nextSetBit((int) (fromPosition / Disk.SECTOR_BYTES));
        return sector < 0 || sector * Disk.SECTOR_BYTES >= toPosition;
    }

    void checkReadable(long fromPosition, long toPosition) throws IOException {
        if (!isReadable(fromPosition, toPosition)) {
            throw new IOException("Input/output error");
        }
    }

    MemoryMapping addMapping() {
        // A process maps a file once, so any other mapping belongs to a process that has exited.
        mappings.clear();
        mappings.add(new MemoryMapping(disk, this));
        updateMappings();
        return mappings.getLast();
    }

    void removeMapping(MemoryMapping mapping) {
        mappings.remove(mapping);
    }

    void removeAllMappings() {
        mappings.clear();
    }

    void evictMappedPages() {
        mappings.forEach(MemoryMapping::evictPages);
    }

    int getMappingCount() {
        return mappings.size();
    }

    MemoryFile copyFile(MemoryDisk targetDisk, int sizeBytes) {
        var copy = new MemoryFile(targetDisk, Arrays.copyOf(content, sizeBytes));
        copy.unreadableSectors.or(unreadableSectors);
        return copy;
    }

    MemoryFile copyAfterPowerLoss(MemoryDisk targetDisk, RandomGenerator random) {
        boolean isSizeLost = syncedSizeBytes != content.length && random.nextBoolean();
        MemoryFile copy = copyFile(targetDisk, isSizeLost ? syncedSizeBytes : content.length);
        double lossProbability = SECTOR_LOSS_PROBABILITIES[random.nextInt(SECTOR_LOSS_PROBABILITIES.length)];
        revertSectors(copy.content, () -> random.nextDouble() < lossProbability);
        return copy;
    }

    private byte[] copyRange(long position, int length) {
        int start = (int) Math.min(position, content.length);
        return Arrays.copyOfRange(content, start, start + length);
    }

    /** Saves the undo records of [start, end). Writing a failed sector makes it readable, as a disk remaps it. */
    private void prepareSectors(int start, int end) {
        for (int position = start - start % Disk.SECTOR_BYTES; position < end; position += Disk.SECTOR_BYTES) {
            syncedSectorsByPosition.putIfAbsent(position, copyRange(position, Disk.SECTOR_BYTES));
            unreadableSectors.clear(position / Disk.SECTOR_BYTES);
        }
    }

    private void updateMappings() {
        mappings.forEach(mapping -> mapping.updateContent(content, 0, content.length));
    }

    private void revertSectors(byte[] target, BooleanSupplier isSectorLost) {
        syncedSectorsByPosition.forEach((position, sector) -> {
            if (position < target.length && isSectorLost.getAsBoolean()) {
                System.arraycopy(sector, 0, target, position, Math.min(sector.length, target.length - position));
            }
        });
    }
}
