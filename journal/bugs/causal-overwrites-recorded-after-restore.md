# A restore recorded applied writes as lost

**Found by** an independent test of suspected bugs. East was restored from a copy that predated a rebuild of west. West recorded
versions that east itself had overwritten, and after a second restore east recorded them too.

**Cause.** East took the finished rebuild for a new loss at west, and sent it every version that the merge replaced. West
took its own rebuild for a possible loss, and sent back every purged document.

**Fix.** A version that a forgotten write of the same site replaces has been seen, whatever happened at the other site. A
rebuild of a side that has never gone backward does not count as a loss. After a wipe, a restore or a forced recovery of
the other site, purged documents still get a record.

**Test.** `RepeatedRecoveryTest.recordsNoCausalOverwriteIfBackupPredatesRebuildOfOtherSite`.
