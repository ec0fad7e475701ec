# A snapshot overwrote the last intact copy of a document

**Found by** one failure of `ReplicaRebuildIT.siteKeepsWritesWithDamagedFilesOnEveryNode`, and diagnosed from its nodes' logs and the code.

**Symptom.** Five documents were lost on all three replicas of a site, although one node's files had been intact.

**Cause.** The leader had damaged log sectors, which held those documents and some recent entries. The intact replica was a few entries behind, so
it needed a snapshot, and the snapshot needed the documents. The leader refused that replica's metadata because of its lower applied index. After 3 s
the documents counted as lost, and the snapshot replaced the intact copies with that mark.

**Fix.** The index holds each document's version, vector and CAS. Metadata with the same values is identical, whatever the replica's applied index.

**Test.** `RecordRepairTest.takesMetadataFromReplicaThatCannotCatchUp`.

## A replica that lacks a change of the document

The snapshot still overwrote a copy that lacked a later vector change or import, although its version and content were current.

- **A vector change** keeps the CAS and the attributes, so the copy with the index's vector is identical.
- **An import's** attributes are lost with the two damaged records. Once a snapshot is due, the leader keeps the copy without attributes, and
  then logs an entry with a new CAS.

| Option for the import | Verdict |
|---|---|
| The snapshot's receiver keeps its copy | The install replaces the whole partition, so the copy would need its own crash-safe file |
| Only an entry replaces the metadata | It cannot commit if both followers wait for the snapshot, which waits for the record |
| Only a local repair | A replica that later gets the import from a log has other attributes under the same CAS, and no importer learns of the loss |
| Keep the copy's older attributes | They would pass for the acknowledged import |
| Drop the attributes as soon as the search has failed | Loses an import that the replica would have received from the log |
| A local repair when a snapshot is due, and then an entry | Chosen |

**Tests.** `RecordRepairTest.keepsDocumentOfReplicaThatLacksImportAndNeedsSnapshot`, `keepsDocumentOfReplicaThatLacksVectorChangeAndNeedsSnapshot`
and `keepsImportWhileReplicaThatLacksItNeedsNoSnapshot`.

**What remains.** Without [version state](../index-version-state.md), nothing shows that the copy's version is current, and the snapshot replaces it
(`keepsDocumentOfReplicaThatLacksLateImportAndNeedsSnapshot`, an expected failure). The index has none for a CAS that is 78 hours beyond its version,
for a timestamp whose counter exceeds 255, and for an earlier release's record that the scrub has not read yet.
