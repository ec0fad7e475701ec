package io.twinsite.storage.memory;

import io.twinsite.storage.disk.Disk;
import io.twinsite.storage.disk.DiskFile;
import io.twinsite.storage.segment.SegmentDisk;
import io.twinsite.storage.segment.SegmentFile;
import io.twinsite.storage.segment.SegmentMapping;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** A deterministic, single-threaded disk that loses unsynced writes, fills up, fails and flips bits on request. */
public final class MemoryDisk implements Disk, SegmentDisk {
    private static final int WRITE_BUFFER_BYTES = 2 * BLOCK_BYTES;

    private final SortedMap<String, MemoryFile> files = new TreeMap<>();

    /** The directory as of the last sync, followed by its state after each later change. */
    private final List<SortedMap<String, MemoryFile>> directoryVersions = new ArrayList<>();

    private final Set<String> unreadableNames = new HashSet<>();
    private LongSupplier freeBytes = () -> Long.MAX_VALUE;
    private long remainingOperationCount = Long.MAX_VALUE;
    private boolean isNextSyncFailing;
    private boolean isEvictingPages;
    private boolean isOutOfDescriptors;
    private int deletedFileCount;
    private Runnable waitListener = () -> {};
    private LongConsumer cacheMissListener = _ -> {};

    public MemoryDisk() {
        recordDirectoryVersion();
    }

    /** Makes writes fail that would grow the files beyond {@code newCapacityBytes} in total. */
    public void setCapacityBytes(long newCapacityBytes) {
        setFreeBytes(() -> newCapacityBytes - getUsedBytes());
    }

    /** Makes writes fail that would grow the files by more than {@code newFreeBytes} then returns. */
    public void setFreeBytes(LongSupplier newFreeBytes) {
        freeBytes = newFreeBytes;
    }

    /** Makes the next file sync fail and drop that file's unsynced writes. */
    public void failNextSync() {
        isNextSyncFailing = true;
    }

    /** Lets {@code operationCount} more writes, syncs and directory changes succeed, and fails all later ones. */
    public void failAfterOperations(long operationCount) {
        remainingOperationCount = operationCount;
    }

    /** Makes {@link #readUncached} fail as it does while the process can open no file. */
    public void setOutOfDescriptors(boolean isOutOfDescriptors) {
        this.isOutOfDescriptors = isOutOfDescriptors;
    }

    /** Inverts one random bit of one random file, if the disk holds any data. */
    public void flipRandomBit(RandomGenerator random) {
        pickFile(random).ifPresent(file -> file.flipBit(random.nextLong(file.getSizeBytes() * Byte.SIZE)));
    }

    /** Makes one random sector unreadable until it is written: reads fail, and a mapping shows zeros. */
    public void failRandomSector(RandomGenerator random) {
        pickFile(random).ifPresent(file -> file.failSector(random.nextLong(file.getSizeBytes())));
    }

    /** Like {@link #failRandomSector}, for the sector at {@code position}. */
    public void failSector(String name, long position) throws IOException {
        getFile(name).failSector(position);
    }

    /** Makes every later access to the file {@code name} fail, although the directory lists it. */
    public void failInode(String name) {
        unreadableNames.add(name);
    }

    public void flipBit(String name, long bitIndex) throws IOException {
        getFile(name).flipBit(bitIndex);
    }

    /** Applies {@link RecordDamage#flipBits} to every file, and returns whether one contained {@code text}. */
    public boolean damageRecords(String text) {
        boolean isFound = false;
        for (var file : files.entrySet()) {
            isFound |= file.getValue().replaceBytes(content -> RecordDamage.flipBits(file.getKey(), content, text));
        }
        return isFound;
    }

    /**
     * Returns the disk after a power loss, without injected failures: a prefix of the unsynced directory changes
     * survives, and of each file's unsynced sectors none, all or a random subset.
     */
    public MemoryDisk copyAfterPowerLoss(RandomGenerator random) {
        var copy = new MemoryDisk();
        directoryVersions
                .get(random.nextInt(directoryVersions.size()))
                .forEach((name, file) -> copy.addSyncedFile(name, file.copyAfterPowerLoss(copy, random)));
        return copy;
    }

    /** Returns an independent disk with every write so far, synced, and without injected failures. */
    public MemoryDisk copyDisk() {
        var copy = new MemoryDisk();
        files.forEach((name, file) -> copy.addSyncedFile(name, file.copyFile(copy, (int) file.getSizeBytes())));
        return copy;
    }

    public long getUsedBytes() {
        return files.values().stream().mapToLong(MemoryFile::getSizeBytes).sum();
    }

    /** Returns the number of deletions since the previous call. */
    public int takeDeletedFileCount() {
        int count = deletedFileCount;
        deletedFileCount = 0;
        return count;
    }

    /** Removes the mappings of a process that exited while it opened its engine. */
    public void removeAllMappings() {
        files.values().forEach(MemoryFile::removeAllMappings);
    }

    public int getMappingCount() {
        return files.values().stream().mapToInt(MemoryFile::getMappingCount).sum();
    }

    @Override
    public List<String> listFiles() {
        return List.copyOf(files.keySet());
    }

    @Override
    public DiskFile openFile(String name) throws IOException {
        return createIfAbsent(name);
    }

    @Override
    public SegmentFile openSegmentFile(String name) throws IOException {
        return createIfAbsent(name);
    }

    @Override
    public SegmentMapping mapFile(String name) throws IOException {
        return getFile(name).addMapping();
    }

    @Override
    public void readUncached(String name, long position, ByteBuffer target) throws IOException {
        if (isOutOfDescriptors) {
            throw new IOException(name + ": Too many open files");
        }
        waitForDevice();
        MemoryFile file = getFile(name);
        target.put(file.readBytes(position, Math.clamp(file.getSizeBytes() - position, 0, target.remaining())));
    }

    @Override
    public String describeFile(String name) {
        return name;
    }

    @Override
    public void renameFile(String oldName, String newName) throws IOException {
        files.put(newName, removeFile(oldName));
        recordDirectoryVersion();
    }

    @Override
    public void deleteFile(String name) throws IOException {
        removeFile(name);
        deletedFileCount++;
        recordDirectoryVersion();
    }

    @Override
    public void syncDirectory() throws IOException {
        waitForDevice();
        beginOperation(0);
        markDirectorySynced();
    }

    @Override
    public ByteBuffer allocateWriteBuffer() {
        return ByteBuffer.allocate(WRITE_BUFFER_BYTES);
    }

    void setWaitListener(Runnable listener) {
        waitListener = listener;
    }

    void waitForDevice() {
        waitListener.run();
    }

    /** Evicts the mapped files. {@code listener} receives the size of each later read that includes evicted bytes. */
    void evictPages(LongConsumer listener) {
        cacheMissListener = listener;
        files.values().forEach(MemoryFile::evictMappedPages);
    }

    void recordCacheMiss(long byteCount) {
        cacheMissListener.accept(byteCount);
    }

    void setEvictingPages(boolean isEvicting) {
        isEvictingPages = isEvicting;
    }

    boolean isEvictingPages() {
        return isEvictingPages;
    }

    void beginOperation(long growthBytes) throws IOException {
        if (remainingOperationCount-- <= 0) {
            throw new IOException("Input/output error");
        }
        if (growthBytes > 0 && growthBytes > freeBytes.getAsLong()) {
            throw new IOException("No space left on device");
        }
    }

    boolean consumeSyncFailure() {
        boolean isFailing = isNextSyncFailing;
        isNextSyncFailing = false;
        return isFailing;
    }

    private Optional<MemoryFile> pickFile(RandomGenerator random) {
        List<MemoryFile> candidates =
                files.values().stream().filter(file -> file.getSizeBytes() > 0).toList();
        return candidates.isEmpty() ? Optional.empty() : Optional.of(candidates.get(random.nextInt(candidates.size())));
    }

    private MemoryFile createIfAbsent(String name) throws IOException {
        if (!files.containsKey(name)) {
            beginOperation(0);
            files.put(name, new MemoryFile(this, new byte[0]));
            recordDirectoryVersion();
        }
        return getFile(name);
    }

    private MemoryFile getFile(String name) throws IOException {
        if (unreadableNames.contains(name)) {
            throw new IOException(name + ": Input/output error");
        }
        MemoryFile file = files.get(name);
        if (file == null) {
            throw new NoSuchFileException(name);
        }
        return file;
    }

    private MemoryFile removeFile(String name) throws IOException {
        beginOperation(0);
        MemoryFile file = getFile(name);
        if (file.getMappingCount() > 0) {
            throw new IllegalStateException("a removed file is still mapped: name=" + name);
        }
        files.remove(name);
        return file;
    }

    private void addSyncedFile(String name, MemoryFile file) {
        files.put(name, file);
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
