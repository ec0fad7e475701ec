# A backup restore enlarged a record's attributes

- **Found by** an independent test of the operator's tools.
- **Symptom.** A loser had 60 KB of emoji in an attribute. After `backup restore` put its record back, `conflicts restore` got 413.
- **Cause.** The command line wrote each character beyond U+FFFF as two escapes, which take 12 bytes instead of 4.
- **Fix.** It writes them as UTF-8. Escapes that JSON does not need still become the characters themselves.
- **Test.** `ApiJsonTest`.
