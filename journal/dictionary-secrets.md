# Dictionaries kept values of deleted documents

**Found by** an independent test of the hazards that the manual admitted.

**Symptom.** After all documents were deleted and purged, a newly installed disk held up to 36 of their access codes.

**Cause.** zstd copies fragments of the samples into a dictionary, and dictionaries are never removed.

**Fix.** `SampleRedactor` replaces every byte that is in no 8-byte sequence shared by three distinct keys, and by 1% of the sampled ones.

**Cost.** About 0.5 s more background CPU per training, and bodies of fewer than three keys train no useful dictionary. On 20,000 documents of the standard workload, the mean compressed body was 260 bytes with the redaction and 262 without.

**Still open.** Dictionaries are still never removed, so those of earlier releases keep their fragments, and a value that many documents share enters new ones. A removal must first find or recompress every body, backlog entry and conflict record that uses the dictionary, at both sites.

**Tests.** `BodyCompressionTest.trainsNoDictionaryOnValuesOfSingleDocuments`; `removesDictionaryThatNoBodyUses` is expected to fail.
