# A snapshot displaced other partitions' recent changes

**Found by** an independent test of [the feed's retention across moves](change-feed-after-restart.md).

**Symptom.** After a busy partition moved to a node, the partitions that this node led answered their newest cursors with `coalesced` lines.

**Cause.** A ring evicts in the order of its appends, and the snapshot's old changes were appended after the receiver's new ones.

**Fix.** Imported changes go to a second ring, with its own file. A feed reads that ring up to the snapshot's sequence, and the first one after it.
The stored header refers to each ring separately, by offset and checksum, so no record links to another file. A header that arrives with
changes is not searched for references, because one could match an abandoned change in the receiver's ring.

**Cost.** 16 MiB of heap and up to 17 MiB of disk per shard, from its first snapshot with changes on.

**Still open.** Snapshots with more than 16 MiB of changes in all displace each other. A new replica that replays an uncompacted log appends to the first ring,
as in 0.2.0. Both need a merge by time, which was rejected by reasoning: it relocates the records of every partition of the shard, so each
snapshot would rewrite the ring and all headers, and the timestamps of replicated writes do not tell when they were applied.

**Tests.** `ChangeFeedTest.keepsNewerChangesOfOtherPartitionsDuringImport`, `ChangeRingFileTest.returnsNoWrongChangeAfterSnapshots` and
`verification/reproductions/moved_partition_displaces_changes.py`. `keepsNewerChangesOfEarlierSnapshotDuringImport` is expected to fail.
