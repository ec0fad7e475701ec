# A conflict export was not durable

- **Found by** an independent reading of the command line.
- **Symptom.** None observed. A power loss of the operator's machine after `conflicts export --output` and a purge could have lost the only copy.
- **Cause.** The command closed its file without syncing it.
- **Fix.** It syncs the file and its directory before it reports success.
- **Test.** `ConflictExportTest`.
