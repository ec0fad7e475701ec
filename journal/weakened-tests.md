# Tests that were changed after they failed

**Found by** a review of the history of the fault tests. A model that wrote none of the changes judged each one.

| Change | Judgement | Now |
|---|---|---|
| d1060d3d raised the slow sync from 20 to 200 ms, with the product's margin | Corrected the model: healthy disks measured up to 44 ms, and one at 100 IOPS 389 ms or more. It left 20 ms untested | `NodeHealthTest` requires that 20 and 44 ms move nothing |
| 4adf16b3 waits with a second disk fault until the first is repaired | Correct for the ordinary runs, which check the promise of one disk. Two empty disks are a disaster with its own checks | An old disk beside a second lost one is still only in `ForkedGroupTest` |
| No faults during the first boot | Hid a block | One seed in seven starts its faults at the first boot. Two known issues are exempt; see the second review |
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
| The coverage count of salvaged writes included records | Wrong count | They are counted apart |

## Second review

Another model, which also wrote none of them, judged the later changes against ac4ae455 and f0a083dd.

| Looser change | What it hid | Now |
|---|---|---|
| Runs with large bodies drew snapshots at 4 MiB/s | Every slow snapshot of a large partition | 256 KiB/s again. Seed 312349 fails, because 43 MB take 168 s at that rate; it passes with a longer deadline. Servers use 32 MiB/s |
| `ClockCorrection` added the first boot's clock offset to the limit of every new key | Any early date in any partition | The date must be within 32 s above a tombstone of that partition, and the group that received it must have started while both sites were ahead |
| `DamageOperator` forced a recovery beside any replica that had never joined | A recovery that drops entries, and a block during a move | Only beside an initial voter, and only if no replica has a longer log |
| `LockDeadline` dropped the timeouts of a document that the leader called lost | A false loss, and the time already spent | The timeout pauses, and only while no replica can read the metadata |
| `RaftSafety` compared replicas only within one history and epoch | A second history without a disaster | It also compares all replicas of a group that had no disaster |
| `DisplacedVersionMemoryTest` added flushes after the turns that it checked | Memory use after the first flush | It checks every turn until convergence. Without the product's bound it measures 44 MB |
| `RepeatedRecoveryTest` required the needless record that it had rejected | An open bug | The expected failure is back |
| `bench` filled the vectors of deletes after any purge | The missing record of an older write | [Fixed](bugs/bench-misread-purges.md), apart from what a purge erases |
| The Node.js failover test ignored errors other than timeouts | Other failed calls | Any error fails it. Its ten crashes are stricter than one |

| As strict | Reason |
|---|---|
| `Linearizability` | More kinds of answer may precede the apply, but they must be durable on a quorum and match a state up to their commit index |
| `CommitHistory`, `Disasters` | A disaster covers only its partitions, and two stopped nodes are none until a recovery is forced |
| `Warehouse`, `LockDeadlineCheckTest` | Every delay above 10 s still fails the run, as late or as unconfirmed |
| `seeded-bugs/run.sh` | A catch must pass without the bug |
| `AlertRulesTest`, `OpenApiTest`, `SegmentBackendTest` | Fixtures moved and tests were added; no assertion changed |
| `RecordRepairTest` | Two tests delete a document whose loss is now refused, and keep their convergence checks. One deletes the change ring, which a restart used to do |
| `BodyTransformTest` | Two tests require a record and a result where they accepted a refusal, and the work limit fell |
| `TiesScenario` | The longer wait is setup, and the count of ties that it requires is the same |
| `SmallVolumes` | The retry repeats the harness's `mount` with a new measurement, and no request |

## Third review

Models that wrote none of the last changes judged them.

| Change | Judgement |
|---|---|
| `BodyCompressionTest` accepted half of a body's size instead of a third | Weakened; undone with [its fix](dictionary-secrets.md) |
| `RecoveryRecords` exempts the versions held before the latest disaster | The old checker was wrong, and a new test shows that this one can fail |
| A planned run's burst starts after its initial wait | The old wait was wrong. The burst is as large, but planned runs have none during the boot |
| `ChangeFeedIT` expects a client with embedded cursors to leave an isolated node | As strict: the case without lines is still checked |
| `SalvageDirectoryTest`, `SalvageReinsertionTest` after the fixes of damaged files and missing records | Stricter |
| `ConflictFollowerTest` expects a retry without a cursor too | Intended, but no case of a permanent refusal was left. `stopsAtPermanentRefusal` is one |

## Fourth review

A model that wrote none of the changes read those to existing tests, checkers and simulators since release 0.3.0.

| Too weak | What it hid | Now |
|---|---|---|
| The randomized fork test follows only each site's own writes. Its correction also exempts a write that the copy no longer holds | A [silent loss](bugs/abandoned-stream-forks.md). Requiring each document that either site holds after a restore to survive or get a record fails 10 of 2,000 seeds | `RepeatedRecoveryTest` has the shortest case as an expected failure. That check belongs in the randomized test with the fix |
| `SnapshotRateTest` stopped forcing compactions, and lost its expected failure | Snapshots still repeat at the [disk and heap limits](../docs/storage.md). Release 0.3.0 passed one such case with a higher rate, which was removed | That case is back, as an expected failure |

| Less coverage | Remainder |
|---|---|
| `PowerLossTest` and `FileCopyTest` no longer write the unbound records of release 0.1 | `DataCompatibilityIT` reads them, without faults |
| `ReusedIdentifierTest` and `RestoredSiteTest` no longer restore copies of cluster versions 1 and 2, and the latter lost an expected failure | `RestoredSiteTest` restores a copy of version 1 again, and shows that [this issue](bugs/restore-from-version-1-disks.md) is gone |
| `DamagedReplicaTest` lets an import start if every replica is damaged, and checks the values instead | It covers staged imports. `StagedSnapshotTest` requires a complete transfer before an unstaged one |
| `bin/test-upgrade` stops the sites without locks, after `bench` reported 179 late or unconfirmed deferred writes | The guarantees exempt the downtime, so the old check was wrong, but nobody showed that those writes landed within 10 s of the return. The locks are back, and `bench` counts the 10 s from the return of a site that had no majority (`SiteDowntime`) |
| The simulator keeps the log for absent nodes, and has no limit on its entries | It needs fewer snapshots, and no coverage count requires any. Directed tests force them |

| As strict | Reason |
|---|---|
| `LockUpgradeTest` | It stores version 1 rows itself. The deleted cases, with three expected failures, needed a leader that writes them |
| `MapEpochTest` | Two cases tested version 1. The isolated node's test has new setup and the same assertions |
| `SiteUpgradeTest`, `RemovedNodeBeforeUpgradeIT`, and single cases of `RecordRepairTest`, `SalvagingStoreTest`, `MemberFileTest` and `OtherSiteGuardTest` | They tested mixed releases within a site, rollbacks or cluster versions 1 and 2, which are removed |
| `bench` | The checker's early returns skip only empty lists. A demo that lacks CPUs still fails |
| `BulkLoaderTest`, `IndexJournalTest` | `WriteResolverTest` and `IndexFilesTest` check the replacements |
| `ChangeFeedRestartTest` accepts a page that ends at a damaged block | It reads from every sequence, so each line is still compared |
| `ChangeFeedIT` lost the response without lines | Every response from `now` has start lines |
| `LockedCasTest`, the SDK tests and the audit expect a positive CAS of a locked document | An intended change; `exists` still must report the sentinel |
| More writes in `PurgedDeleteTest`, a smaller feed in the simulator | Both still overflow the denser format, whose limit is per partition |
| `RoundScheduleTest` paces rounds at 12 requests instead of 2 | It follows the product's new threshold, and a new case covers the load below it |
| `RandomSimulation`, `PowerLossTest` | The first adds load and forces as many compactions. The second has shorter boots only where it crashes a conversion |

Read for the log as the store, aligned rounds, collections and expiry, by a model that wrote none of them. Only the hunks that removed an assertion or changed a number were read.

| Change | Verdict |
|---|---|
| `ClockCorrection` and `RecoveryRecords` each exempt one more case | Weaker. Both cases are listed known issues, are counted, and have a test of the checker |
| `ReplicationTest` allows 115 ms for a commit notice instead of 55 | It follows the third copy's new delay of 80 ms |
| `UnflushedWritesTest` uses smaller snapshots, and requires the refusal before the flush | Weaker. It hung with default snapshots on its 1 MiB reserve, and nobody had shown that a real reserve is enough. It has [the default snapshots again](bulk-transfer.md#snapshots-and-the-reserve) |
| `MonotonicVersions` accepts a tombstone with its document's version | Only for an expiration |
| `CachedDocumentsTest`, `DiskLimiterTest`, two cases of `EmptyPartitionTest` | Their code is deleted. `DiskSchedulerTest` has the limiter's cases |

## Fifth review

A model that wrote none of the changes read those to existing tests and checkers for snapshots in file order, the appended conflict log,
block compression, the bulk commands, DCP, migration and overload shedding. It read only the hunks that removed or replaced a line.

| Weaker | Remainder |
|---|---|
| `SnapshotRateTest.convergesWithinSixtySecondsWithoutWrites` lost its expected failure, and its simulated disk reads 100 times as fast | Restored in the sixth review |
| `bench --scenario transfer` locked no documents | The locks are back. [The checker was wrong](lock-deadline-evidence.md): it missed a lost majority beside a recovering replica |
| `Linearizability` accepts `BELOW_PURGE_FLOOR` for any absent key, without comparing the floor | A needless refusal passed the simulator. Restored in the sixth review |

| As strict | Reason |
|---|---|
| `SlowReceiverTest` lost two expected failures, and pauses the stream instead of cutting the link | It also passes with the cut |
| `ReturnPacerTest`, `countsRepeatedChunksAgainstSnapshotRate` | Their pacers are deleted. `LeadershipReturnTest` and `repeatsChunkOnlyAfterProbeShowsItsLoss` check the replacements |
| `StreamMemoryTest` and `QueueAdmissionTest` each lost an expected failure | Each has a new one for the case that remains, with a known issue |
| `ClockCorrection` exempts migrated writes | `Linearizability` requires their source's timestamps |
| `retry-storm` counts lost leaders instead of map revisions | Shedding leaderships changes the map without a failure |
| `hot-locks` omits the probes of P4 at 70% of the saturation rate | The control has none either. They remain at 100% |
| `KvRefusalTest` expects the refusal of an ordered client at its first document command | A DCP consumer selects the bucket without that feature |
| `EngineContract` and `RocksDamageTest` import a partition's own snapshot | The import still replaces a different state |
| `LargeEntryTest`, `StagedSnapshotTest`, `SnapshotBackpressureTest` and the conflict log's tests use larger or random bodies | They follow new thresholds, with the same assertions |
| `ReleaseIT` has no damaged AOT cache; `RpcCodecTest` no lock request of release 0.2.0 | The cache is removed, and such peers are refused |

## Sixth review

A model that wrote none of the changes read the whole difference from release 0.3.0 of the files that no earlier review had named.

| Weaker | Now |
|---|---|
| `ChangeFeedTest` lost two cases of imports. `ChangeStoreTest` replaced one, but not the expected failure in which an import displaces an earlier snapshot's changes | `keepsChangesOfEarlierSnapshotDuringImportOfLargerOne` is that case, and passes |
| `SnapshotRateTest`'s faster disk | The original disk is back. The follower must catch up with one import, within 2 s of the time that reading the state takes. No test bounds the time of a real rebuild; `bench --scenario transfer` measures it |
| `Linearizability` and `BELOW_PURGE_FLOOR` | A site must have streamed a purge marker in that partition at or above the write's timestamp. The seeded bug `needless-purge-floor-refusal` shows that the check can fail. It does not apply after a disaster, whose merge raises the floor |
| `MessageExchangeTest.acknowledgesOnlyAfterSync` was unchanged, but passed with its seeded bug: an acknowledgement now waits for the next frame | The test makes the follower send a frame before the sync |
| `bench` times a local write behind a lock by [its node's reports](lock-deadline-evidence.md) | The bounds are sound, and an unconfirmed write still fails a run. But a node that left a request unread in its socket would now pass. The two audits still time such writes at the client |
| `PlannedHandovers` accepts an unready node while waiting frames of its own site pause a slowed shard | [That pause is a failure](bugs/large-entry-paused-slow-followers.md), and needs the simulator's slowdown. A test shows that the checker still fails after it. Many small frames now count too, so a handover that floods a slowed peer would pass |

| As strict | Reason |
|---|---|
| `ChangeRingFileTest` | It became `ChangeFileFaultTest`, with the same faults, seeds and assertions. Its expected failure passes. Its aligned keys exercised the ring's sectors, which are gone |
| `ChangeFeedTest`, otherwise | Distinct keys are needed to overflow a format that shares their prefixes. The listener's test replaces that of the removed sequence view |
| `EncodingTest` | `EncodedDocument` is deleted. `RecordTest` checks its replacement against the decoded form, and at every truncation and flipped bit |
| `PartitionHost` | It has no assertion that changed. It lost its emulation of release 0.1.1 and of cluster versions 1 and 2, which cannot be peers now |
| `removed_node_before_upgrade.py` | It needed two releases in one site. `RemovedNodeSalvageIT` checks the same salvage on one release |
| `transfer` exempts the partitions that cannot commit a write while their source is down | P4 counts from the majority's return. Their number is bounded, and the exemption ends before the source's log replay |
| `WinnerContentTest` flushes the engine before the last copies of large winners | The stream now waits for that flush by design. All 32 records are still required, and a new case requires them without a flush behind locks |
| `LeaderDirectoryTest`'s expected failure for two delayed claims passes | It described cluster version 1. It now exchanges epochs as the product does, and keeps its assertion |
| `RangeDeletionTest` waits for each range's own compaction | It has the same bounds, and now also applies one to the first range |
| `FullDiskTest` stores twice as much before its sparse deletes | The garbage is still a third. In the smaller case it could be less than the margin at which writes resume, so a correct node failed |
| `RocksDamageIT` kills a node only while all its files have parity | It hides no bug. The test always required that, but checked it too early. A table gets [its parity](../docs/storage.md#parity) after it is written, or after the next start. Damage in between costs one more repair, which the test's files without parity exercise |

The data fixtures' tests would have failed from 2027-01-11 on, when the oldest archive's tombstone passed the default retention of
three days. They now run with a long one.

## Seeded bugs

`run.sh` took any failing seed for a catch, and `follow-delayed-claim` escaped 3,000 seeds. A catch now needs a test or seed that
fails with the bug and passes without it, and each patch names its test. `exit-before-queued-replies` had no directed test, and
got `ExitConditionTest`.

The copy of RocksDB's log had only a unit test. `RocksDamageIT` now zeroes 30 pages of it on every node of a site.
