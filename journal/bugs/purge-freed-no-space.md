# A purge of conflict records freed no space

- **Found by** an independent test of the operator's tools.
- **Symptom.** The runbook advises a purge before a disk is full. 300 MiB of purged records kept their space until it was.
- **Cause.** A deletion scheduled a compaction only on a full disk.
- **A fix was built and undone.** Every deletion of a conflict record scheduled one. But a compaction copies all live records before it frees any. In an independent test, a purge of 20 records took three low disks to `disk_full` together, and 296 puts were refused.
- **Fix.** [Another layout](../conflict-log-layout.md), whose compaction copies only keys. Any larger copy needs four times its size free.
- **Test.** `ConflictPurgeSpaceTest`.
