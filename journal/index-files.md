# The index in its own files

## Problem

Release 0.3.0 kept the index's journal and checkpoints in RocksDB, without the [version state](index-version-state.md). Each change of 28
bytes wrote 230 to 340 through RocksDB's log, its mirror, flushes, compactions and parity, and a write makes 12 to 18 such changes over
six copies. A start took 22 s for 94 million documents, and writes then read from the disk for an hour.

## Decision

[The format](../core/storage/README.md#index-files) has the details.

| Choice | Reason | Alternative, not built |
|---|---|---|
| One immutable file per flush | Its parity is computed once, a crash tears nothing in use, and a flush syncs two files whatever the number of partitions | A file per partition takes 512 syncs per flush with the default partitions. Appending needs parity that is updated in place |
| A row per block in RocksDB | The flush's commit stays the only atomic step. Damage is attributed to partitions, and the existing repair restores lost rows from memory | A manifest of its own |
| A change holds only the fields that differ | 13 to 25 bytes. Whole entries of 48 would write 72 per change with their checkpoints, not 45 | Replaying segments instead of a journal would read ten times as much at a start, and they hold no removals |
| The shard checkpoints the same fraction of every partition | An idle partition would otherwise keep every file alive that it has a block in | Copying live blocks between files |
| One checkpoint entry per two changes | Files of about twice the index. One per four would save 12 bytes per change, and a start would read half as much again | |
| A damaged file is replaced from memory | Nothing is written in place. The parity serves only a start that comes first | |
| The old rows are the base of slices without a checkpoint | The conversion is an ordinary cycle of checkpoints, so it needs neither a step at the start nor recovery code of its own | Converting at the start delays it, and fails on a full disk |

## Results

`IndexBenchmark` in `experiments/storage-engines`: one engine, 64 partitions, two shards, records of 54 bytes, uniform overwrites, on an idle 32-core
AMD EPYC with ext4. Compaction started at 1.5 times the live size in both versions. A round is one put per document.

| | 0.3.0 | Index files |
|---|--:|--:|
| Index bytes per change, 9.4 million documents, rounds 1 to 4 | 228, 250, 238, 250 | 40.5, 39.8, 39.8, 38.5 |
| 94 million, round 1 | 344 | 40.1 |
| All bytes per put in round 1, 9.4 and 94 million | 281, 403 | 94, 99 |
| The index on disk, 94 million, GiB | 26 | 7.2 |
| Opening the engine after a kill, on 4 cores, s; three alternating runs | 23.5, 21.9, 21.6 | 9.1, 9.1, 8.1 |
| Its CPU time, s | 87, 85, 83 | 32, 32, 28 |
| Anonymous memory then, bytes per document, with the heap | 72.2, 69.1, 69.4 | 71.5, 71.6, 71.7 |
| Documents with version state then | 0% | 100% |

The runs with 94 million documents were killed in their second round, before compaction had reached a steady state. The starts of 0.3.0 read
from the page cache, and the others read 7.0 GiB from the disk. They exclude the replay of the WAL. The index's memory layout is unchanged.

These documents have no attributes, so their checkpoint entries take 37 bytes. Those of imported documents take 49, which gives a computed 45 bytes
per change.

## What failed

- **A deoptimization on every write.** The first version took 10 µs per put once overwrites followed a load of new keys. C2 had compiled the
  branch for an existing key as an uncommon trap with `action=none`, which never recompiles. It does that once the recompilations of all inlined
  methods sum to half of `PerMethodRecompilationCutoff`, and every inlined `MemorySegment` access adds to the sum. Three million overwrites took
  three million traps and 75 s in each of two runs. With the cutoff disabled they took none and 22 s, as did 0.3.0. Nodes now run without it.
- **Replay in file order,** with batches of 32 prefetched slots, spent a quarter of the start in cache and TLB misses. Changes are now grouped by
  slice first. That gained 16 to 18% of the start's CPU time, in two noisy pairs of runs with 9.4 million documents.
- **A file with an unreadable inode** could not be deleted after its replacement, which stopped the engine. A test of that fault found it.
