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

**Later.** The repeated gaps let the [restored site win every conflict](restored-site-keeps-winning.md). Two cases with a change of
leader stayed open, and [could lose a record](shared-version-loses-record.md).

**Tests.** `ReusedIdentifierTest`, and `verification/reproductions/version_reissued_after_replay.py` on real processes.
