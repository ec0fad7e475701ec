package io.twinsite.tools.backup;

import io.twinsite.tools.scan.PartitionScan;
import io.twinsite.tools.scan.SiteScanner;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Writes one partition's file of a backup: an increment if its base is intact and of the same history, or else a full copy. */
record PartitionCopier(BackupDirectory directory, SiteScanner scanner, int backupId, int partition) {
    /** Bounds the open files and the memory of a restore. */
    static final int MAX_CHAIN_LENGTH = 32;

    PartitionBackup copyPartition(@Nullable PartitionBackup base) throws IOException {
        return writeFile(selectFileName(base), base != null && canExtend(base) ? base : null);
    }

    private boolean canExtend(PartitionBackup base) {
        return base.files().size() < MAX_CHAIN_LENGTH
                && scanner.getSource().isCursorValid(partition, base.cursor())
                && base.listRequiredFiles().stream()
                        .allMatch(file -> directory.isIntact(file, /* readsContent= */ true));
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

    private PartitionBackup writeFile(String name, @Nullable PartitionBackup base) throws IOException {
        var files = new ArrayList<>(base == null ? List.of() : base.files());
        PartitionScan scan = scanner.startScan(partition, null);
        var writer = new DocumentFileWriter(directory.getPath(backupId, name));
        IncrementWriter increment;
        try (writer;
                var reader = new MergingReader(directory, files)) {
            increment = new IncrementWriter(reader, writer);
            increment.writeChanges(scan, scanner::countDocuments);
        }
        long deletedCount = increment.getDeletedCount()
                + (base != null && files.getLast().backupId() == backupId ? base.deletedCount() : 0);
        if (base == null || writer.getEntryCount() > 0) {
            files.add(directory.syncFile(backupId, name, writer.computeSha256()));
        } else {
            Files.delete(directory.getPath(backupId, name));
        }
        return new PartitionBackup(
                files,
                addDictionaries(base == null ? List.of() : base.listDictionaries(), writer.getDictionaryIds()),
                scan.getNextCursor(),
                increment.getDocumentCount(),
                deletedCount,
                scan.listLostKeys());
    }

    private List<BackupFile> addDictionaries(List<BackupFile> baseFiles, Set<Long> ids) throws IOException {
        var files = new ArrayList<>(baseFiles);
        for (long id : ids) {
            String name = "dictionary-" + HexFormat.of().toHexDigits(id);
            if (baseFiles.stream().noneMatch(file -> file.name().equals(name))) {
                files.add(directory.writeSharedFile(
                        backupId, name, scanner.getDictionaries().getBytes(id)));
            }
        }
        return files;
    }
}
