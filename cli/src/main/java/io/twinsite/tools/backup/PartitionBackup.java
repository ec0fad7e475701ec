package io.twinsite.tools.backup;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One partition of a backup.
 *
 * @param files a full copy, then each increment, oldest first
 * @param dictionaries the compression dictionaries that {@code files} need; null in a backup of release 0.3.0
 * @param cursor identifies the partition's history
 * @param documentCount the live documents that {@code files} yield together
 * @param deletedCount the tombstones in this backup's own increment
 */
record PartitionBackup(
        List<BackupFile> files,
        @Nullable List<BackupFile> dictionaries,
        String cursor,
        long documentCount,
        long deletedCount,
        List<String> lostKeys) {

    List<BackupFile> listDictionaries() {
        return requireNonNullElse(dictionaries, List.of());
    }

    List<BackupFile> listRequiredFiles() {
        return Stream.concat(files.stream(), listDictionaries().stream()).toList();
    }
}
