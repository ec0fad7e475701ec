# A backup of no partitions was complete

- **Found by** an independent test of the clients, on stalled nodes.
- **Symptom.** `export` and `backup create` copied nothing and exited with 0. That backup became the default, and its restore failed with a division by zero.
- **Cause.** `/v1/status/partitions` omitted a site none of whose reports arrived in 2 s, also the answering node's. The commands took the length of the list for the partition count. A restore's check of the other site read the same empty list as "every partition serves alone".
- **Fix.** A node always lists its own site's partitions. The commands refuse the empty list of an older node, and a stored backup without partitions counts as unfinished.
- **Tests.** `SitePagesTest`, `BackupTest`.
