# Leaderships follow capacity

## Problem

At full size, a rack that took its leaderships back caused [129,000 failed requests](full-size-0.3.0.md). A node on a slow host
kept its leaderships through [189,578](production-profile-log-store.md), while its peers were 38% idle. Returns were paced by time
alone, one per 100 ms and leader, which takes about a second for a shard's 11 partitions on 48 nodes. Nothing ever moved a
leadership because of load.

## Design

Each Raft frame carries its shard's delay, operation rate and willingness to take load. [Node health](../docs/health.md#slow-and-cold-nodes)
has the rules. They only start ordinary transfers, so no measurement affects safety.

| Question | Chosen | Rejected, by reasoning and not by measurement |
|---|---|---|
| Signal | The wait for the shard's thread: timer lateness plus admission delay | Utilization: at full size a shard slept for 13% of the time at half its peak, because batches shrink to fill the time. CPU time per operation: it misses stolen time, and falls as batches grow. Refusals: they come too late for a ramp |
| Who decides | The leader and its follower, from frames that they exchange anyway | The coordinator: it samples every 10 s, and a new preferred leader is a membership change |
| How much moves | Single partitions, weighted by their operations | All, as for an unhealthy node: at 70% of saturation two peers have no margin for that |
| Thresholds | Relative to the other shard | Absolute ones would keep leaderships from returning on machines that are always late |
| Pace of a return | The receiver declines for a step after each one, and steps add up | The senders' pace alone, which multiplies with their number |

## What failed

**A closed loop looks like one slow node.** With 2,048 requests in flight per site, all of them collect at whichever shard is
slowest for the moment, and the others show a low delay. Cold JVMs on a shared machine moved 21 of 128 leaderships in their
first 20 s that way. A shard that was overloaded within 3 s therefore takes nothing.

**The hold outlasted the fault.** In one run on an overloaded machine, a node that had recovered led 8 partitions for 16 s, beside peers
with 25 and 31 and a p99 of 2 s. Only the first 10 s of a hold now keep a shard from relieving an overloaded peer.

**Refusals hide the delay.** Admission keeps its queue short once it refuses requests, so a refusing shard reports at least 100 ms.

The results below predate these two changes.

## Results

One idle 32-core machine, 2 × 3 nodes on two cores each, 64 partitions, and three alternating runs without an AOT cache. Each run
measured its saturation rate for 6 s after 24 s of warm-up, which understates the warm rate, and then offered 70% of it.
`bench --scenario node-fault --fault restart` stopped a node for 7 s, and observed the next 29 s. The builds differ in more than this change.

| | 0.3.0 | 9c7305d2 |
|---|---|---|
| Offered writes/s, both sites | 94,000 / 107,000 / 105,000 | 96,000 / 112,000 / 125,000 |
| Failed requests | 1,332 / 0 / 22 | 0 / 0 / 0 |
| Write p99 from the restart on, ms | 4,719 / 975 / 3,031 | 33 / 25 / 63 |
| As a multiple of normal | 363 / 87 / 233 | 2.1 / 1.8 / 3.8 |
| Seconds until the node led 90% of its share | 25.5 / 15.5 / 19.5 | over 29 / 26.5 / 19.5 |

The aim of twice the normal p99 is missed in two runs. In the third, the slow seconds came before the first leadership, during the catch-up.

`--fault slow-cpu` took 60% of a node's CPU time at the same rates. No request failed. The worst second's p99 was 0.4 / 1.8 / 2.8 s,
within the first 3 s, and from 5 s on the p99 was 54 / 31 / 63 ms, against 15 / 11 / 32 before. 0.3.0 did not run this case.

The 3 s rule does not keep every leadership in place in a closed loop: each cold start into saturation above logged three to six
seconds with transfers. `SaturatedSiteTest` shows that none moves when an open loop overloads all nodes.

## Handovers on separate machines

Shards logged over a thousand handovers in each of three runs on virtual machines whose hosts withheld up to 60% of the CPU time. Samples every 2 s show which of them helped.

| Run | What moved | Verdict |
|---|---|---|
| 2 x 48 at 300,000 and 575,000 | 1,273 leaderships in 213 episodes. The median host of an episode withheld 28%, against 12% overall. Its refusals fell from 5,300/s to 490/s within 6 to 12 s. 26 episodes followed a handover to that node | Mostly help. There is no control without them |
| 2 x 24 at 300,000 | Slow hosts settled at 14 to 25 leaderships and fast ones at 55 to 70, all 70 to 85% busy. After each hold, a slow one took leaderships back until it refused requests again | The balance helps, and the returns undo it |
| 2 x 12 in a closed loop | Every node handed over 92 to 300 leaderships. 89% of those that raised a node above its share went to one that was at least 80% busy | Churn |

A low delay therefore does not prove headroom. The share of the time in turns, which the design had rejected for 0.3.0's shards, does separate the cases: the median of nodes that refused nothing
was 57 to 65% on 48 nodes, even with a rack down, and 85% in the closed loop.

The options ran in the simulator, on 6 nodes with 60 partitions for 120 s; one seed each. Every 2 s each node's cost per operation is drawn anew. Cells are transfers / writes per second, or refusals.

| Rule for taking load | Closed loop, costs of 1 to 1.4 | Closed loop, 1 to 1.8 | Closed loop, one node at half speed | Open loop, one node at half speed |
|---|--:|--:|--:|--:|
| Never shed | 0 / 1,803 | 0 / 1,458 | 14 / 1,472 | 19 / 957 refused |
| A low delay, as before | 79 / 1,719 | 87 / 1,406 | 30 / 1,549 | 36 / 27 refused |
| Below 80% of the rate at its last overload | 52 / 1,710 | 61 / 1,400 | 28 / 1,536 | 36 / 27 refused |
| Below 80% busy | 45 / 1,737 | 66 / 1,428 | Not counted / 1,513 | 34 / 27 refused |
| The same, only after an overload of its own | 43 / 1,737 | 48 / 1,435 | 32 / 1,534 | 36 / 27 refused |
| **Chosen:** that, for returns too | 36 / 1,743 | 40 / 1,446 | Not counted / 1,542 | 15 / 27 refused |

The transfers without shedding are those of an unhealthy node. Two counts were lost to an election's jump in the term. Equal nodes without noise moved nothing before or after.
**Noise still moves leaderships,** about half as many, and costs a closed loop 1 to 3% against never shedding. A shard that has not been overloaded still takes load at any utilization,
because batches may fill a fast machine's time. One that leads nothing takes a return too; that exception came after these runs. The new rules have not run on separate machines.

### The returning rack

Its 365 failed requests were all scheduled within 10 s, before the restarted nodes led anything, and at 5 of 24 clients. 136 refusals were at two clients that were overloaded throughout.
227 unknown outcomes were at two others, 72 and 155, which is about what one lost connection leaves. In those seconds three surviving nodes turned unhealthy and handed over everything,
and a client closes a silent connection to a node that has left the map. That is a guess: `bench` does not record why a request failed. Two returns of single nodes on 2 x 24 failed none.

The node that stayed below its share had 41 to 48% of its CPU time withheld, and was overloaded at 1,100 operations/s.

Seven restarted nodes were overloaded 10 to 15 s after their start, with a few leaderships each. A leader waited only for the end of its own part of a catch-up, and a node has six leaders there.
The receiver now declines returns until all parts have ended. Counting snapshots at the leader, as `experiments/leader-side-rebuild-hold` does, fails the same test as no change.

The timeout for a falsely suspected node doubles up to 4 s, and so does the wait between elections. Neither delays the first contact with a restarted node (`LeadershipReturnTest`).

## Why a restarted leader is slow

The index files now restore the version state, so writes read nothing after a restart, and the node is still slow at first. What
remains is uncompiled code: a follower never runs a leader's paths. We inferred that, and did not profile it.
