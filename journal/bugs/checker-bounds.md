# Two simulator checkers were both wrong and too weak

**Found by** a diagnosis of twelve failing seeds, five of which were false alarms.

| Checker | False alarm | What it missed | Now |
|---|---|---|---|
| `Linearizability` | A former leader's lock grant that was committed, but not yet applied anywhere | Its second check of an early answer accepted any later commit | The commit index must not be known to be unsynced on a quorum, and only changes up to that index count |
| `LockDeadline` | A new queue, 10 s after the last lock | Each new lock extended the deadline, and a queue without a lock had none | Each queue entry has its own deadline. A lock that was requested before the entry committed counts as in force |

`SimulationTest` runs both.

An independent review then found three relaxations:

| Relaxation | Now |
|---|---|
| Any lock request that was pending at the next poll restarted an entry's deadline, even one sent after the write | The queue is read when each lock request is sent. A later or refused request extends nothing |
| Any damaged value in the leader's store suspended the lock checks | They always run, and a record that is unreadable at its deadline fails the run |
| Snapshots extended the 60 s for convergence | Reverted. A rare seed that draws large bodies and snapshots at 256 KiB/s fails for that reason alone |

`LockDeadlineTest` shows that the checker reports the first two.
