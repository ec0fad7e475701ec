package io.twinsite.tools.backup;

/** An immutable file in the subdirectory of backup {@code backupId}. */
record BackupFile(int backupId, String name, long sizeBytes, String sha256) {}
