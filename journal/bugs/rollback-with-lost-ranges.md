# A rollback hid the ranges that a salvage had lost

**Found by** an independent test of upgrades.

**Symptom.** A node salvaged a damaged RocksDB file and was rolled back to 0.1.1. It then answered 404 for a quarter of the documents, and inserts replaced them.

**Cause.** The salvaged database is valid, and 0.1.1 ignores the list of its lost ranges. The mark that 0.1.1 obeys, in the partition's state record, was written only by a later flush, and never for damage that was known at the start.

**Fix.** The copy gets the marks before it replaces the database, and every commit keeps a partition's mark while it has a lost range. The copy also drops index checkpoints whose journal is lost, which 0.1.1 would not delete. No format changes. Release 0.2.0 still has the bug, so let it finish its repairs before a rollback.

**Test.** `SalvagingStoreTest.marksStateOfPartitionWithLostRangeForEarlierReleases`.
