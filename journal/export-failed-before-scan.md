# An export that could not connect loaded as complete

- **Found by** an independent test of the clients.
- **Symptom.** With the source site down, `export | load -` loaded no documents and exited with 0.
- **Cause.** The export failed before the code that marks its output as incomplete.
- **Fix.** It writes that mark for an earlier failure too. A process that is killed before its first batch still leaves an empty output, like an export of no documents.
- **Test.** `BackupIT.loadRejectsExportThatFailedBeforeItsScan`.
