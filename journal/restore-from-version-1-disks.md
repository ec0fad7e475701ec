# Disks of cluster version 1 caused needless records after a restore

- **Found by** an independent test of the operator's tools.
- **Symptom.** A site was restored from disks of 0.1.1 with the link cut. Each of 20 applied versions that it then overwrote got a `recovery` record. No write was lost.
- **Cause.** The merge omits the record of a version that precedes the copy's last timestamp. Cluster version 1 has no field for that timestamp, and the restored site stays at that version until the link returns.
- **Fix.** The leader keeps the timestamp in memory. Two runs on real processes then had 0 and, on an overloaded machine, 16 of the 20 records.
- **What remains.** The next leader cannot know the timestamp, because a node of 0.1.1 must still be able to read the log. After a change of leader before the merge, the needless records return.
- **Test.** `RestoredSiteTest.recordsOnlyTheForgottenVersionIfBackupIsFromEarlierClusterVersion`. `recordsOnlyTheForgottenVersionAfterFailoverAtClusterVersion1` is expected to fail.
