# Losers' bodies had no flow control

**Found by** an independent test of the cross-site logic. When 1,000 elided bodies of 600 KiB followed to a target with slow
disks, its writes to other partitions got 503 for 10 s. In a later run two nodes ran out of heap.

**Cause.** The target asked for 1,024 bodies at a time, whatever their size, and counted none of them as uncommitted.

**Fix.** A request aims at 4 MiB, by the sizes of the last one, and follows that one's commit. The bodies also count against
the shard's [budget for inbound streams](inbound-stream-memory.md), which holds if the sizes jump. A partition now fetches at
most about 4 MiB, or one larger body, per round trip.

**Test.** `StreamMemoryTest.fetchesLosersBodiesNoFasterThanTheyCommit`.
