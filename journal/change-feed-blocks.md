# The change feed as pushed blocks

## Problem

Release 0.3.0 kept a shard's changes in a 16 MiB ring, about 10 s at peak, with backward links. A reader that lagged scanned its
partition; a scan outlasted the ring, so it scanned again for ever. Each open feed polled through a virtual thread, every shard and
the HTTP event loop, and those threads took 18% of a node at full size. Snapshots and a change of `shard_count` displaced changes.

## Decisions

The rejected options were rejected by reasoning, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| Files | A flush appends one batch to a file that any shard can read | A file per partition needs hundreds of syncs per flush. A file per node serializes the flush threads |
| Abandoned histories | A block's checksum covers its predecessor's, and the partition's header holds the last one. Equal content has an equal reference on every replica, so a snapshot's header needs no rewrite | Offsets with a checksum of the last record, which [matched a fork](bugs/forked-replica-kept-changes.md) |
| Records | Relative to the block's first key and timestamp, so a page is a copied range | Deltas from the previous record save about a byte, but a page must then be encoded again |
| Age | Monotonic; a start gives every file another 15 minutes | Wall time, which a clock step would turn into an early deletion |
| End of a scan | Each page of a scan, and of the changes made during it, restarts the retention of those changes | A longer fixed period only moves the loop to larger partitions |
| Push | The shard copies new records for all caught-up responses every second tick, and the HTTP event loop encodes them. Anything else goes back to the polling path | Readers that share the open block need a lock that a preempted reader holds against the shard, or buffers that are never reused |
| Importer's checkpoint | The cursors of 5 s ago, and the keys before them that are still pending | The lowest pending cursor, which one failing document holds back for ever |

## Gains

`benchmarks/profile.sh --keys 50000 --heap 1GiB --warmup 40 --duration 20 10000` with `event=alloc`: 2 x 3 nodes, 64 partitions, one importer
per site. One run each, before the other changes to the write path, on an oversubscribed machine, so the CPU shares are rough.

| Per write, over all nodes | Rings, polled | Blocks and byte encoder, polled | Blocks, pushed |
|---|--:|--:|--:|
| Bytes allocated to record and store changes | 297 | 10 | 71 |
| Bytes allocated to serve the feed | 1,465 | 633 | 398 |
| Share of CPU in virtual-thread carriers and `http` | 5.2% | 4.7% | 3.3% |
| Of which carriers, which also answer `status` | 4.4% | 4.0% | 1.3% |

- Most of the 71 bytes, and a part of the 398, were a timer that each change listener restarted. That is fixed, and was not measured again.
  The remainder is per page, not per change, so it falls as the rate rises.
- A change takes 13.4 bytes on disk, directories included (2.6 million changes with keys of about 9 bytes). The ring took 37 for those keys.
  For 12 changes per write, that is 160 bytes instead of 440.
- At saturation, recording, storing and serving together were 2.1% and 4.2% of the CPU samples, with 0.6 and 1.2 imports per write.
- Extrapolated to 2 x 12 nodes at 300,000 writes/s per site, with an import of each write: a node records 300,000 changes/s, so 15 minutes
  take 5 GB at 20 bytes each, in about 450,000 blocks. The limit is 750,000.

`ScanRetentionTest` shows the end of a scan. The field scenario of the scan loop passes without any scan, because its cursor no longer expires.

## Imports per write

The importer joins the changes to a key within its delay, so a key that is written r times per second gets at most 1 / (1 + r x delay)
imports per write and site. A million uniform keys at 300,000 writes/s therefore give about 1.5 with the default of 1 s, however fast the
importer is. `bench --import-delay` sets that delay.

| Run | Imports per write |
|---|--:|
| 0.1 writes/s per key at a fixed rate, delay 1 s | 1.74 |
| The same, delay 0 | 1.95 |
| Saturated, delay 0, load average about 170 on 32 cores | 0.61 |
| The same, with a queue that has no lock | 1.20 |

The first guess for the 0.61 was a limit per connection at the server; there is none. The importer's event loop used a tenth of a core, a quarter
of it at the queue's monitor, which preempted feed readers probably held. In the last run the nodes refused 86,000 requests as overloaded, and both
runs were starved of CPU, so they show no limit of the importer. Its event loop took about 3 µs per import with the lock.

## Faults

| Case | Cause | Change |
|---|---|---|
| A lack of file descriptors dropped a block and all older ones | Every `IOException` counted as damage | Only a media error, a missing or short file and a wrong checksum do. Other reads are repeated for a minute |
| Failed writes evicted intact files | Their size and their blocks were counted | The file is truncated, or deleted if it is new |
| Simulator seed 41009191: a gap, marked `coalesced` | We suspected its full disks, wrongly. A wiped site's rebuild applied 613 changes in one step, which exceeded the simulator's limit of 8 KiB per partition before the checker read them. The product's limit is 1 GiB | The checker also reads during a step, and still rejects every gap |

An importer has 8,192 imports in flight. At saturation on a busy machine it fell behind, and then stayed at 0.36 imports per write: the feed's
CAS was stale, so each import took a failure, a lookup and a second attempt. `bench` now runs one importer per generator thread there, which
gave 1.95 on the same machine.

## Open

- Partitions that another node leads are still polled, every 10 to 25 ms while they change. Their pages are stored bytes too. The importer asks
  each leader for its own, so polling is under 0.5% of the main job's CPU. Pushing takes 2.3% at saturation, three quarters of it off the shards.
- A DCP producer can implement `ChangePusher.Subscription`. It must read bodies from the documents, and records have no collection ID or expiry time yet.
