# One of two writes with the same version was lost without a record

**Found by** the analysis of simulator seeds 31055255 and 73751, as the open part of
[an earlier fix](version-reissued-after-replay-or-failover.md). After a restore and a change of leader, a write to a future-dated
document got a forgotten write's version. If a third write replaced them, only the new one had a record. If the forgotten one
had already lost a conflict, the new one had none.

**Cause.** A new leader did not know where the restart lay, so it took every queued write for a replay, and after an undetected
restore added no gap at all. The intact site identified writes by version: it took the forgotten write for one that the restored
site had just sent, and its log holds one record per version.

**Fix.** Two header fields store the change sequence and the hybrid clock of the last restart, from cluster version 3. Later
leaders add the gap to documents that are unchanged since then, and to queued writes that arrived since. If a version recurs all
the same, the intact site compares the contents, and streams the second loser to the restored site, which records it.

**Cost.** Such a pair has two records with one ID, one at each site. If a body is elided or discarded, a future-dated write
that is merely replayed can be recorded at both sites.

**Still open.** A version can recur in these cases. A third write with one version has no log left.

| Case | Why |
|---|---|
| A write is queued after the restore, and the leader changes before any handshake | Its disks equal a copy of that moment, restored after a lock holder's write. A gap could then beat the holder's write |
| The restore forgot only unshipped writes, the document's first change since is an import or the other site's write, and the leader changes | Only the CAS has skipped, as after an import under a wrong clock. Following it in every partition would let imports decide conflicts. The forgotten write is lost with its disks in any case |

**Tests.** `ReusedIdentifierTest`, and `verification/reproductions/reissued_version_loses_record.py` on real processes.
