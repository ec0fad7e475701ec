# A returned write hid a salvaged write's loss

**Found by** a review of the [salvage](salvage-open-cases.md). The second form was found during the fix, and shown on real processes.

**Symptom.** A key is written twice without the link, and the other site then writes it too. After a recovery, this site writes it again,
and the disk with the two writes returns. The second gets a record, but the first does not. That took one of two histories:

1. The site was restored, shipped other writes, and was restored again.
2. Both writes waited behind a lock while a later write to another key was shipped. One forced recovery suffices.

**Cause.** A write with a salvaged successor counted as shipped if it was no later than the latest forgotten write that the merge returned.
That write can belong to another branch, and timestamps do not follow the stream's order.

**Fix.** The forwarder asks the leader for the returned timestamp. A write counts as shipped only if its own file holds the write
with that timestamp, at the same or a later sequence. The condition is added to the earlier ones, so it can only add records.

**Cost.** One more call for each file, and a trailing byte in a forwarded item, both from cluster version 3. A replica that lagged behind
the returned write has no such evidence, so an applied write's predecessors share its [needless record](salvage-open-cases.md#still-open-the-last-unacknowledged-write).

**Limit.** The returned write may have been reinserted from another copy of the file, before a second restore. The predecessor was logged
then, and its record is lost with the site's other records. The second copy logs only the last write again.

**Tests.** `SalvageReinsertionTest.recordsReplacedLoserOfForkedDiskAfterSecondRestore` and
`recordsReplacedLoserThatWaitedBehindLockWhileLaterWriteWasShipped`, `reproductions/salvage_omits_queued_loser.py`.

## Still open: a needless record of an applied queued write

**Found by** an independent test of this fix, on real processes.

**Symptom.** Two writes wait behind a lock while a later write to another key of the partition is shipped. The other site applies both,
and this site crashes before it trims them. The other site overwrites the key. After `cluster recover`, the salvage gives the first
write a `recovery` record, although the winner's vector covers it. The document is correct at both sites, and no write is lost.

**Cause.** The returned timestamp is that of the other key's write. It overtook the queued writes and is trimmed, so the file lacks it,
and `WriteOrder` marks no write as shipped. This is a cost of the fix above.

**No fix was tried.** The file and the returned timestamp look the same in history 2, where the first write needs its record. Only the key's
vector differs: here its entry for this site is the second write's timestamp. That does not prove that the first was shipped, because
the reinsertion of the second from another disk sets the same entry. A needless record is safer than a missing one.

**Tests.** `SalvageReinsertionTest.recordsNoAppliedQueuedWriteThatPrecedesTrimmedWrite` is expected to fail.
`recordsNoQueuedWriteThatOtherSiteHasApplied` omits the other key's write, and passes.
