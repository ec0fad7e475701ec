# A small backlog was elided after the target had no leader

**Found by** an independent test of the limit on the inbound stream's rate.

**Symptom.** West had no quorum for 40 s, while east wrote 8 keys 20 times. West's feed then had 122 of 160 lines, none marked
`coalesced`. No disk was full, and the documents converged.

**Cause.** `StreamSender` counted every `Closed` toward the 30 s after which a refused backlog is elided. A node that does not lead
sent the same message as a full one.

**Fix.** From cluster version 3, `Closed` says whether the disk is full, and only those count. Before that version no refusal
counts, as in 0.2.0. Counting only the closes of streaming sessions would have missed a full target, which also refuses the
following handshakes.

**Tests.** `StreamMemoryTest.elidesNoSmallBacklogAfterTargetHadNoLeader` and `elidesSmallBacklogOnlyAfterTargetWasFullFor30Seconds`.
