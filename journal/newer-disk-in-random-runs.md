# A newer disk after a restore can still diverge

**Found by** the simulator's `--newer-disk` fault: 7 of 2,000 seeds failed. None of this has been shown on real processes.

| Symptom | Cause, as far as the traces show |
|---|---|
| The replica keeps its forked state and becomes a full member (3 seeds) | It restarted after it had adopted the new term and before its salvage, with an applied index beyond the leader's log; or its fork began exactly at its log's base |
| The same, or a crash (1 seed) | The restored copy predates the group's first election, so both branches use term 2 |
| An acknowledged write on that disk gets no record (2 seeds) | The write is beyond the disk's stored commit index, so its entry is truncated like an uncommitted one |
| The group elects no leader (1 seed) | The disk has a later term than the restored branch |

Two branches also share a term if both hold an election in the same wall second, so the simulated restore takes 4 s.

**Not fixed.** The fault is not part of the ordinary runs until these pass.

**Test.** `NewerDiskTest` shows the third row and is expected to fail.
