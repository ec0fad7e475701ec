# Two simulator checkers were both wrong and too weak

**Found by** a diagnosis of twelve failing seeds, five of which were false alarms.

| Checker | False alarm | What it missed | Now |
|---|---|---|---|
| `Linearizability` | A former leader's lock grant that was committed, but not yet applied anywhere | Its second check of an early answer accepted any later commit | The commit index must not be known to be unsynced on a quorum, and only changes up to that index count |
| `LockDeadline` | A new queue, 10 s after the last lock | Each new lock extended the deadline, and a queue without a lock had none | Each queue entry has its own deadline. A lock request that is queued ahead of it counts as in force |

`SimulationTest` runs both.
