# Large local writes hold back the other site's writes (open)

- **Found by** an independent test in which RocksDB's syncs took 1.5 s and clients rewrote 1 MiB documents.
- **Symptom.** The lag reached 22 to 25 s, against 10 s before large conflicts were bounded in memory.
- **Cause.** A message above 64 KiB waits for room in the engine, which clients take first.
- **Reverted attempt.** A minimum inbound rate of 1 MiB/s per shard cut the lag to 3 s. It also admitted messages while the engine could not flush, and in its first full CI run a full site refused deletes (`FullDiskIT`). That link is inferred, not reproduced.
