# Salvage from before cluster version 3 omits replaced losers

- **Found by** an independent test of a forced recovery beside a site of 0.2.0, under a load of locks and queued writes.
- **Symptom.** For 4 of 96 keys, only the last of several unshipped writes that lost to the other site got a record.
- **Cause.** By the code, such a file has no lineage, so its writes may be retained ones, and a write with a successor is skipped. The test below removes the lineage and shows the same symptom.
- **Not fixed.** No fix was tried. Recording those writes would also log retained ones as lost.
- **Test.** `SalvageReinsertionTest.recordsReplacedLoserOfFileWithoutLineage`, which is expected to fail.
