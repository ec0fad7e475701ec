# A snapshot overwrote the last intact copy of a document

**Found by** one failure of `ReplicaRebuildIT.siteKeepsWritesWithDamagedFilesOnEveryNode`, and diagnosed from its nodes' logs and the code.

**Symptom.** Five documents were lost on all three replicas of a site, although one node's files had been intact.

**Cause.** The leader had damaged log sectors, which held those documents and some recent entries. The intact replica was a few entries behind, so
it needed a snapshot, and the snapshot needed the documents. The leader refused that replica's metadata because of its lower applied index. After 3 s
the documents counted as lost, and the snapshot replaced the intact copies with that mark.

**Fix.** The index holds each document's version, vector and CAS. Metadata with the same values is identical, whatever the replica's applied index.

**Test.** `RecordRepairTest.takesMetadataFromReplicaThatCannotCatchUp`.

**What remains.** The snapshot still overwrites the copy if the document changed in the entries that the replica lacks, or if the index of an
earlier release has no version state for it yet.
