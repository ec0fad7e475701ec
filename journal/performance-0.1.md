# Measurements of the 0.1 releases on one machine

[docs/performance.md](../docs/performance.md) has the current figures.

Method: 2 × 3 nodes with 1,024 partitions on 12 vCPUs of a 32-vCPU AMD EPYC virtual machine, one shared disk, a sync before every acknowledgement, and 40 ms links. Rates sum both sites, and CPU covers all six copies. The machine ran nothing else, but its host had other tenants, and equal runs differ by up to 30%. Every run passed the history check unless stated. [Scaling](../docs/scaling.md) and [Operation costs](operation-costs.md) cover larger clusters and other operations.

| | Measured | Required | Goal |
|---|---|--:|--:|
| Saturation rate against Cassandra | 10.8–12.7× | 5× | 10× |
| CPU per write of the standard workload, at saturation | 50–67 µs | 100 µs | 50 µs |
| Writes/s within the service level | **Missed:** 80,000 on an undisturbed host. 110,000 held in one of 15 runs | 110,000 | 200,000 |
| Lag p99 at 55,000 writes/s, at 1651290 | 50–52 ms | 70 ms | 55 ms |
| Link bytes against Cassandra | 0.52× | 0.7× | 0.5× |
| [Replay of 10 million mutations](../docs/bench-scenarios.md) | 32–47 s | 50 s | 20 s |
| Longest SDK write when a node is killed or paused | 0.8–2.4 s | 3 s | 1 s |
| Idle CPU per node | 4.3–4.8% of a core | 5% | 1% |

Idle CPU is the sum of each node's per-thread scheduler statistics over 30 s, starting 45 s after a short load, at 17bface.

## Against Cassandra

`benchmarks/compare-cassandra.sh 6` at 49f1603, one run. Both systems take the same keys and 1,000-byte documents, with 2,048 upserts in flight per site. Cassandra 5.0.9 uses `commitlog_sync: group` and has no link delay; its range covers the last three of six minutes. Twinsite's figure is one minute after a one-minute warm-up.

| | Cassandra | Twinsite |
|---|--:|--:|
| Writes/s | 15,344–15,385 | 166,009 |
| CPU per write | 714–716 µs | 67 µs |
| Link bytes per write | 522–527 | 274 |
| Write p99 | 493–524 ms | 71 ms |

A second run, at ead90d7, measured 215,800 writes/s at 53 µs and 272 link bytes. Cassandra reached 16,973 at 643 µs and 527 bytes in its sixth minute, and was still rising by 3% a minute. That commit had [other thread priorities](../experiments/dedicated-cpu-priorities/README.md).

On another machine and a pool of 16,384 repeated documents, Cassandra reached 22,000 writes/s at 451–505 µs. Against that, the ratios are 7.5× and 1/7.

## Standard workload

The standard workload adds reads, conditional writes, deletes, locks and an importer at each site.

```sh
bin/twinsite up --detach --node-cpus 0-11 --link-cpus 12-13 --heap 4GiB --shards 2
taskset -c 14-31 bin/twinsite bench --concurrency 2048 --warmup 45s --duration 15s --key-prefix a
taskset -c 14-31 bin/twinsite bench --rate 55000 --warmup 20s --duration 80s --key-prefix a --skip-preload
```

| Saturation, three runs | `baseline` (ae6333e) | 79d1f3d | 1651290 |
|---|--:|--:|--:|
| Writes/s | 55,674 / 72,662 / 62,836 | 178,824 / 183,542 / 210,613 | 188,483 / 184,950 / 229,720 |
| CPU per write, µs | 194 / 148 / 166 | 64 / 62 / 54 | 62 / 63 / 50 |
| Write p99, ms | 350 / 231 / 243 | 66 / 73 / 62 | 58 / 76 / 60 |
| Link bytes per write | 262 / 259 / 259 | 277 / 276 / 276 | 276 / 277 / 276 |

The last two columns alternated, and their difference is inside the noise. The baseline had a 60 s warm-up, and alternated with 788cf0e, shortly before 0.1.0, which reached 125,000 to 152,000. The host withheld 40 to 90 CPU-seconds from the first and third baseline runs. Five deferred writes missed P4 in the first.

Six runs of 17bface reached 169,000 to 222,000 writes/s, at 52 to 67 µs. Six of 9544e9d, on slower or disturbed hosts, reached 122,000 to 186,000 at 58 to 90 µs.

### Fixed rates

After the saturation run, each cluster took a fixed rate, twice `--rate`, following a warm-up of 8 to 20 s. The 60 s runs had a warm-up of 120 s instead of the saturation run. About 3% of the offered writes fail their condition. The service level limits write p99 to 10 ms and lag p99 to 100 ms in every 10 s window. Latencies include up to 1 ms that a request waits in the generator.

| Offered writes/s | Commit | Duration | Write p50, ms | Write p99 of the worst window, ms | Windows with a p99 up to 10 ms | CPU per write |
|--:|---|--:|--:|--:|--:|--:|
| 55,000 | 1651290 | 20 s | 2.0–2.4 | 5.9 / 7.5 / 6.0 | 6 of 6 | 178–190 µs |
| 80,000 | 17bface | 80 s | 2.5–3.5 | 8.0 / 13.6 / 8.0 | 20 of 24 | 133–134 µs |
| 110,000 | 9544e9d | 80 s | 2.4–17.8 | 9.5 / 20.6 / 66 / 19.6 / 63 / 3,015 | 17 of 48 | 95–104 µs |
| 110,000 | 9544e9d | 60 s | 4.2–29.1 | 194 / 358 / 60 | 0 of 18 | 93–101 µs |

The host withheld 185 CPU-seconds from the second run at 80,000, 321 and 373 from the third and sixth 80 s runs at 110,000, and 827, 159 and 18 from the 60 s runs. The other 80 s runs lost at most 5. Their windows above 10 ms are unexplained; in earlier runs such windows coincided with a shared disk that was two to four times slower than usual.

## Failover

`benchmarks/failover.sh` measures the saturation rate, offers 70% of it, and times a steady 2,000 writes/s through the Java SDK. It pauses a node for 20 s, then kills it for 20 s. The runs below used 10 s faults on two different nodes. The two commits alternated, and the host withheld at most 5 CPU-seconds from a run.

| Three runs | 17bface | c5a5f64 |
|---|--:|--:|
| Offered writes/s | 134,088 / 136,352 / 149,270 | 137,420 / 142,912 / 138,882 |
| Longest SDK write from the pause through the catch-up, s | 0.8 / 0.8 / 2.4 | 4.3 / 4.5 / 1.0 |
| The same from the kill on, s | 1.4 / 0.3 / 0.5 | 4.5 / 15.0 / 1.7 |
| Longest write of `bench`, which supplies the load, s | 6.3 / 1.5 / 7.4 | over 10 / over 10 / 6.3 |
| Deferred writes that missed P4 | 0 | 0 / 4 / 0 |

Three later runs of 9544e9d, at 101,000 to 136,000 writes/s, had longest SDK writes of 2.0 / 1.2 / 1.5 s.

**Two nodes carry this load without a margin.** During a catch-up they refuse some requests, and a client's stall then depends on its retry policy. The importers fall behind until the node leads again, which takes about 25 s after a resumption and 50 s or more after a restart.

The SDK cancels the writes in flight to a failed node, and their outcome is ambiguous. It learns of a silent failure from its next request to another node; [a lone blocked caller](client-protocol.md) waits about 2.7 s for the SDK's next poll.

## Roofline

A plain write needs two Raft commits at about 6 µs, six engine puts at about 3 µs and one compression at about 4 µs: 34 µs, against 50 to 67 µs measured with reads and imports. Profiles attribute the rest to cache misses in the index and in per-partition state, system calls, and JIT compilation, which continues for minutes on a two-core node. Below saturation a node uses its spare CPU time for smaller batches, so a write costs more and is answered sooner. At 110,000 writes/s the nodes are over 90% busy, and the slowest 1% of writes wait for the JIT compiler's time slices or a young collection. A full collection, which a node under sustained load needs from time to time, stops it for 0.3 to 0.6 s; these runs were too short to include one. [journal/hot-path.md](hot-path.md) has the profile and what was tried.
