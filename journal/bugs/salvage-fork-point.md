# Salvage misjudged which writes the partition had retained

**Found by** an independent test of [salvage](discarded-replicas.md).

**Symptom.** After an election during a link outage, a forced recovery recorded applied writes as lost. After a restore
and `site rebuild`, the writes of a returning newer disk did not land, and some got no record. Without the rebuild, the
versions that they replaced got false records.

**Cause.** The point at which a discarded replica had diverged was taken from the replacement of its outbound stream. A
stream is replaced at the next handshake, for a rebuild too, and never after the loss of unshipped writes alone.

**Fix.** Each leadership adds a branch, with a random ID and the hybrid clock, to the partition's
`Lineage`. So does a clock that returns from the future. A salvaged write carries its replica's latest branches. Both sides
hold the same writes until either leaves their last common branch. The header field `BRANCH_END_CLOCK` is gone.

Without a common branch no write counts as retained. That loses nothing, but a replaced write gets a `recovery` record
although it was applied. It happens if the histories diverged before cluster version 3. Branches are not recorded at version 2: a leader of 0.2.0 would omit its own, and lost
writes would then count as retained.

A partition first kept only 128 branches, and a write carried 32, so more leaderships had the same effect. The lineage is now stored
whole, in pages, at about 40 bytes for each leadership. An item also carries the branch that added it (`recordsNoRetainedWriteAfterManyLeaderships`).

The first fix added no branch for an ordinary election. An independent test then recovered a deposed leader whose uncommitted
entries had raised its clock, and its successor's writes counted as retained.

The simulator found that a write which had lost to the other site got no record if a later local write followed it.
`WriteOrder` no longer counts that write as its successor.

Seed 42004536 logged an applied write that was dated a year ahead: the clocks' return had lowered the common timestamp. A write of
the backlog is therefore also retained if its outbound sequence is common to both lineages (`recordsOnlyUnretainedWriteAfterClocksReturnFromFuture`).

**Test.** `SalvageReinsertionTest.recordsNoRetainedWriteAfterElectionDuringLinkOutage` and `appliesWritesOfForkedDisk`, `appliesWriteThatPrecedesUncommittedWriteOfSurvivor`, `LineageTest`, `WriteOrderTest`.
