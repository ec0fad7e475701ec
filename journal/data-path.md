# The data path, stage by stage

## Problem

Release 0.3.0 allocated about 20 KB and used 139 to 197 µs per write, over six copies and with two imports. The prototype in `experiments/write-path-limit/` does the same steady-state work in 16 to 18 µs. The profile was flat, because every stage decoded the document into objects and encoded it again. The targets are 2 KB per write and a third of the CPU.

## Steps

1. [One record encoding](record-format.md), which the leader writes into the entry, and one apply path.
2. Batches of requests, with small puts and imports as bytes from the socket to the entry.
3. Pooled arrays for log entries.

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
[the index files](index-files.md). [Performance](../docs/performance.md#uniform-profile) has its comparison with 0.3.0: 0.59 of the CPU time at the
median, against a target of a third, and 4.6 KB allocated, against 2. The three steps here with batching alone, at 2447f1ae, took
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
- **Wrong guess.** The profile's 100 to 160 bytes per write in `/metrics` looked like a sampling error. On a virtual thread, `BufferedWriter` starts
  small and grows by exactly each write, so one scrape allocated 8 MB.

## Decisions

**A small write is no `Request`.** Letting `Update.Put` borrow a range of the batch would have kept one path. But six places keep a request: the admission queue, the load queue, the large-write queue, two guards and a lock's queue. One missed copy would store another client's bytes. `SmallWrite` is a separate type, so nothing can queue it. It executes only if it succeeds at once, through the same methods for the condition, the timestamp and the CAS, and otherwise becomes a request. `SmallWriteTest` requires identical log entries from both forms.

**The body is copied once before compression.** With two shards, half of a connection's requests belong to the other thread and must leave the socket's buffer anyway, and only that thread knows the partition's dictionary.

**One batch per event loop and shard, not per connection.** A fixed buffer for each connection's read would hold 128 MB for 8,192 connections with one request each. A new batch starts empty and grows, so a stalled shard holds only the bytes that were sent to it.

**Each connection reuses its callbacks.** A reused one is old, so each store of a reference takes G1's write barrier. It therefore copies the response's
numbers, and belongs to one connection, which it need not store again.

**Entry arrays have a length, not padding.** Padding entries to size classes would have changed no signature, but it adds bytes to every WAL and link, and the disk limits the prototype.

**The allocation test counts only the shards' steps.** Its first form measured the whole simulator: 21 KB to 6 MB per write, nearly all in the in-memory disks.

## What remains

- A put or an import allocates its `Key`, its callback, the current and the new `DocumentMetadata`, and its response: about 1.2 KB per write. The rules would have to read a mutable view of the metadata.
- An import looks its key up three times, in a warm slot: for the version, the attribute's name and the content's size.
- Gets, deletes and writes that wait or fail share the batch and its index loads, but are objects. A delete reads the record, because a tombstone cannot inherit its attributes.
- Storing records is the largest difference from the prototype among these stages. Half of it is the index's cache misses.
