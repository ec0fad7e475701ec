# A purge of conflict records freed no space

- **Found by** an independent test of the operator's tools.
- **Symptom.** The runbook advises a purge before a disk is full. 300 MiB of purged records kept their space until it was.
- **Cause.** A deletion scheduled a compaction only on a full disk.
- **Fix.** The deletion of a conflict record always does. With `conflict_retention`, such compactions can take up to 5% of one background thread's time per store.
- **Test.** `ConflictPurgeSpaceTest`.
