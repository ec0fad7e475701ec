# The full size again, for release 0.4.0

**Questions, written before the run.** [The first run](full-size-0.4.0.md) left three that only 96 machines can answer.

1. Do 2 x 48 nodes carry 600,000 writes/s per site without a failed request or a late deferred write? Its clients were overloaded, so it could not tell.
2. Does a node that is away for 180 s now catch up from the log, with 400 million documents on these disks? Retention has changed since.
3. Does a returning rack still cause failed requests? The handover of leaderships has changed since.

It has twice as many clients, of half the size and with one thread each.

## Method

3b275abf with default settings and TLS, on 2 x 48 virtual machines of 4 cores, 16 GiB and 24 GB of disk, with two shards, three racks and an 80 ms round trip. Each site held 399 million
documents. 48 four-core clients ran the standard workload with importers and `--skip-verify`. They sent every 5 ms at 300,000 and every 10 ms above it, and that wait counts as latency.
`write_costs.py report` printed the figures. **Each is one run, and the three columns come from different hosts,** which withheld 8 to 11% of the CPU time here and 15% in the first run. The cluster took 240 core-hours.

## The table

Phases are seconds until half, 90% and all had finished. Requests are p50 / p99 in ms.

| Phase | 0.3.0 | First run | Now | Limit | Why the last were last |
|---|---|---|---|---|---|
| A write at 300,000 | 44 / 356 | 39 / 377 | **26 / 174**; no failed request. The nodes measured 12 / 86 | Floor 11 / 62 | One client had a p99 of 1.2 s. The eight slowest nodes lost 23 to 41% of their CPU |
| Its replication | 96 / 428 | 89 / 381 | 79 / 270 | 51 / 102 | |
| CPU for that | 239 µs | 190 | 181: shards 132, log 19, compiler 10 | 18 | |
| A write at 600,000 | 126 / 3,113; 119,000 failed | 7,672 failed | **38 / 202; no failed request,** at 103 µs | Floor 13 / 73 | Slow hosts again |
| Saturation, with 131,072 writes in flight per site | | At least 670,000 | **888,000 per site,** at 84 µs and 65 / 1,368. 42,000 of 69 million requests failed | | Two nodes on slow hosts took 13 and 25 s for their few writes |
| Load 399 million | 312 / 332 / 338 | 570 to 690 | 239 / 240 / 241 | 46 | No tail |
| Replay 10 million each way | 24 / 34 / 38 | 12 / 16 / 18 | 11 / 13 / 17; no failed request, and writes took 52 / 274 | 2.5 | Not isolated |
| A rack is killed | 62,000 unknown outcomes | 42,600 | 47,118; one node, about 4,000 | The requests in flight | |
| It restarts 30 s later: opened | 16 / 18 / 19 | 13 / 18 / 31 | 10 / 16 / 18 | 3 | |
| Caught up | 32 / 37 / 49 | 27 / 31 / 55 | 20 / 30 / 32 | 4 | |
| Leading again | 36 / 39 / 49; 129,000 failed | 45 / 51; 365 failed | 36 / 60 / 68; **no failed request,** and a p99 of up to 449 | None | Nodes take leaderships only with headroom |
| A node returns after 180 s | Not after 228 s | 117, by snapshots | 62; no failed request | 3 | See below |
| A wiped node, 8.8 GB | 30 to 62 MB/s | 112 s, or 79 MB/s | 61 s, or 144 MB/s; no failed request | 10 s | |

The runs at 300,000, at 600,000 and with faults had no violation in 703 million checked operations. **At saturation, the deadlines of 111 deferred writes could not be confirmed,** at five clients.
None was found late, and no node's queue took over 0.3 s to drain at p99.9. The kills dropped no unsynced pages; [2 x 24](smallest-cluster.md) had a power loss.

## How the machines spent their time

| Share of a machine's four cores | 300,000 in 0.3.0 | 300,000 | 600,000 | Saturation |
|---|--:|--:|--:|--:|
| The node in user mode | 24% | 19% | 22% | 28% |
| The node in the kernel | 13% | 9% | 10% | 11% |
| Outside the node, mostly the tunnel | 28% | 29% | 30% | 31% |
| Waiting for the host's CPU | 13% | 11% | 10% | 8% |
| Idle, with and without disk I/O | 22% | 32% | 29% | 22% |
| A shard: running / waiting for a CPU | 42 / 45% | 41 / 33% | 48 / 33% | 50 / 40% |
| Turns per second and node | 1,860 | 2,710 | 1,900 | 930 |
| Packets; syncs; disk KB per write | 2.2; 0.13; 7.4 | 2.0; 0.063; 6.0 | 1.2; 0.022; 5.8 | 0.61; 0.013; 4.1 |

## Answers

1. **Yes:** 600,000 ran without a failed request or a late write. The first run's failures and its slow load came from its clients. Writes take 2.4 to 2.8 times the floor, against an aim of 1.5;
   the nodes' own p50 is 1.2 times it, and the rest is the clients' batching and tunnels. The aim of 1.5 million at saturation is missed.
2. **Mostly.** Five of the six peers kept their logs. The sixth held 16.9 GB of documents and garbage on its 24 GB disk, and ended its retention 15 s into the catch-up, at 2.2 GB. The returning node's last 13 of
   65 replicas took 24 s more, probably by snapshots. The cleaner does not free garbage in favor of retention.
3. **No request failed** at the rack's return. The price is time: the last node led its share after 68 s instead of 49.

The two shards are the limit at saturation: they run or wait for a CPU 90% of the time, and get one core between them, while the tunnel takes 1.25.
