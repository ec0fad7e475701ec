# A long chain could not be restored into fewer partitions

- **Found by** an independent test of suspected bugs.
- **Symptom.** 1,024 partitions with 31 increments failed to restore into 16 with "Too many open files".
- **Cause.** Each of 16 threads kept 2,048 files open.
- **Fix.** A merge opens a file only for each read, and threads share permits for 1,024 decompressors. Such a restore therefore handles fewer partitions at once.
- **Test.** `BackupTest.mergeHoldsNoDescriptorPerFile`.
