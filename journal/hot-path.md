# The small-write path

With compression and the log-structured engine in place, a profile of an overloaded node showed 25% JIT compilation, 19% page faults and 13% G1. The options below ran the standard workload on six two-core nodes. Unless stated, each figure is one run, and equal runs differ by up to 30%.

| Change | Own effect | Decision |
|---|---|---|
| Two shards per two-core node instead of one | Saturation 92,000–97,000 to 137,000–149,000 writes/s | Kept. We had guessed that background threads need a core of their own. |
| At least 0.7 ms between a busy shard's turns | At 50,000 writes/s, in three configurations: 154 to 134, 202 to 162 and 158 to 144 µs per write. Median latency rose by 0.7–1.8 ms. | Kept; later 0.45 ms, then removed |
| Parallel collector against ZGC | Same saturation rate; tails inconclusive | Parallel |
| Parallel collector against G1, both on a pre-touched heap | Inside the noise: 115–127 against 115 µs; young pauses of 6–13 ms for both | Open. G1 would avoid the full collections that large bodies cause. |
| Pre-touched heap, huge pages, compact headers | Not measured apart | Kept, for the page faults in the profile |
| Index on huge pages, through glibc tunables | Three alternating runs: median 86 to 83 µs, inside the range | Dropped |
| 0.7–1 ms between WAL commits; lower priority for background threads; no uncommon traps | Tried in combinations at 80,000 writes/s: p99 44–68 ms, against 30 and 90 ms without | Dropped |

Tail measurements on a machine shared with builds were useless: WAL commits alone took up to 42 ms there.

## The tail

At 80,000 writes/s a log of slow turns showed bursts of 10–30 ms turns, too frequent to be collector pauses. `perf sched` found three causes: ticks that froze 512 partitions or compacted 512 logs at once; background threads that kept a CPU for a whole 4 ms scheduler tick; and both shards on one CPU while a background thread had the other.

Part of the tail was the generator's. Its ZGC heap grew during a run and stalled it for seconds, and the first seconds at full rate hit uncompiled code. `bench` now has a fixed heap and ramps up during the warm-up.

| Change | Own effect | Decision |
|---|---|---|
| Flushes and log compaction spread over ticks; flush threads and the JIT compiler at a lower priority; short time slices for shard and WAL threads | Together, in three alternating runs against 1b5d9ab. At 80,000 writes/s, write p99 37.6 / 38.1 / 40.2 to 25.7 / 21.5 / 29.2 ms, for 117 to 120 µs per write. At 40,000, 14.0 / 15.7 / 14.2 to 10.2 / 13.7 / 13.2 ms | Kept, except for the compiler |
| Each shard on its own CPUs; the importer's requests spread between the feed's bursts | Together, one noisy run at 60,000 writes/s: p99 31–38 to 21 ms | Pinning is the option `pin_shards`, because it costs throughput where other work shares the CPUs ([scaling](scaling.md)) |
| A busy change feed polled less often | Feed threads from 9% to 5% of a core | Kept, at 25 ms |
| The commit index waits 40 ms for the group's next append; segment compaction in 0.2 ms slices | Not measured apart | Kept |
| ZGC, again | One run at 60,000 writes/s: p99 187 ms and 204 µs per write | Parallel |
| A write-back cache for hot documents | Estimated at 8% of the CPU, with more survivors in each collection | Built later, outside the heap |

Two of these changes did harm, and no test noticed.

- The lower compiler priority took 2 × 3 separate machines from 71,000–74,000 to 42,000–51,000 writes/s per site: under saturation the hot path was never compiled. It had been tuned on one machine, below saturation.
- The spread flush could seal a segment before its last records were indexed, after which the garbage collector could delete it too early. A review found this by reading. The flush was spread only above 64 partitions per shard, which no crash test and no simulated cluster had. It is now spread at any size.

## Where the time goes below saturation

At 40,000 writes/s the profile is flat: a third is the kernel, mostly wake-ups, and no Java method exceeds 3%. We guessed that the cause was one Raft entry per write, each touching a partition that is no longer cached, and that the cure was one Raft log per replica set and shard. A cluster with 16 partitions has about that shape, so it bounds the gain without the rewrite. At 80,000 writes/s, one run each, on the code of 1e98e33:

| Cluster | µs per write | Write p99 per window, ms |
|---|--:|--:|
| As shipped | 127 | 23 / 17 / 20 |
| Data on tmpfs | 119 | 10 / 12 / 14 |
| tmpfs, 16 partitions, no segment compaction | 96 | 6 / 8 / 6 |
| 47866be on a busier machine: as shipped, then with 16 partitions | 133, 113 | 45 / 39, then 22 / 24 |

The guess was mostly wrong: the rewrite would save about 15%. Half of the tail came from the disk that six nodes share, where 8% of the time went to WAL commits longer than 2 ms. Three more runs were lost to the host, which withheld 50 to 131 CPU-seconds from each.

A random read took 20 ns within the 1 MiB second-level cache and 157 to 215 ns beyond it. The third-level cache is shared with other tenants and did not help. These machines expose no hardware counters.

## Fewer writes to the engine, and shorter waits

Runs on a shared host differ more than most changes gain, so CPU effects were measured in pairs: a node ran the variant while its counterpart at the other site did not, at 70,000 writes/s. Equal pairs differed by up to 7%. Tails are single runs at 80,000 writes/s on an otherwise idle machine.

| Change | Own effect | Decision |
|---|---|---|
| A write-back cache of 64 documents per partition | One pair: 202 to 181% of a core, of which the engine's threads 13 to 5. Disk traffic 510 to 315 MB/s | Kept. Keys that are written once bypass it |
| Compaction finds live records through the index, if that is the smaller scan | Compactor 7.7 to 4.2% of a core. With the cache: worst window 19.5 to 14.2 ms | Kept |
| Entry offsets and mutation sizes in arrays | In the profile, 2.2% to 0.7% | Kept |
| Paced segment writes; 0.3 ms slices for background threads; a lower weight for the compiler after 20 s of its CPU time | Not measured apart. Together: worst window 16.4 to 14.2 ms, maximum 61 to 43 ms | Kept. A scheduler trace showed the compiler behind 62% of the shards' waits above 1.5 ms, and the change feed behind 20% |
| 0.45 instead of 0.7 ms between turns | Median 4.5 to 3.4 ms and p99 13.5 to 11.7 ms, at the same CPU cost | Kept |
| 1.4 or 1.6 ms between turns | Half as many turns, and no measurable saving | Dropped |
| Reading each partition's objects ahead, for a whole frame or batch | Eight pairs: −1 to 5% of the shard threads, 2.5% on average. We expected 15% | Dropped; `experiments/working-set-prefetch` |
| Less inlining (`FreqInlineSize=120`, `InlineSmallCode=1000`) | The compiler finishes sooner: 176,000–203,000 against 161,000 writes/s after 30 s. Then 118 against 113 µs per write, and p99 13.5 against 10.5 ms | Dropped, because a node runs for longer than it warms up |
| No uncommon traps | One pair: 5% more CPU | Dropped |
| A longer allocation prefetch distance | One pair: 2% less CPU, inside the noise | Dropped |

All kept changes, with the [limit on turns between polls](locks.md#draining), took the rate within the service level from 15,000–30,000 to 55,000 writes/s, and the worst window's p99 at 110,000 from 45–57 to 12–23 ms in three alternating runs. The longer interval between flushes also lengthened a restart's replay, which exposed [a node that led before it had replayed](scaling.md#a-restarted-node-led-before-it-had-replayed-its-log).

## The profile at 110,000 writes/s

The nodes were then about 85% busy, and a write waits for a shard thread four to six times. The service level held reliably at 70%, so we estimated that it takes 20% less CPU per write. No part of the profile can give that alone:

| Part of a node's CPU time at 70,000 writes/s, from one profile that included the read-ahead | Share |
|---|--:|
| Socket calls | 14% |
| Applying entries | 14% |
| Raft messages and timers, and indexing the WAL | 19% |
| zstd | 7% |
| Deciding and encoding local writes | 8% |
| WAL thread | 7% |
| Replicator | 6% |
| Change feed, for the importers | 7% |
| Engine threads and the compiler | 5% |
| Netty, KV frames and the rest | 13% |

We took the machines for a floor, which the next section shows to be wrong. With six nodes on one virtual disk at 30,000 writes/s, a separate process's 16 KiB write and sync took 1.9 ms at the median and 7.6 ms at p99, and the hypervisor took 9–10% of the nodes' CPU time.

## The disk's tail was ours

Six variants of the deployment bounded each cause, on 79d1f3d at 110,000 writes/s, in two runs of 40 s each:

| Deployment | Write p50, ms | Write p99, ms |
|---|--:|--:|
| As shipped | 4.7 / 4.3 | 15.9 / 15.3 |
| Data on tmpfs | 2.8 / 2.9 | 8.8 / 9.9 |
| No importers, which is 18% less CPU | 3.2 / 3.3 | 11.3 / 9.4 |
| Three CPUs per node | 3.3 / 3.3 | 8.6 / 9.6 |
| Twelve CPUs shared by all nodes | 4.4 / 4.5 | 12.7 / 14.9 |
| A 12 GiB heap | 4.4 / 5.1 | 14.3 / 19.1 |

Six threads that wrote and synced as much as the six WALs waited only 1.3 ms at p99, and 1.5 ms beside paced background writes. So the disk was not slow. A block trace of the cluster showed why its commits were: after each round of compaction a node deleted eight segments, the file system discarded their 256 MiB, and every request of all six nodes waited 5 to 18 ms behind each discard. Discards above 2 ms filled 4% of the time.

Shard threads use whatever CPU time there is for smaller batches, so their CPU time says little, and whole runs differ by more than most changes gain. The variants below therefore switched every 1.5 s within one run, on all nodes and the generator at once, with one latency histogram each. Figures are write p50 and p99 in ms at 110,000 writes/s.

| Change | Own effect | Decision |
|---|---|---|
| Segment files are recycled, other files are deleted in steps, and background writes take smaller steps; frames and JSON lines reuse their buffers | Not measured apart, and across runs: 4.5 and 15.6 to 3.9–4.4 and 11.3–11.7. In the trace, discards above 2 ms fell from 472 to 4 ms. The buffers took allocation from 410 to 320 MB/s per node | Kept |
| A follower applies a partition's entries every 60 ms | Three runs: p50 4.4 / 4.0 / 3.9 to 4.1 / 3.7 / 3.7; p99 11.7 / 11.3 / 11.5 to 10.2 / 9.3 / 9.3 | Kept. 130 ms gained no more |
| A replicated write waits up to 20 ms for the partition's next entry | p99 10.2 / 9.3 / 9.3 to 10.0 / 10.2 / 9.9, and lag p99 73 instead of about 55 ms. We expected a quarter fewer entries to help | Dropped; later part of [batching by load](load-batching.md) |
| Imports wait in the same way | Then 9.9 / 9.5 / 9.9 | Dropped |
| No pause between turns, against 0.25 and 0.45 ms | Two runs with the 0.3 ms generator, the first with a larger eden and the second without pinning: p50 1.9 / 2.0 against 2.5 / 2.8 and 3.0 / 3.3; p99 6.9 / 10.1 against 7.9 / 13.4 and 11.1 / 14.1 | The pause is removed, at the cost of more CPU time below saturation |
| The feed polled every 12 or 60 instead of 25 ms; 0.9 ms between WAL commits; one turn per poll | No consistent change | Dropped |
| The generator sends every 0.3 instead of 1 ms | p50 0.4 lower, p99 up to 1.0 lower | Dropped, so that figures stay comparable. Every published latency includes up to 1 ms of the generator's own delay |
| `-XX:+UseCondCardMark` | Two pairs of sites: no gain | Dropped |
| The warm compiler at nice 12 instead of 6 | Two whole runs each, last four windows: p99 9.5–61 against 8.1–11.1. Code that was deoptimized stays slow for longer | Dropped |

A further run of the variants was lost to the host, which withheld 1,028 CPU-seconds. The kept changes together took the rate within the service level from 55,000 to 80,000 writes/s, and the worst window's p99 at 110,000 from 16–19 to 10–11 ms in the two undisturbed runs of 30 s: 10.0 / 10.9 / 134 against 18.9 / 16.1 / 16.3. They cost 15% more CPU time per write at 55,000.

## What remains in the tail

In one instrumented run at 110,000 writes/s, 1.2% of the writes took over 8 ms. They coincided with a shard iteration above 3.5 ms (0.75 points), a young collection of about 10 ms (0.25), slow WAL commits (0.08) and a stall of the generator (0.07). In a scheduler trace the optimizing compiler caused 72% of the shards' waits above 1.5 ms: once it has a CPU, it keeps it until the next 4 ms tick. It is busiest in the first 20 s after the load changes, when new paths deoptimize hot methods. A young collection hardly depends on its survivors (15 ms for both 7 and 39 MB on a busy machine); about half of it scans cards of the partitions' long-lived objects.

## Longer runs at 110,000 writes/s

We expected the tail to be a warm-up effect that a longer run would lose. It is not: in [runs of 80 and 160 s](performance-0.1.md#fixed-rates), the best window was 8.3 ms, and no run passed as a whole. Two 160 s runs had windows of up to 84 ms although the host withheld no CPU time; their cause is unknown. c5a5f64, which alternated with the 80 s runs, was alike: worst windows of 12.5 / 12.0 / 38.4 ms. The one 30 s run that had passed was luck.

| Guess | Test | Result |
|---|---|---|
| A wake-up on each CPU every 0.7 ms makes the scheduler end the compiler's slice before the tick | On in every other window, at 84,000 writes/s on a slower machine | Mean p99 15.3 ms with it and 13.4 without. Dropped |
| No uncommon traps | One run, without a control | 16 to 18 ms. Dropped |
| Status reports or another periodic task block the shards | Every task, tick and frame above 1 ms was logged | A status report takes 1.2 ms. Tasks with over 3 ms of CPU time fill 0.03% of the time |
| The windows of 20 to 100 ms follow a deoptimization | Late ticks beside thread CPU times, deoptimizations and disk latency, per 0.5 s | They hit several nodes at once, while writes to the shared disk took 0.4 to 1.1 instead of 0.2 ms. Mostly the host was withholding CPU time; once RocksDB was compacting on several nodes |

The profile is still flat. About 4% is in five avoidable cache misses (`getBufferedEntryBytes`, `isFinishing`, `isDecodableAtTarget`, `isMember`, `hasRecoveryState`), which we left, because runs differ by more than that.

Those five are doubtful. A later profile put 2% each on `isStored`, which a warm node does not call, and on a one-byte store, so the profiler's attribution within inlined code cannot be trusted at this size.

## Background threads and young collections

The host's speed changed by a factor of two within minutes, and variants that switched every 0.7 s only pushed background work into the other variants' turns. So one site ran a variant while the other ran the control, and they swapped every 8 s. Responses carried the server's timestamps. Figures are write latencies in ms, control to variant, over four such periods at 94,000 to 110,000 writes/s unless stated. Nice values are relative to the shards.

| Variant | p50 | p99 | Decision |
|---|--:|--:|---|
| Engine, RocksDB and compiler threads in `SCHED_IDLE` | 3.2 to 2.9 | 13.8 to 9.0 | Dropped, see below |
| The same at nice 19, and the feed's threads at 10 | 3.2 to 3.0 | 13.0 to 10.0 | Dropped |
| Only RocksDB in `SCHED_IDLE`; only the compiler; only the compactor; only the flush threads | | 11.7 to 10.0; 11.7 to 11.3; 10.1 to 10.4; 11.3 to 21.1 | Dropped |
| The WAL thread at nice −10 | 3.4 to 3.0 | 12.1 to 11.6 | Dropped |
| A 0.2 ms slice for the shards | 2.8 to 2.8 | 13.7 to 15.3 | No gain alone |
| Long slices and `SCHED_BATCH` for background threads | 2.3 to 2.2 | 10.1 to 10.7 | Dropped |
| WAL at −5, feed at 5, engine and RocksDB at 14, 0.2 ms slice | 2.1 to 2.0 | 5.8 to 4.9 | Built as 56cf2b7, except for the compactor, then reverted |
| The same, six periods | 2.8 to 2.7 | 11.0 to 12.9; lower in five of the six | |
| The priorities of 56cf2b7 | 3.8 to 3.5 | 21.8 to 19.1; lower in one of the four | |
| Responses before the turn, and replication and follower applies after it; two runs | 3.3 to 3.7; 4.0 to 3.6 | 12.7 to 14.8; 16.8 to 21.5 | Dropped. We expected 12% less |
| The feed pauses every 48 partitions; it polls every 100 ms | 3.0 to 3.1; 4.5 to 4.0 | 10.1 to 10.7; 22.8 to 24.3 | Dropped |
| 1 ms between WAL commits | 3.0 to 3.5 | 13.8 to 14.6 | Dropped |
| Followers apply after 150 ms | 4.0 to 4.2 | 17.3 to 17.1 | Dropped |
| Raft and the replicator tick every 20 ms | 4.5 to 4.3 | 24.9 to 21.2 | Left: it also halves the budgets that a tick refills |

Those priorities lower p50 by 0.1 to 0.3 ms, and p99 by at most about 1 ms. Whole runs, alternating with 9544e9d, showed no gain: each commit met the service level in one of nine runs at 110,000 writes/s. The worst windows were:

| Runs | 9544e9d | With the priorities |
|---|--:|--:|
| 80 s after a saturation run, ms | 9.5 / 20.6 / 66 | 21.0 / 13.9 / 8.3 |
| The same on another host, ms | 19.6 / 63 / 3,015 | 30.8 / 35.1 / 270 |
| 60 s after a 120 s warm-up, ms | 194 / 358 / 60 | 334 / 81 / 35 |
| Longest SDK write in a failover, s | 2.0 / 1.2 / 1.5 | 0.8 / 0.7 / 4.2 |

The 4.2 s stall came during a catch-up, and exceeds the limit of 3 s. The host withheld 74 CPU-seconds from that run, and we did not find the cause, but a review had predicted that starved flush threads would stall commits. An unproven gain does not justify that risk, so the priorities are in `experiments/dedicated-cpu-priorities`.

`SCHED_IDLE` gained most, but a thread cannot leave it without privileges. With the compiler in that class, attaching a profiler raised p99 to 240–870 ms for 30 s, probably because deoptimized code stayed slow. With the feed's threads in it, the importers did 18% less work, which only looks like a gain.

In the best run, with the variant that also lowered the compactor, on nodes that had been under load for 25 minutes, all 13 windows at 110,000 writes/s had a p99 of 5.0 to 7.7 ms. 0.48% of the writes took over 10 ms, and nine in ten of those were within 0.1 s of a young collection. In a profile under overload, copying took 60% of a collection. The survivors included 100,000 objects for a compaction's moves, and the index journal's buffers, which each flush allocated again. The moves are now arrays, and the buffers are reused. Not measured apart and across runs, the two took the survivors from 7–39 to 8–20 MB, and promotion from about 5 to 4 MB per collection. We expected shorter pauses too, but 9.1 / 10.1 ms before and 10.7 / 9.6 / 7.9 ms after are alike.

Runs of 180 s had windows of 18 to 60 ms with a normal median, on both commits, while the host withheld under 20 CPU-seconds. We guessed at the writeback of the generator's history, which shares the disk, but these machines delay writeback for 10 minutes. The cause is unknown.
