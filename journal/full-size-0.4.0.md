# Where the time goes at full size, on the way to 0.4.0

The [second run](full-size-release.md) has the figures of the release.

**Questions, written before the run.** The data path, the store, the transfers and the admission have all been replaced since [0.3.0's run](full-size-0.3.0.md).

1. Do 2 x 48 nodes with 400 million documents carry 300,000 and 600,000 writes/s per site without a failed request, and how far is their latency from the floor?
2. Where do they saturate, and so how few nodes could carry 300,000?
3. At 300,000, do clients notice a node that is away for 3 minutes, a rack that returns, or the replay of 10 million mutations?

One 32-core machine has neither the cores for these rates nor 96 nodes' packets, peers and stragglers, and a 2 x 3 slice has no spare leaders or racks.
The cluster has the size and the method of 0.3.0's run, so that the tables can be compared.

A 2 x 3 slice with the same documents and rate per node runs first. It shows whether 25 million documents and their log fit a node's 24 GB disk, and how a
node with that much data returns after 3 minutes and from an empty disk. One machine cannot hold those six copies.

## Method

cfe401d3 with default settings and TLS, on 2 x 48 virtual machines of 4 cores, 16 GiB and 24 GB of disk, with two shards, three racks and an 80 ms round trip. Each site held
399 million documents. 24 eight-core clients ran the standard workload with importers and `--skip-verify`. They sent every 5 ms at 300,000 and every 10 ms in the other runs, and that
wait counts as latency. `write_costs.py report` printed the figures; each is one run. 0.3.0's come from other hosts. The cluster was held for 35 minutes, or 340 core-hours.

The machines' network is a tunnel on their own cores, and their hosts withheld 15% of the CPU time on average and up to 60%.

## The table

Phases are seconds until half, 90% and all of the nodes had finished, sampled every 2 s. Requests are p50 / p99 in ms.

| Phase | 0.3.0 | Measured | Limit | Why the last were last |
|---|---|---|---|---|
| A write at 300,000 | 44 / 356 | 39 / 377; no error. The median client had 39 / 172, and the nodes measured 14 / 109 | Floor 16 / 83 | One client had a p99 of 3.5 s. Seven of the eight slowest nodes lost 33 to 59% of their CPU |
| Its replication | 96 / 428 | 89 / 381 | 56 / 123 | |
| CPU for that | 239 µs | 190 µs: shards 141, log 21, compiler 7 | 18 µs | |
| A write at 600,000 | 126 / 3,113; 119,000 failed | **575,000 were offered**, as one client started late. The median client had 97 / 922, the nodes 17 / 137. **7,672 requests failed** | Floor 33 / 317 | All failures were at five clients, with p99s of 21 to 50 s |
| Saturation | | At least 670,000 per site, from 23 clients with 8,192 writes in flight per site each; not checked | | Nodes were 22% idle, so this is not their limit |
| Load 399 million | 312 / 332 / 338 | About 570 for most clients, and 690 for the last | 46 | Six threads per client; see below. Nodes were 35% idle |
| Replay 10 million each way | 24 / 34 / 38 | 12 / 16 / 18 | 2.5 | Not isolated. The median client's p99 rose to 464 ms; two slow clients had 2,844 failed requests |
| A rack is killed | 62,000 unknown outcomes | 42,600, and up to 5,500 more that were scheduled earlier | The requests in flight | One node's power loss left 4,500 |
| It restarts 30 s later: opened | 16 / 18 / 19 | 13 / 18 / 31 | 3 | |
| Caught up | 32 / 37 / 49 | 27 / 31 / 55 | 4 | |
| Leading again | 36 / 39 / 49, then 129,000 failed requests | 45 / 51; one node stayed below 90% of its share. **365 failed requests**, and a median client's p99 of 366 ms | None | The failures are unexplained |
| A node returns after 180 s | Not after 228 s, on the slice | **117, by snapshots,** the last 20 s without load. No failed request. On the slice, 43 from the log | 3 | See below |
| A wiped node, 8.8 GB | 30 to 62 MB/s | 112, or 79 MB/s. No failed request | 10 | It took leaderships from 50 s on, and its rate then fell |

No run violated P1, P2, P3 or P5 in 535 million checked operations. **`bench` found deferred writes late by P4:** 2,805 at 600,000 and 158 in the fault run, and could not confirm 3,332 and 143. All were at
clients whose requests took seconds. At 600,000, no node's queue took over 1 s to drain, so the delay was probably between those clients and the nodes. That is not proven.

## How the machines spent their time

| Share of a machine's four cores | 300,000 in 0.3.0 | 300,000 | 575,000 |
|---|--:|--:|--:|
| The node in user mode | 24% | 19% | 22% |
| The node in the kernel | 13% | 10% | 12% |
| Outside the node, mostly the tunnel | 28% | 25% | 25% |
| Waiting for the host's CPU | 13% | 17% | 16% |
| Idle, with and without disk I/O | 22% | 30% | 27% |
| A shard: running / waiting for a CPU | 42 / 45% | 43 / 31% | 49 / 31% |
| Turns per second and node | 1,860 | 2,680 | |
| Packets; syncs; disk KB per write | 2.2; 0.13; 7.4 | 1.7; 0.09; 6.1 | |

## What follows

- **Nearly twice the writes take a seventh more CPU,** so the cost at the customer's rate is still per turn and per packet. A turn handles 2.3 client writes, because every socket read and sync ends with one.
- **The clients were the limit.** The first run at 300,000 gave each client six threads, and so 576 connections and about one packet per request. That saturated their tunnels: writes took 561 / 28,443 ms and 454,000 requests
  failed, while the nodes measured 14 / 134. With one thread the tunnel still took 70% of a core. The preload had the same six threads. The next run needs twice as many, smaller clients.
- **Retention did not cover 3 minutes.** The peers held 16 GB on their 24 GB disks, and [its disk limit](log-retention.md#a-24-gb-disk) ended it with 6 GB free. The returning node also refused 29 snapshots for lack of space to stage them.
- **Slow hosts now lose leaderships,** and nodes led between 0 and 40 partitions. Shards logged 1,585 handovers for overload in 30 minutes. [Most of them helped](leaders-follow-capacity.md#handovers-on-separate-machines).
- **The smallest cluster for 300,000 was not tested.** 670,000 on 48 nodes suggests 24 without a failure.

## The slice

7afbe678 at 18,750 per site, with 25 million documents per node; 7 core-hours. Writes took 11 / 22 ms, against a floor of 5 / 14 over the whole run. The two kills left 3,014 unknown outcomes, and no other request failed.
The node that was away for 180 s opened in 15 s and caught up in 43. A wiped node took 124 s for 8.7 GB, and a replay of 0.7 million each way 9 to 11 s.
