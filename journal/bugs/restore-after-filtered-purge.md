# A restore omitted records that had survived a filtered purge

- **Found by** an independent test of the operator's tools.
- **Symptom.** After a purge with `key_prefix`, a backup and a site's loss, `backup restore --conflicts-only` exited with 0 and left out 199 of the 200 records that were never purged.
- **Cause.** A purged range omits the filter, and the restore dropped every record inside one, even if the backup that declared the range held the record.
- **Fix.** A record is judged once, from the newest backup that holds it, and only against ranges that this backup did not declare. If a range that it survived has changed since, it counts as uncertain. `REQUIRES` follows the same rule.
- **Cost.** A record that was purged while its backup was reading the log can return.
- **Test.** `PurgeHistoryTest`, `BackupTest.requiresBackupsThatAloneHoldConflictRecords`.
