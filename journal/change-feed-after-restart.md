# A restart coalesced the change feed

**Found by** a review of the change feed.

**Symptom.** After a restart, a cursor within a shard's last 16 MiB of changes got `coalesced` lines, and the verdict of a replaced write was `not_retained`. That broke the feed's documented retention. It broke none of P1 to P5: no current version was omitted, and `not_retained` means that an acknowledged write was applied.

**Cause.** The ring of changes was only in memory, and a start replays only the log after the last flush.

**Fix.** From cluster version 3, each flush writes the ring's new bytes to a circular file before it commits. A partition's stored header refers to its last record by offset and checksum. A damaged file, or a header from another replica, therefore only falls back to coalescing. A RocksDB table was rejected, because damage to it would stop the partition.

**Cost.** About 50 bytes per write, one more sync per flush, and 17 MiB of disk per shard.

**Still open.** A snapshot does not carry the ring, so a replica that is rebuilt or moved coalesces earlier changes. So does a node whose `shard_count` changed.

**Tests.** `ChangeFeedTest.retainsRecentChangesAcrossRestart`, `ChangeRingRestartTest`. `retainsRecentChangesAtReplicaFromSnapshot` is expected to fail.
