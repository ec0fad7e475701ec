# An indented attribute made a backup of 0.2.0 unrestorable

- **Found by** an independent test of the operator's tools.
- **Symptom.** `backup restore` stopped with a JSON error before its first write if a conflict record in a backup of 0.2.0 had an attribute with a line break. Release 0.2.0 restored that backup.
- **Cause.** The restore of conflict records, which is new in 0.3.0, parsed each line as a record. Release 0.2.0 [kept an attribute's line breaks](attributes-in-json-lines.md), and wrote its tabs as Unicode escapes outside any string.
- **Fix.** The file is read as a sequence of JSON values, and such escapes as spaces.
- **Test.** `ReleasedConflictLogTest`, and `verification/reproductions/old_backup_blocks_restore.py` on real processes.
