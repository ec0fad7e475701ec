# Salvage logged imports and requests that had already failed

**Found by** an independent test of recovery, before the release.

**Symptom.** A salvaged lock queue added a `recovery` record for an import, and for a CAS write that the partition had rejected
with 412. A node that had [missed many outages](suspected-fork-blocked-group.md) did so without any recovery.

**Cause.** Neither request changes the version vector, which was the only evidence that the partition had processed it.

**Fix.** An import is not salvaged (rule 6). A conditional request gets no record if the lineage shows that the partition's own
queue held it.

**Test.** `SalvageReinsertionTest.recordsNoQueuedImport` and `recordsQueuedConditionalWriteOnlyIfSurvivorLacksIt`.
