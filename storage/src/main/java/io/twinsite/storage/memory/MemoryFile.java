package io.twinsite.storage.memory;

import io.twinsite.storage.disk.Disk;
import io.twinsite.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** A file of a {@link MemoryDisk}, with an undo record for each unsynced sector. */
final class MemoryFile implements DiskFile {
    private static final double[] SECTOR_LOSS_PROBABILITIES = {0, 0.1, 0.5, 1};

    private final MemoryDisk disk;
    private final SortedMap<Integer, byte[]> syncedSectorsByPosition = new TreeMap<>();
    private byte[] content;

    MemoryFile(MemoryDisk disk, byte[] content) {
        this.disk = disk;
        this.content = content;
    }

    @Override
    public long getSizeBytes() {
        return content.length;
    }

    @Override
    public byte[] readBytes(long position, int length) {
        int start = (int) Math.min(position, content.length);
        return Arrays.copyOfRange(content, start, start + length);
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
        disk.beginOperation(end - content.length);
        if (end > content.length) {
            content = Arrays.copyOf(content, end);
        }
        for (int sectorPosition = start; sectorPosition < end; sectorPosition += Disk.SECTOR_BYTES) {
            syncedSectorsByPosition.putIfAbsent(sectorPosition, readBytes(sectorPosition, Disk.SECTOR_BYTES));
        }
        buffer.get(content, start, end - start);
    }

    @Override
    public void syncData() throws IOException {
        disk.beginOperation(0);
        if (disk.consumeSyncFailure()) {
            revertSectors(content, () -> true);
            throw new IOException("Input/output error");
        }
        syncedSectorsByPosition.clear();
    }

    @Override
    public void close() {}

    void flipBit(long bitIndex) {
        content[(int) (bitIndex / Byte.SIZE)] ^= (byte) (1 << (bitIndex % Byte.SIZE));
    }

    byte[] copyAfterPowerLoss(RandomGenerator random) {
        byte[] copy = content.clone();
        double lossProbability = SECTOR_LOSS_PROBABILITIES[random.nextInt(SECTOR_LOSS_PROBABILITIES.length)];
        revertSectors(copy, () -> random.nextDouble() < lossProbability);
        return copy;
    }

    private void revertSectors(byte[] target, BooleanSupplier isSectorLost) {
        syncedSectorsByPosition.forEach((position, sector) -> {
            if (isSectorLost.getAsBoolean()) {
                System.arraycopy(sector, 0, target, position, sector.length);
            }
        });
    }
}
