# Disks of cluster version 1 caused needless records after a restore

- **Found by** an independent test of the operator's tools.
- **Symptom.** A site was restored from disks of 0.1.1 with the link cut. Each of 20 applied versions that it then overwrote got a `recovery` record. No write was lost.
- **Cause.** The merge omits the record of a version that precedes the copy's last timestamp. Cluster version 1 has no field for that timestamp, and the restored site stays at that version until the link returns.
- **First fix.** The leader kept the timestamp in memory, because a node of 0.1.1 had to read its log. After a change of leader the needless records returned.
- **Fix.** Since all nodes of a site run one release, the first leader logs the timestamp, whatever the cluster version.
- **Test.** `RestoredSiteTest.recordsOnlyTheForgottenVersionAfterRestoreOfClusterVersion1`, which removes the later header fields and rows from a copy. It fails if the timestamp is not logged.
