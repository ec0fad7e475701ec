# Large replicated writes behind a lock land late

**Found by** an independent test of locks, without any fault.

**Symptom.** 972 writes of 1 MiB that arrived during a lock took 24 s to drain.

**Cause.** The drain logs each body again, so it is only about as fast as the arrival, and replicated writes cannot be refused.

**Tried and undone.** Beyond 3 s of queued work, the target asked the source to keep each large body, and dropped its own copy once the next entry replaced it. That queue drained in time, as [elided writes](../backlog-elision.md). But a second independent test found losers without their bodies, when the source exceeded its disk budget or lost its disks, and winners without a line in the change feed. That is worse than a delay.

**Still open.** A fix must keep the body at the target, and let a conflict record or a document refer to the queued copy instead of logging it again.

**Test.** `QueueAdmissionTest.admitsLocalWriteBehindReplicatedBacklogsThatExceedDeadline` is expected to fail.
