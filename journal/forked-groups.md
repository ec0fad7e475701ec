# Old disks forked a group, and the branches mixed

An independent test of the manual's hazards showed two forks. A newer disk returned after a site's restore, and 36 of 96
writes on two intact disks were lost. Disks from before a move formed a second group, after which nodes crashed and both
groups lost writes.

Both branches had one history ID and repeated each other's terms, so log matching took different entries for equal ones.
The first election after a restart now skips to a term derived from the wall time. `ForkDetector` compares a leader's
entries, and the term boundaries that precede each report, with the local committed entries. The replicas of the earlier
branch are [salvaged](bugs/discarded-replicas.md) and rebuilt. The model lets a candidate skip terms, but contains no forks.

With the present members running, the obsolete group still won the race against their connections. Beside an emptied voter,
reports therefore end a recovery only ten election timeouts after the boot, which also delays a power loss with a lost disk.

The simulator showed that a replica emptied by a forced recovery reports a position of the abandoned epoch, which is no fork.
A node with an old log beside a new engine may be rebuilt needlessly.

Test: `ForkedGroupTest`.

## Forks that went unnoticed

A later independent test and the simulator replaced a branch without salvage in five ways.

| Cause | Fix |
|---|---|
| A replica kept only its last 16 term boundaries | Every fork begins with skipped terms, so `TermBoundaries` keeps only the skips, now the last 64. |
| A snapshot erased the boundaries, and its offer could overtake the report | The offer carries them |
| The first election after a bootstrap skipped no terms, even on a restored disk | It skips them if the replica has restarted |
| The position in a report replaced the replica's own, so that after a restart it kept its forked state beside the other branch's log | It stores its own position separately |
| A restarted replica knew only its flushed entries to be committed | It stores its commit position every election timeout, in one log batch per shard |

## A fork before all listed skips

Such a fork went unnoticed unless the leader's log reached back to it. Counting every such replica as forked was tried and undone.
An independent test showed that, after 40 network outages, an empty replica discarded its partial copy again and again, and that the
salvage of a lagging one revived purged conflict records.

Now only an initialized replica counts, and only when a snapshot or its removal is about to replace its data. The
[lineage](bugs/salvage-fork-point.md) keeps a needless salvage from adding or [reviving](bugs/salvage-open-cases.md) records.

**Cost.** A replica that has missed more than 64 restarts or outages and needs a snapshot is salvaged and raises the alert, even
without a fork. The state record can be 0.6 KB longer.

**Test.** `salvagesReplacedReplicasThatPrecedeAllTermBoundaries`, `salvagesMemberThatPrecedesAllTermBoundaries`,
`salvagesNoReplicaThatCopiesLogBeforeAllTermBoundaries`.

## Undecidable cases

In each row, the reachable nodes have identical disks in both histories, and the second must serve.

| History with a loss | History without one |
|---|---|
| C is cut off. A and B are copied, commit a write, and restart from the copies | C is cut off. A and B lose power at the time of the copy |
| The same, with B's disk empty | The same, and B loses its disk |
| The same, with B's last commit erased without a trace | The same, and B loses power before that sync |
| A and B are copied. The group moves to D and E, which stop. A and B restart from the copies and C empty, without the link | D and E were never added. The site loses power, and C its disk |

No reachable node can raise an alert either. The merge returns shipped writes. A disk that returns with the lost entries is a fork, and is salvaged.

For the last row, waiting without a deadline beside an emptied voter was tried. `obsoleteMembershipWaitsForUnreachableMembers` then passed,
but `RestartedReplicaTest.recoversFromSiteWidePowerLossWithOneEmptyDisk`, which is the row's second history, never served again. Waiting
only for unreachable members of the site cannot help, because the copies can precede the addition of D and E.
