# A backlog of 1 MiB losers exhausted the heap

**Found by** an independent test of the operator's tools. After a link cut, 700 writes of 1 MiB that all lost stopped two nodes with
heaps of 384 MiB.

**Cause.** G1 gives an array of half a region or more whole regions, which have 1 MiB in a small heap. Each conflict record, backlog
entry and log fragment therefore took twice what the budgets counted: 365 of the 384 regions held such arrays.

**Fix.** The budgets for unflushed data and for uncommitted stream effects count an array of 512 KiB to 8 MiB with its regions. A
fragment has 511 KiB.

The same run then passed with 384, 300 and 256 MiB, the last with up to 14 full collections per node.

**Cost.** A flush holds as few as half as many such records.

**Test.** `UnflushedBytesTest`.
