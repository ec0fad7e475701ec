# Dictionaries kept values of deleted documents

**Found by** an independent test of the hazards that the manual admitted.

**Symptom.** After all documents were deleted and purged, a newly installed disk held up to 36 of their access codes.

**Cause.** zstd copies fragments of the samples into a dictionary, and dictionaries were never removed.

**Fix.** `SampleRedactor` replaces every byte that is in no 8-byte sequence shared by three distinct keys, and by 1% of the sampled ones. A node compresses no new body with a dictionary of an earlier release. From cluster version 3, `DictionaryCollector` removes a dictionary from a partition in which nothing uses it.

| Holder of a compressed body | Why it keeps its dictionary |
|---|---|
| Documents; conflict records, winners and queues | The leader scans them, and watches every effect until the removal. Any damage ends the scan without one |
| Backlog | The removal waits until the backlog from before the scan is trimmed |
| The link; the leader's memory | An effect that needs a removed dictionary stores it again. Both holders end with the leadership, and the next handshake lists only stored dictionaries. So the other site needs no new message |
| Other replicas, snapshots, old disks | The removal is a log entry, so each state is consistent in itself |
| A replica's copy of a body that the leader repaired from the other site | The leader's copy is raw, and names no dictionary. `RawCopies` marks it, and it prevents all removals |
| Salvage files, backups, the change ring | They hold raw bodies, or none |

Repairs by earlier releases left no marker. If such a body is the last user of a dictionary, a replica with the compressed copy is rebuilt when it reads it. The other site has that version.

**Cost.** About 0.5 s more background CPU per training, and bodies of fewer than three keys train no useful dictionary. On 20,000 documents of the standard workload, the mean compressed body was 260 bytes with the redaction and 262 without. A leader scans a partition that has changed at most every 5 minutes per 1,000 documents, and stops once it has seen every dictionary in use.

**Still open.** A dictionary stays while one body of its partition uses it, and a running node's current dictionary returns with its next writes. Erasing a value from those needs a new dictionary, and a rewrite of every body that uses the old one, through the log at both sites. Nothing tells when a shared value's last document is gone, so all data would have to be rewritten periodically. That was not built.

**A fix was built and undone.** It trained dictionaries on no value. The standard workload's bodies grew by 29%, and `BodyCompressionTest` passed only with a lower ratio. In an independent test with repeated addresses and terms, a write took 268 bytes on the link instead of 53, which divides the backlog that converges within 60 s on a capped link by five.

**Tests.** `DictionaryCollectorTest`, `RecordRepairTest.marksRawBodyFromOtherSite`, and `BodyCompressionTest.trainsNoDictionaryOnValuesOfSingleDocuments` and `removesDictionaryThatNoBodyUses`. `DictionaryCollectorTest.removesValueOfDeletedDocumentsFromDictionaryInUse` is expected to fail.
