# Log retention

## Problem

Release 0.3.0 kept `wal_size` of log, about a minute at the target rate, and nothing for an unreachable replica. A node that was away for longer received a snapshot of every partition. On separate machines, 34 of 64 replicas were still recovering 228 s after an absence of 180 s.

Two mechanisms made that worse:

- The leader read its whole state before each offer, and again whenever the offer had waited 10 s for an import slot. In the Raft simulator, 32 snapshots took 168 full reads.
- A compaction above twice `wal_size` overtook a snapshot in progress, which then repeated. A tenfold rate for repeated snapshots only moved the threshold.

## Options

| Question | Option | Finding |
|---|---|---|
| How does a follower learn what to keep? | A field in every append | A cost on the hot path, for a value that is needed once per turnover of the log |
| | It follows the leader's compactions | A leader whose node writes less would pin the follower's log |
| | It asks before it compacts past the last answer | Chosen. No message while nothing is to be compacted |
| What does a new leader or a restarted node keep? | A stored index | Not needed: it keeps everything until the member or the leader answers |
| When does retention end? | After `dead_node_replacement_delay` | Where there is a spare node, the replacement ends it anyway. Where there is none, the log is still the cheaper copy |
| | At a configured size | No default suits both 20 and 100 MB/s per node |
| | When the log exceeds the engine | Chosen. The snapshots are then no larger than what was missed. Padding is not counted, up to a factor of four |
| Who protects the last intact copy of a record? | The leader reads its state first | Deleted. A replica discards its state first only after a transfer that was complete, which proves the same |

[Storage](../docs/storage.md#log-retention) lists the resulting limits.

## Results

2 x 3 nodes on one machine, 64 partitions, 1 GiB heaps and a `wal_size` of 64 MiB. The machine had a load average of 50 to 100 on 32 cores, so the bytes are meaningful and the times are not. Each row is one run. Missed bytes are twice what crossed the link in one direction. Received bytes are those of all the node's sockets until `/ready`.

| Case | Release | Missed | Received | Ratio |
|---|---|--:|--:|--:|
| 1.5 million documents; 300,000 writes to 1% of them are missed | 0.3.0 | 80 MB | 506 MB | 6.3 |
| | With retention | 80 MB | 92 MB | 1.2 |
| 1 million documents; away for 50 s at 10,000 writes/s per site, which continue | With retention | 429 MB | 497 MB | 1.2 |

In a third run, under `bench` and its history check, the receiver was killed during its catch-up, and then a source. No snapshot was sent, and no promise was violated.

| Other case | Result |
|---|---|
| A node with 99% of its data, and one with an empty disk, at a load average of 170 | 187 MB in 31 s, and 503 MB in 29 s, each including the start |
| `verification/reproductions/snapshot_repeats_under_writes.py` | One snapshot |

A restart read each sector three times. For 640 MiB of 16 KiB commits in a new JVM, three alternating runs:

| Recovery | CPU seconds | Allocated |
|---|--:|--:|
| 0.3.0 | 2.8 / 2.3 / 1.9 | 1,880 MiB |
| One pass, in reads of 256 KiB | 1.3 / 1.3 / 1.3 | 730 MiB |
| The same, into one buffer | 1.1 / 0.8 / 0.9 | 100 MiB |

## The catch-up's rate

The aim of a tenth of the absence is not met here. After the absence of 50 s, the node took 12 s to start and 13 s to catch up. Applying entries was 70% of its shards' samples, in a JVM that had just started, and reading the log back was 14% of a leader's.

In another run, a node received 500,000 missed writes (175 MB) in 8 s, after a start of 13 s. Its two shards computed for 3.2 s of that and waited 10 s for a CPU. That is about 6 µs per write in a cold JVM. Extrapolated to the 37,500 writes/s that a node stores at the target, two shards would need an eighth of the absence, plus the imports and the start. So the next gains are in the apply path and the start, not in the window or the log.

## A 24 GB disk

[At full size](full-size-0.4.0.md), an absence of 180 s ended in snapshots. The samples lack the retained bytes, but the engine's size jumps when the log gives up its files.
On all six peers that happened 163 to 193 s into the absence, after 4.5 to 5.4 GB of log, with 18.5 to 18.9 GB in use and about 6 GB free. The rule was that the retained bytes
take at most half of the spare space, so the margin grew with the absence.

The margin only has to last until the cleaner frees the retained files, and all writes wait once that is 2 GiB behind. It is now at most 2 GiB. Extrapolated from the peers' growth of
17 MB/s, the same disks cover about 6 minutes. Collecting garbage more eagerly meanwhile would add about 4 more, at the cost of a slower site while a node is down; that was not built.

The returning node accepted 32 snapshots of 137 MB at once. Their files passed a third of the free space at one moment, which failed all that were in progress. Each failure
shows only at its snapshot's end, so 29 were sent twice. An offer now waits while the estimated sizes of the running ones would not fit. Pausing them instead would have blocked the peer's window for the one that should finish.

## What failed

- **Retention before its disk limit.** The first version kept entries up to twice `wal_size` whatever the free space. A follower on a full disk then needed a new segment, stopped acknowledging, and blocked the replacement of a dead node (`PlacementSpaceTest`).
- **A partition that damage has blocked** pinned every log, although no member was absent (`ReplicaReplacementTest`). Its entries are relocated as before.

## Two false alarms

| Message | Cause |
|---|---|
| `write-ahead log segment is damaged and will be retired` | A retired segment's file was closed before it left the set. A scrub step in between failed to read it, and still found it there |
| `moved all records of a suspect segment` | The install of a snapshot clears a partition, whose records counted as live until the next flush. The scrub and the compactor found no index entry for those bytes |

Both were found by reading and reproduced in tests. A scrub in a tight loop beside a writer with 1 MiB segments raised the first alarm 21 times in 25 s with 0.3.0, and never with the fix. That run also read back every commit, and found no stale page beside the `O_DIRECT` writes, which was the other suspect. Neither alarm lost data. The logs of the run that showed them were not available to confirm that they had no other cause.
