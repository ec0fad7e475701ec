package io.twinsite.storage.wal;

import io.twinsite.model.ByteReader;
import io.twinsite.storage.disk.Disk;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * The log's files to which a {@link SegmentKeeper} may refer. Such a file has a segment ID in its name, from before its
 * first entry until the keeper releases it, and is neither recycled nor deleted meanwhile. Thread-safe.
 */
public final class SharedFiles {
    private final Disk disk;
    private final SegmentSet segments;
    private final ConcurrentSkipListMap<Integer, LogFile> filesByNumber = new ConcurrentSkipListMap<>();
    private volatile @Nullable SegmentKeeper keeper;

    /** The keeper knows that the files below this number are retired. Guarded by {@link #segments}. */
    private int firstUnretiredNumber;

    /** Receives the entries of a file. */
    @FunctionalInterface
    public interface EntryVisitor {
        /**
         * Receives one entry.
         *
         * @param payload is at the first byte of the entry's payload, and ends with its last
         * @param baseOffset turns a position of {@code payload} into an offset in the file's payload bytes
         */
        void visitEntry(int type, ByteReader payload, int baseOffset);
    }

    SharedFiles(Disk disk, SegmentSet segments) {
        this.disk = disk;
        this.segments = segments;
    }

    /** Returns the files that have a segment ID, oldest first. */
    public List<LogFile> listFiles() {
        return List.copyOf(filesByNumber.values());
    }

    /** Returns the files of {@link #listFiles} that the log no longer reads. */
    public List<LogFile> listRetiredFiles() {
        return List.copyOf(filesByNumber.headMap(segments.getFirstNumber()).values());
    }

    /**
     * Shares the active segment and all later ones. Call it before the first commit, once {@code newKeeper} knows which
     * IDs are in use.
     */
    public void attachKeeper(SegmentKeeper newKeeper) {
        segments.startSharing(() -> keeper = newKeeper);
    }

    /** Lets the log recycle a retired file, which must not be mapped. */
    public void releaseFile(LogFile file) throws IOException {
        synchronized (segments) {
            unshareFile(file);
            segments.addSpareFile(file.number());
            // A start on a full disk can recycle the file only under this name.
            disk.syncDirectory();
        }
    }

    /** Has a file retired early. Requires that it is not retired. */
    public void reportDamage(LogFile file) {
        segments.recordDamage(file.number());
    }

    /** Reads the entries of a retired file in order, up to its end or its first damaged commit. */
    public void forEachEntry(LogFile file, EntryVisitor visitor) throws IOException {
        try (var segment = new WalSegment(disk, file)) {
            var scanner = new CommitScanner(segment);
            // The first commit is the header.
            ByteReader commit = scanner.readNextCommit();
            while (commit != null) {
                int baseOffset = WalAddress.getOffset(segment.getEndAddress());
                commit = scanner.readNextCommit();
                if (commit != null) {
                    WalBatch.decodeEntries(commit, baseOffset, visitor);
                }
            }
        }
    }

    /** Returns the numbers of all files on the disk, in ascending order. */
    List<Integer> recoverFiles() throws IOException {
        List<LogFile> files = LogFile.listFiles(disk);
        files.stream().filter(LogFile::isShared).forEach(file -> filesByNumber.put(file.number(), file));
        return files.stream().map(LogFile::number).distinct().toList();
    }

    /** Removes the IDs of the files that will be written from their start, so that no old reference finds new bytes. */
    void unshareFilesFrom(int number) throws IOException {
        for (LogFile file : filesByNumber.tailMap(number).values()) {
            unshareFile(file);
        }
    }

    LogFile getFile(int number) {
        return filesByNumber.getOrDefault(number, LogFile.createUnshared(number));
    }

    /** Gives a file without entries an ID, if there is a keeper. The caller syncs the directory. */
    void shareFile(int number) throws IOException {
        SegmentKeeper current = keeper;
        if (current != null && !filesByNumber.containsKey(number)) {
            var file = new LogFile(number, current.allocateSegmentId());
            disk.renameFile(LogFile.createUnshared(number).getName(), file.getName());
            filesByNumber.put(number, file);
            current.addFile(file);
        }
    }

    /** Requires that a durable header excludes the files below {@code number} from recovery. */
    void retireFilesBelow(int number) {
        SegmentKeeper current = keeper;
        if (current != null && number > firstUnretiredNumber) {
            filesByNumber.subMap(firstUnretiredNumber, number).values().forEach(current::retireFile);
            firstUnretiredNumber = number;
        }
    }

    void notifyDamage(int number) {
        SegmentKeeper current = keeper;
        LogFile file = filesByNumber.get(number);
        if (current != null && file != null) {
            current.onFileDamaged(file);
        }
    }

    /** Returns the size of what the keeper refers to in {@code count} files from {@code firstNumber} on. */
    long getLiveBytes(int firstNumber, long count) {
        SegmentKeeper current = keeper;
        return current == null
                ? 0
                : filesByNumber.tailMap(firstNumber).values().stream()
                        .takeWhile(file -> file.number() - firstNumber < count)
                        .mapToLong(current::getLiveBytes)
                        .sum();
    }

    private void unshareFile(LogFile file) throws IOException {
        disk.renameFile(file.getName(), LogFile.createUnshared(file.number()).getName());
        filesByNumber.remove(file.number());
    }
}
