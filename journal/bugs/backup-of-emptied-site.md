# The backup of an emptied cluster became the default

- **Found by** an independent test of suspected bugs.
- **Symptom.** A scheduled backup ran between the loss of both sites and the restore. It was `complete` and required no other, and the restore wrote nothing and exited with 0.
- **Cause.** An expired cursor silently led to a full copy.
- **Fix.** Where the history has changed, `MissingDocumentFinder` looks up the last sound backup's documents at the site. If one has neither a version nor a tombstone, the new backup is `incomplete` and requires the earlier one. This costs one more scan of such partitions. A delete that was purged between the two backups also counts as missing there, because nothing distinguishes it.
- **Test.** `BackupTest.backupOfEmptiedSiteIsIncompleteUntilSiteIsRestored`.
