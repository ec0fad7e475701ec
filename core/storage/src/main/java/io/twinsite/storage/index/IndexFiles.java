package io.twinsite.storage.index;

import io.twinsite.storage.StorageException;
import io.twinsite.storage.disk.DiskScheduler;
import io.twinsite.storage.disk.DiskWork;
import io.twinsite.storage.disk.MediaErrors;
import io.twinsite.storage.disk.ParityStripe;
import io.twinsite.storage.segment.FileDeleter;
import io.twinsite.storage.segment.SegmentDisk;
import io.twinsite.storage.segment.SyncingWriter;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An engine's index files. Each holds the {@link IndexBlock}s of one flush, has a parity file, never changes, and is
 * deleted once no committed row refers to it. Thread-safe.
 */
public final class IndexFiles {
    /** Stands for the rows of an earlier release, which precede every file. */
    static final long MIGRATION_FILE_NUMBER = 0;

    private static final Logger LOGGER = LoggerFactory.getLogger(IndexFiles.class);
    private static final Pattern FILE_NAME = Pattern.compile("([0-9]{12,18})\\.(index|parity)");

    private final SegmentDisk disk;
    private final SyncingWriter writer;
    private final FileDeleter deleter;
    private final NavigableMap<Long, FileState> filesByNumber = new TreeMap<>();
    private final NavigableSet<Long> unreferencedNumbers = new TreeSet<>();
    private final long lastRecoveredFileNumber;

    private long lastFileNumber;
    private int lostIndexCount;
    private boolean hasCommitted;
    private volatile long rewriteFileNumber = MIGRATION_FILE_NUMBER;

    private static final class FileState {
        int blockCount;
        long sizeBytes;
        boolean isWritten = true;
    }

    /** The part of a file that blocks refer to. */
    record FileExtent(long fileNumber, long sizeBytes) {}

    /** Lists the existing files. They count as garbage until the indexes are recovered. */
    public IndexFiles(SegmentDisk disk, DiskScheduler scheduler) {
        this.disk = disk;
        this.writer = new SyncingWriter(disk, scheduler);
        this.deleter = new FileDeleter(disk, scheduler);
        try {
            for (String name : disk.listFiles()) {
                var matcher = FILE_NAME.matcher(name);
                if (matcher.matches()) {
                    unreferencedNumbers.add(Long.parseLong(matcher.group(1)));
                }
            }
        } catch (IOException exception) {
            throw new StorageException("cannot list the index files: directory=" + disk.describeFile(""), exception);
        }
        lastRecoveredFileNumber = unreferencedNumbers.isEmpty() ? MIGRATION_FILE_NUMBER : unreferencedNumbers.last();
        lastFileNumber = lastRecoveredFileNumber;
    }

    static String getDataName(long fileNumber) {
        return String.format(Locale.ROOT, "%012d.index", fileNumber);
    }

    static String getParityName(long fileNumber) {
        return String.format(Locale.ROOT, "%012d.parity", fileNumber);
    }

    /** Returns the size of the files that are in use, with their parity. */
    public synchronized long getDiskBytes() {
        return filesByNumber.values().stream()
                .mapToLong(file -> file.sizeBytes + ParityStripe.getParityBytes(file.sizeBytes))
                .sum();
    }

    /** Deletes the files that no recovery can need. Only the thread that scrubs may call it. */
    public void deleteObsoleteFiles(double urgency, boolean isSpaceScarce) {
        for (long fileNumber : takeObsoleteNumbers(isSpaceScarce)) {
            deleteFile(getDataName(fileNumber), urgency);
            deleteFile(getParityName(fileNumber), /* urgency= */ 1);
        }
    }

    IndexFileReader openReader() {
        return new IndexFileReader(disk, this::reportDamage);
    }

    synchronized long getLastFileNumber() {
        return lastFileNumber;
    }

    long getLastRecoveredFileNumber() {
        return lastRecoveredFileNumber;
    }

    /** Returns the newest file that checkpoints must replace soon, together with all earlier ones. */
    long getRewriteFileNumber() {
        return rewriteFileNumber;
    }

    synchronized long allocateFileNumber() {
        var file = new FileState();
        file.isWritten = false;
        filesByNumber.put(++lastFileNumber, file);
        return lastFileNumber;
    }

    /** Makes the file and its parity durable, and waits for space. */
    void writeFile(long fileNumber, MemorySegment content, BooleanSupplier isUrgent) {
        var work = DiskWork.ofFlush(isUrgent);
        writer.writeFile(getDataName(fileNumber), content, work);
        writer.writeFile(getParityName(fileNumber), MemorySegment.ofArray(ParityStripe.encodeParity(content)), work);
        synchronized (this) {
            getFile(fileNumber).isWritten = true;
        }
    }

    synchronized void retainBlock(IndexBlock block) {
        FileState file = getFile(block.fileNumber());
        file.blockCount++;
        file.sizeBytes = Math.max(file.sizeBytes, block.getEndOffset());
        unreferencedNumbers.remove(block.fileNumber());
        lastFileNumber = Math.max(lastFileNumber, block.fileNumber());
    }

    /** Requires that the deletion of the block's row is durable. */
    synchronized void releaseBlock(IndexBlock block) {
        if (--getFile(block.fileNumber()).blockCount == 0) {
            filesByNumber.remove(block.fileNumber());
            unreferencedNumbers.add(block.fileNumber());
        }
    }

    /** Counts an index that has failed to load, or with a negative {@code delta} one that was durably cleared. */
    synchronized void addLostIndexCount(int delta) {
        lostIndexCount += delta;
    }

    synchronized void recordCommit() {
        hasCommitted = true;
    }

    /** Returns the first written file after {@code fileNumber} that is in use, or null if there is none. */
    synchronized @Nullable FileExtent findNextFile(long fileNumber) {
        for (Map.Entry<Long, FileState> file :
                filesByNumber.tailMap(fileNumber, false).entrySet()) {
            if (file.getValue().isWritten) {
                return new FileExtent(file.getKey(), file.getValue().sizeBytes);
            }
        }
        return null;
    }

    private synchronized void reportDamage(long fileNumber) {
        if (fileNumber > rewriteFileNumber) {
            rewriteFileNumber = fileNumber;
            LOGGER.error(
                    "an index file or its parity is damaged, and is replaced from memory: file={}",
                    disk.describeFile(getDataName(fileNumber)));
        }
    }

    // The files from before the start stay until a commit has made the recovered rows durable, and while they may hold
    // a lost index, which a later start may be able to load. A full node needs the space for that index's replacement,
    // and frees its segments too.
    private synchronized List<Long> takeObsoleteNumbers(boolean isSpaceScarce) {
        var obsoleteNumbers = hasCommitted && (lostIndexCount == 0 || isSpaceScarce)
                ? unreferencedNumbers
                : unreferencedNumbers.tailSet(lastRecoveredFileNumber, false);
        List<Long> numbers = List.copyOf(obsoleteNumbers);
        obsoleteNumbers.clear();
        return numbers;
    }

    private void deleteFile(String name, double urgency) {
        try {
            deleter.deleteFile(name, urgency);
        } catch (StorageException failure) {
            if (!(failure.getCause() instanceof IOException cause && MediaErrors.isFileDamage(cause))) {
                throw failure;
            }
            // Its number is not used again, so the file does no harm.
            LOGGER.warn("cannot delete a damaged index file: file={}", disk.describeFile(name), cause);
        }
    }

    private FileState getFile(long fileNumber) {
        return filesByNumber.computeIfAbsent(fileNumber, _ -> new FileState());
    }
}
