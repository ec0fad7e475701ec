# A node that returns under load

## Problem

`benchmarks/failover.sh` pauses a node for 10 s at 70% of the peak rate. The pause stalled writes for about a second. The **resumption** stalled them for 7 to 12 s, and made a few deferred writes miss their 10 s deadline.

Wrong guess: the node took leadership back while it was still catching up. Delaying that until it had caught up in every group (d4fb1d2) left the stall as it was.

## Causes

Per-second counters of every node, and the kernel's socket queues, showed clients sending a quarter of their requests to the resumed node, which led nothing.

1. **Routing.** A claim in the `LeaderDirectory` expires after 5 s, so that a restored partition can restart at a lower term. Every leader repeated its claims to the other nodes, but not to its own directory. The resumed node's last announcement therefore replaced the new leaders' entries for their own partitions, and their cluster maps pointed clients back to it. Only the return of leadership repaired this, so the wrong guess had prolonged it. No checker had noticed, because a wrong route costs only time.
2. **Overload.** While a node of three is away, each other node leads half as many partitions again, but feeds only one follower. The catch-up adds the second, from disk, and it had priority: up to 2 MiB in every turn. The new code paths also make the JIT compiler recompile the hot ones.

## Options

One 2 × 3 cluster on 12 cores at 96,000 writes/s, on a machine with other work. The figure is the longest write in the first pause after start-up, and in brackets in a second one. `bench` gives up after 10 s. Each figure is one run.

| Change, cumulative | Longest write |
|---|--:|
| None | over 10 s (over 10 s) |
| Leaders renew their own claims | over 10 s (1.8 s) |
| A node that was only paused takes each partition back once that one has caught up | 4.5 s (0.7 s) |
| The JIT compiler at normal priority, [as separate machines need](scaling.md) | 8.8 s, over 10 s |
| The read-back rate halves after each late tick, down to 128 KiB | 1.6 s |

Turning off the compiler's uncommon traps gave 2.6 s in the third configuration and 7.7 s in the fourth, and was dropped.

The throttle has a cost: the catch-up took over 20 s instead of about 10 s, during which its partitions have two current copies. The minimum is therefore 192 KiB. A restarted node still waits for its whole catch-up, because its code is not compiled yet.

## A check for the routing bug

The audits missed it because their deadlines count from the end of a fault, which includes the return of leadership. The Node.js audit's `resume-node` scenario bounds the response times after a resumption instead. With seed 8103, the longest at each site were 4,685 and 4,732 ms without the renewal of claims, and 44 and 29 ms with it.

## Result

`benchmarks/failover.sh`, three alternating runs on a machine that ran nothing else. Each run offers 70% of its own peak, which was 130,000 to 149,000 writes/s before and 112,000 to 137,000 after, so the later runs had less load.

| | Before (ff5c88b) | After (bbd4501) |
|---|--:|--:|
| Longest SDK write after the resumption | 14.0 / 11.5 / 10.4 s | 0.7 / 0.7 / 0.2 s |
| Longest SDK write after the restart | 7.2 / 2.6 / 0.7 s | 0.2 / 0.2 / 0.2 s |
| Deferred writes that missed P4 | 2 / 1 / 2 | 0 |

Left open: the minimum is per tick, so a shard whose ticks take 50 ms reads back only 4 MB/s; [lock-deadline.md](bugs/lock-deadline.md) adds the rate of new entries to that.

## At 70% of the warm peak

With a longer warm-up the peak is near 200,000 writes/s, and at 70% of that the stalls were back: up to 15 s. Per-node counters and profiles showed three causes.

1. **The benchmark.** Its SDK client stopped sending at the end of each 10 s period until every write had returned, and the pause fell within a second of that. Writes in flight to the paused node were then [lone blocked callers](client-protocol.md), which explains the occasional 3 s at the pause itself. The load is now continuous. A review found no stall that it would leave unreported.
2. **The page cache.** The first group to catch up walked through all of the log's segments, so each leader loaded about 1 GB within seconds. That took 14% of its CPU time while the returning node sat idle, and it refused up to 80,000 requests/s. We guessed that the copy was slow, but `dd` read 1 GB in 0.1 s of CPU time into pages that had just been freed, and in 1.5 s into pages that the virtual machine had not touched lately.
3. **A cold leader.** A restarted node took its 341 leaderships as fast as they could be transferred, with the leader's code not yet compiled.

| Change | Own effect, one run each on a noisy machine | Decision |
|---|---|---|
| No uncommon traps, a third time | The compiler was quieter during the outage, but refusals during the catch-up still reached 80,000/s | Dropped |
| The groups advance through the log together, and pages 256 MiB behind them are evicted | Prefetching 14% to 3% of a leader's CPU time. Most refusals per node 81,000/s to 34,000, at a lower peak | Kept |
| One read call per small entry; the budget from new entries is released in 64 KiB steps | None visible: reading stayed at 10% of the CPU time, much of it in code that was not compiled yet | Kept |
| One return per 100 ms under load, and a shard declines more for 1 s after any late tick | Longest SDK write after the restart 0.8 s, against 4.3 s in a run without it. But only 60 leaderships were back after 10 s | Changed |
| The same, for 0.5 s and only if the ticks of a whole 100 ms were late | 0.4 s, and 216 leaderships after 10 s | Kept |

We also considered reading the log with `O_DIRECT` into a buffer per shard, which reads it once per shard, and finishing one group at a time, which needs the whole log in the page cache. Neither was built.

The review found two faults in the first version. A group waited for the others even if its second follower was reachable but had stopped acknowledging: a simulated write took 31 s instead of 0.2 s. And each new learner took all groups back to the start of the log. Both cases are now exempt and tested. One cost remains: a quiet group no longer finishes early, so it too may need a snapshot if the log reaches its size limit during the catch-up.

Together, in [three alternating runs](performance-0.1.md#failover), the longest SDK write fell from 4.5 / 15.0 / 1.7 s to 1.4 / 0.8 / 2.4 s. After a failure the optimizing compiler runs at its 20% share of a core for about 30 s, and a fifth of the shards' samples during a catch-up were in unoptimized code. That is the largest cost left.
