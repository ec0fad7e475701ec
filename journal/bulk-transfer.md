# Rebuilding a node

## Problem

Release 0.3.0 rebuilt a wiped node at 30 to 62 MB/s, on a disk that writes 885. Five things stood in the way.

| Cause | Evidence |
|---|---|
| A shard sent at most 32 MiB/s, and imported four snapshots at once | The settings |
| The source decoded and encoded each document on its shard's thread, and so did the receiver | The code |
| Since [the log is the store](log-or-flush.md), a scan by position reads once per document | 0.94 reads per document in that experiment |
| A replica with an old state wrote each document to a file, and then to a segment | 2.5 GB written, against 1.1 for a wiped node |
| A compaction could overtake a snapshot, which then repeated | `SnapshotRateTest` |

The limit is the receiver's: it writes each record once, with about 75 bytes of index, and inserts one index entry.

## Options

| Question | Option | Finding |
|---|---|---|
| What is sent? | Whole files | A log file holds all of a node's partitions and about as much garbage as live data. On 48 nodes a receiver needs one or two of a source's 64 |
| | The live records, in file order | Chosen. The index's locations are sorted on a background thread, which also verifies and merges the records |
| How do partitions share a pass? | One sweep that feeds all exports | A slow receiver would stop the others, or need a buffer without a bound. Not built |
| | A scan starts where another is, and the page cache does the rest | Chosen. It needs no coordination. PostgreSQL's synchronized scans work the same way |
| What limits the rate? | Several chunks in flight per snapshot | Not needed: eight snapshots with one chunk each fill a peer's window |
| | A window per peer, and the receiver's flushes | Chosen |
| How many at once? | All of a shard's partitions | One pass over uncached files, but a restart loses everything |
| | 16 per shard, 8 from one peer | Chosen. With 64 partitions on three nodes that is two passes, and a restart loses at most half. Only this value was measured |
| How is an old state kept without a second write? | A second index | The compactor, the scrub and the index files would have to know both |
| | Discarding it first | It may hold the last intact copy of a record |
| | Staging the documents as segments | Chosen. The install reads them back and indexes them in place |
| How does a loop end? | Retaining the entries whatever the disk says | Retention must yield to a full disk |
| | Relocating them in the log | A relocation ends at the group's next write |
| | Sending them with the snapshot | Chosen. The follower's log restarts at the snapshot, which the rules for a damaged replica already cover |

An index slice is a sorted table. Filling it from one sorted segment after another would build long runs, so a snapshot starts
with its document count, and the receiver sizes the slices first.

## Results

2 x 3 nodes on one busy machine, 64 partitions, 2 million documents, one run each. The rate is that of the receiver's sockets, from 2% to 98% of the bytes.

| A wiped node | Before | After |
|---|--:|--:|
| At 10,000 writes/s per site, MB/s | 81 | 208 |
| Without load, from uncached files, MB/s | 69 | 190 |
| The sources' CPU seconds for that | 29 | 10 |

2 x 3 nodes on one AMD EPYC with 32 cores and one disk, 64 partitions and 3.6 million documents, or 1.2 GB per node; three alternating runs. The rate is that of the
receiver's sockets, from 2% to 98% of the bytes. The host withheld CPU time in all but the last pair, most in the first.

| A wiped node | 0.3.0 | e5a0b1bd |
|---|--:|--:|
| Without load, from uncached files, MB/s | 77, 67, 71 | 270, 327, 330 |
| At 10,000 writes/s per site, MB/s | 108, 83, 80 | 227, 301, 277 |
| Seconds from its start until it is ready, under that load | 16, 20, 19 | 13, 8, 8 |
| The clients' p99 before the transfer, ms | 79, 4, 4 | 15, 7, 7 |
| And during it | 96, 23, 27 | 115, 131, 17 |
| The sources' CPU seconds, without load | 60, 62, 57 | 14, 13, 13 |

The medians are 4.6 and 3.3 times those of 0.3.0, **short of the fivefold target**, and the p99 misses twice its normal value. A transfer took about 4 s, in a JVM that had
just started; a larger node was not measured. Leaderships returned to the node during its transfer. They [no longer do](leaders-follow-capacity.md#the-returning-rack).

The steps were not measured apart. With the rate limit still in place, the first could not have shown its gain.

## The receiver's flushes

An import stops at 64 MiB of unflushed documents per shard, so it gets at most that much per flush. By the code's constants and the disk's rate, one flush took about 300 ms: 80 for a freeze during which
the disk is idle, 160 for the segments, and the rest for the index and the commit. That allows 220 MB/s per shard, which is less than its CPU does. This is a model, not a trace.

| Change | Evidence |
|---|---|
| A flush that an import waits for freezes in 2 ticks instead of 8 | `BufferedShardTest` |
| An urgent flush syncs its segments every 2 MiB instead of every 512 KiB | One thread on a shared disk wrote 429, 431 and 413 MB/s with the small step, and 750, 845 and 203 with the large one |
| The receiver takes no leadership back until its rebuild ends | `ReplicationTest` |

They were not timed apart. `benchmarks/rebuild.sh` measures them together; on a machine with a load average of 65 to 110 single runs without load gave 203 MB/s before and 164 after. Other jobs shared its disk, so that decides nothing.

On an idle machine, `rebuild.sh --duration 60` then gave these figures for a3cfbe69 and 22c51b26, alternating:

| | 0.3.0 | 0.4.0 | Ratio of the medians |
|---|--:|--:|--:|
| Without load, MB/s | 70, 75, 71 | 386, 345, 389 | 5.4, or 5.1 per document |
| Ready after, s | 20.5, 20.1, 20.7 | 7.2, 7.7, 6.7 | |
| The sources' CPU, s | 51, 53, 52 | 17, 19, 17 | |
| Under load, one run, MB/s | 79 | 337 | 4.3 |

A fifth of the receiving shards' time is in the first read and write of each index slot, probably page faults. Touching a partition's index when it is sized would halve the faults, but stop a shard for about 60 ms per
partition of 1.5 million documents, by estimate. It was not built.

## An empty disk became faster than a current one

With 1.5 million documents, a wiped node was ready after 6 s, and one that had missed 500,000 writes after 9. Its transfer was the shorter one, 1.6 s against 2.5.
The difference was the start: 64 threads loaded the index, all in code that was not optimized yet.

| Threads | 64 | 16 | 8 | 4 | 2 |
|---|--:|--:|--:|--:|--:|
| Loading the index, s; two runs on a busy machine with 32 cores | 2.4, 2.9 | 1.2, 1.2 | 0.8, 0.8 | 0.8, 1.7 | 1.2, 1.2 |

A start now uses eight threads for its first second, and then two per CPU. On the 32-core machine of the comparison, the returning node then took 0.7, 0.9 and 1.0 times as long as the wiped one.
One run at a load average of 118 gave 1.3.

## What stands in the way

- **The receiver's shards.** In a JVM that had just started, they took 1.2 µs per document of 330 bytes, or 280 MB/s each. Half of that was the index,
  mostly at the first write to each of its pages. The compilers took as much CPU time as the shards.
- **Uncached sources on three nodes** read 2.4 times what they sent, in two passes over files of which each sends half.
- **A restart of either end repeats the unfinished snapshots.** To continue, the source would have to keep its view through the receiver's restart, and the
  receiver a partial state. Another source has another file order and another applied index, so it could not continue at all.
- **A catch-up from the log writes twice.** On separate machines, a node that had missed 180 s wrote 7.2 GB to its log for about 3.5 GB of entries. It used
  files faster than its cleaner recycled them, and a new file is first filled with zeros. That is inferred from the threads' counters. It took 15 s to start and 28 s to
  catch up, with its shards 60% busy, so the aim of a tenth of the absence is missed.

## The cleaner's debt

The excess garbage is the obvious signal for holding back writes, and a wrong one: a mass delete or a cleared replica creates gigabytes of it at once.
The signal is therefore the growth, while the cleaner runs without pauses, of both the files and their garbage.

## Snapshots and the reserve

`UnflushedWritesTest` once hung with snapshots of the default size, on its reserve of 1 MiB. It has the default size again, and passed with 20 seeds. The old
hang was not traced. There, one chunk is a quarter of the reserve. A real reserve has 384 MiB per shard, and the largest chunk is a document of 20 MiB.
