# A merge revived purged documents

**Found by** an independent test of the recovery tools, and a reproduction of the manual's hazards. 100 deleted and purged
documents returned at both sites, without a record, when one site was restored while the other ran `cluster recover`, or
was restored from a copy that predated wipes of both.

**Cause.** Only a side that had not gone backward took an absent document for a purged one. In the second case the intact
side suspected a loss of its own, because its wipe had erased the checkpoint of the restored stream.

**Fix.** A side that goes backward stores its purge floor. Its history has seen every version up to that floor, so if the
other side went backward too, it removes such a document there. It stores no floor if it is being rebuilt, or knows that it
missed mutations.

**Cost.** One header field, from cluster version 3. Each such document gets a `recovery` record, because a third recovery or
a wrong clock can defeat the argument.

**The verdict.** Such a record turned `applied` into `lost`. After east is restored from a copy that holds version v, and
west has been wiped and rebuilt since, these histories leave the same state:

1. West's rebuild copied v, which was then deleted and purged.
2. East had also gone back to a copy without v when west was wiped, so v was never deleted. Another key's purge raised the floor.

The second needs the record, so it stays. A `recovery` record without a winner now gives the verdict 410 `purged`, which is
true of both.

An attempt without the record passed the first history's test, and in the second dropped the only copy of an acknowledged write
silently (`recordsUndeletedDocumentThatBothSitesHadLost`). To tell them apart, a rebuild would have to copy the ancestry of the
other site's branches, which the stream does not carry. That was not tried. If the older copy in the second history
holds no write at all, the sites start as a new pair and know of no loss. An independent test of that variant on real processes dropped v without a record.

Without the delete, the same test left each site with only its own document. A source takes every branch of a lower generation
for its own ancestor, and neither position was beyond the other's end, so no merge started. Both are [fixed](abandoned-stream-forks.md).

**Test.** `RepeatedRecoveryTest`.
