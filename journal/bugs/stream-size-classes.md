# Two large bodies stopped a shard's other streams

**Found by** an independent test of the cross-site logic. On a 20 Mbit/s link, a small write waited 16 s behind two bodies of
20 MiB in other partitions.

**Cause.** All messages shared 64 MiB, and a fragmented one was counted twice. Counting it once would only have moved the
limit to four bodies.

**Fix.** Messages up to 64 KiB, up to 2 MiB and above have separate budgets. Freed memory goes to a random partition, and a
link that has been silent for 30 s gives up what others wait for. A shard now has at most 16 MiB of medium and about 24 MiB of
large messages unacknowledged, which limits their rate on a very fast link.

**Tests.** `StreamMemoryTest`: `sendsSmallerWrites…` and `freesBudgetOfLargeBodies…`.
