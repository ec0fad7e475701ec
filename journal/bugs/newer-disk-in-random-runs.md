# A newer disk after a restore failed 7 of 2,000 seeds

**Found by** the simulator's `--newer-disk` fault. None of this has been shown on real processes.

| Symptom | Cause | Outcome |
|---|---|---|
| The replica kept its forked state and became a full member (3 seeds) | It stored the other branch's commit position before its salvage, and then saw no committed entry of its own | Fixed by 991a7858 |
| The same, or a crash (1 seed) | The restored copy predated the group's first election, so both branches used term 2 | Fixed by e4e7eebe |
| An acknowledged write on that disk gets no record (2 seeds) | It is beyond the disk's stored commit index, so its entry is truncated like an uncommitted one | Fixed, see below |
| The group elects no leader (1 seed) | One disk of each branch is beside an empty one | Not fixable, see below |

Two branches can also share a term if both hold an election in the same wall second, so the simulated restore takes 4 s. The
fault stays out of the ordinary runs, because it can block a group.

## Entries beyond the stored commit index

A deposed leader's uncommitted entries look the same, and must not be salvaged: their clients may have been told to retry. What
differs is that restored replicas recover by the reports of all members, and another disk has then reported in place of the newer one.

A restarted candidate whose last entry no report exceeds, and to which no replica reported as leader, knows that this entry ended its
term. It states that by skipping to an even term; every other skip goes to an odd one. A replica that holds a later entry of the ended
term is a fork. The statement travels with the entries and the term boundaries, so it needs no new format. A replica also stores the
first commit of each term at once, which covers an election after the copy.

**Test.** `NewerDiskTest`, `ForkedGroupTest.salvagesForkedEntriesBeyondStoredCommitPosition` and
`salvagesNoUncommittedEntriesOfLeaderThatWasReplacedBeforeRestart`.

## A newer copy after an older one

Seed 41017035 had a `recovery` record without a disaster. A leader's disk was copied with two uncommitted entries. The node returned
to an older copy, took part in an election that ended the term, and then returned to the newer copy.

The disks are the same as if the entries had committed and all three nodes had then been restored from older copies. That history needs the
salvage, so the record stays. The checker accepts it only for a write that never committed, at a site that had such a copy (`AbandonedCopyTest`).
An empty disk has the effect of the older copy (seed 42002545).

## A newer disk beside an empty one

The site is restored and serves on A, B and C. Then B loses its disk, and C's is replaced by the newer one of the abandoned branch.

1. A holds every entry of the restored branch.
2. B and C had committed one more write, which A lacks.

The disks are the same in both histories. Electing A would lose the write of the second without an operator's consent, while the
replaced disk still holds it. Two of three disks are gone, so the group blocks until one returns or `cluster recover` runs.

## A newer disk whose log has lost its end

In seed 47000468, damage cut the returning disk's log at index 11, while its engine had applied 13. Fork detection compared only the log's committed
entries, and the stored commit position was no longer in the log. The replica replaced its entries, kept its state, and added the other
branch's header differences to it. As leader it then offered a negative sequence, and both sites restarted their merge for ever.

A replica now keeps a commit position that its log has lost, also across restarts. An entry of a higher term at an index that both that position
and the engine cover shows a fork. Entries that the engine applied beyond the stored position still prove nothing.

**Test.** `ForkedGroupTest.rebuildsNewerDiskThatHasLostEndOfLog` and `salvagesNoReplicaThatHasLostEndOfLogWithoutFork`.
