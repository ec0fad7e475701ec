# The comparisons for release 0.4.0

[docs/performance.md](../docs/performance.md) has the method and the medians. Each comparison alternated three times on its own 32-core machine. Cells list the runs in order.

| Gate | Result |
|---|---|
| CPU at saturation with imports: a third of 0.3.0's | **Missed:** 0.54 |
| The same for upserts: half | **Missed:** 0.63 |
| The same at 40,000 writes/s: half | **Missed:** 0.70, within the service level |
| 2 KB allocated per write | Met at saturation, with 1.9. It is 3.0 at 40,000 writes/s, and 7.2 on the production profile |
| Reads, locks, path edits and the default profile cost no more | **Missed** for gets (1.11) and locks (1.15). Path edits 0.99; default profile 0.88, within the noise |
| A lone write is no slower | One client's consecutive writes had a p50 of 0.8 ms in both. A write after idle time was not measured |
| 6.5 KB of disk writes at twice the live size | Met: 5.5, with 9.5 instead of 16.9 million documents and the cleaner's threshold at 1.75 |
| Unused features cost 3% | 1.5% of a profile; not timed |
| Aim: twice the prototype's CPU | **Missed:** 2.6 times for upserts, 4.5 to 5.5 with imports |
| Aim: upserts faster than Kafka's best with syncs | **Missed:** 251,000 against 318,000 |

## 31a85352 against 0.3.0

| | 0.3.0 | 31a85352 |
|---|--:|--:|
| Uniform, saturated: writes/s | 78,934 / 72,167 / 89,505 | 134,970 / 176,255 / 117,472 |
| CPU µs; of that, JIT | 145 / 159 / 114; 24 / 23 / 14 | 78 / 61 / 88; 19 / 11 / 22 |
| Imports | 1.91 / 1.33 / 1.96 | 1.88 / 1.95 / 1.94 |
| At 40,000: CPU µs | 245 / 242 / 248 | 172 / 171 / 175 |
| Packets | 2.57 / 2.57 / 2.34 | 0.80 / 0.78 / 0.72 |
| Syncs | 0.28 / 0.28 / 0.25 | 0.19 / 0.18 / 0.17 |
| Gets, µs | 36 / 34 / 38 | 46 / 39 / 40 |
| Locks, µs | 196 / 184 / 183 | 216 / 211 / 188 |
| Path edits, µs | 158 / 140 / 143 | 145 / 139 / 141 |
| Default profile after 15 s, µs | 138 / 125 / 147 | 179 / 112 / 122 |

The second saturated run of 0.3.0 had 313 failed requests and 108 unconfirmed deferred writes. On another machine, 9f14e871 needed 132 to 159 µs, 0.25 to 0.37 packets and 0.05 to 0.10 syncs at 40,000,
while 0.3.0 needed the same as here. The later change that uses both followers for waiting clients is the probable cause; it was not isolated.

## b5dff676 against the baseline

`profile.sh --profile default --warmup 45 max`. The baseline used its own `bench`, without `--import-delay`.

| | ae6333e | b5dff676 |
|---|--:|--:|
| Writes/s | 58,629 / 57,198 / 67,460 | 137,861 / 148,287 / 144,917 |
| CPU µs | 166 / 163 / 156 | 84 / 78 / 82 |
| KB allocated | 72 / 70 / 70 | 3.5 / 3.5 / 3.5 |
| Disk KB | 13.3 / 12.2 / 13.0 | 3.0 / 3.0 / 3.0 |
| Write p99, ms | 385 / 305 / 243 | 66 / 57 / 74 |

## Upserts

The host was contended in the second round. Kafka ran with three partitions and `flush.messages=1`; its generator and mirror are not in this repository. Every run passed its check.

| In flight per site | Writes/s | CPU µs |
|---|--:|--:|
| 0.3.0, 2,048 | 159,871 / 54,988 / 142,745 | 49 / 117 / 52 |
| 597cebc6, 2,048 | 251,321 / 127,477 / 280,802 | 32 / 71 / 33 |
| 597cebc6, 8,192 | 196,098 / 296,337 / 250,478 | 39 / 33 / 41 |
| Kafka, 2,048 | 74,560 / 59,970 / 86,111 | 48 / 64 / 44 |
| Kafka, 32,768 | 320,780 / 175,466 / 317,601 | 19 / 34 / 20 |
| Kafka without syncs, 32,768 | 430,508 / 420,502 / 367,132 | 18 / 23 / 28 |
| Prototype, 2,048 | 632,054 / 555,735 / 566,964 | 12.3 / 13.1 / 12.6 |
| Prototype, 8,192 | 779,859 / 540,866 / 694,375 | 11.6 / 13.9 / 11.4 |

## Latency against rate

24379791 on a contended host; `benchmarks/latency/latency-by-rate.csv` has the runs. In the third round the host withheld 37% of the CPU time, and `bench` ended in the first warm-up with both builds, probably
because it missed its start time. At saturation, 0.3.0 needed 275 / 191 µs and failed the check both times, 24379791 needed 118 / 84, and the prototype with imports 21 / 19.

## Production profile

d116b1fd with the lower threshold, one run; the bulk figures are from d116b1fd itself. The device wrote 5.64 KB per write. Shards had 2 major faults during 120,000 cold gets. The step after the restart missed its start time.
On a busy machine with 633,000 documents, it read 0.021 pages per put with its imports, in the prefetch threads, and shards had 8 major faults. The cause of those reads was not isolated.
`ColdReadTest` checks in the simulator that an upsert, its replication and both imports read nothing.

## Unused features

No pair of commits isolates collections, expiry, DCP and migration. In one saturated uniform profile on a busy machine, 160 of 10,880 CPU samples had a frame named for one of them:
66 for expiry, 94 for collections, and none for the others. That omits their branches and fields in shared methods.

## Same keys

`benchmarks/scenarios.sh same-keys --warmup 10s --duration 10s`, one run each, before and after ac2a22f3. **Both miss P5's limits.** The second run's host was contended, and its history check passed.

| | Refusals | Longest write, s | CPU against separate keys | Refusals with separate keys |
|---|--:|--:|--:|--:|
| 22c51b26, seed 1405481940 | 27,078 | 2.8 | 207% | 0 |
| 3a5325a7, seed 1548616900 | 24,733 | 3.3 | 160% | 1,943 |
