# Reading cold data without stopping a shard

## Problem

A node holds 94 million documents, and its page cache about a sixth of them. A shard that reads an uncached page stops
all its partitions, and a page fault also delays every JVM safepoint. In release d129887, 40 to 80% of the cold
replicated writes did that, and so did every scan and every uncached RocksDB read. A scan also needed about one disk read
per record, so `verify` of 16.8 million documents did not finish.

## Requests and stream frames

Their keys are known in advance, so they wait in a queue while other threads load the records with `pread`.

| Test of residency | Result |
|---|---|
| Flags from a periodic `mincore` of whole segments (d129887) | Stale for 23 s or more at 1,850 segments, so evicted pages counted as cached |
| `mincore` of the record's pages for each request | Exact, for one system call. Chosen |

Frames had started their loads without waiting for them, and an upsert had loaded the old body, which it never uses. The
three changes were measured only together, on the production profile:

| Page reads per write | Before | After |
|---|--:|--:|
| On shards, uniform keys | 0.17 | 0.002 |
| On shards, Zipf keys | 0.082 | 0.00002 |
| All foreground threads | 1.85 | 1.61 |

Upserts alone showed 0.0001, and the scan for future versions added 0.015 to 0.04 after an upgrade. The 0.002 was never
traced. Feed scans were suspected, and a test later showed that fragmented batches skipped the loads.

## All other reads

Scans, queries and RocksDB cursors learn what they need only while they read. The first three options were not built.

| Option | Assessment |
|---|---|
| A prefetch method beside each read | Repeats each read's logic, and the two drift apart |
| Run the read on another thread | Needs a snapshot of the write buffers, and the result is stale on return |
| RocksDB's `kBlockCacheTier` | Knows nothing of the page cache, and backlogs bypass the block cache |
| A scope in which a miss starts a load and throws; the caller repeats the read | Chosen: `ShardStorage.readResident` |

The load only warms the page cache, and the shard then reads as before, so no result can be stale. The price is that
RocksDB reads each record twice, once off the shard. It has no residency test, so a key or a window of records counts as
resident for 5 s after its load. Documents get the same 5 s, or an unreadable sector would be loaded forever and never
reported. A page that is evicted within them costs one blocking read.

Three consumers needed more than a retry. A snapshot sends an empty chunk per election timeout while it waits, or the
receiver would abort. A stream drops a partly read range, or all streams could hold 8 MiB at once. It also moves to the
front of the send queue after its load, because a round on a slow link takes longer than 5 s.

A read that follows an effect cannot be repeated, and still blocks; `docs/storage.md` lists those. The simulated disk
records the stack of every read that misses the page cache outside a background task. That found two paths which reading
the code had not: merges read the bodies that frames no longer load, and the salvage of a backlog read all of it.

Every simulated process starts with an empty page cache, and a seed fails at a blocking read that `BlockingReads` does not
list. A blocking read of the backlog, put back as a test, failed 7 of 20 seeds.

## Scans

Replicas scan in hash order, so consecutive documents lie in different segments. Sorting a segment by partition helps only
if a whole partition stays cached, and reading around each record [lost](bulk-operations.md#cold-snapshot-export).

- Compaction now sorts by partition and scan position.
- The readahead takes a window of index entries, sorts their locations and merges adjacent ones. It needs no knowledge of
  the layout, and reads no page without a requested record. The window grows with the number of segments, to 64 MiB, and
  halves if it needs too many reads or is evicted before its use. `verify` scans as few as 8 partitions per node at once, so
  that the windows fit the page cache.
- Sorting by age takes 5 hours for 1,850 segments. Every 512 small reads, the cost of one sort, now cause one. A slow scan
  therefore sorts slowly. Sorting every segment at once would add 2.9 KB to each write, and sorting within the flush would
  add an index update to each put; neither was built.

2 x 3 nodes on one machine with a load average of 40 to 60, 64 partitions, 16.8 million records of 130 bytes, pages
evicted at the start and 10 to 20 s after each load, one run each. Figures are per document and replica. Reads are system
calls of up to 128 KiB.

| Run | Time | Scan reads | Scan bytes | Bytes read by shards |
|---|--:|--:|--:|--:|
| `verify` before, cached | 71 s | | | |
| `verify` before, unsorted | 11% in 60 s | 0.33 | 2,030 | 106 |
| `verify` after, unsorted; it sorted 32% of the data | 95 s | 0.026 | 188 | 0.007 |
| The next `verify`, which sorted 27% | 80 s | 0.012 | 165 | 0.01 |
| Then the rebuild of an empty node | 32 s | 0.0012 | 133 | 0.002 |

The three changes were not measured apart. The CPU limits `verify` here, and the exports' 32 MiB/s per shard limit the
rebuild. The unsorted runs gain from this setup, in which a page holds 30 records and concurrent scans share it. With larger
records and a smaller cache, they need a read per record until the sorting has caught up.

A replay of 2 million writes read its backlog in the background, 175 MiB, and the shards read 1.2 MiB, a following
`verify` included. The target still reads one record head per write, at a random offset.

## A data race that only real machines showed

The first backup beside load on 16.8 million cold documents stopped one node with a missing dictionary, and two others reported
damaged segments whose files were intact. Readahead listed index entries through the shard's own view, which first applies the
shard's queue of index updates. Two threads then applied that queue, and some entries went to another partition's index. We first
suspected the new version state, the collector and the page cache. The simulator could not find it, because its threads never
overlap. `IndexView` is now sealed to the two thread-safe views, and `ReadaheadThreadTest` uses real threads.
