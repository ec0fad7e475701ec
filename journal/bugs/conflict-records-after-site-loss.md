# A restore did not put conflict records back

**Found by** a review of the promises. A site's log is the only copy of its records. Backups held them, but after the loss
of a site's disks nothing could return them to the log.

**Fix.** `backup restore` compares the backup's records with both logs, and sends the missing ones to the leaders, which
insert them as they do a discarded replica's. A log ignores a record that it holds, so repeating is harmless. A record whose
detection time lies in a purged range stays out. A backup made during or after the loss lacks the records, so earlier
backups are read too. `--conflicts-only` serves the loss of one site, whose documents are newer
than the backup. A record gets a new detection time, so that a purge after an earlier export does not remove it unseen.

An independent test found that the new time hid a later purge of such a record, so the next restore revived it. A record that
precedes any purged range of its site now needs `--conflicts-only` and a confirmation.

**Still open.** Records that were added after the last backup are lost with the site. Keeping them needs a second copy at
the other site, which the promise of one record per loser excludes.

**Tests.** `BackupIT.restoresExactDocumentsFromBackupAndExportAfterLossOfBothSites`; `SiteOutageTest` is expected to fail.
