# The other site's share of the engine

When both sites wrote the same 1,000 keys at saturation, nearly every write lost at the other site. Local writes there waited for up to 7 s, which violates P5.

## Cause

The inbound streams and the clients both stopped at 96 MiB of unflushed data, so either could take all of it. A conflict record
holds two bodies, and passes through RocksDB, whose log showed a write stall every 1 to 6 s: the conflict family had two memtables, and their
flush was the bottleneck. A stall blocks the engine's whole commit, so the clients' room did not return either.

## Options

| Option | Result |
|---|---|
| Stop all stream messages at 64 MiB in total | Not built. Saturated clients would always get twice the streams' room, and outrun their replication |
| A separate limit for conflict records, as for the backlog | Not built. It adds up to 192 MiB of heap per shard, and the stall remains |
| Flush conflict records by themselves | Not built. A stored state must be that of one applied index |
| **Count the other site's bytes, conflict records twice, and stop its streams at 64 MiB of those** | Chosen. Under equal loads without conflicts, both still stop together |
| **Six memtables, and the streams wait from the second full one** | Chosen. RocksDB's backlog then delays the streams instead of the commits |

The default family needed as many memtables: its flushes wait behind those of conflict records, and it stalled in their place.

A node whose flush was slower than its peers' still reached the limit, because their leaders' streams filled it through its followers. Once the share is used, those now wait from
64 MiB as they do for large entries: for up to 3 s, after which they slow their leader.

A small loser can copy a 20 MiB winner from its document's queue. That copy now waits for the same share, unless the queue has had a lock or
holds a local write, because P4's deadline may then apply.

## Measurements

One run each, with 2,048 writes in flight per site. Six nodes shared 12 CPUs and one disk, on a machine with a load average of 75 to 100.

| | Writes/s | Longest write, s | Peak lag, s |
|---|--:|--:|--:|
| Before, 20 s | 98,000 | 6.8 | 12 |
| The share, and the conflict family's memtables, 20 s | 98,000 | 2.2 | 13 |
| The default family's too, 7 s | 148,000 | 1.8 | 4.8 |
| Separate keys in that run | 141,000 | 0.7 | 0.5 |
| A third memtable for the backlog, 7 s | 135,000 | 1.2 | 3.9 |
| Separate keys in that run | 151,000 | 0.3 | 0.3 |

The last four rows had 25,601, 10,205, 21,273 and 0 refusals, which the client retried. Counting conflict records four times did not keep the slower node
from its limit, which led to the followers' wait. The lag now grows while losers arrive faster than
RocksDB takes them, as P5 forbids slowing the other site's clients.

One run of `same-keys` on an idle machine, at 22c51b26 and so before the followers' wait, missed all three of its limits: 27,078 refusals, a longest write
of 2.8 s, and 2.07 times the CPU time.

`InboundPressureTest` stalls a site's flushes while the other site fills its engines. Without the share, local writes get no answer until the flush ends.

## The CPU time of a conflict

`bench --scenario same-keys` now counts all CPU time until the backlog has drained, and runs its control first. A write cost 129 µs with 95% losers, and 82 µs with
separate keys, a ratio of 1.57, and 1.69 in the next run. The earlier measurement omitted the backlog, and its control paid for it.
