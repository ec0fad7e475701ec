# A later write of the other site misled the salvage

**Found by** the simulator's check of the writes on surviving disks.

**Symptom.** A queued write of the other site that would have lost got no record if that site had written the key again. A
retained local write got a false record if its key had been purged and created again by the other site.

**Cause.** `SalvagedWriteResolver` recognized a loser only by a current local version, and a purge only by an absent key.

**Fix.** A queued write of the other site is recorded if the vector holds a newer local write. A retained write at or below the
purge floor is skipped.

An independent test showed that the first rule recorded writes which the survivor had queued too, and applied. Each branch of the
lineage therefore holds its checkpoint, and writes up to the common one are skipped.

A review found that this checkpoint could belong to an earlier stream. After the other site's restore, sequences repeat, so a queued
loser got no record. The adoption of a new inbound stream now starts a branch, whose lower checkpoint limits the common one.

**Test.** `SalvageReinsertionTest.recordsQueuedLoserWhoseSiteHasWrittenKeyAgain` and `recordsNoRetainedWriteWhoseKeyWasPurgedAndCreatedAgain`,
and `recordsNoQueuedWriteOfOtherSiteThatSurvivorHasApplied`.
