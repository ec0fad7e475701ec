# Measurements from 0.2.0 to the development builds of 0.4.0

[docs/performance.md](../docs/performance.md) has the current figures. **These are from release 0.2.0, unless another build is named.** "Now" and "Unreleased" are builds before 0.4.0.
Counts and CPU are per client write, over all six copies. A range covers every run. The service level is a write p99 of 10 ms
and a lag p99 of 100 ms in each 10 s. [Scaling](../docs/scaling.md) covers larger clusters.

## Machines

Except for the uniform and default profiles, each node had its own 4-core AMD EPYC virtual machine with 16 GiB, with TLS and an 80 ms round
trip between the sites. **The hosts withheld 10 to 40% of the CPU time, and the virtual network used about one more core,** so
times are high and vary. The *floor* is a bare majority write on the same machines during the same run.

## Uniform profile

`benchmarks/profile.sh --warmup 45 --step-warmup 15 max 40000`: 2 × 3 nodes on 12 CPUs of one 32-core AMD EPYC machine with one disk, without TLS, and a million
uniform keys. Saturation has 2,048 writes in flight per site. Three alternating runs, in order. Rates sum both sites. Every run passed the history check.

| At saturation | 0.3.0 | Unreleased (d730d4f7) |
|---|--:|--:|
| Writes/s | 69,000 / 132,000 / 112,000 | 171,000 / 210,000 / 186,000 |
| CPU µs | 174 / 90 / 107 | 69 / 54 / 62 |
| Of that, in the JIT compilers | 21 / 11 / 12 | 10 / 7 / 9 |
| Imports | 1.95 / 1.94 / 1.92 | 1.96 / 1.92 / 1.90 |
| KB allocated | 24 / 22 / 22 | 1.8 / 1.8 / 1.8 |
| Disk KB written | 11.7 / 9.0 / 9.4 | 4.1 / 4.2 / 4.2 |
| Write p99, ms | 363 / 143 / 152 | 61 / 57 / 54 |

| At 40,000 writes/s | 0.3.0 | Unreleased (d730d4f7) |
|---|--:|--:|
| CPU µs | 261 / 247 / 248 | 137 / 153 / 139 |
| Imports | 1.90 / 1.90 / 1.91 | 1.92 / 1.90 / 1.91 |
| Packets between nodes | 2.3 / 2.6 / 2.6 | 0.33 / 0.27 / 0.33 |
| WAL syncs | 0.26 / 0.28 / 0.29 | 0.08 / 0.05 / 0.08 |
| Write p50, ms | 2.7 / 2.3 / 2.3 | 4.8 / 5.4 / 4.9 |
| Write p99, ms | 15 / 15 / 11 | 8.7 / 10.0 / 9.1 |
| Lag p99, ms | 61 / 58 / 55 | 68 / 71 / 68 |

With `--mix upsert --warmup 35 max`, which has no reads, conditions or imports:

| At saturation | 0.3.0 | Unreleased (587ff01d) |
|---|--:|--:|
| Writes/s | 114,000 / 89,000 / 83,000 | 169,000 / 258,000 / 156,000 |
| CPU µs | 59 / 64 / 64 | 38 / 37 / 41 |
| KB allocated | 13 / 12 / 12 | 1.1 / 1.1 / 1.0 |
| Disk KB written | 7.0 / 6.6 / 6.2 | 2.9 / 3.0 / 2.9 |

## Clients that wait for each response

The uniform profile's cluster, in its first two minutes. 256 clients at one site ran each operation on 1 KB documents for 8 s, and later for the measured 4 s, beside 500 writes/s.
`benchmarks/operation-costs.sh warm_kv` runs these operations. Three alternating runs; CPU is per operation.

| | 0.3.0 | Unreleased |
|---|--:|--:|
| Gets per second; CPU µs | 80,000 / 195,000 / 209,000; 51 / 31 / 28 | 193,000 / 206,000 / 203,000; 26 / 25 / 26 |
| Locks, each with its write | 37,000 / 45,000 / 48,000; 194 / 160 / 152 | 35,000 / 39,000 / 38,000; 174 / 164 / 162 |
| Path edits | 57,000 / 67,000 / 68,000; 136 / 111 / 108 | 56,000 / 56,000 / 57,000; 114 / 107 / 107 |
| `bench --concurrency 32`: writes/s; p50, ms | 24,100 / 23,500 / 29,500; 2.0 / 2.0 / 1.6 | 26,400 / 26,100 / 26,600; 1.7 / 1.8 / 1.7 |
| Collector pauses of all nodes; the longest, ms | 27 / 33 / 34; 45 / 43 / 39 | 14 / 15 / 15; 37 / 33 / 43 |

That build was close to a584747c, but had rarer flushes and [higher compile thresholds](compile-thresholds.md), which slow a young node. With a584747c, a lone write on an idle cluster took
1.29 ms against 1.23 for 0.3.0, and one client's consecutive writes 0.83 against 0.78. Those are medians of one run on a busy machine, in which the two clusters took turns.

## Production profile

Unreleased (0b143914): 2 × 3 nodes, 64 partitions, 16.9 million documents, a page cache of a sixth of the data, and the
[standard workload](../docs/bench.md) at 18,750 writes/s per site. Four writes per document preceded it, so cleaning was steady. The disks were small, which
kept the documents' files at 1.5 times the live size. **One node's host was much slower, and caused the failed requests and the tails.**

| | Uniform keys, two runs of 90 s | Zipf 0.99, 40 s |
|---|--:|--:|
| Disk KB written | 6.55 / 6.86 | 6.14 |
| Foreground page reads, including 0.25 gets | 0.28 / 0.34 | 0.12 |
| Page faults that wait for the disk on a shard | 0.00003 / 0.00005 | 0.00001 |
| CPU µs | 227 / 250 | 194 |
| Write p50; floor p50, ms | 10 / 11; 4.8 / 5.2 | 9.9; 4.8 |
| Write p99, ms | 3,900 / 10,100; 20 to 28 while that node did not lead | 850 |
| Failed requests; deferred writes whose deadline could not be confirmed | 14,253 / 189,578; 40 / 286 | 38; 0 |

With 4,096 writes in flight per site, both sites together took 85,000 writes/s. The [journal](production-profile-log-store.md) has the details.

## Default profile

`benchmarks/profile.sh --profile default --warmup 45 max`: the uniform profile's machine with 1,024 partitions and 211,000 keys, drawn with Zipf 0.99. Three alternating runs;
the host was contended during the first pair. **It costs about as much as in 0.3.0,** because most log entries hold [a single write](data-path.md#the-default-profile).

| At saturation | 0.3.0 | Unreleased (c663311f) |
|---|--:|--:|
| Writes/s | 40,000 / 137,000 / 140,000 | 99,000 / 130,000 / 139,000 |
| CPU µs | 246 / 86 / 85 | 119 / 89 / 84 |
| Imports | 0.65 / 0.52 / 0.51 | 0.57 / 0.53 / 0.52 |
| KB allocated | 16 / 15 / 14 | 3.8 / 3.6 / 3.4 |
| Disk KB written | 6.4 / 4.0 / 4.1 | 3.6 / 3.1 / 3.0 |

## Cost of the fixes in 0.3.0

The default profile on an otherwise idle machine, with three alternating runs of each commit:

```sh
bin/twinsite up --detach
bin/twinsite bench --rate 20000 --duration 30s --ignore-service-level
```

| | 0.2.0 | 0.3.0, at 3291f2e3 |
|---|--:|--:|
| CPU µs | 279–289 | 297–302 |
| Write p50, ms | 2.0–2.2 | 2.1–2.2 |
| Write p99, ms | 18–49 | 33–49 |
| Lag p99, ms | 71–120 | 89–117 |

The tail varies widely between runs. An earlier comparison, with 0134858e, gave write p99s of 18–26 and 34–46 ms.

## A restarted or slow node

[`node-fault`](../docs/bench-scenarios.md) on 2 × 3 nodes with two cores each of one 32-core AMD EPYC machine, and 64 partitions. The load is 70% of
the saturation rate after a 24 s warm-up: 94,000 to 125,000 writes/s over both sites. Three runs each.

| `--fault` | Failed requests | Write p99, ms; normally 11 to 32 |
|---|---|---|
| `restart`, the 29 s after it | 0 / 0 / 0 | 33 / 25 / 63 |
| The same with release 0.3.0 | 1,332 / 0 / 22 | 4,719 / 975 / 3,031 |
| `slow-cpu`, the worst second | 0 / 0 / 0 | 385 / 1,753 / 2,752 |
| `slow-cpu`, from 5 s on | 0 / 0 / 0 | 54 / 31 / 63 |

## One bad machine

[`node-fault`](../docs/bench-scenarios.md) on 2 × 3 nodes with hot keys, at about 70% of saturation: 41,000 writes/s per site, or 21,400
on slower hosts (marked *). Each fault lasts 30 s, and each row is one run. The last three columns are multiples of the normal write p99.

| Fault of one node | Leaderships move in | Return in | Unknown outcomes | First 5 s | Rest | Afterwards |
|---|--:|--:|--:|--:|--:|--:|
| Drain | 3.5 s | 3.5 s | 0 | 1.4 | 0.9 | 2.0 |
| SIGTERM and restart | 0.5 s | 10.5 s | 0 | 2.1 | 1.9 | 3.1 |
| Disk capped at 15 IOPS | 1.5 s | 11.5 s | 0 | 1.6 | 1.7 | 1.0 |
| Disk capped at 100 IOPS * | 3.5 s | 11.5 s | 0 | 1.5 | 1.9 | 1.2 |
| Stopped for 400 ms of every 500 * | 3.5 s | 11.5 s | 0 | 5.5 | 1.5 | 1.4 |
| Full disk | 3.5 s | 3.5 s | 0 | 2.0 | 0.8 | 0.6 |
| Sends 50 ms late | 1.5 s | 10.5 s | not current | 2.2 | 1.0 | 0.9 |
| Cut from the other site | 1.5 s | 11.5 s | not current | 1.0 | 0.7 | 0.6 |
| Pause | 0.5 s | 8.5 s | 8,520 | 2.7 | 0.6 | 1.7 |
| Power loss | 0.5 s | 18.5 s | 9,236 | 3.3 | 1.3 | 1.7 |

At twice the saturation rate, the nodes refused the excess and left no outcome unknown. `bench` counted 27 writes as late for
P4, a count that [included its own refused reads](bugs/late-probes.md), and refusals went on for more than 5 s after the surge.

## The stream

[`two-way-replay`](../docs/bench-scenarios.md) with `--mix import --zipf 0 --keys 200000 --scale 0.12 --rate 10000`: 1.3 million mutations each way, on 2 × 3 nodes with two
cores each of one 32-core AMD EPYC machine, one disk and 64 partitions. Three alternating runs; the host withheld CPU time in the first two pairs.

| | Release 0.3.0 | Now |
|---|--:|--:|
| From the heal until `status` shows progress, s | 3.7 / 3.0 / 1.1 | 0.7 / 0.7 / 0.8 |
| Replay, s | 21.2 / 26.5 / 23.6 | 8.0 / 15.8 / 7.1 |
| Its last 17%, s | 2.1 / 2.2 / 3.2 | 1.1 / 2.9 / 1.1 |
| Write p99 meanwhile, ms | 1,606 / 477 / 745 | 1,081 / 1,090 / 125 |
| Highest lag of the other direction beside a one-way replay, s | 3.9 / 8.1 / 1.6 | 0.3 / 0.6 / 1.3 |

JSON documents of 64 KB to 20 MB at saturation replicate with a lag of 0.2 to 0.3 s, and cause 2 to 3.7 disk bytes per byte
([single runs](stream-admission.md#large-documents)).

## Bulk operations

`benchmarks/bulk-costs.sh --launcher LAUNCHER` measures `load`, `verify`, `backup create`, `export` and `backup restore`, with the CPU
time of the command and of all six nodes. Two alternating runs with `--documents 700000 --warmup-documents 300000`, on a busy machine,
took these µs per cached document of 1 KB. Runs this short include the command's start, and the JIT compilers take up to 43%.

| Job | 0.3.0: command | Nodes | Now: command | Nodes | Gain of the sum | Without the compilers |
|---|--:|--:|--:|--:|--:|--:|
| `verify` | 1.8 / 1.7 | 46 / 40 | 1.9 / 1.8 | 11 / 11 | 3.4 | 4.3 |
| `backup create` | 18 / 17 | 17 / 13 | 9.6 / 10 | 9.5 / 9.2 | 1.7 | 1.8 |
| The same after 1% has changed | 11 / 9.3 | 8.1 / 6.2 | 11 / 11 | 5.0 / 5.6 | 1.1 | 1.1 |
| `export` | 22 / 23 | 18 / 13 | 16 / 16 | 7.0 / 9.8 | 1.5 | 1.5 |
| `load` | 21 / 21 | 71 / 68 | 23 / 23 | 76 / 67 | 1.0 | 1.1 |
| `backup restore` | 31 / 29 | 74 / 72 | 29 / 31 | 70 / 64 | 1.1 | 1.1 |

`--cold` evicts each page 1 to 2 s after its use. One such run of 1.5 million documents
of 1 KB, on a busy machine with one disk for all nodes:

| Cold | Seconds | The nodes read, MB |
|---|--:|--:|
| `verify` | 6.0 | 3,227, which is each replica once |
| `backup create`, 442 MB | 7.8 | 899 |
| The same after 1% has changed | 3.4 | 30 |
| `export`, 1,551 MB | 7.0 | 978 |

A backup or an export reads in key order. Where the documents far exceed the page cache, that takes one read for each that is still in the log's files.

## Against Cassandra

Cassandra 5.0.9 with `commitlog_sync: group` took 1,000-byte upserts of uniform keys on the production profile's machines and
documents, without TLS, with 2,048 in flight per site. One run each; rates sum both sites.

| | Cassandra | Twinsite 0.1.1 |
|---|--:|--:|
| Writes/s | 18,700–24,300 | 66,900 |
| CPU µs | 721 | 141 |
| Disk KB written | 11.7 | 5.8 |

Start each node with `benchmarks/cassandra/cluster.sh node`, and run `CassandraProductionProfile` of `benchmarks/comparisons`.
With cached keys on one machine, [the CPU ratio was over ten](performance-0.1.md#against-cassandra).
