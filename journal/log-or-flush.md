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

## What was built

The [format](../core/storage/README.md#the-log-as-the-store) is simpler than the first plan. The WAL's commits, recovery and retention are
unchanged, and the engine is a second owner of its files. So no data is converted: a file of release 0.3.0 has no segment ID, and the
records that are replayed from it are copied.

| Question | First plan | Built | Why |
|---|---|---|---|
| When is a record's location known? | When the log accepts its batch. Reads use the batch's buffer | When the entry is durable. A leader that applies earlier copies the record | Followers apply only durable entries, and a leader's sync is usually one of the two that commit. No flush waits for the log, and no buffer has two readers |
| How is a file named in the index? | By a number from `SegmentIds` | The WAL keeps its consecutive numbers, and the name also has a segment ID | Recovery needs consecutive numbers. An ID derived from the number would collide after 8 TiB of writes, and after a lost log starts again at 1 |
| How are recent records cached? | In memory, or the page cache | The page cache, without `O_DIRECT` | One mechanism. See the next table |
| How does the cleaner find the records? | Open | It parses the entries, with a parser from the partition module | A search for valid heads needs no parser, but binary bodies in fragments would make it quadratic. An index scan reads 4.5 GB at full size |
| The write-back cache of hot keys | Stays | Deleted | It only saved copies |
| Bulk transfers in file order | Yes | [Later](bulk-transfer.md) | Until then, a snapshot of unsorted files made one read per document |

One write and `fdatasync` over a preallocated file, on ext4 under other load; two runs of up to 1,000 commits.

| 8 KiB commit | Median, µs | CPU, µs | Bytes that Linux accounts |
|---|--:|--:|--:|
| `O_DIRECT` | 191, 286 | 59, 78 | 8 KiB |
| Page cache | 252, 307 | 94, 81 | 8 KiB |
| Page cache, over cached 256 KiB folios | 172, 270 | 57, 86 | 256 KiB |

So a file is preallocated with `O_DIRECT`, and a recycled one is evicted first.

### In a cluster

[The production profile](disk-scheduler.md) writes 5.0 to 5.1 KB per write with 2 to 3 million documents, at 2.2 to 2.7 times their size.
The next table is from `benchmarks/profile.sh max`, one run each. The second had a busy machine and other changes of the data path, so
only the bytes and the shares of the profile are comparable. Its log still grew by 0.6 KB per write, and a new file is first filled with zeros.

| | Flush | Log |
|---|--:|--:|
| Bytes written per write | 7,250 | 5,286 |
| Storing a record at apply, share of the CPU. Batched index changes gained part of this | 14.7% | 7.9% |
| Of that, the copy into a segment | 1.4% | no sample |
| Flushes | 6.8% | 3.7% |
| The log's writer, and the preparation of its files | 3.5% | 5.0% |
| Garbage collection | 4.3% | 4.0% |

So leaders rarely apply before their sync, even at saturation. At this size the cleaner scans the index, and parses no entry. With parsing forced, at 30,000 writes/s,
that took 2.6% of the CPU and found every live record.

### Full disks

The old WAL never grew once it had reached `wal_size`. Now a retired file holds documents, and returns only after a compaction and a flush, which
both need space. The simulator's full-disk scenarios found four ways to wait forever or to overshoot:

| Fault | Remedy |
|---|---|
| A full node's log moved over live files, and needed a new file for each | `wal_size` shrinks with the spare space. A full node copies records at apply, so that its log files are never referred to |
| Preparing the next file took the space of the flush that would have released one | A full node allocates only when a commit needs it, deletes a partial file, and waits for a pending flush |
| Counting the garbage of retired files as free space admitted writes down to the last byte | Only bytes retained for other replicas count, and only above half the reserve |
| A restart found a released file under its old name, and allocated another | A release syncs the directory |

The price is that a site whose nodes are all full has short logs, so a replica that falls behind there gets a snapshot sooner.

### Tried and dropped

A logged record takes no memory until its flush, so we let it count for a quarter toward the flush's size. A profile promised 1.3 µs of 51 per
write, mostly from backlog chunks that a flush spills. But the backlog's limit then binds before the documents', so an outage of the other
site reduced the writes admitted during a stalled flush (155 against 174 in `FullDiskTest`), and a restart would replay four times as much.

### Earlier steps

Three parts needed no new format:

| Change | Gain |
|---|---|
| Compaction waits for 1.9 times the live size, not 1.5, on a disk with room | In the experiment, 1.1 to 1.9 KB less copying per uniform write between 1.5 and 2.0. Not measured in a cluster |
| Compaction merges an import with its document | A moved document takes 395 bytes and one record, not 461 and two. The next put that inherits its attributes keeps the old body live until the next import |
| A KV get takes its version and CAS from the index | One read of an imported document, not two |

## Wrong guesses

- We expected skewed keys to favor the flush, which drops half of their records. It halves the flush, but the WAL's copy remains.
- We expected the flush to lose on CPU. The log's cleaner reads half as much again, and moves about twice as many index entries.
- We expected the log's padding to cost only its own bytes. It also dilutes the segments, so 0.6 KB more padding adds 1.1 KB.
