package io.twinsite.tools.backup;

import java.util.List;

/**
 * One partition of a backup.
 *
 * @param files a full copy, then each increment, oldest first
 * @param cursor where the next increment starts
 * @param documentCount the live documents that {@code files} yield together
 * @param deletedCount the tombstones in this backup's own increment
 */
record PartitionBackup(
        List<BackupFile> files, String cursor, long documentCount, long deletedCount, List<String> lostKeys) {}
