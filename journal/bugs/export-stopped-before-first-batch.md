# An export that was stopped early loaded as complete

- **Found by** an independent review of the operator's tools, and confirmed on real processes.
- **Symptom.** `export > FILE` got SIGTERM or SIGKILL before its first batch. `load` of the empty file exited with 0.
- **Cause.** Only an exception marked the output as incomplete.
- **Fix.** A shutdown hook writes the mark if nothing has been written.
- **Second fix.** The shell creates the file before the process starts, so an early SIGKILL leaves zero bytes, as the complete export of an empty site did. `load` now rejects zero bytes unless `--allow-incomplete` is given, and a complete export of no documents is the whitespace marker without a line feed. Keeping that export empty would have made `export | load -` fail for a prefix without documents. A JSON line would have broken every program that expects one document per line; the marker breaks only one that parses an unterminated blank line. The empty exports of earlier releases need the option.
- **Tests.** `StoppedExportIT`, `BackupTest.loadDistinguishesExportOfNoDocumentsFromEmptyInput`.
