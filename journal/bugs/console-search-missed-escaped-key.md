# The console's search missed a key that its list showed

- **Found by** an independent test of the clients.
- **Symptom.** A key with a backslash or a trailing space, entered as the list shows it, gave "No conflicts match."
- **Cause.** The list escapes such characters, but only the document view reversed that.
- **Fix.** The search reverses it for the key and the prefix.
- **Test.** `ConsoleIT.findsConflictByKeyAsListShowsIt`.
