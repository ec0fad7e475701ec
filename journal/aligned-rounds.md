# Aligned rounds

[Batching by load](load-batching.md) paced rounds by the number of overlapping requests, up to 2 ms. At 40,000 writes/s on the uniform profile it
still cost 166 µs per write, against 51 at saturation: 4,250 turns/s per shard, and 2,175 syncs/s per node. The same rule cost synchronous
clients throughput. Longer rounds would have helped the first and hurt the second. [Architecture](../docs/architecture.md#batching) has the resulting rules.

## Telling a closed loop

At one rate and latency, a shard sees the same arrivals from 32 synchronous clients as from an open load. No rule on counts or on CPU use can
separate them: the closed loop uses more CPU than the open load that should be paced. Only the response to a change differs, and one
shard of N causes 1/N of that response. So all shards run the same experiment at the same wall time (`PacingProbe`).

| Variant, in the model of `PacingProbeTest` | Two clients on six shards: share of the unpaced throughput | Open load of 300 requests/s per shard: paced |
|---|--:|--:|
| Requests count for the previous turn's slot | 0.92 | over 0.9 |
| The same, deciding against pacing at low counts | 0.93 | 0.88 |
| The same, averaging 16 cycles instead of 8 | 0.93 | 0.79 |
| Requests count for their own turn's slot, 8 cycles (kept) | over 0.96 | over 0.9 |

We first blamed noise. It was a bias of one request per slot, because a paced shard has a turn exactly at a slot's boundary and an unpaced one does not.

## Variants

`experiments/pacing-variants` has their code.

The write path of 09f19554 on an otherwise idle 32-core machine (AMD EPYC), uniform profile, 1.8 to 1.9 imports per write. Variants switched every
10 s within a run. A third run lost 1,199 CPU-seconds to the host and is omitted. CPU time excludes the compilers, which took 7 to 25 µs. Write p99 rose to
20–50 ms about every 35 s, with any variant.

| 40,000 writes/s; two runs | CPU µs | Syncs | Packets | Write p50, ms | Write p99, ms |
|---|--:|--:|--:|--:|--:|
| Never paced | 190, 182 | 0.25, 0.26 | 1.26, 1.40 | 2.7, 2.3 | 8.5, 54 |
| Aligned rounds of 4.2 ms (kept) | 123, 116 | 0.045, 0.041 | 0.25, 0.24 | 5.2, 4.8 | 20, 9.5 |
| Also holding requests until 0.4 ms before the round | 121, 118 | 0.048, 0.045 | 0.24, 0.24 | 5.5, 5.7 | 13, 35 |
| That, and syncs do not wait for other nodes' rounds | 121, 114 | 0.078, 0.077 | 0.24, 0.24 | 5.5, 5.1 | 12, 11 |
| That, and 0.25 ms between polls | 118, 115 | 0.060, 0.056 | 0.24, 0.24 | 5.8, 5.7 | 12, 21 |
| That, with rounds of 3.1 ms | 124, 120 | 0.058, 0.056 | 0.29, 0.29 | 4.9, 5.1 | 10, 35 |
| That, with rounds of 2.1 ms | 135, 133 | 0.076, 0.082 | 0.37, 0.39 | 4.8, 3.8 | 35, 8.1 |

"That" is the third row. Holding requests halved the turns and saved about 5 µs of the shards' time, but added 0.5 ms, so it was dropped. Sleeping between polls remains only above
6,000 requests/s per shard. Sleeping through the idle half of a period delayed 15% of the responses by 2 ms, because another shard's thread sends them.

| Synchronous clients per site: writes/s in three runs | With the probe | Never paced | Always paced |
|---|--:|--:|--:|
| 32 | 26,900 / 35,600 / 35,700 | 27,700 / 38,600 / 39,700 | 13,300 / 13,700 / 13,700 |
| 128 | 65,200 / 75,700 / 79,700 | 67,200 / 45,000\* / 44,300\* | 49,400 / 35,200\* / 40,900\* |

A star marks a period of slow syncs. The probe's window always came first, after 6 s of warm-up. Its paced slot alone should cost 2%.

## 2 x 12 nodes

24 processes on 24 CPUs of the idle machine, 256 partitions, only the C1 compiler, and 12,000 writes/s, which was fixed beforehand. Three alternating runs,
in each of which the host withheld 44 to 148 CPU-seconds. The sync waited a fixed 0.5 ms.

| Per write | 0.3.0 | ea019631 | Ratio of the means |
|---|--:|--:|--:|
| Packets | 9.5 / 10.4 / 8.5 | 4.6 / 4.4 / 4.3 | 0.47 |
| Syncs | 0.77 / 0.88 / 0.54 | 0.70 / 0.66 / 0.60 | 0.89 |
| CPU µs | 1,650 / 1,630 / 1,590 | 1,350 / 1,340 / 1,330 | 0.83 |
| Write p50, ms | 7.2 / 6.9 / 10.6 | 6.8 / 7.1 / 7.9 | |
| Write p99, ms | 29 / 24 / 50 | 20 / 28 / 28 | |

The goal was half of the packets and half of the syncs. **The syncs miss it.** 24 logs share one disk here, which holds 0.3.0 to 270–440 syncs/s per node. One sync per period
is 238, or 0.48 per write, so half would need a period of about 5.5 ms, which the service level does not allow. The measured 330 mean that many periods had two. We suppose that rounds arrived after
the 0.5 ms, since 48 shards wake together on 24 CPUs. The wait now adapts to the arrivals, which can bring the ratio to 0.65 at best: at this rate a node
leads or promptly follows four writes per period, so it syncs in 98% of the periods.

## What remains at 40,000 writes/s

Three alternating runs on the idle machine, after a saturated step. 2eb7f80e also has the log as the store and a faster data path.

| | 0.3.0 | 2eb7f80e |
|---|--:|--:|
| CPU µs, of which compilers | 239 (22) / 246 (18) / 243 (13) | 141 (18) / 165 (16) / 129 (12) |
| Syncs | 0.15 / 0.25 / 0.24 | 0.073 / 0.089 / 0.070 |
| Packets | 2.2 / 2.5 / 2.5 | 0.32 / 0.35 / 0.33 |
| Write p50, ms | 4.0 / 2.5 / 2.5 | 4.8 / 5.3 / 4.7 |
| Write p99, ms | 73 / 13 / 50 | 8.9 / 9.9 / 8.5 |
| Lag p99, ms | 118 / 57 / 86 | 68 / 70 / 68 |

The medians' ratio is 0.58, within the service level, and **the goal of half is missed**. A longer period does not fit into the 10 ms. Always pacing gave 0.25 packets, and
the probe's own slot explains only 0.28, so a few percent of the time may be unpaced by mistake.

32 synchronous clients per site are [as fast as with 0.3.0](performance-0.2-to-0.4.md#clients-that-wait-for-each-response). 256 that lock or edit paths got 15% fewer operations for the same
CPU time each. That build compiled later. Without that, at a load average of 115 and in three alternating runs, a lock with its write took 123 / 139 / 136 µs against 219 / 154 / 168,
and a path edit 92 / 91 / 94 against 107 / 100 / 132. The rates overlapped, but varied too much to exclude a loss of 15%.

In a profile of the first aligned build, sockets, wake-ups and the WAL thread were a quarter of the time, and Raft's own code about 3%. Compression took 9 µs, twice its cost with warm caches, the index of the
six copies 10, and the cleaner 7. Raft, the WAL and the peer transport allocated 400 bytes per write.

These changes were not timed by themselves: a request for another shard no longer wakes it before its round (such wake-ups were 2.6% of the profile), followers apply
between rounds, the third copy waits 60 ms instead of 20, and the other site's clocks are probed in rotation. The replica layout and the shard count are unchanged.
A node's three replica sets share no peer, so one prompt follower can serve only a third of its partitions.

## Clients that wait

The loss with locks was real. On a machine with a load average of 65, 256 clients that lock and then write got 20,700 operations per second against 33,400 with 0.3.0.
The profiles showed about the same work per operation and more idle time, so the cause was latency.

One cluster with 1,024 partitions then switched between variants in random order every 0.8 s, under that load. One run, on the same busy machine. Counts are per period of 4.2 ms over all nodes, as
means of 12 to 15 intervals with a standard error of 6%. CPU time is that of the shards and the log.

| Variant | Requests | CPU µs per request | Turns | Late rounds of a partition |
|---|--:|--:|--:|--:|
| Always paced | 155 | 76 | 44 | 8 |
| Never paced | 246 | 66 | 82 | 16 |
| That, and both followers get every round (kept) | 277 | 65 | 98 | 0 |
| Never paced, and a turn follows the tasks that its poll has caused (kept) | 237 | 68 | 70 | 16 |
| That, and frames leave before the log's thread is woken (dropped) | 237 | 67 | 70 | 16 |
| Both kept changes | 257 | 68 | 80 | 0 |

- **The spare follower cost such clients 8 to 11%,** and saved no CPU time. A commit waited for the follower that is faster on average, instead of the faster one of that round. A round now goes
  to both if the probe finds a closed loop, or no requests overlap. At saturation the packets per write did not change.
- **Short turns do not prove spare time.** With that rule alone, a restarted node beside saturated ones missed its share of the leaderships in four of seven seeds of `SaturatedSiteTest`, against none without
  the rule. Both followers must now also acknowledge within two periods on average, and ten of ten seeds pass. The timings here predate that condition.
- **The first input of a poll queued the turn ahead of that poll's responses.** A lone write therefore waited for the stream's frame and two commit notices. The new order also saves a seventh
  of the turns, but no CPU time: a turn's fixed work is under 2% of the profile at 40,000 writes/s.

Three warm clusters with 64 partitions ran side by side at a load average of 88, and one client took turns between them. Medians of one run, in µs:

| | 0.3.0 | Before | With both changes |
|---|--:|--:|--:|
| A write every 50 ms | 1,660 | 1,775 | 1,583 |
| Consecutive writes | 1,060 | 1,313 | 1,092 |
| Consecutive gets | 314 | 369 | 342 |

## Spaced syncs

On 2 x 12 separate machines at 50,000 writes/s per site, a node synced 2.2 times per period. Commits took 14 ms there, so we suppose that rounds arrived at any phase. A minimum interval between the starts
of two syncs does not depend on arrivals. On 2 x 3 nodes of a busy machine at 12,000 writes/s, variants switched every 0.8 s, 26 times each:

| Interval | Syncs per node and period | CPU µs per request, shards and log | Mean time in the node, ms |
|---|--:|--:|--:|
| None | 1.67 | 136 | 5.7 |
| One period | 1.15 | 130 | 7.4 |
| Half of what the prompt followers take beyond a period, up to one period (kept) | 1.73 | 136 | 5.8 |

A fixed interval does not fit into the service level. The kept rule does nothing where that can be met, as in this run, and reaches a whole period where followers take 12.6 ms.
[On separate machines](syncs-on-separate-disks.md), that build had 0.47 of the syncs of 0.3.0.

## What else we learned

- **The probe rarely mistakes an open load.** In 504 cycles at 24,000 writes/s on a busy machine, the average score was 0.07 with a deviation of 0.29, and 4.2% of the requests were unpaced, 3.1 points of them
  by design. Hysteresis could have saved one point, and would have delayed the detection of a closed loop by 1.5 s.
- **A period of exactly 4 ms blinded the profiler,** which samples on the kernel's 4 ms tick. Compression vanished from the profile, and the compilers had 29%. The period is 2^22 ns.
- **The compilers' time is warm-up, not repeated deoptimization.** From 50 to 110 s after a node's start, C2 compiled 970 different methods 1,048 times, with 160 deoptimizations.
  Code that runs once per tick reaches the threshold only then. Its time falls from about 30 to under 10 µs per write in the first minute of load.
