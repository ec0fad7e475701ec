# Syncs and packets per write on 2 x 12 machines

**Question, written before the run.** At one rate on 2 x 12 nodes, does this release need half of 0.3.0's WAL syncs and packets per write? On one machine, 24 nodes share a disk,
which caps 0.3.0's sync rate and so hides the difference. Only separate machines have separate disks. The run uses the customer's rate per node, and alternates the builds three times.

## Result

a3cfbe69 against a build with the spacing of slow syncs, at 75,000 writes/s per site on 2.1 million documents, with 1,024 partitions, TLS and importers. Each run started from empty disks and
measured 30 s after 44 s of warm-up. Six clients sent every 2 ms. Every history check passed, and no request failed. The machines are those of [the full size](full-size-0.4.0.md); the cluster took 52 core-hours.

| Per write | 0.3.0 | 0.4.0 | Ratio of the medians |
|---|--:|--:|--:|
| WAL syncs | 0.190 / 0.193 / 0.183 | 0.089 / 0.083 / 0.091 | **0.47** |
| All packets that nodes sent, including those to clients | 2.05 / 2.17 / 2.07 | 1.34 / 1.36 / 1.44 | 0.66 |
| CPU µs | 245 / 247 / 247 | 213 / 213 / 213 | 0.86 |
| Disk KB | 7.0 / 7.1 / 7.1 | 5.8 / 5.8 / 5.8 | 0.81 |
| Write p50, ms | 27 / 22 / 24 | 22 / 20 / 18 | |
| Write p99, ms | 377 / 295 / 332 | 224 / 350 / 98 | |
| Floor p99, ms | 105 / 41 / 86 | 74 / 67 / 48 | |

- The machines' counters do not tell peers from clients, so this run does not give the ratio of node-to-node packets. On one machine it was 0.46.
- At this rate per node, the fixed cost of turns and packets dominates: a node runs 2,800 turns per second for 6,100 client writes.
- A first pair of runs was cut off during its history check by the script's deadline. It had 0.212 and 0.090 syncs per write.
