# Salvage omitted losers and returned purged records

**Found by** reviews of the salvage.

| Symptom | Cause | Fix | Test in `SalvageReinsertionTest` |
|---|---|---|---|
| Of a key's unshipped writes that all lost to the other site, only the last got a record, if this site had written the key again | A replaced write with a successor was skipped. The vector does not tell whether that successor landed or lost | Such a write is recorded if the vector holds a newer write of the other site | `recordsReplacedUnshippedWriteThatLostToOtherSite` |
| A purged conflict record returned | Nothing showed that the partition had held it | Each branch of the lineage holds the conflict sequence. A retained record in a purged range is skipped | `reinsertsNoPurgedConflictRecord` |
| A second disk returned a record that had been purged since the first, and logged a write that had landed and been replaced | The same | `ResolvedItems` keeps a row for each reinserted item | `reinsertsNoConflictRecordThatWasPurgedAfterEarlierDisk`, `recordsNoWriteThatEarlierDiskHasReinserted` |

The first fix alone would have logged writes that the other site had applied, but not yet acknowledged. The merge therefore
stores the latest forgotten write that it returns, and the replaced writes [before it in its stream](third-branch-hides-replaced-loser.md) get no further record
(`recordsNoReplacedWriteThatOtherSiteHasApplied`).

**Cost.** A header field, and a permanent row of 15 bytes for each reinserted item, from cluster version 3.

## Still open: the last unacknowledged write

If the other site had applied a key's last salvaged write without acknowledging it, and this site has written the key again, that
write gets a `recovery` record (`recordsNoLastWriteThatOtherSiteHasApplied` is expected to fail). The stored timestamp cannot
suppress it: the write may be an unshipped one of a third branch, or one that waited behind a lock, and would then vanish. An exact rule needs
the other site's position in the discarded stream, which the handshake erases if the stream is replaced first.

**A failed attempt** skipped every replaced write that precedes the returned one in its own file. The test above then passed, but
`recordsLoserAgainAfterRestoreThatForgotItsReinsertion` lost its record: a write that an earlier disk had reinserted is returned
too, although the other site never received the writes before it.

## An insert below the purge floor is logged instead of landing

This is no bug. The partition has the same state in two histories, and no record of the key in either:

1. The key was not written after the recovery, and another key's later tombstone was purged.
2. The key was written and deleted after the recovery, and its tombstone was purged.

Landing the insert would undo the delete of the second. It is logged with its body in both
(`recordsUnshippedInsertThatPrecedesPurgedTombstone`).
