# A group blocked although a learner had its damaged entry

**Found by** seed 9461 of the Raft simulator.

**Symptom.** After a restart, a group blocked with `DATA_DAMAGED` until a forced recovery.

**Cause.** Restarted voters do not elect a log that is shorter than a damaged one. The only other copy of the damaged entry
was on a learner, which cannot lead.

**Fix.** From cluster version 3, a leaderless voter whose log is incomplete extends it from a learner's (`LearnerEntries`). It
replaces and acknowledges nothing. The model has this step.

**Test.** `MembershipChangeTest.electsLeaderIfOnlyLearnerHasCopyOfDamagedEntry`.
