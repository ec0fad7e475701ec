# A damaged replica under a 0.1.1 leader

**Found by** an independent test of upgrades.

**Symptom.** The partitions of a damaged, upgraded node lost their leader every few seconds, and were never repaired.

**Cause.** A 0.1.1 leader ignores a request for a snapshot. It took the replica for caught up, and kept handing the partition to it, although it could not campaign.

**Fix.** A damaged follower of such a leader rejects appends as an empty log would, which makes the leader send a snapshot. It keeps its log and its vote, and its shard announces that it takes no further leadership.

**Cost.** The replica acknowledges nothing until the snapshot is installed. A leader that has never compacted its log sends none; the replica then replays its own log, or waits for that compaction or the upgrade.

**Test.** `RecordRepairTest.rebuildsReplicaWhosePeersSupplyNoRecordCopies`.
