# Tests that were changed after they failed

**Found by** a review of the history of the fault tests. A developer who wrote none of the changes judged each one.

| Change | Judgement | Now |
|---|---|---|
| d1060d3d raised the slow sync from 20 to 200 ms, with the product's margin | Corrected the model: healthy disks measured up to 44 ms, and one at 100 IOPS 389 ms or more. It left 20 ms untested | `NodeHealthTest` requires that 20 and 44 ms move nothing |
| 4adf16b3 waits with a second disk fault until the first is repaired | Correct for the ordinary runs, which check the promise of one disk. Two empty disks are a disaster with its own checks | An old disk beside a second lost one is still only in `ForkedGroupTest` |
| No faults during the first boot | Hid a block | One seed in seven starts its faults at the first boot. Two documented limits are exempt: a disk lost while another voter has never joined, and clocks that are ahead at both sites before a partition's first leader |
| 7aed1e05 keeps the default replacement delay in degradation trials | Correct: the trial forbade a move that its own setting demanded | Unchanged |
| 6f82f42c ends phases by time | Correct: the 15 s of faults had lasted 60 s only because steps overran | Unchanged |
| e571759c accepts a successor's recovery record | Correct: the successor must have seen the write | Unchanged |
| 6ef2ed9e lets the Node.js audit accept a recovery's record of an applied write | Accepts a limit of the product, which docs/disaster-recovery.md states: a site that forgot a verdict records the write again | Unchanged; it covers only writes from before the loss |
| The Node.js audit dropped a site's answers from before its loss | Too weak | The ordering checks also run on the history up to the loss |
| 5c76d6f3 added a simulated operator | It restored an excluded fault. The operator later deleted documents that the other site held intact | The operator copies them, and accepts a loss only at a site that had damage. Its forced recovery no longer switches the checkers off |
| e05a7830 skips a damaged replica's backlog | Correct: the next replica supplies it, and a gap fails the run | Unchanged |
| 46be7c1a counts a damaged backlog as busy | Correct: it fails the run at the deadline | Unchanged |
| 4050bcd8 does not count time without a quorum toward a lock's deadline | Correct: nothing can land then | It also counts time in which only the two tie-breakers are up |
| `Linearizability` called the product's `isQuorum` | Too weak | The checkers have their own definition |
| `PeerChannelTest` pauses all loops of the replaced process | Correct: a process that still answers calls must not be replaced. Nothing checked its return | It resumes, and must stay out |
| `RandomSimulation` repeats an announcement after a salvage | Correct: the placement controller repeats it too, and the time limit is the same | Unchanged |
| `LockTest` expects "not found" and no record for an import behind a holder's delete | Correct: rule 6 forbids a record of an import | Unchanged |
| `DisplacedVersionMemoryTest` flushes before it waits for convergence | Correct: its hosts have no flush thread. The bound is checked before that | Unchanged |
| The coverage count of salvaged writes included records | Wrong count | They are counted apart |
| Large bodies with snapshots at 256 KiB/s failed the 60 s (seed 312349) | Wrong test: 43 MB take 168 s at that rate, which is no user's setting | Those runs draw 4 MiB/s instead. The deadline is unchanged |

## Seeded bugs

`run.sh` took any failing seed for a catch, and `follow-delayed-claim` escaped 3,000 seeds. A catch now needs a test or seed that
fails with the bug and passes without it, and each patch names its test. `exit-before-queued-replies` had no directed test, and
got `ExitConditionTest`.

The copy of RocksDB's log had only a unit test. `RocksDamageIT` now zeroes 30 pages of it on every node of a site.
