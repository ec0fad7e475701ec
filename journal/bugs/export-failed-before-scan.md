# An export that could not connect loaded as complete

- **Found by** an independent test of the clients.
- **Symptom.** With the source site down, `export | load -` loaded no documents and exited with 0.
- **Cause.** The export failed before the code that marks its output as incomplete.
- **Fix.** It writes that mark for an earlier failure too. [Signals](export-stopped-before-first-batch.md) are a separate case.
- **Test.** `BackupIT.loadRejectsExportThatFailedBeforeItsScan`.
