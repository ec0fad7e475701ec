# One owner for memory

## Problem

Release 0.3.0 has 39 budget, window and pacer classes in six modules. Their limits are constants, nothing compares their sum with
the heap, and only one is exported. Buffer pools would add more.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| One pool per node, from which everything draws | An atomic counter on every request's path, and a flood of one kind starves Raft's messages |
| A tree in which a reservation charges every ancestor, so that siblings can overcommit | The root is shared among threads again. Three of today's budgets count bytes that their parent counts too, and not all of them. Whether an item is admitted would depend on unrelated work, which is what made [the earlier budgets](scheduler.md) feed back on each other |
| **A tree that divides limits, and counts in each budget alone** | Chosen. It leaves memory unused while a kind of work is idle |

## Interface

`MemoryBudget.createChild(name, divisor)` fails if the children exceed their parent, so the sum is checked when a node starts.
`hasCapacity`, `reserveBytes` and `releaseBytes` touch one counter on one thread. One item may overdraw a budget. A pool reserves
when it allocates and releases when it drops a buffer. Every budget is exported as `twinsite_memory_used_bytes` and `_limit_bytes`.

Order among waiting users is not a budget's job: that belongs to `ShardScheduler`'s classes.

## The root

`NodeMemory` divides the heap ([architecture](../docs/architecture.md#memory)). A tree that fits every heap was not possible: each
path must hold a few 20 MiB bodies, and those minimums add up to 626 MiB per shard and 800 MiB for the ports. Scaling them down
would let the streams' uncommitted entries fill the clients' budget, against P5. So the root exceeds a small heap. To fit a
production heap, the KV and HTTP pools went from 1/8 to 1/16 of the heap above 128 MiB, and each read pool from 1/32 to 1/64.

A leader counts another node's call only until its shard has taken the write. Counting it until the response would have put a lock
holder's large write behind other keys' paced ones, which the shard lets it overtake.

## What remains

Of the classes whose names contain Budget, Window, Pacer, Admission, Rate, Limit, Throttle or Priority, 0.3.0 has 36 and this
release 33; `FairShare`, `RequestShedder` and `ReadSlice` are new besides. The aim of 15 is missed.

| Classes | Why they stay |
|---|---|
| `BufferBudget`, `ReadBudget`, `ExportBudget`, `PageBudget` | Several threads share them, and they differ in how they wait. All but the last are in the tree. One thread-safe pool could replace them |
| `SpaceAdmission`, `InboundAdmission`, `InboundRate`, `InboundThrottle`, `CatchUpRate`, `BacklogBudget` | They guard disk space, which is no pressure source yet |
| `SweepRate`, `BandwidthLimiter`, Raft's `Budget` | Token buckets, which one class could replace |

The pressure level gates client admission and followers' acknowledgements. Streams, scans and snapshots still ask the engine's
predicates, so a cleaner that is behind slows them only through the followers.
