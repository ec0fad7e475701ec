# Large local writes held back the other site's writes

**Found by** an independent test in which RocksDB's syncs took 1.5 s and clients rewrote 1 MiB documents.

**Symptom.** The lag reached 22 to 25 s, against 10 s before large conflicts were bounded in memory.

**Cause.** A message above 64 KiB waited while any follower of its shard waited for room in the engine. Beside a slow disk, one
does so at every flush, and clients then take the room. The link's other messages waited behind it.

**Fix.** Once the stream has waited for 3 s, it takes the next room ahead of the followers, for 250 ms. A message therefore waits
for one slow flush, whatever its size.

A minimum rate of 1 MiB/s was tried first. It did not cover messages above 2 MiB, and was reverted as the suspected cause of
[another failure](unflushed-writes-exhausted-disk.md).

**Test.** `FollowerPriorityTest`. On real processes the lag then reached 7 s.
