# Where the time goes at full size, release 0.3.0

**Question, written before the run.** No release since 0.1 has run on 2 x 48 machines. With as many documents as their disks take, what limits the main job at 300,000 and 600,000 writes/s per site, and what happens at peak when a node, a rack or the link fails and returns? One 32-core machine cannot answer: it has neither the cores for the rate nor 96 nodes' packets, peers and stragglers.

A 2 x 3 slice with the same documents and rate per node runs first. It shows what the node count itself costs, and sizes the large run.

## Method

a3cfbe69 with default settings, TLS and **no AOT cache**, on 2 x 48 virtual machines of 4 cores and 16 GiB, in three racks per site. The round trip between the sites was 80 ms, without a bandwidth cap. 24 six-core clients ran the standard workload with 50,000 locks, importers and `--skip-verify`; they sent every 5 ms (10 ms at 600,000), and that wait counts as latency, as does their own delay: at 300,000 they were 50 to 86% busy. Each site held **399 million documents**, 25 million per node: a node's disk has only 24 GB, so 1.5 billion do not fit. Every figure is one run.

These machines' network is a tunnel on their own cores, which makes packets unusually expensive, and their processors vary. The *floor* is a bare majority write on the same machines during the same run. It was about 5 ms on an idle slice, so most of it is caused by the load.

## The table

Times of phases are seconds until half, 90% and all of the machines had finished. Requests are p50 / p99 in ms.

| Phase | Measured | Limit, and how it was counted | Why the last were last |
|---|---|---|---|
| A write at 300,000 | 44 / 356; no error | Floor 16 / 92 | Seven of the eight slowest nodes lost 39 to 57% of their CPU to the host; the median lost 9% |
| Its replication | 96 / 428 | 40 of link plus a floor: 56 / 132 | The same nodes |
| CPU for that | 239 µs per write: 140 cores | 18 µs: [the limit](limit-0.3.0.md) plus TLS. 11 cores | |
| A write at 600,000 | 126 / 3,113; lag 165 / 2,540; 119,000 requests failed, beside 46 million writes | Floor 17 / 115 | The eight slowest nodes lost 15 to 53% of their CPU. One node refused 84,000 attempts a second |
| Load 399 million documents (clients) | 312 / 332 / 338 | 19 s of CPU on 384 cores; 46 s on a 10 Gbit/s link | A closed loop of 98,000 writes. The last four clients lost 20 to 31% of their CPU |
| Replay 10.0 million each way, after a 34 s cut at 300,000 | 24 / 34 / 38 | 2.5 s: 3.15 GB at 10 Gbit/s | The two backlogs did not shrink for 4 s, fell by 1.5 million/s from 8 to 16 s, and took 20 s for the last 17%. One of the last five nodes had a slow host; the others' cause is unknown |
| A rack of 16 nodes is killed at 300,000 | 62,000 unknown outcomes; worst second's p99 1,450 ms | The requests in flight there | One node's kill left 2,491 |
| It restarts 30 s later: data opened | 16 / 18 / 19 | 2 s to start a JVM, and 1 s to read 0.7 GB of index | |
| Caught up | 32 / 37 / 49 | About 1 s more: 0.8 GB per node at 10 Gbit/s | The last node received 1.5 GB, the others 0.7 to 1.1 |
| Leading again | 36 / 39 / 49. **Then 30 s with a p99 of 3 to 10 s, and 129,000 failed requests** | No failed request | Returned nodes refused up to 4 million attempts each. Their code was not compiled, and their version state not restored; we did not separate the two |
| One node of the slice returns after 180 s at 18,750 | The leaders' logs no longer reached back. **34 of 64 replicas were still recovering after 228 s**; it had written 17 GB, and client requests had timed out | About 3 s: an estimated 3 GB of missed log | The log is kept for about a minute |

No run violated P1, P2, P3 or P5 in the nearly 600 million checked operations. At 600,000 and in the fault run, the checker could not confirm the deadline of 73 and 215 deferred writes, because its reads were refused or slow.

## How the machines spent their time

Means over the nodes in the steady period. At 300,000, each share's 90th percentile is within 5 points of its mean, except the wait for the host (27%).

| Share of a machine's four cores | 300,000 | 600,000 | Slice at 18,750 |
|---|--:|--:|--:|
| Computing: the node in user mode | 24% | 29% | 25% |
| The node in the kernel: sockets, wake-ups, file writes | 13% | 13% | 13% |
| Sending: outside the node, mostly the tunnel | 28% | 26% | 25% |
| Waiting for the host's CPU | 13% | 13% | 9% |
| Idle with disk I/O pending | 2% | 2% | 4% |
| Idle | 20% | 17% | 25% |
| **A shard thread: running / waiting for a CPU / asleep** | 42 / 45 / 13% | 50 / 40 / 10% | 44 / 34 / 22% |
| Turns per second and node; client writes per turn | 1,860; 3.3 | 1,160; 10 | |
| Packets per write | 2.2 | 0.9 | 1.3 |
| WAL syncs per write; mean sync | 0.13; 0.7 ms | 0.05; 1.0 ms | 0.25 |
| Disk KB written per write; disk busy | 7.4; 31% | 6.6; 33% | 7.2; 42% |
| Imports per write | 1.2 | 1.0 | 1.2 |

## What follows

- **Most of the cost is per turn and per packet, not per write.** Twice the writes, in client batches twice as long, took an eighth more CPU in the node. Shards wait for a CPU longer than they run, and the packets that they send are what takes that CPU. So the coordination must change, as well as the work per write.
- **The change feed's threads** (virtual-thread carriers and `http`) took 18% of a node's CPU. The carriers took twice as much as on the slice.
- **Stragglers make the tail.** Nodes handed over their leaderships 110 times in 22 minutes: 56 for slow round trips, 52 for slow syncs and 2 for pauses. Many of those syncs took 1.0 to 1.7 s; whether the host or the node's own disk work causes that is unknown. One coincided with 16,600 unknown outcomes.
- **Young collections** paused for 15 ms at the median, 78 at p99 and 264 at most, every 17 s per node. There was no full collection.
- **A return hurts more than a failure,** and an absence of over a minute costs a full copy.
- **Overload is not shed evenly.** On the slice with 12,288 writes in flight per site (52,000/s), write p50 was 31 ms, p99 3 to 6 s, and lag p99 about 20 s.
- **Two false or unexplained alarms,** with no disk fault injected: `write-ahead log segment is damaged and will be retired` on one node during the load, and nine `suspect` segments on the node that installed snapshots.
- While `bench` checked its history, the first node in `cluster.json` was the busiest by far: 85% against a median of 24%.
