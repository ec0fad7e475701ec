# An empty disk beside a full node was never admitted

**Found by** an independent test of the storage.

**Symptom.** Another program filled one node's disk, and a second node later got an empty one. With all three running,
writes timed out until the first node had space again.

**Cause.** A restarted replica is admitted by an entry that commits without it. The full node was behind and could not
catch up, so that entry never committed. Both it and the leader also counted the empty replica toward the quorum, because
it was reachable: the leader admitted puts, and the full node declined entries that only it could have committed.

**Fix.** If the entry has not committed after 250 ms, a read-index round admits the replica once it has the log up to that
entry. The round proves what the commit proves, that no other replica had a higher term at the boot, and writes nothing.
It applies only to three voters without a committed learner: a learner could be campaigning with a forgotten vote, and only
the committed entry makes the voters refuse it. The exhaustive model has no reads, so the Raft simulator alone covers this.

From cluster version 3, space reports name the replicas that await admission. During the rebuild, puts are therefore refused at
once, and the full node stores deletes.

**Tests.** `FullFollowerTest`, and in `FullDiskTest` `admitsEmptyReplicaWhileOneNodeIsFull` and
`refusesPutsAndCommitsDeletesWhileEmptyReplicaIsRebuiltBesideFullNode`.
