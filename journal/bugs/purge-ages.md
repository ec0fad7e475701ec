# A purge misread its age

Independent tests of the HTTP API and the command line erased records that were seconds old in three ways: `--until 30d` at
a node whose clock was 60 days ahead, `--until=-30d`, and `--until 1M`, which meant one minute.

The age was signed, its unit ignored case, and it was subtracted from the answering node's wall clock. Now a listing counts
from the running time, and a purge from the time that both sites have reached; without one, it is refused. A negative age
is an error. So is the unit `M` in any duration, because `conflict_retention=6M` had the same effect.

Tests: `ConflictApiIT.agesIgnoreWrongClockOfAnsweringNode`, `TextFormsTest.rejectsMalformedDuration`.
