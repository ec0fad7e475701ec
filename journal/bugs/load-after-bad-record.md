# A load continued past the record at which it claimed to stop

- **Found by** an independent test of backup, export and load.
- **Symptom.** With the attribute `$schema` in line 2, `load --overwrite` named that line and had replaced 4,096 later documents.
- **Cause.** Only the node checked attribute names and values, and its answer was read once the window was full.
- **Fix.** The parser applies the nodes' own rules, now in `AttributeRules`. A write that fails for another reason names the last line that was sent.
- **Test.** `BulkLoaderTest.sendsNoLineAfterAttributeThatNodesRefuse`.
