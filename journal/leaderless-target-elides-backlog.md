# A small backlog is elided after the target had no leader

**Found by** an independent test of the limit on the inbound stream's rate.

**Symptom.** West had no quorum for 40 s, while east wrote 8 keys 20 times. West's feed then had 122 of 160 lines, none marked
`coalesced`. No disk was full, and the documents converged.

**Cause.** `StreamSender` counts every `Closed` toward the 30 s after which a refused backlog is elided. A node that does not lead
sends the same message as a full one.

**Not fixed.** Counting only the closes of streaming sessions would miss a full target, which also refuses the following
handshakes. `Closed` needs a cause, behind cluster version 3. Without the elision, [two full sites](inbound-stream-exhausted-disk.md)
can block each other, which is worse.

**Test.** `StreamMemoryTest.elidesNoSmallBacklogAfterTargetHadNoLeader`, which is expected to fail.
