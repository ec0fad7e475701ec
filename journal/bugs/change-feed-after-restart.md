# A restart coalesced the change feed

**Found by** a review of the change feed.

**Symptom.** After a restart, a cursor within a shard's last 16 MiB of changes got `coalesced` lines, and the verdict of a replaced write was `not_retained`. That broke the feed's documented retention. It broke none of P1 to P5: no current version was omitted, and `not_retained` means that an acknowledged write was applied.

**Cause.** The ring of changes was only in memory, and a start replays only the log after the last flush.

**Fix.** From cluster version 3, each flush writes the ring's new bytes to a circular file before it commits. A partition's stored header refers to its last record by offset and checksum. A damaged file, or a header from another replica, therefore only falls back to coalescing. A RocksDB table was rejected, because damage to it would stop the partition.

**Cost.** About 50 bytes per write, one more sync per flush, and 17 MiB of disk per shard.

**Rebuilt and moved replicas** had the same symptom, because a snapshot did not carry the ring. From cluster version 3 it starts with the partition's retained changes, in blocks of 32 KiB. The importer appended them to its shard's ring, and stored its own reference in the header. An export copies up to 16 MiB into the heap until those blocks are sent.

That caused [a regression](snapshot-displaced-changes.md), so imported changes now have their own ring.

**Limit.** A node whose `shard_count` changed starts without the changes of the partitions that moved to another shard. `ChangeRingFileTest.retainsChangesAfterChangeOfShardCount` is expected to fail. No fix was attempted: each shard would have to copy from the other shards' files before their owners overwrite them.

**Tests.** `ChangeFeedTest.retainsRecentChangesAcrossRestart`, `ChangeRingRestartTest`. For snapshots, `ChangeFeedTest.retainsRecentChangesAtReplicaFromSnapshot` and `retainsImportedChangesAndVersionsAcrossRestart`.
