# The document engine

## Problem

Each client write is stored six times. At 10-20 µs per RocksDB put, storage alone exceeds the goal of 50 µs per write. The aim was about 2 µs per put, with 94 million documents in 16 GiB.

## The two engines

Both share one core: a shard thread only changes memory, and a flush thread commits the frozen changes in one RocksDB batch. So RocksDB's write stalls never reach a shard, and the simulator runs the same core over a map.

- **RocksDB:** no RocksDB log, atomic flush, Bloom filters, no compression, metadata in a leveled and bodies in a tiered column family. Overwrites between two flushes are merged in memory.
- **Log-structured:** documents are appended to segment files. An off-heap index holds hashes instead of keys, so a follower's put reads nothing. Index changes and rolling checkpoints go into the RocksDB batch. That leaves one commit point, no replay of segments, and no ordering problem between garbage collection and writes.

Each pair of columns ran on one 4-core, 16 GiB machine: the small size alternately, three times each, and the large size once for RocksDB and twice for the log. CPU includes the generator.

| | Log, 5 million | RocksDB, 5 million | Log, 94 million | RocksDB, 94 million |
|---|--:|--:|--:|--:|
| Uniform put, µs of CPU | 4.5, 4.6, 4.3 | 18.6, 18.7, 18.8 | 2.1, 1.5 | 11.5 |
| Zipf put | 5.1, 4.7, 4.6 | 9.9, 9.5, 9.6 | 2.3, 1.3 | 9.1 |
| Read metadata and put | 8.0, 8.1, 8.5 | 42, 31, 38 | 40, 25 | 96 |
| The same at a fixed rate, p99 in ms | 0.6, 1.2, 0.6 | 1.7, 71, 40 | 5.2, 1.2 | 384 |
| Get at a fixed rate, p99 in ms | 1.4, 1.1, 1.9 | 18, 491, 92 | 273, 1.3 | reached half the rate |
| Write amplification, uniform | 1.8 | 4.8-5.0 | 2.7 | 5.7 |
| Space amplification at rest | 2.1-2.3 | 1.3-1.8 | 1.7 | 1.6 |
| Opening, s | 3.2-3.6 | 0.05 | 10.5, 11.6 | 0.3 |
| Memory outside the heap before reopening, GiB | 0.6 | 2.2-2.4 | 4.0 | 4.7 |

The log-structured engine ships. It loses on restart time and disk space, and its memory grows with the document count, whereas RocksDB's is mostly a cache of chosen size. A restarting node's partitions are served by the other replicas, so ten seconds are acceptable.

Limits of the comparison: the large runs used 60-byte bodies and too few overwrites to start garbage collection, because the disk held 24 GB. The RocksDB engine has no prefetch, so its cold latencies could be improved; its CPU cost could not. Reopening happened in the same process, with a partly warm page cache.

## The 2 µs aim was missed with garbage collection running

A profile of the small size gives, per put: 1.6 µs on the shard thread, 0.9 for garbage collection and 0.5 for flushes. Cache misses dominate, not copying or checksums. The design assumed 0.1 µs per index lookup; these virtual machines took 0.6-0.9.

| Change | Own gain |
|---|---|
| Apply index changes 32 at a time, touching their cache lines first | Shard thread 2.2 to 1.6 µs by profile. Whole process, two alternating runs: load 4.1 and 3.8 to 2.4 and 2.7; Zipf 3.8 and 3.3 to 2.5 and 2.9; uniform within noise |
| The same batching in garbage collection | Liveness checks 0.40 to 0.23 µs, but only 0.70 to 0.63 overall, because live records are then read twice |
| Transparent huge pages for heap and index | None: 4.26 against 4.33 µs. Not used |

At 900,000 puts/s the single collector falls behind, and space amplification reaches 3.7 until the load ends.

## Rejected without building

- Keys or metadata in the index: with import attributes about 100 bytes per document, or 9 GB.
- Writing through the mapping: page faults and writeback would block the shard, and a full disk would arrive as a signal.
- Prefetching by touching the mapping: a thread in a page fault delays every JVM safepoint. Prefetch threads call `pread`, and shards consult a periodically refreshed `mincore` vector.

## Mistakes

- RocksDB's loader deletes its extracted library only on a clean exit, and nodes are killed: 3.8 GB accumulated in the temporary directory. The file is now deleted right after loading.
- RocksDB's log was first opened in a strict mode, which can call a torn tail corruption, on all replicas at once. The default mode hides real damage instead. A marker file with the last durable sequence number now decides.
- A drained backlog of 3.2 GiB stayed on disk, because RocksDB compacts only in response to new data. A compaction after range deletions brings it to 1 MiB.

## Evidence

One contract suite passed on all three engines, and still runs on the two in the product. `CrashWorkload`, which flushes and collects garbage continuously, recovered correctly from 44 power losses on a virtual machine that drops unsynced writes, 12 of them with the marker file.

The tests fail when the code is broken on purpose: a WAL commit without its sync, a journal replay that skips one chunk, and segment deletion that waits for neither flushes nor snapshots.

## Measurements

One virtual machine with 4 AMD EPYC cores, 16 GiB and ext4; two shards. The figures predate release 0.1.0, and so the write-back cache and the paced flush. [The benchmarks](../experiments/storage-engines/README.md) give the commands. CPU covers the whole process: background work, and a generator that takes 0.6 to 0.9 µs per put. Ranges span all runs.

| Engine | 5 million documents, 270-byte bodies, 1,024 partitions, cached; 3 runs | 94 million, 60-byte bodies, 64 partitions, 5 GiB heap; 2 runs |
|---|--:|--:|
| Uniform puts/s | 820,000-920,000 | 1.3-1.7 million |
| CPU per put | 4.3-4.6 µs | 1.5-2.1 µs |
| Garbage collection | running | not reached |
| Bytes written per document byte | 1.8 | 2.7 |
| Disk per document byte, at rest | 2.1-2.3 | 1.7 |
| The same under unthrottled puts | 3.3-3.7 | 1.6-1.7 |
| Rate of the next two rows, uniform keys | 50,000/s | 16,000/s |
| Read metadata and put, p99 | 0.6-1.2 ms | 1.2 and 5.2 ms |
| Get, p99 | 1.1-1.9 ms | 1.3 and 273 ms |
| Unthrottled gets/s | 360,000-470,000 | 53,000-65,000 |
| Memory outside the heap | 0.6 GiB | 4.0 GiB |
| Opening the engine | 3.2-3.6 s | 10.5-11.6 s |
| Snapshot export of one partition, from unsorted segments | 24-37 MB/s | 7-9 MB/s |

The large run uses short bodies to fit a 24 GB disk; about half of its documents fit the page cache. The cause of its 273 ms result is unknown.

| WAL, 350-byte entries; 3 runs | p50 | p99 | CPU per commit |
|---|--:|--:|--:|
| 1 entry per commit | 0.24-0.27 ms | 0.4-0.8 ms | 134-155 µs |
| 400 entries | 0.38-0.47 ms | 0.9-1.3 ms | 309-390 µs |
| 400 entries, starting from an empty log | 0.37-0.48 ms | 1.5-2.2 ms | 449-586 µs |

Recovering a 512 MiB WAL takes 1.1-1.3 s. [Operation costs](operation-costs.md#bulk-operations) covers rebuilds and exports from sorted segments.
