# One scheduler for background disk work

## Problem

At 40,000 writes/s, the write p99 rose from 10 ms to 20 ms or more in one window of three or four. At full size, 52 syncs took up to 1.7 s.
`DiskLimiter` paced only segment writes and deletions, at about 20 MB/s, and work that had fallen behind bypassed it completely. RocksDB, the feed, snapshots and the
scrubs had their own rates or none, so nothing could say what the node had been doing during a slow sync.

## What delays a sync

One 32-core virtual machine: virtio disk with a write cache, `mq-deadline`, ext4 without a journal and with `discard`. Other programs used the disk throughout.

A thread wrote and synced 8 KiB every millisecond, beside one kind of work on 32 MiB files. Its latency in ms, in two rounds:

| Beside it | p90 | p99 | ms per file |
|---|--:|--:|--:|
| Nothing of ours | 2.7, 1.2 | 5.2, 4.1 | |
| A new file with one sync | 5.0, 2.1 | 24.8, 15.2 | 126, 86 |
| A new file in synced steps of 512 KiB | 4.0, 1.0 | 9.2, 3.5 | 256, 76 |
| An existing file in such steps | 3.4, 1.1 | 7.0, 2.2 | 101, 49 |
| A deletion at once | 11.1, 5.8 | 16.1, 7.5 | 11, 7 |
| A deletion in steps of 512 KiB | 3.5, 0.8 | 7.8, 3.1 | 50, 27 |

So the size of a step matters most, and steps without pauses are nearly harmless. The limiter's urgent deletions had no steps.

A block trace of 75 s of the cluster, before the log became the store, showed the same:

| Seconds with | Sync p99, ms |
|---|--:|
| Our flushes at up to 350 MB/s, or our preallocation of log files at up to 480 MB/s | 3.8 to 7.0 |
| About 1 GB/s of discards | 3.1 to 8.7 |
| The kernel's writeback of 0.4 to 1.3 GB/s. The nodes sync all that they write, so these were other programs' pages | 22 to 51 |

## What delays a write every 30 to 40 s

We first suspected the kernel's writeback, whose default period is 35 s. This machine's is 600 s, and the delay also occurs on an idle one.

The period is also that of the young collections: 1 GiB of eden at 5 KB per write. All nodes allocate at one rate, so the three of a site collected
within 0.5 s of each other, in every cycle. The pauses took 46 to 85 ms in the first two cycles after the preload, and 8 to 27 ms later, on busy CPUs
(`experiments/slow-syncs`). A sync's measured time includes such a pause. We took that for the cause. But the
delay ended once the log became the store, as the last section shows, while the collections remain. So the flushes' copies or their cleaning are likelier, and the cause is unproven. The thread dump with which `profile.sh` starts and ends a step paused all nodes too, for up to 59 ms.

The syncs of 1.0 to 1.7 s at full size remain unexplained. No sync in the trace exceeded 86 ms. A node now logs its background work around each commit of 500 ms.

## Design

| Choice | Reason |
|---|---|
| Threads reserve time after each step, and take no lock | The simulator runs one task inside another's I/O, where a lock would deadlock. A stalled step also blocks no other |
| A step delays its own class and the lower ones | Gives priority without a queue. The delay is at most 50 ms, so nothing starves |
| Urgency is a share of the time | The limiter's cliff, from a ninth to everything, came at five segments of excess garbage |
| Scrubs and deletions inherit the cleaner's urgency | They run on its thread |
| RocksDB's rate limiter gets a third of the flushes' measured speed, doubled for each second of demand | Its threads cannot call the scheduler, and a fixed rate would stall commits during an outage |
| The cleaner overwrites spare files | With the log as the store, nothing else reused them, so each was discarded |
| A busy node sorts no old segment | It would add an estimated 1.1 KB to each write |

The log's preallocation and snapshots are only counted, so that the lower classes yield to them.

## Disk bytes

`benchmarks/profile.sh --profile production --aging 0`, with one load as the warm-up of the next, on the shared machine without pinning. Uniform keys, 37,500 writes/s,
one run each. KB per write over six copies; the space is that of the segments and the log, over the live records.

| Build | Documents | Writes per document | Imports | Syncs | Log | Flush | Cleaner | **Total** | Space |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| The log as the store | 2.1 million | 2 to 3 | 1.96 | 0.14 | 3.09 | 1.04 | 0.86 | **5.0** | 2.56 to 2.73 |
| With the scheduler, recycled outputs, and a tolerance that no longer adds to 1.9 | 3.2 million | 4 to 5 | 1.87 | 0.14 | 3.13 | 1.07 | 0.91 | **5.1** | 2.25 to 2.29 |
| The same, with aligned rounds | 2.1 million | 4 to 5 | 1.97 | 0.06 | 2.92 | 1.03 | 1.10 | **5.1** | 2.24 to 2.29 |

About 0.6 GB of a node's space does not grow with its data: spare files, and collected ones that wait for a flush. Without that, the second row
extrapolates to 1.99 for 8.4 million documents and 1.90 for 16.9 million.

The aim of 4 KB is out of reach of the cleaner: the log and the flushes alone write that much. An import usually follows its put within one flush, so one index change for both might save 0.25 KB.

In the last row's cluster, a cold get read 1.05 pages. Shards had 13 major faults in 120,000 gets, probably because the benchmark evicts a page within
2 s, and so sometimes between its load and the confirmation of the leadership. Puts and imports after a restart read 0.04 pages per write, probably for the puts over tombstones.

## Latency

An idle 32-core machine, the uniform profile at 40,000 writes/s for 70 s under `correlate.py`, 1.96 imports per write, three alternating runs. In both builds the log is the store.

| | `DiskLimiter` | `DiskScheduler` |
|---|---|---|
| Write p50, ms | 4.2, 3.8, 3.6 | 4.0, 4.0, 4.1 |
| Write p99, ms | 10.5, 8.7, 8.5 | 9.0, 9.3, 9.9 |
| Write p99.9, ms | 21, 14, 14 | 15, 20, 22 |
| Disk KB per write | 5.9, 5.7, 5.8 | 5.8, 5.8, 5.8 |

**The scheduler gains no latency at this load,** and neither build has the periodic p99 of 20 to 50 ms. Saturation, a slow disk and an outage's compactions were not measured.

The scheduler's four worst half seconds had discards of 55 to 75 MiB, although as many others with such discards were harmless. One suspect is new: the unused end of a recycled
file is discarded at once when its segment is sealed. Truncating it in steps was not tried.
