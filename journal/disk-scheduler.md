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
