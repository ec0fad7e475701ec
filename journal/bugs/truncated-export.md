# A truncated export loaded as complete

- **Found by** an independent test of the manual's hazards.
- **Symptom.** `load` of the first 200 of 500 lines exited with 0.
- **Cause.** Nothing marked the end of an export.
- **Fix.** JSON whitespace marks the first and the last line, and `load` requires as many last lines as first ones. A header and a trailer line would have broken programs that expect one document per line, and extra fields the `load` of 0.2.0. [An empty file](export-stopped-before-first-batch.md) is a separate case, and exports of 0.2.0 have no marks.
- **Test.** `BackupTest.loadRejectsExportThatIsTruncatedBetweenLines`.
