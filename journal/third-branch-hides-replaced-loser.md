# A third branch hides a salvaged write's loss

**Found by** a review of the [salvage](salvage-open-cases.md), and shown in the simulator. Not fixed.

**Symptom.** With the link down, east writes a key twice, and west then writes it too. East is restored, ships other writes, is restored
again, and writes the key. A disk from before the first restore returns. The second of its writes gets a record, but the first does not,
although it lost to west's write too.

**Cause.** A write with a salvaged successor counts as shipped if it is no later than the latest forgotten write that the merge
returned. Here that write belongs to another branch.

**Why it is open.** East has the same state if the disk was a lagging replica of the second branch, and west had applied both
writes before its own. Recording the first would then report an applied write as lost
(`recordsNoReplacedWriteThatOtherSiteHasApplied`). The disk's lineage does not decide that, because its last branch has no end. The
key's vector does, until east writes the key again. Keeping it would take a permanent row for every document that a merge returns, which
for an emptied site is every document. That was not built.

**Test.** `SalvageReinsertionTest.recordsReplacedLoserOfForkedDiskAfterSecondRestore`, which is expected to fail.
