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

Left open: the minimum is per tick, so a shard whose ticks take 50 ms reads back only 4 MB/s; [lock-deadline.md](lock-deadline.md) adds the rate of new entries to that. And in one run of each version the pause itself stalled the SDK for about 3 s, for an unknown reason.
