# Operation costs

What single operations and bulk jobs cost, and how much they delay other clients. [Performance](../docs/performance.md) covers
sustained small writes and the official SDK, and [bench scenarios](../docs/bench-scenarios.md) the replay of a backlog.

Method: 2 x 3 nodes with two shards and a 4 GiB heap each, 1,024 partitions and a 40 ms link. The six nodes shared 12
cores and one disk of a 32-core EPYC virtual machine. The first two tables are from commit `e463e0c` on an otherwise idle
machine. The others are from `a0b222b`; except where stated, other work saturated 14 other cores and used the same disk.
**Each figure is from one run** unless it is a range.

## Documents

```sh
benchmarks/operation-costs.sh documents
```

Each client waits for its response before it sends again, so the rates are not the cluster's capacity. The **probe** is
another client that writes 500 documents of 1 KB per second meanwhile. Runs of 3 s; no request failed.

| Operation | Body | Clients | Per second | p50, ms | p99, ms | Probe p99, ms |
|---|--:|--:|--:|--:|--:|--:|
| KV read | 1 KB | 1 | 2,600 | 0.4 | 0.7 | 3 |
| KV read | 1 KB | 64 | 48,000 | 1.2 | 4.8 | 7 |
| KV read | 100 B | 64 | 52,000 | 1.3 | 2.4 | 3 |
| KV read of one key | 1 KB | 64 | 44,000 | 1.4 | 3.6 | 4 |
| KV write | 1 KB | 1 | 1,100 | 0.8 | 1.8 | 2 |
| KV write | 1 KB | 64 | 23,000 | 2.7 | 7.0 | 8 |
| KV write | 100 B | 64 | 29,000 | 2.2 | 3.7 | 4 |
| KV write to one key | 1 KB | 64 | 25,000 | 2.3 | 6.4 | 6 |
| KV read, then replace under CAS | 1 KB | 1 | 750 | 1.3 | 3.0 | 3 |
| KV read, then replace under CAS | 1 KB | 64 | 15,000 | 4.2 | 6.9 | 5 |
| KV lock, then write | 1 KB | 1 | 530 | 1.8 | 4.4 | 4 |
| KV lock, then write | 1 KB | 64 | 11,000 | 5.6 | 11 | 7 |
| HTTP read | 1 KB | 1 | 1,000 | 0.9 | 2.6 | 3 |
| HTTP read | 1 KB | 64 | 8,800 | 6.2 | 19 | 8 |
| HTTP write | 1 KB | 1 | 740 | 1.3 | 2.4 | 2 |
| HTTP write | 1 KB | 64 | 10,000 | 5.8 | 13 | 5 |

HTTP rates depend on the JVMs' warm-up: after 30 s of HTTP load, 64 clients read 13,000 to 15,000 documents per second.

## Large bodies

```sh
benchmarks/operation-costs.sh large_bodies
```

| Operation | Body | Clients | Per second | p50, ms | Probe p50, ms | Probe p99, ms | Probe maximum, ms |
|---|--:|--:|--:|--:|--:|--:|--:|
| KV read | 100 KiB | 8 | 5,200 | 1.0 | 1.4 | 8 | 29 |
| KV read | 1 MiB | 4 | 1,200 | 3.3 | 1.2 | 10 | 30 |
| KV read | 20 MiB | 1 | 40 | 23 | 1.1 | 14 | 21 |
| KV read | 20 MiB | 16 | 81 | 96 | 1.2 | 30 | 44 |
| HTTP read | 20 MiB | 1 | 9.5 | 100 | 1.1 | 8 | 13 |
| HTTP read | 20 MiB | 200 | 13 | 10,000 | 1.0 | 8 | 16 |
| HTTP metadata read | 20 MiB | 4 | 1,900 | 1.8 | 1.0 | 7 | 14 |
| KV write | 100 KiB | 8 | 2,000 | 3.6 | 3.0 | 12 | 21 |
| KV write | 1 MiB | 4 | 58 | 40 | 2.1 | 14 | 26 |
| KV write | 20 MiB | 1 | 1.6 | 260 | 1.2 | 46 | 127 |
| KV write | 20 MiB | 15 | 2.0 | 5,800 | 7.4 | 171 | 921 |
| HTTP write | 20 MiB | 2 | 2.6 | 340 | 2.2 | 27 | 128 |

**A continuous stream of large bodies breaks the 10 ms p99 of small writes.** Two mechanisms limit the delay that writes cause:

- A write above 512 KiB commits in fragments of that size. Other partitions proceed between the fragments; later writes
  to the same partition wait for the last one.
- While other requests arrive, a shard pauses between writes of 256 KiB or more, which lowers their rate.

Bodies above 128 KiB are stored uncompressed. The six nodes together write up to 550 MB to disk per 20 MiB body.

## Bulk operations

```sh
benchmarks/operation-costs.sh bulk 10000000
```

The larger run had the machine to itself, except for the conflict run below on other cores.

| Job, with 1 KB bodies | 1 million documents | 10 million |
|---|--:|--:|
| `load` into a new cluster | 20 s | 108 s |
| `verify` | 6.8 s | 28 s |
| Change feed from its start | 3.8 s | 24 s |
| Restart of all six nodes | 10 s | 15 s |
| Restart of one node with an empty disk, until it has caught up | 12 s | 32 s |
| KV reads per second, 64 clients on 6,400 keys | 39,000 | 55,000 |
| KV writes per second, likewise | 16,000 | 17,000 |
| Probe p99 during those | 10 ms | 119 and 155 ms |

An empty cluster starts in 5 s on an idle machine. All data fitted the page cache; [Storage](storage-engine.md#measurements)
covers data that does not. With 16.8 million documents of 130 bytes and an empty page cache, on a busy machine, `verify` took
95 s against 71 s for cached data, and the restart with an empty disk 32 s.

## Conflict log

```sh
benchmarks/operation-costs.sh conflicts 10000000 100
```

Both sites wrote the same 10 million keys during a link cut, with 100-byte bodies. Each request ran once, in this order.

| Job or request | Time |
|---|--:|
| Replay in both directions, which logs 10 million conflicts | 70 s |
| 100 records by time | 0.70 s |
| The record of one key | 0.03 s |
| 100 records by key prefix | 0.15 s |
| 100 records of one origin | 0.15 s |
| An `origin` that matches nothing | 0.04 s |
| 10,000 records by time | 1.0 s |
| `twinsite conflicts list`, including its JVM's start | 1.4 s |
| Purge of 10 million records of 40 bytes, before `c10e0bf` | 33 s |
| `twinsite conflicts export` of 100,000 records of 1 KB, on overloaded cores | 8.3-10.5 s |

`origin` has no index. A partition without records of that origin answers at once; one with a few scans its time index.
An export of 10 million records has not been timed.
