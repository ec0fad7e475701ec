# A forced recovery left one copy of the conflict log

**Found by** a review of [the fix for full survivors](salvage-fills-survivor.md).

**Symptom.** If the disk of a recovery's source was lost before the other survivors were rebuilt, every conflict record was lost.

**Cause.** A survivor whose entries were all in the source's log discarded its data without saving the records.

**Fix.** Such a replica keeps its data, because its log is a prefix of the new epoch's. It recovers as after a restart, so it
cannot campaign without the epoch's first entry. This also spares its rebuild.

**Test.** `LostDisksTest.keepsEntriesOfSecondSurvivorIfSourceOfForcedRecoveryIsLost`.
`survivesEmptyDiskAfterAnotherReplicaLostPowerWhileDiscardingItsData` now restarts the source, so that the other replica still discards its data.
