# A restored site issued a version twice despite the random gap

**Found by** simulator seed 31055255, as a read of content that its version never had. Two writes to a document that was dated
in the future shared a version, and the merge replaced the later one with the forgotten one. A version has at most one conflict
record, so if a further write followed, the forgotten write was lost without a record, although both sites had applied it.

**Cause.** The [gap](versions-reused-after-restore.md) applied only to documents that were unchanged since a restarted
leadership began. A write still counted upward by 1:

- from a write of the other site that the restored site had applied again, as in the seed;
- from a document that the merge had returned or given a new CAS;
- under any leader after the first handshake, even during the merge, and after a forced recovery;
- from a hybrid clock that had followed a replayed write within the skew bound.

**Fix.** `RestoreGap` covers these four. A partition that has once gone backward draws a gap in every leadership. The latest
1,024 timestamps of a leadership are exempt, so that a hot document does not skip at each write during the merge. The hybrid
clock skips at most 66 µs, because the other site follows it; a version then recurs with a probability of 1 in 65,000.

**Cost.** After a restore, a future-dated document can advance by up to 17 ms at each change of leader, and at each change of
the writing site until its version has reached its CAS. That can change which of two concurrent writes to it wins.

**Still open.** Both cases need a future-dated document and a change of leader after the restore. Only designs were tried.

| Case | Rejected design |
|---|---|
| A new write waits behind a lock during that change | A gap for every inherited write would let one from before the backup beat a forgotten holder's write. The queue does not show which kind it holds, and wrong clocks defeat a comparison of times |
| No site detects the restore, because it forgot only unshipped writes | A gap in every leadership of every partition would break the order of writes above a future purge floor (rule 8) at each failover |

**Tests.** `ReusedIdentifierTest`, and `verification/reproductions/version_reissued_after_replay.py` on real processes.
