# A follower ran out of heap while catching up

**Found by** an independent test of storage. A node missed 40 documents of 20 MiB, and resumed as another was killed. It ran
out of heap, and the site lost its majority.

**Cause.** All groups caught up in turns, and each partition kept the fragments of its incomplete entry on the heap.

**Fix.** A shard keeps fragments only within a budget. Other partitions just count theirs, and Raft reads them from the log
again, in one step, when the last has committed. Waiting for the budget instead could deadlock: an entry whose group has
lost its quorum would keep the memory. Many entries can complete in one frame, so a follower also stops applying large or
replayed entries while its engine is under pressure. A leader no longer assembles a second copy of its own entry.

**Cost.** During such a catch-up, a follower reads a large entry from its log in one turn.

**Tests.** `ShardMemoryTest.followerThatCommitsNeedCatchesUpWithinBudget`. At first a follower that had waited was not retried
once its group was idle, which `verify` showed on real processes: `ReplicationTest.resumesFollowerThatWaitedForMemoryInIdleGroup`.
