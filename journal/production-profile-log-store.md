# The production profile with the log as the store

**Questions, written before the run.**

1. With 16.9 million documents, a page cache of a sixth of the data and cleaning in its steady state, does a write cost at most 6.5 KB of
   disk writes at no more than twice the live size? One machine cannot answer: the six copies need 102 GB, and with fewer documents the
   fixed spare files raise the space to 2.3 times the live size.
2. With a disk and a network interface per node, where does the time go, and what limits the rate?
3. The log is now written through the page cache. Does every acknowledged write survive a site's real loss of unsynced pages? A killed
   process keeps its page cache, so only the simulator has tested that.

The smallest cluster that answers them has 2 x 3 nodes and one client.

## Method

0b143914 without an AOT cache, on six machines of 4 cores, 16 GiB and 24 GB of disk, with TLS, two shards and an 80 ms round trip; one 8-core client near
both sites. `write_costs.py` preloaded and aged the data, and ran each load with `--skip-verify`. The uniform loads imported every write. The cluster was held
for 32 minutes, or 17 core-hours. The machines' network is a tunnel on their own cores. 0.3.0 did not run beside it.

## The table

| Phase | Measured | Limit, and how it was counted | Why the last were last |
|---|---|---|---|
| A write at 18,750 per site, p50 / p99 ms | 10 / 20-28 in the seven windows in which `east-2` did not lead | Floor 4.8 / 50, whose tail includes `east-2` | |
| The same while `east-2` leads | 11 / 10,100, and 189,578 failed requests in 90 s | No failed request | See below |
| Its replication | 60 / 81-90 in the seven windows | 40 of link plus a floor | |
| CPU | 227 and 250 µs: shards 136-151, cleaner 35-44, cold reads 17-21, WAL 15 | 30-35 µs, the prototype's estimate with cold keys | |
| Disk | 6.55 and 6.86 KB: log 3.0, cleaner 2.1-2.5, index and feed 1.3 | 2.8 KB of records | |
| Aging, with 2,048 in flight per site and `east-2` not leading | 104,000-113,000 writes/s | | Not isolated. A healthy node was 32% idle |
| 4,096 in flight, with `east-2` leading | 85,000 writes/s, 128 µs, 6.4 KB; 10,269 failed requests and 672 unconfirmed deadlines | | `east-2`; its two peers were half idle |

At 18,750 per site a healthy machine spent 33 to 39% of its cores in the node, and was idle for 38 to 46%. The rest was mostly the tunnel. A shard thread ran for
45% of the time. The mean sync took 0.55 ms.

## Answers

**1. Not shown, and missed narrowly at a smaller size.** The cleaner waits for 1.9 times the live size only while that leaves the live size plus 4 GiB free, so these
disks kept the documents' files at 1.5 times the 7.2 GB. That wrote 6.55 and 6.86 KB, where [the experiment](log-or-flush.md) predicted 7.7. One machine with 3.2 million
documents wrote 5.1 KB at 2.27 times. Interpolating gives under 6 at twice the size; measuring it needs 35 GB per node. The second uniform run was meant to exclude
the slow node's overdue cleaning from the first, and was worse.

**2. A slow CPU is not detected, and made the tail.** `east-2` lost 8 to 22% of its time to its host, its cleaner needed 1.5 times the CPU time per byte, and its syncs took 11 ms during the aging.

- It handed its leaderships over twice, both times for slow round trips. It took them back whenever the load paused, and could not serve them.
- In three of the four loads it then never became unhealthy, because [a saturated shard is no reason](../docs/health.md). Its peers were 38 to 51% idle. The
  comparison needs the CPU time per unit of work, and a node must prove that it can serve before it takes more.
- Its cleaner fell 4 GB behind during the aging, and nothing slowed the writes. The cleaner then used half a core beside the overloaded shards.
- The first reading of `write_commit` above 10 s as a stalled commit was wrong: that stage includes the wait for a lock.

The shards allocated 3.7 to 8.5 KB per write and the cleaner 0.9 to 3.5, against 2.5 in all on the uniform profile. Cold records, TLS, refusals and 50,000 locks were not separated.

**3. Yes.** With 210,000 documents, `wal_size=128MiB`, no locks and 10,000 writes/s per site, east lost power, then one node of west, then all six. `bench` checked
4.7 million operations, found no violation, and `verify` found all replicas identical. No node logged a warning of damage. Requests failed for 40 to 50 s after each loss of a site.

## Release 0.2.0

These figures came from other hosts, which withheld 10 to 40% of the CPU time.

2 × 3 nodes, 64 partitions, 16.8 million documents, a page cache of at most a sixth of the data, and the
[standard workload](../docs/bench.md) at 18,750 writes/s per site. Four clusters each ran 0.1.1 with 4 shards, then 0.2.0 with 2, for 40 s
per row after a fresh preload. Segment compaction had not reached its steady state.

| Uniform keys | 0.1.1 | 0.2.0 |
|---|--:|--:|
| Page faults that wait for the disk on a shard | 0.12–0.13 | 0.00006–0.0006 |
| Pages whose read a shard started | 0.12–0.13 | 0.001–0.004 |
| Foreground page reads, including 0.25 gets | 1.95–1.99 | 0.34–0.36 |
| Disk KB written | 9.1–10.1 | 9.5–10.6 |
| KB allocated | 36–40 | 20–22 |
| CPU µs; of which each of the two imports | 253–268 | 214–230; 16–26 |
| Write p50, ms | 87–252 | 21–47 |
| Write p99, ms | 3,800–10,300 | 116–1,565 |
| Floor p50 and p99, ms | 15–33 and 64–192 | 11–22 and 43–68 |
| Lag p99, ms | 5,800–18,400 | 214–2,605 |
| Failed requests; writes counted as late for P4 | 8,799–58,326; 4–120 | 0; 0 |
| Saturation, writes/s per site | 15,700–21,500 | 28,300–42,500 |

| Zipf 0.99 | 0.1.1 | 0.2.0 |
|---|--:|--:|
| Write p50, ms | 30–71 | 23–39 |
| Write p99, ms | 344–1,860 | 92–260 |
| Floor p50 and p99, ms | 15–27 and 59–118 | 12–21 and 53–74 |
| Lag p99, ms | 606–2,998 | 178–399 |

The hosts withheld less during three of 0.2.0's saturation runs; at an equal share the ratio was 1.7. In four further uniform
runs of a nearly equal build, one had 24,852 failed requests and 53 late writes while a node lost half of its CPU time.

In 90 minutes at 10,000 uniform writes/s per site, no node had a full collection. Young pauses averaged 21 to 37 ms per node, and
the longest pause took 175 ms.
