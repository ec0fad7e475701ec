# A queued write was dated 32 s ahead although every clock was right

**Found by** simulator seed 21002332, which has no failures. An insert waited 6 s behind a lock, and landed after a delete.

**Cause.** The [ordering above a future purge floor](future-purge-floor.md) compared the floor with the write's arrival time.
A floor that had overtaken a waiting write by more than the skew bound therefore counted as a future one. This needs a
`tombstone_retention` shorter than the wait, and was in no release.

**Fix.** The floor must also be beyond the skew bound of the present time. There is no cost.

**Test.** `FutureVersionTest.datesQueuedWriteByClockIfTombstoneWasPurgedMeanwhile`.
