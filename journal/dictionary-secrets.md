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
| A replica's copy of a body that the leader repaired from the other site | The leader's copy is raw, and names no dictionary. `RawCopies` marks it, and the scan stores it again through the log |
| Salvage files, backups, the change ring | They hold raw bodies, or none |

Repairs by earlier releases left no marker. If such a body is the last user of a dictionary, a replica with the compressed copy is rebuilt when it reads it. The other site has that version.

**Cost.** About 0.5 s more background CPU per training, and bodies of fewer than three keys train no useful dictionary. On 20,000 documents of the standard workload, the mean compressed body was 260 bytes with the redaction and 262 without. A leader scans a partition that has changed at most every 5 minutes per 1,000 documents, and stops once it has seen every dictionary in use.

**A fix was built and undone.** It trained dictionaries on no value. The standard workload's bodies grew by 29%, and `BodyCompressionTest` passed only with a lower ratio. In an independent test with repeated addresses and terms, a write took 268 bytes on the link instead of 53, which divides the backlog that converges within 60 s on a capped link by five.

**Tests.** `DictionaryCollectorTest`, `RecordRepairTest.marksRawBodyFromOtherSite`, and `BodyCompressionTest.trainsNoDictionaryOnValuesOfSingleDocuments` and `removesDictionaryThatNoBodyUses`.

## A bounded lifetime

A dictionary stayed while one body of its partition used it, which for cold data is for ever.

| Option | Verdict |
|---|---|
| Overwrite, in place, the fragments that no body contains | Rewrites no body. But one ID would name different bytes in different partitions and at the other site, and a body in transit would decode wrongly without an error. Not built |
| Replace a dictionary only once a scan finds a fragment in no document | A node trains for all its partitions, so a small partition lacks fragments that are live elsewhere, and would replace its dictionary for ever. Dates make real dictionaries stale anyway. Not built |
| Each replica's cleaner encodes the bodies that it moves | Saves the log's copy. But cold segments are never moved, and a removal needs the consent of every replica. Not built |
| **Expiry by age; the leader encodes the bodies again through the log** | Needs no evidence of deletion, and each replica's state stays consistent in itself. Chosen |

- The time of the first sample is in zstd's own ID field, which the frames omit. So no format changes, both sites and every restored
  copy agree on the age, and release 0.3.0 decodes such a dictionary. An undated one counts as expired, and so does one that is dated 30 days ahead.
- A node trains a new dictionary after 15 days, and compresses nothing with one after 22.5. The bodies that are rewritten are samples too, so an
  idle node gets one. Until then, about 1 MiB per node and 32 KiB per partition are stored raw.
- At 30 days, the collector's scan queues each document and conflict row that uses the dictionary. `BodyRewriter` reads the newest state, and adds a
  `REENCODING` effect, which the feed and the stream do not see. Each site does this by itself, so the link carries only new dictionaries.
- A repair copies a version between replicas at different log positions, and the target may have removed the source's dictionary. So the
  source decodes a body whose dictionary is 22.5 days old.
- The simulator gives a quarter of its runs a lifetime of 6 s.

**Cost,** computed and not measured. A body that nobody overwrites is rewritten every 15 to 30 days. For 1.5 billion documents of 395 bytes, six copies and
the cleaner's factor of about 1.7, that is 6 TB, or 2.3 to 4.7 MB/s over all 96 nodes: at most 0.15% of the 3.3 GB/s that 600,000 writes/s cause. It happens at the
scans' rate of 1,000 documents a second per shard, so a pass over 15.6 million led documents takes 4.3 hours and adds a sixth to the peak's log entries.
The registry never evicts a dictionary, which we estimate at 26 MB per year without a restart.

On real processes, 21,000 documents and 126 conflict records of release 0.3.0 were upgraded. The idle nodes began to write 5 to 6 minutes later. After a
restart the conflict log was unchanged, and `verify` found all replicas identical.

**Not covered.** Garbage in a segment has no bounded lifetime of its own, although these rewrites empty the segments of compressed documents.
