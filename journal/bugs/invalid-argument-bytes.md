# Arguments that were not UTF-8 changed silently

- **Found by** an independent test of the HTTP API and the command line.
- **Symptom.** Two Latin-1 keys became one document, and a body was stored with replacement characters.
- **Cause.** The JVM decodes each invalid byte of an argument as U+FFFD.
- **Fix.** The command line decodes `/proc/self/cmdline` strictly, and reports a usage error. Refusing U+FFFD itself would have locked out the keys that this bug created.
- **Test.** `UsageIT.reportsInvalidBytesAndFailedOutput`.
