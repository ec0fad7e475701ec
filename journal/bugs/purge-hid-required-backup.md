# A purge removed a needed backup from `REQUIRES`

- **Found by** an independent test of the fixes to [`REQUIRES`](backups-required-for-conflicts.md) and the restore of conflict records.
- **Symptom.** A site lost its conflict records, and later purged newer ones. The next full backup required no other, so an operator who pruned by that column deleted the only copy of the lost records.
- **Cause.** A record that precedes a purged range may or may not have been purged. `backup restore --conflicts-only` offers such a record, but the search for required backups counted it as purged.
- **Fix.** The search excludes only records that were certainly purged.
- **Cost.** A backup whose records were put back and then purged can stay listed.
- **Test.** `BackupTest.requiresBackupOfLostRecordsThatPrecedePurge`, and `verification/reproductions/purge_hides_required_backup.py` on real processes.
