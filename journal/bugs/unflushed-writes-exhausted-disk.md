# Unflushed writes used up a full site's reserve

**Found by** `FullDiskIT.refusesOnlyPutsAfterOtherSiteFillsDisks`, which failed once in CI.

**Symptom.** After the other site's writes had filled it and after a restart, a site refused a delete for 2 minutes. A node's free space
had fallen from 98 to 45 MB within 100 ms of its becoming full.

**Cause.** The levels and the [inbound rate](inbound-stream-exhausted-disk.md) used only the measured free space. Admitted writes take
theirs at the next flush, up to 10 s later. The reserve is sized for that, unless half of a small file system limits it. The test
shrinks its volumes, so the restart reduced the reserve from 256 to 142 MiB, and the site took the stream again. Local writes could do the same.

The minimum inbound rate, which was suspected and reverted, was not the cause. Without it, the test's steps on real processes, with a pause
of 20 s before the delete, left the nodes 40 to 51 MiB; deletes are refused below 44 MiB, and were in one of two runs. With the fix,
two runs left at least 106 MiB.

**Fix.** Unflushed writes count as used space for the levels `FULL` and `CRITICAL`, for the inbound rate, and for the copies of
garbage collection and snapshots. A node reports at once when its headroom has fallen by an eighth.

**Cost.** A node becomes full earlier, by the size of its unflushed writes.

**Test.** `UnflushedWritesTest`.
