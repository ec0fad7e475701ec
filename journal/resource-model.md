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

## State

| Budget | Share of its parent | Default |
|---|--:|--:|
| `shard` | | 512 MiB |
| `shard/uncommitted` | 1/8 | 64 MiB |
| `shard/uncommitted/merge_scans` | 1/8 | 8 MiB |
| `shard/uncommitted/lock_drains` | 1/4 | 16 MiB |
| `shard/entry_fragments` | 1/32 | 16 MiB |
| `shard/idle_entry_buffers` | 1/128 | 4 MiB |
| `shard/forwarded_requests` | 1/64 | 8 MiB |
| `shard/kv_port`, half each for `idle_batches` and `idle_calls` | 1/128 | 4 MiB |
| `ports` | | Half of the heap, at least 256 MiB |
| `ports/kv_buffers`, `http_bodies` | 1/4 each | At least 96 and 40 MiB |
| `ports/kv_handshakes`, `http_headers` | 1/8 each | 16 to 128 MiB |

All event loops share the ports' pools, so each counts for itself, and the tree checks their sum and exports them. The 16 KiB that
each connection has of its own are outside the tree.

The first five equal the earlier constants. Not done yet:

- The root is a constant, the heap that an automatic shard count allows per shard. It can follow the heap once the stream's, the
  engine's and the ports' budgets are in the tree. Their constants add up to 338 MiB per shard and a quarter of the heap, so with
  the 84 MiB above they exceed a 512 MiB share.
- The 8 MiB for copies of conflict winners. As an eighth of `uncommitted` it fell to 64 KiB in `ShardMemoryTest`, below one
  document, and small writes were then refused during a catch-up with large conflicts. It stays a constant until the pressure level exists.
- The pressure level, which replaces the backpressure predicates of `TargetStore` and `ShardStorage`. It is to be the highest of the
  ratios of use to limit in the budgets for uncommitted and for unflushed data.
