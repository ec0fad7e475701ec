# Large local writes held back the other site's writes beside a slow disk

**Found by** an independent test of the fix for [large conflicts](large-conflicts-refused-local-writes.md).

**Symptom.** East's engine syncs took 1.5 s, and its clients rewrote 1 MiB documents. West's writes arrived up to 25 s late, against
10 s before that fix.

**Cause.** A message over 64 KiB needs the unflushed documents and backlog to stay below 64 MiB together, while clients may fill
96 MiB of each. Once large bodies counted with their heap regions, the stream had room only briefly after a flush started, and its link
waited with it. Bounding the followers' priority changed nothing.

**Fix.** A shard takes messages of up to 2 MiB at 1 MiB/s even without that room, until clients are refused too. The highest lag
was then 3.2 s.

**Still open.** Larger messages, and rates above that, wait for room as before.

**Test.** `InboundFloorTest`.
