# Local writes during an outage and its catch-up

This entry was written after the changes, from their code and commit messages and from new measurements. The
measurements that led to them, and any options that were discarded, were not kept.

[A later entry](stream-admission.md) replaces the window that is described here.

## Problem

P5 says that no local write waits because of the link. An outage can delay local writes in two indirect ways: the source
stores a growing backlog, and after the link heals the target applies that backlog on the threads, log and connections
that serve its own clients. The `replay` scenario could not show either cost, because it also kills nodes. `df24a37`
added `catch-up`, which runs one load with the link up, with the link cut, and during the replay.

## Spilling the backlog

Each buffered mutation was a separate object until the next flush, and then a separate RocksDB key. That lengthened young
collections and flushes. Since `6a1047e`, `MutationChunk` encodes up to 32 mutations or 32 KiB into one array, which is
also one RocksDB value. A large body gets a chunk of its own, which only the flush thread copies.

The cost is that reading or replacing one mutation decodes its whole chunk. The same design had been
[rejected earlier](bulk-operations.md) by its share of CPU time, which does not show pauses.

## Pacing the target

| Design | Weakness |
|---|---|
| At most 512 KiB of uncommitted large batches ([earlier](stream-protocol.md#local-writes-during-a-catch-up)), plus two inbound mutations per local write | The fixed window still queued a catch-up ahead of local writes. The credit followed this site's write rate, but the backlog grows at the other site's |
| `5863788`: the source reports its write rate, and `InboundPacer` guarantees 1.25 times that. Beyond it, `CatchUpWindow` sizes the uncommitted bytes, from 16 KiB to 1 MiB, by their commit latency | It also slowed a catch-up when there was no local write to protect |
| `5f64dfa`: a shard without a local write for 2 s gets at least 512 KiB | The first write after such a pause can queue behind that much |

Commit latency is the signal because a catch-up's batches share every resource with local writes, so it rises whichever
of them is the bottleneck. A commit is late at 10 ms above twice the fastest recent one. The window shrinks by a quarter
of a late batch and grows by a sixteenth of any other, so it settles where a fifth of the commits are late.

## Two related limits

- `9e2c12c` refuses local requests beyond 4,096 active ones per shard. The limit on pending bytes alone admitted seconds
  of work, which delayed replication under overload too.
- `d160ead` shrinks send windows that an earlier catch-up had grown. They filled with whole bodies when the link was
  cut, so [elision](backlog-elision.md) started late. The drain estimate now also counts the time already spent, samples
  without acknowledgements, and links that look stalled.

## Result

`catch-up --scale 0.3 --duration 15s`: 3 million buffered mutations, and 5,000 local writes/s per site. Three
alternating runs, with the nodes on 12 cores of an otherwise idle machine. Both sides used the newer commit's `bench`,
because the older one's [growing heap](scaling.md) would count as latency. All six runs passed the history check
without a failed request during the replay. The host withheld 13 CPU-seconds in the first run of `df24a37`.

| | `df24a37` | `b0db06f` |
|---|--:|--:|
| Write p99 with the link up, ms | 7; 5; 4 | 5; 5; 5 |
| Write p99 with the link cut, ms | 7; 5; 6 | 5; 5; 5 |
| Write p99 while buffering at saturation, ms | 145; 98; 99 | 100; 114; 123 |
| Longest write while buffering, ms | 358; 228; 219 | 950; 401; 360 |
| Longest collector pause at the source, ms | 89; 103; 70 | 49; 42; 40 |
| Sum of the collector pauses of the source's worst node, ms | 547; 565; 504 | 352; 332; 319 |
| Write p50 during the replay, ms | 24; 21; 21 | 11; 7.7; 7.4 |
| Write p99 during the replay, ms | 171; 680; 177 | 54; 44; 41 |
| Longest write during the replay, ms | 311; 946; 272 | 168; 116; 217 |
| Replay, s | 12.4; 11.1; 10.7 | 12.5; 9.7; 8.9 |

The p99 during the replay fell to about a quarter, and the replay is no slower. The source's pauses are shorter, but that
did not reach the clients: an outage at this rate cost nothing before either, and the longest write at saturation got worse.

**No change was measured by itself.** The second commit has all five, and also the [work on tails](hot-path.md), which
spreads flushes and lowers their threads' priority. That the chunks shortened the pauses and the pacer the replay's tail
is an inference. The slower flushes are a suspect for the longest write at saturation; that was not tested.

## What remains

The gain did not carry over to the one [full-size run](scenario-runs.md#catch-up), whose p99 was ten times as
high. During that run the virtual CPUs waited 164 s in total for the host's, against less than 3 s in the `b0db06f` runs
above, so it does not show whether the size or the host was the cause. `df24a37` was not run at full size. The two
replays with writes stopped differ in the same way: the CPUs waited 180 s in the slower run and 15 s in the faster.

Even the small runs miss the service level's 10 ms. The window aims at 10 ms of added delay for four commits in five, so
it cannot meet that as a p99. A lower target was not tried.

## The full-size catch-up

On a host that withheld no CPU time, the full-size p99 was 110 to 167 ms, not 457. A log of slow turns, `perf`, the bytes
written per thread and a separate process's sync times showed what a small catch-up lacks.

| Cause | Evidence | Change | Its own effect |
|---|---|---|---|
| Compactions rewrote the backlog and saturated the disk | At the source they wrote 32 to 150 MB/s per node for 45 MB/s of backlog. The probe's sync had a p90 of 30 to 39 ms during the replay | Chunks of 2 KiB or more go to blob files, which only `SpaceReclaimer` rewrites | Compactions wrote 0 to 4 MB/s, and once 33 (one run each, 5 million mutations, 4 s samples) |
| A catch-up of over 30 s is elided, and the source read a whole range per link in one turn | Turns of 11 ms of CPU time on average among those above 10 ms | `RangeReader` reads 128 KiB per link and turn, and a link finishes one range before the next | None on the p99, together with the next row: 57 to 73 ms in one small run, and 141 to 162 ms at full size |
| Scans filled the block cache, and read one record too many | Page faults were a fifth of the source shard's time | Scans bypass the cache | Not measured apart |
| A frame of losers' bodies took hundreds of seeks | `sendBodies` and seeks in the samples of the longest turns | 16 reads per frame | See below |

**Bypassing the cache first did harm.** Each seek then read a block of every sorted run. One turn took 320 ms of CPU time,
probably for losers' bodies, and 217 writes were indeterminate; a full-size run of `8be4c35` had 441 errors. No run has
had an error since the bound on reads and the blob files, which also make seeks cheap.

`catch-up --warmup 4s --duration 1s`, alternating, with the nodes on 12 cores and one disk. The first old run used
`--warmup 6s --duration 2s` and another machine of the same kind. Only it and the last new run included the history check.

| | `3842e04` | `50d9103` |
|---|--:|--:|
| Write p50 during the replay, ms | 25; 26; 35 | 8.5; 9.7; 14 |
| Write p99, ms | 141; 110; 167 | 64; 72; 67 |
| Longest write, ms | 285; 253; 387 | 174; 224; 132 |
| Replay, s | 33; 33; 33 | 17; 19; 24 |
| The probe's sync p90, ms | 34; 30; 39 | 3.7; 7.2; 16 |
| Write p99 while buffering at saturation, ms | 169; 187; 157 | 272; 140; 113 |

Two guesses were wrong. No full collection occurred, and segment garbage collection wrote only 5 MB/s.

Three costs remain at the target. It resolves a range in one turn of about 7 ms, and applies it in 3 ms. Young collections
take 15 to 30 ms every 2 s. Until its log reaches `wal_size`, zero-filling new segments is a third of what it writes.
Shorter ranges were not built: without elision, one small run took 13.5 s instead of 8.9 s, with a p99 of 56 ms instead of 73.
