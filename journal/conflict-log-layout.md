# A conflict log that is purged in files

The log grows by 120 million records a day. A record had four rows in one RocksDB family, the largest under its document's
key. So a purge by time deleted four scattered rows per record, unpaced, and freed space only by rewriting everything. A query
by key prefix and time read every record of the prefix until it met the time.

## Options

Only the last row of each table was built. The others' figures are arithmetic, for 1,024 partitions and 48 nodes.

| Purge | Assessment |
|---|---|
| The old layout, paced and followed by a compaction | No file is dropped. That compaction once [filled three disks](bugs/purge-freed-no-space.md) |
| The old rows in blob files | Drops files, but a page in key order makes one random read per row that it skips |
| A key prefix or a family per day | A lookup by ID needs 30 seeks, a purge within a day is by rows, and range repair and snapshots assume one key order per table |
| Table files cut at each partition's boundary | 64 partitions x 4 tables x 30 days are 7,700 files per node, and 120,000 at a site of three nodes |
| A purge that only raises a sequence floor | Returns in seconds, but leaves the same deletions of IDs to a sweep, and every reader must skip dead rows |
| **Records by sequence in blob files, with two narrow indexes** | A flush puts all partitions' new records in one file, so files are in time order, and keys are still by partition. A purge deletes one row per record, and two ranges per 256 |

| Prefix and time | Assessment |
|---|---|
| Time order for such queries | Changes the API, and pages of a site with release 0.3.0 would not merge |
| Scan whichever index has fewer rows | Good for random keys. If keys rise with time, both ranges can hold half the log |
| A third index by time bucket and ID | One more row per write |
| **Zones: up to 16 ID intervals for each 128 records, and again for 32 zones** | No row per write. A page skips to the lowest ID that can match, or reads a short time range whole |

Zones do not help if keys rise with time under more than 16 prefixes, or are random and the range holds over 1,024 records of
a partition. A page then scans IDs as before, without their bodies.

A winner under 2 KiB is now part of its record, so a write has three rows instead of four. Records of earlier releases stay
where they are, so there is no conversion to crash.

## Measurements

An earlier `benchmarks/conflict-log.sh`, with 2,000 writes/s and two shards: bodies of 100 bytes, 2 x 3 nodes of two cores, one run
each. The machine was shared (load average 50 to 110 on 32 cores), and the control's p99 varied from 10 to 46 ms between runs.

| | Before: 2 million, 1,024 partitions | After: the same | After: 1.5 million, 64 partitions |
|---|--:|--:|--:|
| 100 records by time | 0.31 s | 0.15 s | 0.21 s |
| By prefix and time | 2.6 s | 1.25 s (first version); 0.96 to 2.0 s | 0.20 s |
| Purge of about a million | 7.7 s | 29 s; 15 s | 16 s |
| Write p99 without, and during the purge | 12 and 868 ms | 19 and 508 ms; 46 and 38 ms | 17 and 46 ms |
| Write p99 during continuous queries | 145 ms | 137 ms (first version) | 30 ms |
| RocksDB at three nodes, before the purge and two minutes later | 1,530 and 1,088 MiB | 2,101 and 1,173 MiB | 1,701 and 1,260 MiB |

The last column has as many records per partition as 24 million in 1,024 partitions. The sizes include RocksDB's logs, up to
384 MiB. A blob has a header of 32 bytes and no compression across records, so small records take about 100 bytes more.

**Not shown: that 20 million records leave client p99 unchanged.** One attempt at that size on an otherwise idle machine had not
finished loading and replaying after 800 s. The p99 above is higher during a purge in two runs of three, and the noise hides by
how much. The CPU time of a conflicting write was not compared.

With 1,024 partitions, a page by prefix and time still costs six or more times a plain one. It needs about five loads per partition
in sequence, the shard repeats the search after each, and every row is read by the loading thread and again by the shard.
Searching a snapshot of the indexes on one background thread would remove all three.

## What went wrong

- The first search read every zone that could match, up to 1,024 rows per partition, although skipping to the first sufficed.
- A batch per timer tick limited a single partition to 2,560 records per second. A task now ignores delays under 100 ms.
- Without a shared copy, each loser read its small winner's document twice, local attributes included. The last eight are cached.
- A damaged replica has no header in memory, so the first report of lost records named the wrong ones.
