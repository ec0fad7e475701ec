# Large replicated writes behind a lock landed late

**Found by** an independent test of locks, without any fault.

**Symptom.** 972 writes of 1 MiB that arrived during a lock took 24 s to drain.

**Cause.** The drain logs each body again, so it is only about as fast as the arrival, and replicated writes cannot be refused.

**Fix.** From cluster version 3, once a shard's queues hold 3 s of work, the target asks the source to keep each deferred body of 4 KiB or more. If the next entry of the queue replaces that write, its body is dropped, and it drains as an [elided write](backlog-elision.md). A lock request between the two prevents that.

**Cost.** Such a loser's body crosses the link twice, and is pending until then. Such a winner has no line in the target's change feed.

**Still open.** One large write to each of many locked documents has no successor, and [very many small writes](backlog-behind-lock.md) gain nothing.

**Tests.** `QueueElisionTest`, `QueueAdmissionTest.admitsLocalWriteBehindReplicatedBacklog`, `keepsBodyOfReplicatedWriteThatQueuedLockReads`.
