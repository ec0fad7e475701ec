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
| Both sides store each leadership's predecessor (`BranchTree`) | Chosen. The offer already names it, so no wire format changes |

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

**Limit.** Leaderships from before the upgrade have no rows, so a fork that began before it can still be taken for an ancestor
(`convergesAfterRestoreOfForkThatPrecedesUpgrade`).

**Open.** A restored target whose checkpoint is below the source's trimmed sequence resets its position in `InboundStream.acceptOffer`
before it answers. The source never sees the abandoned branch, counts as intact, and drops that fork's documents as purged, without a record
(`recordsDocumentOfAbandonedForkThatOnlyItsTargetHolds`). The source would have to judge the earlier position. No fix was tried.
