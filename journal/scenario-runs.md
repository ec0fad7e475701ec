# Past scenario runs

## Results at full size

```sh
benchmarks/scenarios.sh locks --duration 30s
```

Each row is **one run** on an empty cluster: 2 x 3 nodes with two shards and a 4 GiB heap each, 1,024 partitions and 40 ms
links. The nodes shared 12 vCPUs and one disk of a 32-vCPU EPYC virtual machine, which ran nothing else; its host had
other tenants. Every run passed. Records exceed the predicted losers only where writes were indeterminate.

| Scenario | Commit | Losers predicted / recorded | Result |
|---|---|--:|---|
| `locks --duration 30s` | `db5cdc2` | 66,911 / 68,916 | Delay after lock p99 348 ms, maximum 385 ms; 1.0 metadata reads and 297 link bytes per write. Other keys' write p99 per 10 s was 5-8 ms, and 19 ms at the kill. 3,743 writes indeterminate |
| `import-echo --rate 10000 --duration 30s` | `e463e0c` | 1,589 / 1,589 | 978,341 writes, 1,347,265 imports, 978,341 transmissions; quiet after 0.4 s |
| `ties` | `e463e0c` | 11,580 / 11,580 | 3,000 ties |
| `clock-steps --duration 40s` | `e463e0c` | 2,551 / 2,578 | 809,168 writes, 90 indeterminate |
| `tombstones` | `e463e0c` | 50,000 / 50,000 | All purged 2.9 s after healing |
| `replay` | `db5cdc2` | 434,675 / 434,704 | Replayed in 52 s; peak heap 2.3 GiB. Local write p99 206 ms, maximum 700 ms; 1,355 writes indeterminate |
| `outage` | `db5cdc2` | 160,331 / 160,331 | Converged in 8.7 s, with every loser's body after 9.0 s |
| `disk-budget` | `e463e0c` | 43,052 / 43,052 | 1,079,951 writes, 918,820 bodies discarded, none refused or indeterminate |
| `overload --duration 30s` | `db5cdc2` | 102,162 / 102,162 | 145,704 of 634,000 writes/s acknowledged, with a p99 of 3.9 s; lag up to 9.7 s; peak heap 2.4 GiB; drained in 0.3 s |
| `faults --duration 120s --seed 1306782683`, TLS | `e463e0c` | 7,539 / 8,024 | Ten rounds. The longest write took 1.3 s, and the longest delay after a lock 1.1 s; 5,731 writes indeterminate |

[journal/customer-failures.md](customer-failures.md) has earlier runs, some of which failed on an overloaded machine.

### Lock queue

```sh
benchmarks/scenarios.sh lock-queue --warmup 10s --lock-duration 20s
```

In two runs of `8be4c35`, 200,000 writes drained in 4.1 and 3.7 s. **Other keys' write p99 was 11 and 24 ms**, above the
service level's 10 ms; in the 10 s window of the drain it was 19 and 59 ms. [journal/locks.md](locks.md#draining)
has the comparison with earlier versions.

### Catch-up

**A catch-up breaks the 10 ms p99 of local writes.** No request failed during these replays.

```sh
benchmarks/scenarios.sh catch-up --warmup 4s --duration 1s
```

| Local writes, 5,000/s per site | 10 million mutations to 2 million keys, `50d9103`, three runs |
|---|--:|
| p50 during the replay | 8.5; 9.7; 14 ms |
| p99 during the replay | 64; 72; 67 ms |
| Maximum during the replay | 174; 224; 132 ms |
| Duration of the replay | 17; 19; 24 s |

The six nodes shared one disk, on which a separate process's 4 KiB sync had a p99 of 25 to 36 ms during these replays.
The third run passed the history check; the others were stopped before it.

With writes stopped, 10 million mutations of 1 KB to distinct keys replayed in 47 s (`db5cdc2`), 34 s (`e463e0c`) and 32 s (`ead90d7`).
That meets the requirement of 50 s, and misses the goal of 20 s.

```sh
benchmarks/operation-costs.sh replay 10000000
```

The host withheld CPU time during the 47 s run and the full-size `replay`, about 170 CPU-seconds each.
[journal/catch-up-pacing.md](catch-up-pacing.md) compares the pacing with its predecessor.
