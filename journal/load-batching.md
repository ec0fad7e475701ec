# Batching by load

Release 0.3.0 sent every entry to both followers at once, and synced and acknowledged it at once, whether or not a client waited. At full size a turn handled 3.3 client writes, and twice the load took an eighth more CPU. [The small-write path](hot-path.md) had tried pauses and delayed proposals one at a time, judged them by p99, and dropped them. This time they were built together. [Aligned rounds](aligned-rounds.md) later replaced the rule for pacing.

All runs used one 32-core virtual machine with one disk. Unless stated: the uniform profile of `benchmarks/profile.sh`, 2 x 3 nodes on 12 CPUs, 40,000 writes/s over both sites, 1.8 imports per write. Costs are per client write, and the CPU time of the variants excludes the compilers.

## Each change

Variants switched every 10 s within one run, on the write path of 0.3.0. There were two runs. For about 12 s in every 35, all nodes' syncs were slow, with any variant: p99 rose to 70–330 ms, and the longer batches lowered the CPU time. We suspect segment cleaning. The table lists every window's CPU time, with a star for those, and takes the other columns from the other windows.

| Variant; each adds to the one above | CPU µs | Packets | Syncs | Write p50 / p99, ms | Lag p99, ms |
|---|---|--:|--:|--:|--:|
| No batching | 252, 240, 238, 267\*, 201\* | 2.3–2.5 | 0.25–0.27 | 2.6–2.9 / 12–16 | 57–63 |
| Entries without a waiting client are deferred | 227, 223 | 2.4–2.6 | 0.30–0.31 | 2.1–2.3 / 12–13 | 61–62 |
| A spare follower | 220, 190\* | 1.4 | 0.28 | 2.6 / 24 | 69 |
| Rounds of up to 2 ms | 202, 188, 177, 178\*, 179\* | 0.44–0.46 | 0.18–0.20 | 3.5–4.1 / 15–47 | 67–96 |
| 0.4 ms between polls (0.5 ms is kept) | 169, 164; with 0.5 ms 153\*, 149\*, 145\* | 0.44–0.45 | 0.21 | 3.8–4.0 / 12 | 61–62 |

The second run repeated its variants every 70 s, so the same three met the slow period each time. That was a mistake in the method.

| Variant | Result | Decision |
|---|---|---|
| Rounds without a spare follower | 190\* µs, 0.65 packets | The spare follower saves packets more than CPU time |
| Rounds of up to 3 ms | 159 µs, 0.36 packets, 3.8 / 15 ms; one window | Not taken: too close to the 10 ms of the service level |
| 1 ms between polls | 153–163 µs, 5.6–5.8 / 19–28 ms | Dropped |
| All shards' rounds on one time grid, and 0.1 ms for the WAL to collect them | With the pause: 165–178 µs, 0.15–0.16 syncs, 4.4–4.7 / 14 ms | Dropped. We expected half the syncs, and separate machines would align less well |
| 1 ms between WAL commits | 0.12–0.13 syncs, no less CPU, p50 0.6 ms higher | Dropped |
| 10 ms between stream frames; a round is late 2 ms later | Inside the noise | Unchanged |

## Against 0.3.0

Three alternating runs of a3cfbe69 and 6163ca0d, which also has the first changes to the record encoding and to log retention. The host withheld 190 CPU-seconds from each run of the first pair. CPU time includes the compilers, at 25 to 60 µs for 40,000 writes/s and a fifth or more for 1,000.

| | 0.3.0 | 6163ca0d |
|---|--:|--:|
| 40,000 writes/s: CPU µs | 279 / 252 / 237 | 255 / 182 / 187 |
| Packets | 1.29 / 2.45 / 2.32 | 0.34 / 0.44 / 0.43 |
| Syncs | 0.13 / 0.24 / 0.15 | 0.10 / 0.20 / 0.19 |
| Write p50, ms | 7.1 / 2.8 / 6.6 | 9.4 / 4.0 / 4.3 |
| Write p99, ms | 33 / 53 / 264 | 39 / 13 / 16 |
| 1,080 writes/s: busy cores | 5.4 / 4.0 / 4.1 | 3.5 / 2.9 / 3.0 |
| Packets | 19 / 24 / 24 | 9.9 / 9.8 / 9.7 |
| Syncs | 4.7 / 8.3 / 8.2 | 4.1 / 4.2 / 4.1 |
| Lag p99, ms | 56 / 49 / 48 | 68 / 67 / 67 |
| One synchronous client: p50, ms | 1.0 / 0.8 / 0.9 | 1.0 / 0.8 / 0.9 |
| 32 synchronous clients: writes/s | 15,200 / 26,200 / 25,200 | 15,400 / 15,900 / 15,500 |

The goal was half the CPU time within the service level. This is three quarters, and neither build met the service level on that disk. In a profile, sockets, the event loop and the WAL thread are now 30% of the time; the rest is work per write.

## Synchronous clients

The last row is the price of rounds: a client that waits for each response turns latency into lost throughput. A shard cannot tell such clients from an open load, because their next requests go to other shards. 6163ca0d added 0.4 ms per overlapping request. A queueing model with a fixed commit time reproduced the loss, and the present rule was chosen in it. On a cluster with 64 such clients, three alternating runs of a3cfbe69 and 228c8a38 gave 31,400 / 32,000 / 33,400 against 29,700 / 29,500 / 28,700 writes/s: 8% less, where the model predicts 35%. That build also has the new data path. Other numbers of clients were not measured.

| Model: writes/s on six shards | 32 clients | 64 | 128 | Interval at 4,100 requests/s per shard, with commits of 1.5 and 2.2 ms |
|---|--:|--:|--:|--:|
| No rounds | 25,700 | 41,500 | 59,800 | 0.3 ms |
| 0.4 ms per overlapping request | 16,300 | 24,800 | 36,200 | 2.0 ms |
| 0.15 ms | 21,700 | 28,800 | 37,500 | 0.9 and 1.4 ms |
| 0.25 ms beyond the second (kept) | 23,300 | 27,100 | 36,600 | 1.1 and 1.9 ms |

## 2 x 12 nodes

24 processes on 24 CPUs, with 256 partitions and only the C1 compiler. The host withheld 95 to 414 CPU-seconds per run, and a slower run batches more by itself, so compare runs with a similar p50. A third run of the new build ended in the generator's warm-up, for an unknown reason.

| Writes/s | Build | Write p50, ms | Packets | Syncs |
|--:|---|--:|--:|--:|
| 3,000 | 0.3.0 | 3.0 / 6.0 / 22 | 22.8 / 15.4 / 12.4 | 4.5 / 2.8 / 0.67 |
| | Batching | 2.9 / 10 | 13.0 / 10.6 | 2.9 / 1.4 |
| 12,000 | 0.3.0 | 4.9 / 6.9 / 12 | 9.3 / 8.3 / 6.6 | 1.0 / 0.79 / 0.40 |
| | Batching | 4.1 / 14 | 5.3 / 3.3 | 1.1 / 0.32 |

The goal was half of each. Packets fell to 0.57, and syncs to 0.65 at best. By our count from the code, two things stand in the way:

- At 60 to 250 writes/s per shard, spread over three prompt followers, a round holds one write, which needs two packets and two syncs. Deferred work adds nine frames and four syncs per shard every 20 ms. Deferring the prompt follower's sync of that work too would remove three of each, but would add up to 20 ms to a lag p99 that is already near 70.
- A log whose syncs follow each other without a gap has as many as the disk allows, whatever the shards send. Only an interval between commits lowers that, and it saved no CPU time.

## The WAL thread

`experiments/wal-submission`, three rounds, in µs per 16 KiB write. The CPU time includes a 0.5 ms sleep's wake-up, and the machine's is sampled by the tick.

| Submission | Process CPU | Machine CPU | p50 |
|---|--:|--:|--:|
| Thread, `fdatasync` (kept) | 108–122 | 73–110 | 191–205 |
| Thread, `O_DSYNC` | 106–125 | 83–107 | 189–223 |
| io_uring | 67–73 | 83–93 | 192–202 |
| The caller blocks | 87–104 | 47–70 | 158–197 |

io_uring moves a third of the time from the process to the kernel's threads, and saves the machine nothing. `O_DSYNC` changes nothing on this disk; one with forced unit access may differ. A blocking write is cheapest, but one slow sync would stop the shard's reads and heartbeats.

## Not built

- **One heartbeat per pair of nodes.** Announcements, running times and space reports within a site are 44 frames/s per node at 12 nodes, by count 3% of its packets at 3,000 writes/s. Raft's heartbeats must stay per shard, because they detect a stuck thread, and a link with traffic sends none.
- **Raft messages parsed in place.** Decoding them took under 1% of the CPU time. Their allocation is mostly the entries' payloads, which the log's cache retains.

## Side effects

- The spare follower's log is usually the shorter one. When the leader failed, the groups in which it ranked first would have waited 100 ms for the next campaign. A voter that refuses a shorter log now campaigns at once.
- A handover to the spare follower waited for the deferred work while its partition refused requests. It now makes both followers prompt.
- Deferred entries arrive after their commit, which a follower takes for a catch-up and limits by its free disk space. They therefore carry only the commit index of the entries before them.
- At 1,000 writes/s no timer dominated. Ticks took 4% of the CPU time, the change feed's polls 11%, and a new Jackson mapper for each reading of the configuration 2%. The mapper is now reused.
