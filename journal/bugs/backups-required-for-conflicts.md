# `REQUIRES` omitted the backups that alone held conflict records

- **Found by** a review of the operator's tools.
- **Symptom.** After a site's loss, a full backup required no other. An operator who pruned by that column deleted the only copy of the site's conflict records.
- **Cause.** The column covered documents only, although a restore also reads earlier conflict logs.
- **Fix.** If its log is incomplete, `backup create` compares it with the earlier ones, and stores in the manifest which of them hold a record that it lacks and that was not purged. Listing every backup that a restore reads would forbid pruning for as long as the log declares the loss.
- **Cost.** Such a `create` reads its log, the previous one and those that it requires, with 16 bytes of memory per record. Earlier releases ignore the manifest's new field.
- **Test.** `BackupTest.requiresBackupsThatAloneHoldConflictRecords`.
