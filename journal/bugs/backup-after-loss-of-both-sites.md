# A backup after the loss of both sites hid the earlier conflict records

- **Found by** an independent test of the operator's tools.
- **Symptom.** Both sites lost their disks, the documents were restored into the first site, and a scheduled full backup ran before `backup restore --conflicts-only`. It required no other backup, and that command then put back none of 20 records.
- **Cause.** The search for earlier records stopped at a complete log. Two empty sites cannot know that they had a history, so their log is complete.
- **Fix.** `backup create` also compares the logs unless every backup back to one that required no earlier log is of this site and has valid cursors. Independent tests broke two earlier forms: one kept a purged record's backup listed for ever after a backup during a link cut, and the next overlooked the backups in between. A restore reads back to a complete log that requires none.
- **Cost.** One more request per partition in each `create`. After such a comparison, a record that survived one filtered purge and was removed by the next keeps its backup listed.
- **Test.** `BackupTest.requiresBackupOfRecordsThatBothSitesLost`, and `verification/reproductions/both_sites_lost_backup_omits_records.py` on real processes.
