# Disks of cluster version 1 cause needless records after a restore

- **Found by** an independent test of the operator's tools.
- **Symptom.** A site was restored from disks of 0.1.1 with the link cut. Each of 20 applied versions that it then overwrote got a `recovery` record. No write was lost.
- **Cause.** The merge omits the record of a version that precedes the copy's last timestamp. Cluster version 1 has no field for that timestamp, and the restored site stays at that version until the link returns.
- **Not fixed, and no fix was built.** A leader could keep the timestamp in memory, but it bounds the forgotten writes only if the forgotten history never lowered its clock, which version 1 does not record either. A forgotten write with a lowered clock then looks like a retained one, and would lose its record.
- **Test.** `RestoredSiteTest.recordsNoRetainedVersionIfBackupIsFromClusterVersion1`, which is expected to fail.
