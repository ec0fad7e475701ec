# A restored empty partition refused every request

**Found by** the simulator. A site was restored from a copy in which a partition had no document yet, and the link failed
after the loss was detected. That partition refused even unconditional writes until the link returned.

**Cause.** Any partition without a change counted as having started from empty disks, and was rebuilt instead of merged.

**Fix.** A partition that has logged a branch has served, and is merged. That includes one that `site serve-empty` started.

**Test.** `RestoredEmptyPartitionTest`.
