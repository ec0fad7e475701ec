# A write that lost to a lock holder lands after a restore

**Found by** a reproduction of the manual's hazards. With the link cut, a site's disks were copied while puts waited behind
locks. The holders wrote, the puts got 409, and the site was restored. The puts then landed at both sites.

**Not fixable from the disks.** These two histories leave the same bytes at both sites:

1. The holder writes and the put is refused; nothing is shipped; the site is restored from the copy.
2. The site loses power at the instant of the copy.

In the second, the queued put may have been acknowledged with 202, and must land.

**If the holder's write has reached the other site,** it must win in the merge. It did not on a document dated in the future:
the replayed put skipped the [random gap](versions-reused-after-restore.md), and so passed the holder's version. A write from
an inherited queue now skips nothing, and stays within the timestamps that the holder's write reserved for its losers. Its
CAS and the next new write take the gap instead.

**Still open.** If the queue holds, ahead of the put, a write of the other site that is dated after the holder's, the replayed
put counts upward from that write and lands. The queue drains before the merge delivers any evidence.

An attempt logged an inherited blind write as lost if the other site's version was dated after its arrival. The put then stayed
lost, but so did an acknowledged put after a plain power loss, with the other site's clock 2 s ahead, although it was the last in
the queue and the later write. The attempt was dropped. With the link down no rule can do better: the restored site sees only its
own disks, which equal those of history 2, and P4 makes it decide within 10 s. With the link up, the queue would have to wait for the
other site's conflict log, which no message carries. That was not tried.

**Test.** `RestoredQueueTest`; the case without evidence is expected to fail.
