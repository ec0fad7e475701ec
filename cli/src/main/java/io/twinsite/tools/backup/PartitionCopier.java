package io.twinsite.tools.backup;

import io.twinsite.tools.scan.ExpiredCursorException;
import io.twinsite.tools.scan.PartitionScan;
import io.twinsite.tools.scan.SiteScanner;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes one partition's file of a backup: an increment if that provably completes its base, or else a full copy. */
record PartitionCopier(BackupDirectory directory, SiteScanner scanner, int backupId, int partition) {
    /** Bounds the open files and the memory of a restore. */
    static final int MAX_CHAIN_LENGTH = 32;

    private record ScanResult(PartitionScan scan, BackupFile file, long liveCount, long deletedCount) {}

    PartitionBackup copyPartition(@Nullable PartitionBackup base) throws IOException {
        PartitionBackup incremental = base != null && base.files().size() < MAX_CHAIN_LENGTH && hasIntactFiles(base)
                ? copyChanges(base)
                : null;
        if (incremental != null) {
            return incremental;
        }
        ScanResult result = writeFile(selectFileName(base), null);
        return new PartitionBackup(
                List.of(result.file()),
                result.scan().getNextCursor(),
                result.liveCount(),
                0,
                result.scan().listLostKeys());
    }

    private boolean hasIntactFiles(PartitionBackup backup) {
        return backup.files().stream().allMatch(file -> directory.isIntact(file, /* readsContent= */ true));
    }

    // A valid cursor does not prove that the increment is complete: a tombstone may be purged, and a cluster that lost
    // both sites issues its sequences again. So the merged files must have the digest of the scanned partition.
    private @Nullable PartitionBackup copyChanges(PartitionBackup base) throws IOException {
        ScanResult result;
        try {
            result = writeFile(selectFileName(base), base.cursor());
        } catch (ExpiredCursorException _) {
            return null;
        }
        var files = new ArrayList<>(base.files());
        if (result.liveCount() + result.deletedCount() > 0) {
            files.add(result.file());
        } else {
            Files.delete(directory.getPath(result.file()));
        }
        long digest = 0;
        long documentCount = 0;
        try (var reader = new MergingReader(directory, files)) {
            for (var document = reader.readDocument(); document != null; document = reader.readDocument()) {
                digest += document.computeDigest();
                documentCount++;
            }
        }
        PartitionScan scan = result.scan();
        long deletedCount =
                result.deletedCount() + (base.files().getLast().backupId() == backupId ? base.deletedCount() : 0);
        return digest == scan.getDigest()
                ? new PartitionBackup(files, scan.getNextCursor(), documentCount, deletedCount, scan.listLostKeys())
                : null;
    }

    /** Returns a name that {@code base}, which may be this backup's own checkpoint, does not use. */
    private String selectFileName(@Nullable PartitionBackup base) {
        List<String> usedNames = base == null
                ? List.of()
                : base.files().stream()
                        .filter(file -> file.backupId() == backupId)
                        .map(BackupFile::name)
                        .toList();
        String name = "partition-" + partition + ".zst";
        for (int index = 1; usedNames.contains(name); index++) {
            name = "partition-" + partition + "-" + index + ".zst";
        }
        return name;
    }

    private ScanResult writeFile(String name, @Nullable String cursor) throws IOException {
        PartitionScan scan = scanner.startScan(partition, cursor, null);
        long liveCount = 0;
        long deletedCount = 0;
        try (var writer = new DocumentFileWriter(directory.getPath(backupId, name))) {
            for (var document = scan.readDocument(); document != null; document = scan.readDocument()) {
                if (document.content() != null) {
                    writer.writeDocument(document);
                    scanner.countDocument();
                    liveCount++;
                } else if (cursor != null) {
                    writer.writeDocument(document);
                    deletedCount++;
                }
            }
        }
        return new ScanResult(scan, directory.syncFile(backupId, name), liveCount, deletedCount);
    }
}
