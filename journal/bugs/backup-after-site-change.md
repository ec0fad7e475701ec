# Backups stayed incomplete after a change of `--site`

- **Found by** an independent test of the fix for [backups of an emptied site](backup-of-emptied-site.md), before its release.
- **Symptom.** After one purged delete, every backup of west into east's directory was `incomplete`.
- **Cause.** The other site's backup counted as one of another history.
- **Fix.** Against such a backup, documents count as lost only if most are missing.
- **Test.** `BackupTest.firstBackupOfOtherSiteIsCompleteAfterPurgedDelete`.
