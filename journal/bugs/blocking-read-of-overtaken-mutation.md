# A replicated write stalled its shard on a disk read

**Found by** the simulator's check for blocking reads, in one of 6,000 seeds.

**Cause.** A mutation that would win needs no prefetch. If a local write overtook it while its frame waited, it lost, and
the swap read the cold record on the shard's thread.

**Fix.** The metadata read or the swap fails if its document is not in memory, so the mutation joins the document's queue, whose drain
loads it. That costs such a mutation one more log entry.

**Test.** `ColdReadTest.refusesSwapOfLoserWhoseDocumentWasNotPrefetched`, and the next test for a local delete.
