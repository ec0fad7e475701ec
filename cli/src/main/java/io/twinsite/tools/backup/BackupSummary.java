package io.twinsite.tools.backup;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What {@code backup create} and {@code backup list} report about one backup.
 *
 * @param startedAt the backup holds every write that {@code site} had acknowledged by then
 * @param documentCount the documents that a restore yields
 * @param deletedCount the deletes that the backup's increments record
 * @param sizeBytes the size of the backup's own files
 * @param requiredIds the earlier backups whose files this one needs, or whose documents or conflict records a site had lost
 */
public record BackupSummary(
        int id,
        State state,
        @Nullable String site,
        @Nullable String startedAt,
        @Nullable String finishedAt,
        long documentCount,
        long deletedCount,
        long conflictCount,
        long sizeBytes,
        List<Integer> requiredIds,
        List<String> problems) {
    public enum State {
        COMPLETE,
        /** Finished, but lacks documents or conflict records. */
        INCOMPLETE,
        /** Running or interrupted. */
        UNFINISHED,
        /** A file that it needs is missing or has changed. */
        DAMAGED
    }

    /** Checks the size of every file that backup {@code id} needs and, if {@code verifiesChecksums}, its content. */
    public static BackupSummary inspectBackup(BackupDirectory directory, int id, boolean verifiesChecksums) {
        Manifest manifest;
        try {
            manifest = directory.readManifest(id);
        } catch (DamagedBackupException e) {
            return new BackupSummary(
                    id,
                    State.DAMAGED,
                    null,
                    null,
                    null,
                    0,
                    0,
                    0,
                    0,
                    List.of(),
                    List.of(String.valueOf(e.getMessage())));
        }
        Manifest.Contents contents = manifest.contents();
        if (contents == null) {
            return new BackupSummary(
                    id,
                    State.UNFINISHED,
                    manifest.site(),
                    manifest.startedAt(),
                    null,
                    0,
                    0,
                    0,
                    0,
                    List.of(),
                    List.of());
        }
        var files = new ArrayList<>(contents.listDocumentFiles());
        files.add(contents.conflictFile());
        List<String> problems = listOmissions(contents);
        State state = problems.isEmpty() ? State.COMPLETE : State.INCOMPLETE;
        try {
            files.parallelStream().forEach(file -> directory.checkFile(file, verifiesChecksums));
        } catch (DamagedBackupException e) {
            state = State.DAMAGED;
            problems.add(String.valueOf(e.getMessage()));
        }
        return new BackupSummary(
                id,
                state,
                manifest.site(),
                manifest.startedAt(),
                contents.finishedAt(),
                contents.partitions().stream()
                        .mapToLong(PartitionBackup::documentCount)
                        .sum(),
                contents.partitions().stream()
                        .mapToLong(PartitionBackup::deletedCount)
                        .sum(),
                contents.conflicts().conflictCount(),
                files.stream()
                        .filter(file -> file.backupId() == id)
                        .mapToLong(BackupFile::sizeBytes)
                        .sum(),
                Stream.of(
                                files.stream().map(BackupFile::backupId),
                                Stream.ofNullable(contents.missingDocuments()).map(MissingDocuments::backupId),
                                Stream.ofNullable(contents.conflictSourceIds()).flatMap(List::stream))
                        .flatMap(ids -> ids)
                        .filter(other -> other != id)
                        .distinct()
                        .sorted()
                        .toList(),
                problems);
    }

    private static List<String> listOmissions(Manifest.Contents contents) {
        var omissions = new ArrayList<>(contents.listDocumentOmissions());
        // Records that an earlier disaster erased are declared in the conflict file, and fail no later backup.
        if (!contents.conflicts().reachedAllPartitions()) {
            omissions.add("conflict records may be missing: "
                    + String.join("; ", contents.conflicts().notes()));
        }
        return omissions;
    }
}
