# Overload with retrying clients

## Problem

The SDKs retry a refusal after 1 to 500 ms, 12 times within their timeout. At twice the saturation rate a node then gets about 19
attempts per write that it can take, and at five times about 59 (computed). A write costs 25 µs over all six nodes, and reading
1 KB from a socket alone about 0.3 µs, so no refusal is cheap enough. Each refusal was also copied into a batch, looked up in the
index and passed to its shard, and a poll read up to 8 MiB from every client before any frame of Raft.

## Options

| Option | Result |
|---|---|
| Stop reading, and let TCP push back | Not built. The queue moves into the client, where it is FIFO, so every request is late, a holder's release included |
| Refuse a fixed fraction at the port | Not built. A light client would lose as much as the one that floods |
| A count of free places that the ports take from | Not built. The connection that is read first takes them all |
| **One rate per connection, set by the shard and enforced from the header** | Chosen. A hot key's excess does not lower the rate, so it is still refused by key |
| **Delay the refusals beyond four per admitted request, by up to 1 s** | Chosen. A request then makes 3 attempts instead of 13. It was not measured without the row above |

The delay is a trade-off against refusing at once. The decision is still immediate and has no effect, and a client that does not
retry gets its refusals at once up to five times its share.

## Results

Six nodes with one shard and 64 partitions shared 4 CPUs before and 3 after, on a machine with a load average of 60 to 75. Each
row is one run of 1 KB upserts from clients that retry as the SDKs do. Goodput counts responses within 2.5 s.

| Offered | Goodput before | After | Peak lag before | After |
|---|--:|--:|--:|--:|
| 2 times | 23% | 102% | 10.2 s, with leader changes | 0.6 s |
| 5 times | 0% | 87% | 2.4 s | 0.8 s |

At five times, reading and answering the refused requests was about a tenth of a node's profile, at about 11 refusals per write.

`benchmarks/overload.sh 0-3 retry-storm --warmup 3s --duration 12s --lock-duration 5s` ran three times on an idle 32-core machine
at 083e98b7, with 1,024 partitions. Its closed loop reached only 19,000 to 26,000 writes/s per site, which flatters the ratios.

| Offered | Goodput | Peak lag | Elections |
|---|--:|--:|--:|
| 2 times | 119, 115, 120% | 0.9, 3.0, 1.3 s | 24, 20, 0 |
| 5 times | 132, 131, 130% | 1.8, 2.0, 2.0 s | 0, 0, 12 |

That version could not tell a handover from a lost leader; a deposed node would have caused 341 elections. No write was late, but
11 to 14 deadlines per run were unconfirmed, because the checker waited for its own refused lock requests. A later run on 6 CPUs of
a machine with a load average of 100 lost leaders, and had a goodput of 62 and 96%.

## Lag is a number of turns

In `SaturatedSiteTest` the lag under overload stayed near 1.5 s even with an unlimited guarantee for the inbound stream. A write
passes about seven turns until it is acknowledged, and a turn is several times the clients' slice, because each request causes work
at followers and at the other site.

| Change | Peak lag at 2 and 5 times |
|---|--:|
| None: at least 64 requests per slice | 2.3, 2.6 s |
| A guarantee of 3 instead of 1.25 times the source's rate | 1.9 s, not run |
| Crediting the guarantee when the source's rate jumps | 2.0, 2.6 s |
| At least 32 requests | 1.0, 1.2 s |
| At least 16 | 0.7, 0.8 s |

None was kept: with 32 or 16, a slow node's requests waited 1.7 and 3.4 s in `movesLoadFromSlowNodeUntilItServesTheRest`, against
24 ms. That minimum binds only on a slow thread. On a server the slice grows with the turn up to 15 ms, which probably explains the lags
above.

A second attempt divided the clients' slice only while the shard refuses requests and its turns exceed 100 ms (`experiments/scheduler-shares`). By 2 or by 4, the lag in
`keepsLagWhileSlowSitesAreOverloaded` still peaked at 3.0 and 2.9 s, and the slow node's test failed again.
A slow node's long turns probably consist of its followers' work, which its own clients cannot shorten.

## Bursts on a slow thread

A poll now reads clients and the other site for 50 ms. Counting the clients' slice in that time was wrong: a slow shard then
executed everything that it read, refused nothing, and left the overload in its sockets. One frame can still outlast most of an
election timeout, so a shard with late ticks sends heartbeats before such work.

## Locked hot documents

At 70% of the simulated saturation rate, with locks of 30 s, other keys' p99 against the same load without locks was:

| Writes to the locked documents | 5% | 10% | 20% |
|---|--:|--:|--:|
| Ratio | 0.8 | 0.9 | 2.4 |

A deferred write is logged twice and read back once. In a profile of `bench --scenario locks`, which defers 20%, the lock code and
RocksDB took about a fifth of a node's time, and reading the queues back 7%. Keeping short queues in the leader's memory would save
the latter; it was not built.

On the idle machine above, `hot-locks` with locks of 10 s collapsed: a p99 of 10 s against 77 and 87 ms, with 753 and 1,886
unconfirmed deadlines and none late. The third run timed out. Its locks and the checker's own probes added, by estimate, 40% to the
requests, so the load was beyond saturation. The compared phase now omits the probes. Its one run since, at a fifth of the size and a
load average of 127, still failed: 14 s against 295 ms, with 11 unconfirmed deadlines and none late. It needs an idle machine.

A second attempt used P4's slack: drains got a smaller share until their backlog was 1 s old (`experiments/scheduler-shares`). The simulated ratio at 20% fell from 2.4 to 1.69 with a
share of 10%, and to 1.55 with 3%. It was not kept. It still misses 1.5, a long queue would lose a second of its deadline, and on a server such a short drain fits the minimum slice anyway.

**What stands in the way is the queue's storage.** `hot-locks --scale 0.3 --lock-duration 9s` ran once on 12 CPUs of a machine with a load average of about 100, at 70% of 86,000 writes/s
per site. Other keys' p99 was 786 ms against 23. At saturation none of 427,686 deferred writes was late or unconfirmed, and the longest took 4.7 s.

| Share of a node's CPU time with the locks | |
|---|--:|
| The lock code | 15% |
| Of that, reading queues back on the shard | 4% |
| RocksDB's commits, flushes and reads, for queues, conflict records and the backlog | 14% |
| The write buffer and the overlay, which overlap with the other rows | 11% |

That uses up the 30% of headroom, and the scenario releases all locks within about 6 s of each period. A queued write is a raw row in RocksDB on three replicas. Pointing
at its record in the log, as documents do, would remove most of this; it was not built.
