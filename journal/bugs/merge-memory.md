# A rebuild crashed the intact site

**Found by** an independent test of the recovery tools. With 28 documents of 20 MiB, or 600 of 1 MiB, and 512 MiB of heap,
`site rebuild west` made east's nodes run out of heap, again after each restart.

**Cause.** A merge bounded its scan per partition, and a page holds at least one document. All partitions of a shard
scanned at once.

**Fix.** The scans of a shard share 8 MiB for uncommitted pages, and also wait while a flush of the engine is due.
One page may overdraw that budget, so no document is too large to pass. Clients use none of it, so they cannot starve a
merge. The cost is that a shard copies one large document at a time.

G1 gives an array of 1 MiB two regions of a small heap, so such bodies take twice their size. The budgets must allow for that.

**Test.** `ShardMemoryTest.rebuildLeavesMemoryOfIntactSiteToItsClients`.
