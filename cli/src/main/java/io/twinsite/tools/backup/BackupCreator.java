package io.twinsite.tools.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinsite.files.Directories;
import io.twinsite.protocol.http.ConflictExportLine;
import io.twinsite.tools.backup.RestoreReport.KeySample;
import io.twinsite.tools.scan.SiteScanner;
import io.twinsite.tools.terminal.Terminal;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Adds a backup of {@code site} to {@code directory}, or resumes the last one if it is unfinished.
 *
 * @param conflictExporter writes both sites' conflict logs as JSON Lines
 */
public record BackupCreator(
        BackupDirectory directory,
        SiteScanner scanner,
        String site,
        Function<Writer, ConflictExportLine.Summary> conflictExporter) {
    private static final String CONFLICT_FILE_NAME = "conflicts.jsonl.zst";
    private static final String CHECKPOINT_DIRECTORY_NAME = "checkpoints";

    /** Returns the backup's ID. It is finished unless the scanner has a share, and another share has not ended. */
    public int createBackup(boolean isFull) throws IOException {
        try (var lock = new WriterLock(directory.root(), scanner.listPartitions())) {
            Manifest manifest;
            ShareResults shares;
            try (var _ = lock.lockManifests()) {
                manifest = selectManifest(isFull);
                directory.writeManifest(manifest);
                shares = new ShareResults(
                        directory.getPath(manifest.id(), CHECKPOINT_DIRECTORY_NAME),
                        scanner.getShare(),
                        scanner.getSource().getPartitionCount());
                shares.startShare();
            }
            // The comparison precedes the copy, so that a restore that ends between them cannot hide what the copy
            // lacks.
            var finder = new MissingDocumentFinder(directory, scanner, site);
            KeySample missingKeys = finder.findMissingKeys();
            List<PartitionBackup> bases = Optional.ofNullable(manifest.baseId())
                    .flatMap(this::findPartitions)
                    .orElse(List.of());
            scanner.processPartitions(
                    "copying",
                    partition ->
                            backUpPartition(manifest.id(), partition, bases.isEmpty() ? null : bases.get(partition)));
            try (var _ = lock.lockManifests()) {
                KeySample allMissingKeys = shares.finishShare(missingKeys);
                if (allMissingKeys != null) {
                    finishBackup(manifest, finder.evaluateKeys(allMissingKeys));
                }
            }
            return manifest.id();
        }
    }

    private void finishBackup(Manifest manifest, @Nullable MissingDocuments missingDocuments) throws IOException {
        int id = manifest.id();
        List<PartitionBackup> partitions = IntStream.range(
                        0, scanner.getSource().getPartitionCount())
                .mapToObj(partition -> getCheckpointFile(id, partition))
                .map(file -> BackupDirectory.readJson(file, PartitionBackup.class)
                        .orElseThrow(() -> new DamagedBackupException(file)))
                .toList();
        // The log is read last, so that it holds the losers to the copied versions.
        ConflictExportLine.Summary conflicts;
        try (var writer = new OutputStreamWriter(
                DocumentFileWriter.compressStream(Files.newOutputStream(directory.getPath(id, CONFLICT_FILE_NAME))),
                UTF_8)) {
            conflicts = conflictExporter.apply(writer);
        }
        BackupFile conflictFile = directory.syncFile(id, CONFLICT_FILE_NAME);
        Directories.syncDirectory(directory.getPath(id, ""));
        List<Integer> conflictSourceIds = conflicts.complete() && continuesLastConflictLog()
                ? List.of()
                : new ConflictSourceFinder(directory).findSourceIds(conflictFile, conflicts);
        directory.writeManifest(manifest.withContents(new Manifest.Contents(
                formatCurrentTime(),
                partitions,
                conflictFile,
                conflicts,
                missingDocuments,
                conflictSourceIds,
                scanner.getSource().fetchCollections())));
        Directories.deleteRecursively(directory.getPath(id, CHECKPOINT_DIRECTORY_NAME));
    }

    /**
     * Returns whether the site has not gone backward since any backup, back to one that lacks no earlier record. Sites that
     * lost their disks together cannot declare the loss, so their log claims to be complete.
     */
    private boolean continuesLastConflictLog() throws IOException {
        for (int id : directory.listIds().reversed()) {
            Manifest manifest = directory.findManifest(id).orElse(null);
            if (manifest == null || manifest.contents() == null) {
                continue;
            }
            if (!manifest.site().equals(site) || !hasSameHistory(manifest.contents())) {
                return false;
            }
            if (manifest.contents().supersedesEarlierConflictLogs()) {
                return true;
            }
        }
        return false;
    }

    private boolean hasSameHistory(Manifest.Contents contents) {
        return !scanner.withoutShare()
                .processPartitions("checking", partition -> contents.hasSameHistory(scanner.getSource(), partition))
                .contains(false);
    }

    private Manifest selectManifest(boolean isFull) throws IOException {
        List<Integer> ids = directory.listIds();
        int lastId = ids.isEmpty() ? 0 : ids.getLast();
        Manifest last = directory.findManifest(lastId).orElse(null);
        if (last != null && last.contents() == null && last.site().equals(site) && (!isFull || last.baseId() == null)) {
            Terminal.printDiagnostic("Resuming backup %d, which started at %s.".formatted(lastId, last.startedAt()));
            return last.withContents(null);
        }
        Integer baseId = isFull
                ? null
                : ids.reversed().stream()
                        .filter(id -> findPartitions(id).isPresent())
                        .findFirst()
                        .orElse(null);
        return new Manifest(Manifest.FORMAT_VERSION, lastId + 1, site, formatCurrentTime(), baseId, null);
    }

    /** Returns nothing unless backup {@code id} can be a base. */
    private Optional<List<PartitionBackup>> findPartitions(int id) {
        return directory
                .findManifest(id)
                .filter(manifest -> manifest.site().equals(site))
                .map(Manifest::contents)
                .map(Manifest.Contents::partitions)
                .filter(partitions -> partitions.size() == scanner.getSource().getPartitionCount());
    }

    private PartitionBackup backUpPartition(int id, int partition, @Nullable PartitionBackup base) throws IOException {
        var copier = new PartitionCopier(directory, scanner, id, partition);
        Path checkpointFile = getCheckpointFile(id, partition);
        // A checkpoint is extended, so that a resumed backup holds every write that preceded this command.
        PartitionBackup checkpoint =
                BackupDirectory.readJson(checkpointFile, PartitionBackup.class).orElse(null);
        PartitionBackup backup = copier.copyPartition(checkpoint == null ? base : checkpoint);
        BackupDirectory.writeJson(checkpointFile, backup);
        if (checkpoint != null) {
            for (BackupFile file : checkpoint.files()) {
                if (file.backupId() == id && !backup.files().contains(file)) {
                    Files.deleteIfExists(directory.getPath(file));
                }
            }
        }
        return backup;
    }

    private Path getCheckpointFile(int id, int partition) {
        return directory.getPath(id, CHECKPOINT_DIRECTORY_NAME).resolve(Integer.toString(partition));
    }

    private static String formatCurrentTime() {
        return Instant.now().truncatedTo(ChronoUnit.SECONDS).toString();
    }
}
