# The log as the store, or a sorting flush

## Problem

Six copies of a write and its import hold 2.8 KB of records. Release 0.3.0 writes each record to the WAL, again to a segment,
and again when it cleans: 7 to 11 KB with its index. The target is at most 6.5 KB, and the aim 4, with uniform keys and cleaning
in its steady state at no more than twice the live size.

| Design | A record is written |
|---|---|
| **Log** | To the log, where the index points. The cleaner copies it only if it outlives its segment |
| Flush | To a short WAL, and then by a flush that sorts by partition and scan position, drops overwritten records and merges imports |

## Decision

**The log is the store.** It writes 5.5 KB with uniform keys, and the flush 6.9. No setting brought the flush below 6.6 KB. The
flush is better at reading partitions: an export of a few of them reads twice their size, against 7.5 times. The design below
limits that cost, and does not remove it.

## Method

[`experiments/log-or-flush`](../experiments/log-or-flush) has both designs for one of a node's two shards: 8.4 million documents in
32 partitions, segment files of 32 MiB, checksummed records, and one cleaner that selects by benefit per cost, sorts, and merges an
import whose two records it has read. Every run ended by reading each document back.

- Record sizes come from the segments of 0.3.0 under `twinsite bench`: a put has a head of 68 bytes and a body of 268 on average, an
  import 125 bytes, and both merged 395. Each copy stores one import per write, 100 ms after it.
- The live size is that of the merged documents, for both designs. That is strict for the log, whose unmerged records are 17% larger.
- A commit holds 19 writes of the shard, 1 ms at 300,000 writes/s on 48 nodes. It has the WAL's sector headers, and its padding to 4 KiB is
  shared by two shards. The commits' syncs are the same in both designs, and are not executed.
- Four writes per key precede the measurement, which covers two.
- Log, flush and cleaner bytes are counted file writes, on tmpfs. The index's changes are counted, and charged 45 bytes each, as computed
  for [index files](index-files.md). The change feed adds an estimated 0.35 KB.
- Reads are counted in a model of the page cache: CLOCK, with a sixth of the segments' size.

Raft, sockets and the backlog are not part of it, so the totals are extrapolated from one shard to six copies.

## Disk bytes

KB per write, over six copies; one run each.

| Keys, space | Design | Log | Flush | Cleaner | Index | **Total** | The cleaner reads |
|---|---|--:|--:|--:|--:|--:|--:|
| Uniform, 2.0 | Log | 3.22 | | 1.27 | 0.68 | **5.5** | 4.5 |
| | Flush | 3.22 | 2.38 | 0.64 | 0.35 | **6.9** | 3.0 |
| Zipf 0.99, 2.0 | Log | 3.22 | | 0.89 | 0.64 | **5.1** | 4.1 |
| | Flush | 3.22 | 1.22 | 0.64 | 0.22 | **5.6** | 1.9 |
| Uniform, 1.5 | Log | 3.22 | | 3.20 | 0.91 | 7.7 | 6.4 |
| | Flush | 3.22 | 2.38 | 1.78 | 0.48 | 8.2 | 4.2 |
| Zipf, 1.5 | Log | 3.22 | | 1.67 | 0.73 | 6.0 | 4.9 |
| | Flush | 3.22 | 1.22 | 1.00 | 0.26 | 6.0 | 2.2 |

Each variation by itself, with uniform keys and twice the space unless it says otherwise. Those with * used a quarter of the keys and of the
segment size, which changes the first two rows above by under 1%.

| Variation | Log | Flush |
|---|--:|--:|
| Four times the write rate, as on 12 nodes | 5.0 | 6.7 |
| Commits padded to 512 bytes * | 5.0 | 6.7 |
| Each shard pads its own commit to 4 KiB * | 6.6 | |
| Twice the size of the unmerged records, or 2.33 * | 5.0 | 6.6 |
| Each log segment is sorted after 10 minutes, as 0.3.0 does when it is idle | 6.6 | |
| Imports lag by 2 s, so that 39% of the gets find them unmerged | | 7.6 |
| Zipf, measured after 16 writes per key * | 5.1 | 5.6 |

With Zipf keys the cleaner's bytes still swing between 0.5 and 1.2 KB from one write per key to the next, because most documents are never
rewritten. Neither design reaches 4 KB: the records and their padding alone take 2.9 to 3.2.

## CPU

µs per write over six copies, for the copies, checksums, sorting and file I/O. An idle 32-core AMD EPYC with ext4, a quarter of the keys,
three alternating runs.

| | Log | Flush |
|---|--:|--:|
| Uniform | 11.0, 11.1, 10.4 | 13.1, 12.1, 12.0 |
| Zipf | 9.1, 9.4, 8.5 | 9.1, 8.7, 9.2 |

That decides nothing. It includes the generation of the records, and the model of the page cache.

## Reads

| | Log, uniform | Flush, uniform | Log, Zipf | Flush, Zipf |
|---|--:|--:|--:|--:|
| Disk reads per get, with the CAS from the index | 0.80 | 0.77 | 0.23 | 0.19 |
| Further reads if it needs the local attributes | 0.50 | 0.02 | 0.07 | 0.005 |
| Per get, if the log bypasses the page cache * | 0.81 | | 0.36 | |
| A scan window of 64 MiB: reads per document; bytes per live byte | 0.94; 13.2 | 0.008; 2.0 | 0.23; 4.0 | 0.008; 2.0 |
| Export of one partition | 0.80; 12.5 | 0.007; 2.0 | 0.22; 3.9 | 0.007; 2.0 |
| Of five partitions, in one pass | 0.15; 7.5 | 0.002; 2.0 | 0.11; 3.4 | 0.004; 2.0 |
| Of the whole shard | 0.0002; 2.0 | 0.002; 2.0 | 0.002; 2.0 | 0.003; 2.0 |

Sorting the log after 10 minutes brings the export of five partitions to 0.02 reads and 3.6 bytes.

## Recovery and the guarantees

| | Log | Flush |
|---|---|---|
| Catching up from retained records | The log was whole for at least 1.0 writes per key with uniform keys and 0.5 with Zipf, or 42 and 21 minutes for 94 million documents at the peak. It takes no further space | The WAL must grow by 6 GB per 5 minutes of absence. That costs no writes |
| Sending partitions as files | Whole files only to a node that needs every partition of the shard. Otherwise a sequential pass that filters | A file holds all 32 partitions too, but each as one range of 1 MiB |
| Power loss | One write and one sync make a record durable. Truncated entries are garbage | As today |
| Damage | Sectors keep their checksums, so documents gain the correction of single bits. But a lost sector now loses log entries and documents at once, where today the WAL and a segment are two copies for a minute | As today |
| Full disks | A flush needs space only for the index. Freeing a log segment needs a copy of its live records, and Raft's consent | As today |

## The design to build

1. **Log segments become document segments.** They keep the WAL's commits and self-describing sectors, and so its recovery. They are at most
   32 MiB and take their numbers from `SegmentIds`, so that a `Location` can name them. Its offset counts payload bytes, and
   `Segment.copyBytes` skips the sector headers. The sector's checksum binds a record to its location.
2. **A shard must know a record's location when it applies it,** which on a leader can precede its own sync. So the log assigns the address
   when it accepts a batch, and reads are served from the batch's buffer until it is written. Keep one log per node, or pad to 512 bytes:
   a log per shard with 4 KiB commits misses the target.
3. **Apply only updates the index.** A flush writes the index file and commits. `SegmentAppender` remains for the records that are in no
   entry: snapshots, repairs, and merged documents of the write-back cache. Stored segments need no conversion.
4. **A log segment is freed** once it has no live record, every shard has flushed, and Raft's retention has passed it. The cleaner skips
   the segments that Raft retains, unless the disk is full. The experiment skipped 0.12 writes per key, or 5 minutes.
5. **The cleaner writes plain, sorted segments** and merges imports, as `SegmentCompactor` does. It must
   work at twice the live size: at 1.5 both designs miss the target.
6. **Sorting uses idle disk time,** and scans that need it, as `SegmentSorter` does. A node below its peak then converges on the flush's
   layout, and only a node at its peak writes once.
7. **Bulk transfers read in file order,** for all requested partitions of a node in one pass, and send the records that an index snapshot
   refers to. Five of 32 partitions then arrive at a thirteenth of the source's sequential rate, so a returning node needs all its peers at
   once. Backups should take whole shards, and `verify` a digest that does not depend on the order.
8. **Recent log pages must be cached.** The WAL's `O_DIRECT` would raise the reads of Zipf gets by half. Keep the newest segments in memory,
   or write through the page cache if the sync's latency allows it.
9. **A lost sector** goes both ways: to the recovery of the Raft logs that it may cover, and to the repair of the records that the index has there.

Three parts need no new format, and are in the engine:

| Change | Gain |
|---|---|
| Compaction waits for 1.9 times the live size, not 1.5, on a disk with room | In the experiment, 1.1 to 1.9 KB less copying per uniform write between 1.5 and 2.0. Not measured in a cluster |
| Compaction merges an import with its document | A moved document takes 395 bytes and one record, not 461 and two. The next put that inherits its attributes keeps the old body live until the next import |
| A KV get takes its version and CAS from the index | One read of an imported document, not two |

## Wrong guesses

- We expected skewed keys to favor the flush, which drops half of their records. It halves the flush, but the WAL's copy remains.
- We expected the flush to lose on CPU. The log's cleaner reads half as much again, and moves about twice as many index entries.
- We expected the log's padding to cost only its own bytes. It also dilutes the segments, so 0.6 KB more padding adds 1.1 KB.
