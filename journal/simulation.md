# Deterministic simulation

## Checking without a search

A black-box linearizability checker searches for an order, and every unanswered write multiplies the search. The simulator
can see inside, so `CommitHistory` records each change when the first replica applies it. Each response is then compared
with a known order, and the writes of crashed clients still get an exact verdict check. The price is that the checkers trust
the change feed and the mutation log; `Convergence` compares the end of that history with a scan of every replica.

## What the seeds found

The first three failures were at first answered by narrowing the simulator, since they lay outside the promised fault
model. All three were reachable in production, and are now fixed and simulated again.

| Run | Failure | Cause | Outcome |
|---|---|---|---|
| 12 of the first 2,000 seeds | Sequence checks failed while applying entries | A site was wiped, then one node got its disk from before the wipe. Both histories use the same terms and indexes, which defeats log matching. All 12 seeds had a wipe; two fault logs were read. | Raft has a [history ID](empty-disks.md). |
| One seed of a seeded-bug run | Every node routed to the wrong leader for good | A delayed announcement from before a site wipe had a higher term than any later one. | A claim that is not repeated for 5 s yields to a lower term. |
| Seeds 118152 and 162322 of 100,000, at 80d2998 | A committed entry was lost | A bit flipped in unused log space passed one boot. At a later boot it lay in the last commit's block, and that node discarded its data after a second node had been corrupted. The two empty replicas elected the stale third. | Two empty replicas [block](empty-disks.md). A disk with a flipped bit counts as lost until it is replaced. |
| Seed 198355 of that run | A partition never elected a leader | A restored backup already included a lost disk, and then a second was corrupted. Raft was right to block. | After a disaster, the site must recover before it loses a disk. |
| Seed 113548 of that run | A request never succeeded | As in the second row. After the wipe, held frames announced terms 2 to 4 to four nodes, which then ignored the real leader's term 1. | The same fix. |
| Seed 701630 of the first 29,500 with history IDs | A partition stayed blocked | A forced recovery on an empty sole survivor started a new history. That node restarted and the other two returned. Their causes differed, so the planner saw nothing to recover. | It recovers whenever no replica can continue by itself. |
| 16 of 13,500 seeds at 2a2af7b | A leader never served after a forced recovery | The survivor's log ended inside a fragmented entry, so its stored state trailed the recovery's membership. A snapshot waited for that state, which waited for a commit, which needed the snapshot. | A snapshot may be older than the membership that it carries. |

Eighty seeds with 48 nodes per site passed at the same commit.

Wrong guess: that TCP cannot produce the stale announcement, so local claims need not expire. No delayed frame is needed.
In a site of five nodes, wiping the three that hold a partition leaves the old term on the other two.

## Seeded bugs

The first failing seed of `verification/seeded-bugs/run.sh`, starting from seed 0:

| Bug | At 3e2c8c2 | At 07e1995 | Reported at 07e1995 as |
|---|--:|--:|---|
| `acknowledge-before-fsync` | 584 | 158 | A partition never becomes idle |
| `commit-beyond-matched-log` | 3 | 2 | Raft's own check: a committed entry would be replaced |
| `compact-unflushed-log` | 1 | 16 | A partition never becomes idle |
| `compare-with-lock-sentinel` | 1 | 3 | P1: neither applied nor logged |
| `constant-history-id` | 267 | | |
| `empty-disk-recovers-by-reports` | 464 | | |
| `failure-without-read-index` | 74 | none of 3,000 | |
| `lock-expiry-on-wall-clock` | 1 | 7 | P4: a locked document changed |
| `no-lock-timer-after-failover` | 1 | 8 | P4: deadline |
| `no-purge-floor` | 33 | 6 | P2: version out of order |
| `no-site-tie-break` | 1 | 0 | P3: no newer winner |
| `no-vector-update-on-loss` | 0 | 0 | P5: the sites differ |
| `read-without-quorum` | 19 | 11 | P2: stale read |
| `replicate-through-lock` | 1 | 3 | P4: the holder replaced an unseen change |
| `skip-elided-losers` | 1 | 0 | P1: neither applied nor logged |
| `skip-wal-fsync` | 0 | 0 | Log corruption that no fault explains |
| `source-timestamp-as-cas` | 1 | 0 | P2: CAS did not increase |
| `stream-imports` | 3 | 0 | Rule 6 |
| `trust-restarted-disk` | 13 | 59 | Two leaders in one term |
| `undetected-site-restore` | 28 | 965 | P5: the sites differ |
| `vote-without-log-floor` | 13 | 57 | Replicas differ |

The bug that 07e1995 missed needs a deposed leader with no uncommitted write, because a failure reply also waits for those,
and a key that changed in the fraction of a second before it steps down. Narrow and slow workload mixes were added for it, without success.
It once appeared to be caught, at seed 2920, but that was the stale announcement above: a failing seed must be read, not
just counted. The simulator has since gained one-sided connection resets and CAS updates through a second client.

## Routing

Clients and streams retry, so a wrong route showed only if it blocked progress for 60 s. `Routing` compares every node's
directory with the real leaders from the first quiescence on, and extends each run until it has done so for 2 s.

It found no wrong route, but seed 487 of the first 600 broke the documented equality of map revisions. A node resumed
from a pause of 5 s, in which its claims had expired, and first read a delayed announcement of term 2. It followed that
and then term 5 again, which left its revision 4 above the other nodes' until a restart. An SDK that has read such a map
ignores the other nodes' next four.

| Option | Verdict |
|---|---|
| Compute the revision from the present terms alone | It would fall after a partition's terms go back, and SDKs would keep the old map |
| Send the history ID with each claim | Exact, but changes the wire format |
| **Follow a lower term only if it is announced again, at least 1 s after it found the claim expired** | Chosen. Costs 2 s on the nodes that remember a wiped partition's term |

Seed 9086192, one in 100,000, then diverged in the way that this left open: a node was paused for 3 s and isolated for 4 s,
and read one stale announcement after each. Claims now age only while their shard runs, as Raft's timeouts do. That
also hid `follow-delayed-claim`, which now removes both defenses. A running
node that hears nothing from the leader for 6 s, and two stale announcements 1 s apart, can still diverge.

| Seeded bug | First failing seed | Reported as |
|---|--:|---|
| `slow-announcement-repeat` | 6 | A node does not name the leader |
| `no-local-claim-expiry` | 1302 | A node does not name the leader |
| `follow-delayed-claim` | 487 | Different map revisions |

## Time without a quorum

`LockDeadline` does not count the time in which a leader cannot commit, such as while the voter that it needs receives a
snapshot. With that time counted, 5,000 seeds from 776000 also passed at eccb9c4, and no such period under a lock reached 4 s.

## Long runs

| Commit | Seeds | Failed |
|---|---|---|
| 80d2998 | 100000-199999 | 4: three lost two disks at one site, which the simulator no longer does; one was not traced |
| 80d2998 | 300000-300079, 48 nodes per site | 0 |
| 4a57f9a | 400000-499999 | 2: a node returned with a disk copied while it was the only voter, and elected itself. Fixed; both seeds and 3,000 new ones pass with the fix |
| b8ac3be | 500000-507999 | 0 |
| 3e2c8c2 | 1000000-1099999 | 1: [an interrupted import counted as an empty disk](empty-disks.md#an-import-that-looked-like-an-empty-disk) |
| 788cf0e | 2000000-2099999 | 0 |
| 9767daf | 3000000-3099999 | 0 |
| 4d361b1 | 4000000-4014999 | 0 |
| 3842e04 | 4200000-4219999 | 5: in four, `Routing` checked a node that had just restarted; one was [a promotion that blocked a group](empty-disks.md#a-promotion-that-no-quorum-could-elect) |
| 65af259 | 4400000-4419999 | 0 |
| 37ff2c5 | 5000000-5099999 | 1: [a forced recovery waited for an impossible election](empty-disks.md#a-recovery-that-waited-for-an-impossible-election) |
| cb2a883 | 5000000-5099999 | 0 |
| cb2a883 | 6000000-6019999 | 0 |

## "Leaders still change" was a crash loop

Seeds 230 (at e2dc13b), 1078 and 1233 (at bb69e83) failed this way, and full disks and clock steps were suspected; seed 1078 has neither. A start that
failed on an injected I/O error left its segment mappings on the simulated disk. Every later process then halted when it deleted such a segment, and
the simulator took each halt for the injected error and restarted the node. c353d1d alone makes all three seeds pass. A halt that no I/O error caused
now ends the run.
