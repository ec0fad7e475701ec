# The data path, stage by stage

## Problem

Release 0.3.0 allocated about 20 KB and used 139 to 197 µs per write, over six copies and with two imports. The prototype in `experiments/write-path-limit/` does the same steady-state work in 16 to 18 µs. The profile was flat, because every stage decoded the document into objects and encoded it again. The targets are 2 KB per write and a third of the CPU.

## Steps

1. [One record encoding](record-format.md), which the leader writes into the entry, and one apply path.
2. Batches of requests, with small puts and imports as bytes from the socket to the entry.
3. Pooled arrays for log entries.
4. [Views for the metadata, the replies and the gets](#step-4), and cheaper index updates.

## Allocation

KB per write over all nodes, from async-profiler's allocation samples: 2 x 3 nodes, 64 partitions, uniform keys, standard mix. The first column was measured at saturation with 317,000 keys. The others used `benchmarks/profile.sh --keys 50000 --warmup 50 16000`, one run each, with 1.65 imports per write. Stages are assigned by stack frames, so the first column's borders differ a little. The later columns include [batching by load](../docs/architecture.md#batching).

| Stage | 0.3.0 | Steps 1 and 2 | Step 3 |
|---|--:|--:|--:|
| KV decoding, admission, decision, compression, responses | 6.1 | 1.6 | 1.6 |
| Propose and apply, with the feed's and the index's part | 2.4 | 1.5 | 0.7 |
| Raft and the WAL | 2.5 | 2.8 | 1.2 |
| Mutation log and stream | 2.6 | 2.0 | 2.3 |
| Reading the feed | 1.2 | 1.1 | 1.1 |
| Flush, RocksDB, compaction | 3.4 | 2.8 | 2.8 |
| Sockets, timers, other | 1.5 | 1.0 | 1.2 |
| Sum of the samples | 19.6 | 12.9 | 10.9 |
| The JVM's counter | | 14.5 | 11.4 |

Step 1 was not profiled alone. `WriteAllocationTest` bounds the part of the shards' threads in the simulator, without the KV port and the feed's readers. There it is 4.2 to 4.9 KB, and 5.7 to 6.0 without step 3.

## CPU

The host ran at several times its cores, so no time was measured for these steps alone. These are shares of one saturated run after step 2, without the compilers. Its importers fell behind, to 0.7 imports per write, so it does not compare with the 0.3.0 column. It shows only where to look next.

| Stage | 0.3.0, % | Step 2, % |
|---|--:|--:|
| KV decoding | 17.2, with the next three rows | 1.1 |
| Admission, with the loading of index slots | | 6.4 |
| Decision | | 6.5 |
| Responses, with their socket writes | | 4.4 |
| zstd, the same work as in the prototype | 7.3 | 8.7 |
| Propose, and reading the entry's records | 14.9, with the next row | 3.9 |
| Storing records: the segment and the index | | 10.1 |
| Everything else | 60.6 | 58.9 |

## With the other changes

5797a56c adds [batching](load-batching.md), [the stream's views](stream-data-path.md), [the feed's blocks](change-feed-blocks.md) and
[the index files](index-files.md). With 1.7 to 1.8 imports per write it took 70 / 85 / 66 µs beside 176 / 120 / 98 for 0.3.0: 0.59 of the CPU time at the
median, against a target of a third, and 4.6 KB allocated, against 2. [Performance](../docs/performance.md#uniform-profile) has the current comparison. The three steps here with batching alone, at 2447f1ae, took
135 / 118 / 105 µs beside 190 / 137 / 116 for 0.3.0 on another machine, and allocated 14 KB.

The nodes used only 6.2 to 7.7 of their 12 CPUs at saturation, so with 2,048 writes in flight per site the CPU no longer limits the rate. We suspect the one
disk, which took 470 to 790 MB/s; that was not isolated.

## The client port

Shares of the nodes' CPU samples on the uniform profile, one run each. The second machine was busy, which makes batches larger, so part of the
gain at 40,000 writes/s is not the code's.

| Stage | Before, saturated | After | Before, 40,000/s | After |
|---|--:|--:|--:|--:|
| Encoding and sending responses | 3.9 | 2.5 | 9.8 | 6.1 |
| Callbacks, with lookups and errors | 1.5 | 1.2 | 1.4 | 1.1 |

- **Packets.** A pipelining client got about one packet per poll of its event loop. While the shard paces its rounds, a connection that was just
  flushed now waits for the loop's next flush. A client with one request at a time is never that fast.
- **Allocation.** Callbacks took 200 bytes per write, and are now reused. The lookup of `_vv.version` after a failed import built a JSON factory of
  several kilobytes, 160 bytes per write. A feed reader that lags resized its chunk for each page, 220 bytes.
  With these, the server module allocated 470 bytes per write at 40,000 writes/s instead of 1,110, 140 of them for keys.
- **Wrong guess.** The profile's 100 to 160 bytes per write in `/metrics` looked like a sampling error. On a virtual thread, `BufferedWriter` starts
  small and grows by exactly each write, so one scrape allocated 8 MB.

## Step 4

`benchmarks/profile.sh max` with async-profiler, one run per column, on a 32-core Xeon. Stages are assigned by stack frames.

- **Before** is 09f19554 on an idle machine: 210,000 writes/s and 1.91 imports per write.
- **After** is 0b143914 with the entry's prefetch, at a load average of 70: 164,000 writes/s and 1.99 imports. It includes
  [the log as the store](log-or-flush.md), [aligned rounds](aligned-rounds.md), the ports' changes, collections and expiry.
- **Scaled** divides that by 1.39, the slowdown of zstd, whose work is unchanged. **It is an estimate, not a timing.**
- **Bytes** is a second run of the same build, at 92,000 writes/s and 1.85 imports. The JVM's counter gave 1,943 in both runs, and 5,427 before.
- **Prototype** has the `primitives` and switches of its README, which are without imports. With imports its total is 16 to 18.

| Stage | Before, µs | After, µs | Scaled, µs | Prototype, µs | Bytes |
|---|--:|--:|--:|--:|--:|
| zstd compression | 5.0 | 6.9 | 5.0 | 4.3 | 0 |
| Index updates, 12 per write | 6.2 | 5.2 | 3.8 | 0.7 for 6 | 0 |
| Rest of apply: parsing, hashes, the feed's blocks | 3.5 | 3.3 | 2.4 | | 45 |
| Backlog, on three replicas | 1.0 | 1.1 | 0.8 | None | 335 |
| Deciding puts and imports, with their lookups | 4.5 | 5.1 | 3.7 | | 53 |
| Gets | 2.8 | 3.2 | 2.3 | 0.4 to decompress | 54 |
| Admission of other requests, and locks | 1.3 | 1.8 | 1.3 | None | 160 |
| Stream | 2.4 | 2.9 | 2.1 | | 135 |
| KV decoding | 1.3 | 2.2 | 1.6 | | 296 |
| Responses, with their socket writes | 2.8 | 2.6 | 1.9 | 1.6 for all sockets | 63 |
| Raft and peers, with their socket writes | 3.7 | 3.9 | 2.8 | | 219 |
| Event loop and socket reads | 2.1 | 2.9 | 2.1 | | 36 |
| WAL | 2.4 | 3.2 | 2.3 | 0.8 for syncs and CRC | 30 |
| Flush and RocksDB | 4.5 | 3.4 | 2.5 | | 162 |
| Cleaning | 2.3 | 3.0 | 2.2 | 2 | 168 |
| Feed | 1.0 | 1.3 | 1.0 | None | 101 |
| Other | 0.6 | 1.2 | 0.9 | | 87 |
| **Without the compilers** | **47.3** | **53.3** | **38.4** | | **1,943** |
| JIT compilers | 3.7 | 6.8 | | | |

Each change by itself. The gains are per write, and estimated from the stacks that the change removed from the profiles.

| Change | Gain |
|---|---|
| The rules read and build a `MetadataView` | About 600 bytes |
| A small write's callback keeps its result until the commit | About 200 bytes |
| A small get is decompressed into a reused buffer and framed from a pooled one | About 400 bytes |
| WAL batches take their arrays from size classes | 520 bytes. An array that stayed with its batch grew to the largest burst, so a slow sync exhausted the spare ones |
| A batch reads the clocks once | 0.8 µs |
| Index changes take one monitor per run, and update live bytes at its end | 520 to 420 ns per change in a single-threaded loop, with the next row |
| Varints without a loop | Not measured apart |
| An entry's cache lines are loaded before it is applied | Parsing 1.4 to 0.9 µs, scaled |
| A flush deletes only the backlog's stored chunks, not a key per mutation | Up to 32 times fewer deletes. It came after the runs above |

`WriteAllocationTest` measures 500 to 1,000 bytes once the code is compiled, and its bound is now 1,000.

What gained too little:

| Attempt | Result |
|---|---|
| Huge pages for `malloc`, with `glibc.malloc.hugetlb=1` and a `top_pad` of 64 MiB | 10 to 15% of an index change, or about 0.6 µs per write, for 160 MB more resident memory. Without `top_pad` the threads' arenas get none, which may explain [the earlier result](hot-path.md). An allocator for the slices alone was not built |
| Index prefetch through raw addresses; a queue of 128 changes instead of 32 | Within the noise of 10% |
| `dontinline` for 30 methods at the borders of the stages | The optimizing compiler inlines 1.55 instead of 1.81 MB of bytecode. Its work, about 55 s per node, has a long tail of methods, and at saturation it outlasts the warm-up |
| `InlineSmallCode=1000` and `MaxInlineLevel=9` | 1.26 MB, but a quarter more allocation |

We expected the index to wait for memory alone. Two monitors, four atomic additions and the read of the slot before the key's
took more time than its prefetched loads.

Two comparisons with 0.3.0 followed, each of three alternating runs on an idle machine. At saturation, 2eb7f80e took 109 / 78 / 68 µs beside 143 / 162 / 158, or 0.49,
and used only 7.5 to 11 of its 12 CPUs. Two of those runs of 0.3.0 had deferred writes whose deadline could not be confirmed. On another host, d730d4f7 took
[0.59](performance-0.2-to-0.4.md#uniform-profile), and used all 12. The target of a third is missed in both, and the scaled estimate above was too low. At 40,000 writes/s they took 0.58 and 0.56.

## Step 5

Shares of the CPU samples in percent, one run per column on a 32-core Xeon whose load average was 20 to 100. The unreleased build is eb27b587; the upserts had this step's
first three changes. The prototype's column is its µs divided by the uniform profile's 58.7, so the two compare directly.

| Stage | Uniform, saturated | Prototype | Uniform, 40,000/s | Upserts | Default | Default, 0.3.0 |
|---|--:|--:|--:|--:|--:|--:|
| [JIT compilers](compile-thresholds.md) | 12.4 | | 12.7 | 12.1 | 9.1 | 13.0 |
| zstd compression | 10.5 | 7.3 | 7.9 | 17.6 | 9.8 | 8.5 |
| Admission, lookups, decisions, locks | 10.0 | | 8.4 | 6.0 | 8.7 | 8.2 |
| WAL thread | 7.8 | 1.4 | 8.0 | 6.4 | 4.8 | 4.4 |
| Sockets and wake-ups | 7.2 | 2.7 | 16.1 | 9.6 | 6.9 | 7.0 |
| Index updates | 7.1 | 2.4 | 5.1 | 7.0 | 5.1 | 6.9 |
| Raft and proposals | 6.8 | | 7.3 | 8.1 | 16.6 | 18.3 |
| Flush | 6.8 | | 2.3 | 5.6 | 4.1 | 3.5 |
| Rest of apply, with the backlog | 7.4 | | 5.3 | 7.4 | 9.1 | 6.2 |
| Gets | 5.0 | 0.7 | 3.9 | 0.8 | 3.9 | 2.6 |
| Stream | 4.2 | | 3.8 | 6.3 | 8.0 | 6.5 |
| KV frames | 4.2 | | 3.9 | 3.3 | 2.9 | 2.1 |
| Cleaning | 3.4 | 3.4 | 4.6 | 3.4 | 3.1 | 1.3 |
| Feed | 2.3 | None | 2.3 | 0.1 | 3.1 | 4.6 |
| Other | 5.0 | | 8.4 | 6.2 | 4.6 | 6.9 |
| **All, µs** | **58.7** | **16 to 18** | **132.8** | **33.9** | **64.6** | **86.0** |

The totals are from runs at different loads of the machine, and do not compare with each other.

The machine was too busy for alternating runs. Instead one site ran the change and the other its parent, under one load, so both had the same noise. The sites differ by
about 2% without a change. The first three rows together saved 2 to 3% on the default profile at 50,000 writes/s, which is hardly outside that.

| Change | Gain |
|---|---|
| zstd's hash tables have 4,096 entries | 6% of compression in batches of 32, and 18% in batches of 4 after the cache was emptied. Real JSON grows by up to 1%. In the cluster, 6.9 to 6.1 points |
| A shard's partitions share the state of an index update, and the objects on the way to a slot are loaded first | 4.3 to 3.5 points |
| They share the views of an entry too; a log knows where its last term starts | None that the run could show |
| The cleaner reads only the uncached parts of its sources. It had read each log file again, because the unused end is never cached | The 0.7 to 1.5 points of those reads; not measured afterwards |
| A get's header no longer makes every request allocate one | 190 bytes per write in the profile before; not measured afterwards |

| Attempt | Result |
|---|---|
| Less inlining, and later compilation | [Each slows either an old or a young node](compile-thresholds.md) |
| Logged records count a quarter toward a flush, unless the last is 2.5 s old | Would save an estimated 3% at saturation only. Three cases of `FullDiskTest` failed, because the same count paces a nearly full node. Dropped |
| Both followers get the write of a client that has the shard to itself | 815 against 832 µs for its consecutive writes, and 776 with 0.3.0. Dropped. Writing through the page cache explains 9 µs of the rest |

### The default profile

It gained nothing from steps 1 to 4, for three reasons.

- With 1,024 partitions, a partition gets a write every 10 ms even at saturation, so most entries hold one. Work by the batch saves nothing then, and each entry visits a few
  dozen objects of its partition that have left the cache. Raft and the stream take a quarter of the time, against a ninth with 64 partitions, and their code has hardly changed.
- The importer coalesces the changes of hot keys, to 0.5 imports per write, and the imports had gained most.
- 0.3.0 kept hot documents in a write-back cache, so it stored and cleaned few of them. The log stores every version.

With 0.3.0 at one site and this step at the other, at 58,000 writes/s, the sites took 125 and 117 µs, or 112 and 101 without the compilers. One run.
A node of a 2 x 48 cluster has 64 replicas, as in the uniform profile. Only small clusters have this cost, and only [one log for several partitions](hot-path.md#where-the-time-goes-below-saturation)
would remove it.

### At the customer's rate on separate machines

On 2 x 3 machines with 25 million cold documents per node, TLS and Zipf keys at 37,500 writes/s, the shards of 7afbe678 allocated 7.7 KB per write on average. Two nodes' samples
show 3.2 to 3.4 KB before the first fault, 3.5 to 5 later, and 21 to 39 while a peer was catching up, which more than doubles the mean. The same load on one machine with
cached documents allocated 1.9 KB in the shards, of which no call site has over 7%. TLS is 140 bytes of that. The other 1.4 KB, presumably of cold reads, was not profiled.

A shard ran seven turns per round there, because every socket read and every sync ends with one. A node synced twice per period. Presumably the other nodes' rounds cross that
network later than the 1.6 ms for which a sync may wait; their arrivals were not recorded.

## Release 0.4.0 beside the prototype

µs per client write over all six nodes. The totals and the compilers' rows are medians of three runs on an idle machine: 9f14e871 for the uniform profile, and 597cebc6 for upserts. **The stages are estimates.** They divide
the rest by the shares of one profile each, taken on a machine with a load average of 60 to 100. That machine batches more, so it understates sockets and the log at 40,000 writes/s. The upserts' shares
are from another generator.

| Stage | Prototype, with imports | Uniform, saturated | Uniform, 40,000/s | Upserts, saturated |
|---|--:|--:|--:|--:|
| zstd compression | 4.3 | 4.8 | 10.5 | 5.6 |
| Cleaning | 2.0 | 3.5 | 7.7 | 0.6 |
| Sockets and wake-ups | 1.6 | 5.1 | 17.0 | 4.0 |
| Index updates | 1.4 | 3.7 | 8.6 | 2.5 |
| The log's threads | 0.8 | 4.3 | 12.9 | 3.7 |
| Gets | 0.4 | 3.7 | 6.8 | 0 |
| **The stages above** | **10.5** | **25.1** | **63.5** | **16.4** |
| Admission, lookups, decisions, locks | | 7.2 | 14.3 | 2.0 |
| Raft and proposals | | 5.3 | 12.4 | 3.0 |
| Stream | | 3.9 | 7.4 | 1.9 |
| Rest of apply, with the backlog | | 3.5 | 7.7 | 2.6 |
| KV frames | | 3.2 | 4.8 | 0.8 |
| Flush | None | 2.5 | 6.1 | 1.6 |
| Feed | None | 2.2 | 3.6 | 0 |
| Other | | 5.7 | 13.7 | 2.2 |
| **The other stages** | **5.5 to 7.5** | **33.5** | **70.0** | **14.1** |
| JIT compilers | | 14.9 | 17.4 | 2.9 |
| **All** | **16 to 18** | **73.5** | **151.2** | **33.2** |
| 0.3.0 in the same comparison | | 129.8 | 239.9 | 52.3 |

Beside those upserts, the prototype took 12.6 µs.

## What stands between the product and twice the limit

Twice the limit is 32 to 36 µs with imports, and 25 for upserts. The product takes 4.3 and 2.6 times the limit. **No stage holds the difference.** If the compilers had finished and the first six stages cost what they do in the prototype,
44 µs would remain. Three things stand in the way.

1. **State per partition.** The prototype has one log and one table per shard. The product has a Raft group, an index, a feed, a backlog, a lock table and a stream for each partition, and a write visits them on six replicas. The time is
   cache misses spread over all of them: no method of ours has 5%. Raft takes 7% with 64 partitions and 15% with 1,024. [One log for several partitions](hot-path.md#where-the-time-goes-below-saturation) would save about 15%.
2. **Small batches.** At 40,000 writes/s, stages whose work per write is fixed, such as zstd and the index, cost over twice as much as at saturation. We attribute that to caches that are cold after each wake-up; the machines have no counters
   to prove it. The prototype has the same curve: 16 to 18 µs at saturation, 30 at 200,000 writes/s and 60 at 80,000. Only longer rounds make larger batches, and write p99 is already 9 to 9.5 of the allowed 10 ms.
3. **Warm-up.** A fifth of the saturated figure is compilation in a node's first minutes. Late in a 12-minute run of the production profile it was 2.2 µs.

| Missed target | Result | Structurally different attempts, and their gains |
|---|---|---|
| A third of 0.3.0's CPU time at saturation | 0.57 | Bytes and views instead of objects, with the log as the store: nearly all of the gain (steps 1 to 4). Placement and prefetching of the remaining objects: 2 to 3% (step 5). [Less inlining and later compilation](compile-thresholds.md): each slows an old or a young node |
| Half for upserts | 0.63 | The same. zstd alone is a fifth of the target |
| Half at 40,000 writes/s | 0.63 | [Rounds by load, and a spare follower](load-batching.md): 0.75. [Aligned rounds](aligned-rounds.md), with the new data path: 0.56 to 0.63. Holding requests until the round: 5 µs for 0.5 ms. [Fewer turns per poll](aligned-rounds.md#clients-that-wait): nothing. [One sync per period](aligned-rounds.md#spaced-syncs): 5% for 1.7 ms |
| The default profile no dearer than in 0.3.0 | 1.04 | Shared update state and prefetching: 2 to 3%. Rarer flushes: 3%, but they break the admission of a full node. Most of its [entries hold one write](#the-default-profile) |
| Write p50 at 40,000 writes/s as in 0.3.0 | 5.2 against 2.7 ms | It is the price of pacing. [Without it](aligned-rounds.md#variants), p50 is 2.5 ms and the CPU time 1.55 times as high. Rounds of 2.1 and 3.1 ms still gave 3.8 to 5.1 ms |

## Decisions

**A small write is no `Request`.** Letting `Update.Put` borrow a range of the batch would have kept one path. But six places keep a request: the admission queue, the load queue, the large-write queue, two guards and a lock's queue. One missed copy would store another client's bytes. `SmallWrite` is a separate type, so nothing can queue it. It executes only if it succeeds at once, through the same methods for the condition, the timestamp and the CAS, and otherwise becomes a request. `SmallWriteTest` requires identical log entries from both forms.

**The body is copied once before compression.** With two shards, half of a connection's requests belong to the other thread and must leave the socket's buffer anyway, and only that thread knows the partition's dictionary.

**One batch per event loop and shard, not per connection.** A fixed buffer for each connection's read would hold 128 MB for 8,192 connections with one request each. A new batch starts empty and grows, so a stalled shard holds only the bytes that were sent to it.

**Each connection reuses its callbacks.** A reused one is old, so each store of a reference takes G1's write barrier. It therefore copies the response's
numbers, and belongs to one connection, which it need not store again.

**The rules take an interface, `Metadata`.** The record and the reusable view both implement it, so each rule is written once, and rare paths keep immutable objects.

**A failed condition still reads the record.** The index could refuse a stale CAS alone, but [only a read compares the key](index-version-state.md#hash-collisions).

**Entry arrays have a length, not padding.** Padding entries to size classes would have changed no signature, but it adds bytes to every WAL and link, and the disk limits the prototype.

**The allocation test counts only the shards' steps.** Its first form measured the whole simulator: 21 KB to 6 MB per write, nearly all in the in-memory disks.

## What remains

- Only compression and cleaning are near the prototype.
- Every flush stores the backlog that is in flight, about 150 ms of writes on three replicas. That causes most of the backlog's bytes, and RocksDB takes two thirds of the
  flush's time. Logged records count in full toward a flush, although they occupy no memory; rarer flushes would divide this cost, but need a count of their own.
- A request allocates its `Key` and, with a CAS, its `Condition`: about 220 bytes per write. The lock table and the overlay take a `Key`.
- An index change takes about 320 ns against the prototype's 120. Its slot is found through two objects, lies on small pages, and is journaled.
- Deletes and writes that wait or fail are objects. Once one request waits for admission, the small writes behind it become objects too.
- A get makes a `mincore` call before its read-index, and looks its key up three times.
