# A write that lost to a lock holder lands after a restore

**Found by** a reproduction of the manual's hazards. With the link cut, a site's disks were copied while puts waited behind
locks. The holders wrote, the puts got 409, and the site was restored. The puts then landed at both sites.

**Not fixable from the disks.** These two histories leave the same bytes at both sites:

1. The holder writes and the put is refused; nothing is shipped; the site is restored from the copy.
2. The site loses power at the instant of the copy.

In the second, the queued put may have been acknowledged with 202, and must land. If the holder's write has reached the other
site, it wins in the merge, and the verdict stays `lost`.

**Test.** `RestoredQueueTest`, which is expected to fail.
