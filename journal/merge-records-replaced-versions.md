# A merge logs a version that its successor had seen

**Found by** an independent test of recovery (first row), and a test of the salvage (second row). Both are open.

**Symptom.** After `cluster recover`, a version gets a `recovery` record although the write that replaced it had seen it. No
document is wrong, and no record is missing.

**Cause.** A displaced version is recorded unless it is at most at its site's `RETAINED_TIMESTAMP`, which is a lower bound.

| Case | Why the bound is too low | Expected failure in `SalvageReinsertionTest` |
|---|---|---|
| A site is restored, regains a version by the merge, and replaces it. The other site is then recovered on a replica from before that restore | The bound dates from the restore, and does not cover what the merge returned | `recordsNoVersionThatRestoredSiteReplacedBeforeRecovery` |
| The survivor holds a write behind a lock, which lands after the recovery | A queued write keeps its arrival time, so a partition with a queue keeps an earlier bound | `recordsNoVersionThatQueuedWriteReplacesAfterRecovery` |

**Not fixed.** No fix has been tried. A bound that is too high would drop the record of a forgotten write.
