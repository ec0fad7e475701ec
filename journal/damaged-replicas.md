# Damaged replicas

**Problem.** Any bad checksum set aside a node's log and engine. The node then counted as an empty disk, so a second fault blocked every partition.

**Decision.** Votes depend only on the log, so a replica whose state is damaged keeps its log, votes and acknowledges, and asks for a snapshot. The leader reads its whole state before it offers one. A damaged replica leads only to pass its log to a voter that is behind. The WAL corrects one flipped bit per sector from its CRC32C, and attributes a lost commit by each group's later records.

**Rejected.** Moving a log's base past a gap: the base counts as committed, which the entry may not be. Trusting the memberships after a gap: a lost entry may have changed them, so a report must confirm them first.

**What failed.** A damaged candidate never won at first, because a granted pre-vote removed the report that justified its campaign.

After a restart of every replica, the reported commit indexes fall back to the log bases, so no report may confirm the membership after a gap. If that replica had the longest log, the others waited for it forever (seeds 106345 and 108193). It then left the log floor, which [proved unsafe](replacing-replicas.md). Reporting the applied index as committed would not suffice: in 108193 only the replica with the gap had applied the lost entry.

Damage in RocksDB is the subject of [partition-repair.md](partition-repair.md).

## A gap at the start of a term

The terms in such a gap are unknown, so the WAL dropped the whole log. A former leader with one unreplicated entry then blocked its partitions after a restart of the site, although it had applied the lost entries long before. Giving them the later term was rejected: a leader would then overwrite acknowledged entries.

The replica now compacts the log past the gap if its engine has applied the entry after it, as it could have done before the crash. That needs a state record from after the gap, so the WAL repeats it at a term's 8th, 16th, 32nd entry and so on.

A gap that the engine had not flushed yet still blocked. The replica now stores its commit position every election timeout, and
compacts past a gap before that position too. It then passes its log on and is repaired by a snapshot
(`DamagedLogTest.electsLeaderIfOtherReplicasHaveAppliedLostEntries`).

If no stored commit follows the gap, the group blocks. The damaged log may then hold a write that an old disk on another node has forgotten.
