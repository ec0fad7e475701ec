# A lagging restore beat a queued write and exited with 0

An independent test restored 20,000 documents over a link of 10 Mbit/s, while the other site queued a newer write behind a lock.

`OtherSiteGuard` took one write of each queue for the restore's own, which was still in the backlog.

It now does so only if the partition's backlog and lag show that the write was delivered. Otherwise the restore stops and names the key,
which can be a false alarm while a delivery is unconfirmed.

Test: `OtherSiteGuardTest.namesQueuedWriteWhileRestoredBodyIsInBacklog`.
