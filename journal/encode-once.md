# Encode once

A follower decoded each effect into objects, and encoded them again for the cache, the segment and the mutation log.

## Decision

The entry's encoding of a document already is the cache's, and differs from a segment record's only in the position of the body. `EncodedDocument` is a reusable view of it, from which storage copies ranges. No disk or wire format changes, and the appender still binds each record to its location.

| Option | Outcome |
|---|---|
| **A view of the entry's bytes on followers** | Chosen. A follower still allocates the entry and one `Key` per effect, and computes the record's checksums |
| The leader logs the segment record with its checksums | Not built. It needs a new entry format and adds 16 bytes per effect to the WAL |
| The leader uses the view too | Not built. It would copy a large body once more |
| The open mutation chunk holds only bytes | Dropped before it was measured. The leader's stream would decode every entry, so the leader keeps its objects |
| Pooled entry payloads | Not built. They are 2.8 KB per write, and the log cache, the apply queue and the peers share them |

## Allocation per write

`write_costs.py local --keys 200000`, one run each on an overloaded machine. Smaller batches allocate more, so compare rows with similar wake-ups.

| Build | Measured | Shard wake-ups per write | KB |
|---|--:|--:|--:|
| Before | 15 s | 2.1 | 35.6 |
| Before | 90 s | 5.7 | 37.8 |
| Views up to the segment; reused WAL, index journal and frame buffers | 15 s | 4.8 | 31.1 |
| All changes, but segments and the change feed decode the view | 90 s | 4.0 | 29.8 |
| All changes, with `SegmentBackend.putEncoded` and the feed's overload | 90 s | 2.2 | 25.9 |

The steps were not measured one at a time. Allocation samples put them at about: follower apply 3 KB, WAL sectors and batches 1.5, index journal buffers 0.9, index entries 0.8, WAL scrub 0.8, Raft lists 0.6, stream frames 0.4. No row includes the compaction scan without objects, whose site had 1.1 KB while compaction ran. Flushes wrote 3.4 KB per write before and 3.3 after.

Escape analysis removed far fewer short-lived objects than we expected: slices, readers and iterators all appear in the samples.

## Promotion is not removed

A 1 GiB heap still promotes 1-4 MB per young collection. Part of that is buffers that grow to their maximum. Garbage in one node's old generation after 90-100 s of load, in MB:

| Owner | Before | After |
|---|--:|--:|
| Discarded WAL batches | 4.4 | Below 0.2 |
| Index journal chunks and checkpoints that waited for a flush | 5.3 | 10.1 |
| Replaced `ByteBuffer` arrays, probably the index journal's | 1.9 | 1.6 |
| Replaced `long` arrays: `GroupIndex` rings or `RecordMoves` | 1.5 | 2.0 |
| `WriteBuffer` maps | 1.2 | 1.0 |

These are single dumps, and a node's young collections fall at different points of its flushes. The index journal is the next target: its pending writes could live in native memory. `MaxTenuringThreshold=6` did not lower promotion in one run of 180 s, and the longest pause was 145 ms.
