# An older write to a new key won after a clock correction

**Found by** a reproduction of the manual's hazards. Both sites ran a day ahead from their first boot, and purged tombstones.
After the correction every new key was dated just above `purgeFloor`, so two writes at east beat one made 6 s later at west.

**Cause.** Above the floor a version only counted writes.

**Fix.** While the floor is in the future, a write at or above it gets the floor plus 1 ns for each millisecond of its
arrival time within the year before the floor. Both sites have the same floor, so the later write wins. This dates a document
up to 32 s further ahead, and during those last seconds versions count writes again.

**Not fixable.** New keys are still dated ahead. A history that purged key A and one that purged key B leave the same state, and
in the first a re-created A must exceed the floor. Keeping the keys is not purging them. A version below the floor would also
make a merge take the document for a purged one. An attempt that limited the floor to the hybrid clock dated new keys correctly, and
gave a re-created key a version a year below its tombstone's, which breaks P2
(`trustsStepAfterTwoWeeksAndThenDatesOnlyAbsentKeysByPurgeFloor`).

**Test.** `FutureVersionTest.ordersWritesToNewKeyByTimeAbovePurgeFloorInFuture`.

**Simulator.** In seed 21002456, both sites were 50 days ahead at their first boot and purged a tombstone, and a new key was
dated 27 s above it. `ClockCorrection` counts such a write as `known_issue.future_purge_floor`, and fails any other early date.

In seed 41007483 the key existed, dated 1 s above the floor, and its next write was dated 31 s later. The checker allowed that only for
absent keys. The product is right: that version could have come from the mapping, and without it the write would lose to an
earlier one that creates the key at the other site. The checker now accepts both (`ClockCorrectionTest`).
