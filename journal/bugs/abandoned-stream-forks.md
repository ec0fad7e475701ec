# A copy from an abandoned fork left the sites different

**Problem.** East returned to a copy from before its first write while west was wiped, so both started as a new pair under the
same stream ID. A later restore of east's newer copy left the sites different, or dropped its documents without a record
([first report](purged-documents-after-two-recoveries.md)).

**Cause.** The handshake compared only generations and sequences, and two forks of one stream reuse both.

- The source took every branch of a lower generation for its ancestor, so no merge started.
- If one did start, the target took its checkpoint as proof that it had seen the copy's writes. It then took their absence for a purge.

The reported history is one of a family. Any restore that nobody can detect forks the stream: both sites to copies of one time, or
one site to a copy that lacks only unshipped writes. The last needs no second disaster.

## Options

| Option | Result |
|---|---|
| A random ID per pair of sites | Not built. It misses every fork that starts after the first handshake |
| Generations from the wall clock | Not built. It orders the forks, but cannot tell an ancestor from an older fork, and a wrong clock defeats it |
| The target starts a recovery at every offer of an unknown branch | Not built. One missing row, as on upgraded disks, would merge a healthy partition |
| Both sides store each leadership's predecessor (`BranchTree`) | Chosen. The offer already names it |

The source looks the target's branch up in its tree. The target uses its tree only once the source has replaced its stream: it lowers its
checkpoint to the point where the forks part, and the existing test for a gap then starts its own recovery. Where rows are missing,
the old assumption applies, so a false alarm needs a real disaster first.

The salvage's `Lineage` was not reused, because its IDs never cross the link.

**Cost.** One row of about 30 bytes per leadership at each site, never removed. A renewal after an import now keeps the low half of the branch ID, so it needs no row.

## Tests

`RandomizedRecoveryTest.convergesAfterRestoresOfAbandonedForks` failed 18 of 1,000 seeds before the fix. The older schedule had
missed the family: it restores one site at a time, after so many writes that the loss is always detected.

| Part removed from the fix | Failures in 1,500 seeds |
|---|--:|
| The source's lookup | 12 |
| The target's tree | 13 |
| The branch in a replaced stream's final position | 13 |
| The stable low half of a renewed branch | 2 |
| The row for a branch whose first offer an empty target has lost | 1 |

Three of 12,000 further seeds failed by an error of the test. It required a copy to restore a write that a merge had dropped, and recorded at the
other site, before the copy was taken. With that corrected, 30,000 seeds pass.

`reproductions/restore_of_abandoned_fork.py` shows the bug on real processes of release 0.3.0, and passes with the fix.

## A stricter check found three more losses

`DocumentAudit` requires each document that either site holds after a restore to survive, or to be recorded, itself or through a
causal successor. It failed 12 of 2,000 seeds with a new key for each write, and 188 of 2,000 with two keys.

| Loss | Cause | Fix |
|---|---|---|
| The target's documents from an abandoned fork count as purged | The target skipped a gap before it answered, so the source never saw its branch | The target keeps the position that it left, and sends it as `ReceivedHistory` in each answer until a mutation arrives |
| A version of one fork is replaced by a later one of the other | The merge took a higher timestamp or vector entry as proof of a causal overwrite | If neither side can show that one history is a prefix of the other, `MAY_HAVE_FORKED` disables those proofs |
| The same, although each stream alone is linear | One scan raised the survivor's vector before the other scan read it | The side that raises the vector records the loser |
| Forks from before the upgrade stay different | They have no rows | Branch IDs since 0.4.0 start at 2^62, and an upgraded partition's target stores each one. Every older copy is then behind |

The branch ID also tells the target that the source can read the longer answer, so the link needs no cluster version for it.

| Option for the skipped position | Why not |
|---|---|
| Answer with the old position, and skip at the next offer | The target cannot know that the source has judged the first answer |
| Carry it in the merge request | The source's backlog would replace versions before the source has judged it |

| Option for a copy without ancestry | Result |
|---|---|
| Both sides count as having gone backward | Not built. The intact site would refuse reads after each restore of a 0.3.0 copy |
| Record every replaced version | Not built. That is one record for each document changed since the copy |
| The intact side replays the whole backlog and records what it takes for purged | Chosen. Without the replay 7 of 15,000 seeds failed. A second restore of the same copy also needed `UNPROVEN_PURGE_TIMESTAMP` |

20,000 seeds of each of the three schedules pass. Two corrections of the check were needed: a version that has lost once needs no second
record after a restore has erased the first, and a recorded successor counts even if its site has since forgotten writing it.

**Limits.** If both sites return to 0.3.0 copies from different forks, their state is that of a healthy upgrade
(`convergesAfterRestoreOfBothSitesToDifferentForksThatPrecedeUpgrade`). A version in a 0.3.0 copy of an abandoned fork gets no record if a later write
to its key replaces it. The schedules restore only idle sites, so they do not cover a write that crosses the link before both handshakes have ended.

## Two copies of release 0.3.0

The handshake still detects such a restore in each partition whose checkpoint lies outside the source's retained range, or whose target has
a branch of the same or a higher generation. It misses only the others. No option for them was built:

| Option | Why not |
|---|---|
| Merge if the target's branch is older than the source's, and both are untracked | Every partition without a write since its last election looks like that, so a healthy upgrade would merge it and refuse its reads |
| Compare digests of the documents at the first handshake | Needs a consistent cut of both streams and a scan of every such partition, which is what `verify` does |
| Merge every unproven partition once another has detected a restore | Needs state that spans partitions, and misses a site in which none detects it |
