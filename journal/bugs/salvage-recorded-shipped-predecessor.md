# A salvaged write logged the version that it had replaced

**Found by** a review of the salvage.

**Symptom.** A key was written after the survivor had stopped, and again during a link outage. After `cluster recover` and the
salvage, the second write landed and the first got a `recovery` record, although no two writes were concurrent.

**Cause.** The merge returned the first write. It followed the point of divergence, so it counted as one of the survivor's own.

**Fix.** Each branch of the lineage holds the wall time of its start. A version counts as seen if it dates from a time at which
the discarded history had a leader and the present one had none.

**Test.** `SalvageReinsertionTest.recordsNoShippedPredecessorOfUnshippedWrite`, `LineageTest.isIdleOnlyBetweenBranches`.
