package io.twinsite.storage.memory;

import io.twinsite.storage.disk.Disk;
import io.twinsite.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** A deterministic, single-threaded disk that loses unsynced writes, fills up, fails and flips bits on request. */
public final class MemoryDisk implements Disk {
    private static final int WRITE_BUFFER_BYTES = 2 * BLOCK_BYTES;

    private final SortedMap<String, MemoryFile> files = new TreeMap<>();

    /** The directory as of the last sync, followed by its state after each later change. */
    private final List<SortedMap<String, MemoryFile>> directoryVersions = new ArrayList<>();

    private long capacityBytes = Long.MAX_VALUE;
    private long remainingOperationCount = Long.MAX_VALUE;
    private boolean isNextSyncFailing;

    public MemoryDisk() {
        recordDirectoryVersion();
    }

    /** Makes writes fail that would grow the files beyond {@code newCapacityBytes} in total. */
    public void setCapacityBytes(long newCapacityBytes) {
        capacityBytes = newCapacityBytes;
    }

    /** Makes the next file sync fail and drop that file's unsynced writes. */
    public void failNextSync() {
        isNextSyncFailing = true;
    }

    /** Lets {@code operationCount} more writes, syncs and directory changes succeed, and fails all later ones. */
    public void failAfterOperations(long operationCount) {
        remainingOperationCount = operationCount;
    }

    /** Inverts one random bit of one random file, if the disk holds any data. */
    public void flipRandomBit(RandomGenerator random) {
        List<MemoryFile> candidates =
                files.values().stream().filter(file -> file.getSizeBytes() > 0).toList();
        if (!candidates.isEmpty()) {
            MemoryFile file = candidates.get(random.nextInt(candidates.size()));
            file.flipBit(random.nextLong(file.getSizeBytes() * Byte.SIZE));
        }
    }

    public void flipBit(String name, long bitIndex) throws IOException {
        getFile(name).flipBit(bitIndex);
    }

    /**
     * Returns the disk after a power loss, without injected failures: a prefix of the unsynced directory changes
     * survives, and of each file's unsynced sectors none, all or a random subset.
     */
    public MemoryDisk copyAfterPowerLoss(RandomGenerator random) {
        var copy = new MemoryDisk();
        directoryVersions
                .get(random.nextInt(directoryVersions.size()))
                .forEach((name, file) -> copy.addSyncedFile(name, file.copyAfterPowerLoss(random)));
        return copy;
    }

    /** Returns an independent disk with every write so far, synced, and without injected failures. */
    public MemoryDisk copyDisk() {
        var copy = new MemoryDisk();
        files.forEach((name, file) -> copy.addSyncedFile(name, file.readBytes(0, (int) file.getSizeBytes())));
        return copy;
    }

    public long getUsedBytes() {
        return files.values().stream().mapToLong(MemoryFile::getSizeBytes).sum();
    }

    @Override
    public List<String> listFiles() {
        return List.copyOf(files.keySet());
    }

    @Override
    public DiskFile openFile(String name) throws IOException {
        if (!files.containsKey(name)) {
            beginOperation(0);
            files.put(name, new MemoryFile(this, new byte[0]));
            recordDirectoryVersion();
        }
        return getFile(name);
    }

    @Override
    public void renameFile(String oldName, String newName) throws IOException {
        files.put(newName, removeFile(oldName));
        recordDirectoryVersion();
    }

    @Override
    public void deleteFile(String name) throws IOException {
        removeFile(name);
        recordDirectoryVersion();
    }

    @Override
    public void syncDirectory() throws IOException {
        beginOperation(0);
        markDirectorySynced();
    }

    @Override
    public ByteBuffer allocateWriteBuffer() {
        return ByteBuffer.allocate(WRITE_BUFFER_BYTES);
    }

    void beginOperation(long growthBytes) throws IOException {
        if (remainingOperationCount-- <= 0) {
            throw new IOException("Input/output error");
        }
        if (growthBytes > 0 && getUsedBytes() + growthBytes > capacityBytes) {
            throw new IOException("No space left on device");
        }
    }

    boolean consumeSyncFailure() {
        boolean isFailing = isNextSyncFailing;
        isNextSyncFailing = false;
        return isFailing;
    }

    private MemoryFile getFile(String name) throws IOException {
        MemoryFile file = files.get(name);
        if (file == null) {
            throw new NoSuchFileException(name);
        }
        return file;
    }

    private MemoryFile removeFile(String name) throws IOException {
        beginOperation(0);
        MemoryFile file = getFile(name);
        files.remove(name);
        return file;
    }

    private void addSyncedFile(String name, byte[] content) {
        files.put(name, new MemoryFile(this, content));
        markDirectorySynced();
    }

    private void markDirectorySynced() {
        directoryVersions.clear();
        recordDirectoryVersion();
    }

    private void recordDirectoryVersion() {
        directoryVersions.add(new TreeMap<>(files));
    }
}
