# Finding expired documents

A site has 1.5 billion documents, 94 million per node. Expiry had to find the due ones without a scan of the store, survive
restarts, snapshots and leader changes, add no RocksDB write per document write and no memory for a document without an
expiry time, and leave puts and imports without a disk read. The last condition decides most: a CAS put or an import must
know whether its document has expired.

## Options

Only the last was built. The others' figures are arithmetic.

| Option | Why not |
|---|---|
| A RocksDB row per write, ordered by time | 300,000 rows/s per site, and a delete or a stale row for each touch |
| Rows of many keys per time bucket | An entry holds about one write per partition, so rows would need a replicated buffer. Without the old time, each touch adds an item: 12 bytes at 300,000/s for 90 days are 28 TB |
| The earliest time per range of scan positions | The sweep reads every record of a due range, which is a scan if times are spread. A write still has to read |
| A field in each 48-byte index slot | 4 bytes for every document. No bits are spare: a shorter fingerprint would make a collision likely (4 x 10^-6 per node) |
| **A side table per index slice** | Built |

The side table holds the fingerprint, the position and the second, in 16 bytes at a load of 0.55 to 0.8: 20 to 29 bytes per
expiring document. The index files persist it with 5 bytes per change of a time. It derives from the records, so snapshots,
repairs and merges need no code for it, and a leader has no state to hand over. Each table knows a lower bound of its times,
so a sweep reads only the tables that have a due entry (370 KB each if all 94 million documents expire), and then one record
head per due document, for its key. Tombstones are not in it. Their purge takes one RocksDB row at one site, as a delete's does.

A partition without expiry times tests one boolean per request and runs no timer. In a saturated profile of the standard
workload, which has no expiry, the frames of this feature were 0.16% of the nodes' 23,367 CPU samples. That omits inlined
branches; no before-and-after comparison was run, because the machine's noise was far above 3%.

## The sweep's rate

`benchmarks/mass-expiry.sh 1000000 5000 --shards 2` lets a million documents expire in one second, on 2 x 3 nodes of two cores
under 9,800 writes/s. The machine was shared (load average 28 to 60 on 32 cores), so only large differences count.

| Sweep | Rate per site | Write p99 in the two windows that meet the sweep's start | In the other windows |
|---|--:|---|---|
| Only the scheduler's `maintenance` share, run 1 | Not sampled | 31 and 45 ms | 11 to 17 ms |
| The same, run 2 | About 250,000/s | 30 and 40 ms | 8 to 10 ms |
| With `SweepRate` | 24,000/s | 13 and 14 ms | 35 ms before; 20 and 24 ms while it continued |

We expected the scheduler to be enough. It bounds the leader's turn, but gives a backlog all idle time, and the followers must
apply whatever that produces. Requests expire their own documents, so the sweep has no deadline: 100 million in an hour need
580/s per node at 48 nodes, and `SweepRate` allows 4,000/s per shard. A fixed rate would fall behind a workload of new expiring
documents, so each such document adds two items, for its expiry and its purge.

A node's share of 100 million is 6.25 million. With that many due in one second (`mass-expiry.sh 6250000 2000 --shards 2`, one
run, load average over 100), the write p99 was 27 and 18 ms in the two windows before, and 22, 16 and 19 ms in the 30 s after. No
request failed. The run ended before the sweep could, and did not sample its rate.

Not measured: a whole sweep of that size, records that are not in the page cache, and the purge of that many tombstones.

## Other decisions

- An expiry is a `delete` line with `expired` in the HTTP feed, so that existing consumers remove their copies unchanged.
- `getAndTouch` first read the committed state after its write, and so returned a later write of the same entry; an
  independent test found that. It now takes the version when it is evaluated. A queued one at first read at its commit and
  was repeated if that found another version, so it could touch twice. It now takes the version in the drain. If another node
  drains it, the reply carries the document. An ambiguous error instead failed 3 of 200 seeds, because a planned handover
  must leave no outcome unknown.
- The repair protocol cannot tell a copy of an expired tombstone from an empty document, so the expiry time travels with the
  tombstone's metadata.
- The simulator has expiry in seeds 300 to 499 of every 500, which leaves the first 300 of CI as they were. With every third
  seed instead, those 300 no longer reached a rare path (`recovery.reinserted_items`).

## Checks

2,800 simulator seeds with expiry passed. Six seeded bugs each fail one within 61 seeds. The seventh, an omitted expiry marker,
passed 200 seeds, and only a unit test catches it. The simulator found one bug: a touch did not prefetch its body.

A trial with both SDKs (260,000 checked requests with lifetimes of 1 to 4 s, through kills, a pause, a link cut, a site's
restart and a clock step) first found expired documents visible after the restart without a link; see
[the rules](expiry-and-migration-rules.md). Its second run found nothing.
