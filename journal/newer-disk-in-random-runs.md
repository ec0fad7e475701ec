# A newer disk after a restore failed 7 of 2,000 seeds

**Found by** the simulator's `--newer-disk` fault. None of this has been shown on real processes.

| Symptom | Cause | Outcome |
|---|---|---|
| The replica kept its forked state and became a full member (3 seeds) | It stored the other branch's commit position before its salvage, and then saw no committed entry of its own | Fixed by 991a7858 |
| The same, or a crash (1 seed) | The restored copy predated the group's first election, so both branches used term 2 | Fixed by e4e7eebe |
| An acknowledged write on that disk gets no record (2 seeds) | It is beyond the disk's stored commit index, so its entry is truncated like an uncommitted one | Open |
| The group elects no leader (1 seed) | One disk of each branch is beside an empty one | Open; it needs a forced recovery |

Two branches can also share a term if both hold an election in the same wall second, so the simulated restore takes 4 s. The
fault stays out of the ordinary runs while two causes are open.

**Test.** `NewerDiskTest` shows the third row and is expected to fail.
