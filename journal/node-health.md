# Node health

## Problem

Raft reacts only to silence. A node that was stopped for 400 ms of every 500 kept its 341 leaderships with no alert: `bench --scenario node-fault` measured a write p99 of 420 ms and a lag p99 of 942 ms for as long as that lasted. A slow disk, a slow network and a cut from the other site behaved alike.

## Options

| Question | Chosen | Rejected, by reasoning and not by measurement |
|---|---|---|
| Who judges | Each node, from its peers' replies | A coordinator, which can be the bad node itself |
| Threshold | Relative to most peers, so only a minority can be an outlier | Absolute limits, which uniform overload exceeds everywhere |
| Where | The control thread and the log writer | Raft heartbeats: they include the shard's queue, so the busiest node would shed its load onto the next |
| Probes | Four nodes per 100 ms in rotation: 80 frames/s per node at any size | All nodes: 1,900 frames/s per node at 2 x 48 |
| Sync latency | Weighted by duration | The median sync, which is fast on a disk that is throttled in bursts |

## What failed

- **Stale confirmations.** Peers first confirmed any path that they did not know to be broken. That passed with three nodes per site. With 48 a rotation takes 2.4 s, and a cut of the whole link made healthy nodes count as cut off. Three witnesses now probe the disputed path, and confirm only a recent reply.
- **The transfer's 250 ms timeout.** In 19 of 1,000 simulated trials a leadership stayed; those examined had a 600 ms sync. With its entry cache full a leader applies only what it has synced, so its log never drained. Extending the timeout did not help, because background entries kept arriving. It now hands over once everything is committed.
- **Large entries on a slow network** commit one fragment per round trip, which also outlasted the timeout. An ineligible leader now extends it while entries commit, to at most 2 s.

A sync margin of 10 ms was wrong on separate virtual machines. In each of four clusters without a fault, some nodes
synced in 13 to 44 ms against their peers' 1 to 5, and lost their leaderships for 15 s to 2 minutes. Beside one real fault,
a single node then led all 64 partitions, and write p99 tripled. The margin came from modelling 100 IOPS as 20 ms per
sync, but a disk with that cap showed 389 to 498 ms under load. The margin is now 100 ms, and the model 200 ms.

A confirmation time of 1.5 s let handovers end after the SDKs' default timeout of 2.5 s. It is now 0.9 s for the three
latency reasons, and the trial's limit 2.3 s instead of 3.5. A single sync of over about 1.1 s now moves leaderships, where 1.7 s did.

**One fragment per round trip** had a second effect. In simulator seed 41007328, a flood on a machine 100 times slower made each commit
take 600 ms. A lock's release waited behind an entry of 1 KiB fragments, and a queued write missed its 10 s. Up to eight fragments now
overlap during a handover, and one more per 12 ms of the shard's average turn. The commit time is no usable signal, because a disk
or link that is short of bandwidth lengthens it too.

With real processes, 1,024 partitions and the 0.9 s, one run each moved the leaderships within 2.5 s for slow syncs and for a slow network, sampled once a second.
A node that was stopped for 400 ms of every 500 took 4.5 s, at four transfers per tick; its longest write took 459 ms. None had an unknown outcome. Letting
it make up for its missed ticks (e4e1b18b) gave 2.5 s, but 877 unknown outcomes, on a busier machine. Three more pairs ran at a load average of about 120. The first was overloaded
before its fault, and the others had no unknown outcome with either build. The cause is therefore unknown, and the change was reverted.

## Results

One run each of 8cad2b63: 2 x 3 nodes on one busy machine, 1,024 partitions, 1,000 writes/s per site, emulated faults. The status is sampled once a second.

| Fault | Leaderships moved within | Write p99, ms: normal / after 5 s | Lag p99, ms: normal / after 5 s | Unknown outcomes |
|---|--:|--:|--:|--:|
| 600 ms sync | 3.5 s | 14.5 / 14.9 | 58 / 58 | 19 |
| Stopped 400 ms of 500 | 4.5 s | 11.0 / 24.1 | 52 / 67 | 13 |
| 50 ms of delay | 3.5 s | 10.7 / 12.7 | 60 / 57 | 1 |
| Cut from the other site | 3.5 s | 11.0 / 20.7 | 54 / 75 | 8 |
