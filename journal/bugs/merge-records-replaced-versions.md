# A merge logs a version that its successor had seen

**Found by** an independent test of recovery (first row), and a test of the salvage (second row). Both are open; the second is narrowed.

**Symptom.** After `cluster recover`, a version gets a `recovery` record although the write that replaced it had seen it. No
document is wrong, and no record is missing.

**Cause.** A displaced version is recorded unless it is at most at its site's `RETAINED_TIMESTAMP`, which is a lower bound.

| Case | Why the bound is too low | Expected failure in `SalvageReinsertionTest` |
|---|---|---|
| A site is restored, regains a version by the merge, and replaces it. The other site is then recovered on a replica from before that restore | The bound dates from the restore, and does not cover what the merge returned | `recordsNoVersionThatRestoredSiteReplacedBeforeRecovery` |
| The survivor holds a write behind a lock, which lands after the recovery | A queued write keeps its arrival time, so the bound stays before the time since which the partition has had a queue | `recordsNoVersionFromTimeOfOtherQueueThatQueuedWriteReplaces` |

**Partial fix.** With a queue, the bound used to date from the start of an earlier leadership. The partition's first queued write now sets
it, as a change of leader at that moment would (`recordsNoVersionThatQueuedWriteReplacesAfterRecovery`). That write's entry carries one
more header field.

**Failed attempts.** Each made its expected failure pass, and dropped the record of a forgotten write.

| Attempt | Record that it dropped | Test |
|---|---|---|
| The intact side extends the bound to the latest write that its last merge returned | A version of an earlier branch, which only a newer copy of the other site holds | `recordsVersionThatPrecedesReturnedWriteOfAnotherBranch` |
| The bound ignores the queues | A queued CAS write that had landed, and fails after the recovery because the holder writes first | `recordsForgottenResultOfQueuedWriteThatFailsAfterRecovery` |
