# A disaster switched off the simulator's checkers

**Found by** a review of the changes to fault tests.

**Symptom.** After a forced recovery or a rebuild of one partition, and as soon as two nodes were stopped, the safety checkers
skipped the whole site, and `ExactlyOneVerdict` both sites. No random run reinserted a salvaged write.

**Cause.** The checkers compare responses with one recorded history, and a partition that goes backward has several.

**Fix.** A disaster names its partitions. There, `RecoveredBranches` starts a new history from the first leader of each history
ID and recovery epoch, and checks each response against the branch that gave it. `SurvivingWrites` requires a verdict for
every write that a member's untouched disk holds. `LockDeadline` and `RaftSafety` stay on.

**Limits.** A write of an abandoned branch is exempt once any disk of the site is lost or damaged after the disaster that
ended the branch. A disk that was ever damaged counts as holding nothing. Versions may fall during a rebuild. Of one
site's salvaged writes to a key, only the last needs a verdict.

**Test.** `SimulationTest` requires that the new checks ran.
